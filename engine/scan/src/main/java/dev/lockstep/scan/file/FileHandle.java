package dev.lockstep.scan.file;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A data file, whose footer is read on first use. Thread-safe. */
public final class FileHandle {
  private static final int BYTES_PER_BATCH = 800;

  private final FileStore store;
  private final DataFile file;
  private final @Nullable CacheSlot<List<Segment>> slot;

  /** Null unless this is a result of {@link #ofRows}. */
  private final @Nullable List<Segment> fixedSegments;

  FileHandle(FileStore store, DataFile file, @Nullable CacheSlot<List<Segment>> slot) {
    this(store, file, slot, null);
  }

  private FileHandle(
      FileStore store,
      DataFile file,
      @Nullable CacheSlot<List<Segment>> slot,
      @Nullable List<Segment> fixedSegments) {
    this.fixedSegments = fixedSegments;
    this.store = store;
    this.file = file;
    this.slot = slot;
  }

  /** Returns a handle whose content is {@code rows}. The location of {@code file} is never read. */
  public static FileHandle ofRows(FileStore store, DataFile file, Batch rows) {
    return new FileHandle(store, file, null, List.of(Segment.ofRows(store, file, rows)));
  }

  /** Returns the heap that the decoded columns take. */
  public long countDecodedBytes() {
    long byteCount = 0;
    for (Segment segment : Objects.requireNonNullElse(peekSegments(), List.<Segment>of())) {
      for (int columnId : file.columnIds()) {
        DecodedColumn column = segment.peekColumn(columnId);
        byteCount += column == null ? 0 : column.getByteCount();
      }
    }
    return byteCount;
  }

  public DataFile getFile() {
    return file;
  }

  /** Returns the segments if they are in memory, without counting a use. */
  public @Nullable List<Segment> peekSegments() {
    return slot == null ? fixedSegments : slot.peek();
  }

  /** Counts a use of the segments, without which their columns are unreachable. */
  public void touchSegments() {
    if (slot != null) {
      var _ = slot.get();
    }
  }

  /** Returns what {@link #loadSegments} would read. */
  public List<FileRange> listRequiredRanges() {
    return peekSegments() == null ? List.of(FileRange.ofMetadata(file)) : List.of();
  }

  /** Returns what {@link #readDeletionVector} would read, or nothing if the file has none. */
  public List<FileRange> listVectorRanges() {
    DeletionVector vector = file.deletionVector();
    return vector == null ? List.of() : List.of(FileRange.ofFooter(vector.location()));
  }

  /** Returns the verified bytes of the deletion vector, which must exist. It may block. */
  public byte[] readDeletionVector(ScanContext context) {
    return store.readRanges(context, listVectorRanges()).getFirst();
  }

  /** Returns the segments, which have bounds for {@code tableColumns}. It may block. */
  public List<Segment> loadSegments(ScanContext context, List<Column> tableColumns) {
    List<Segment> segments = slot == null ? fixedSegments : slot.get();
    if (segments != null) {
      return segments;
    }
    long heapBytes;
    if (file.isBatch()) {
      byte[] content = store.readSmallFile(context, file.location());
      store.addCount(context, ScanCounters.Counter.BATCH_READS, 1);
      segments = List.of(Segment.ofBatch(store, file, content));
      heapBytes = (long) BYTES_PER_BATCH + content.length;
    } else {
      FileFooter footer = FileFooter.read(store, context, file);
      segments = footer.createSegments(store, context, tableColumns);
      heapBytes = footer.estimateSegmentBytes(segments.size());
    }
    if (slot == null) {
      return segments;
    }
    // Replacing the segments of a concurrent caller would lose the columns that it decodes.
    synchronized (slot) {
      List<Segment> existing = slot.peek();
      if (existing != null) {
        return existing;
      }
      slot.set(segments, heapBytes);
      return segments;
    }
  }

  /** Like {@link #releaseMemory}, but keeps the footer. */
  public void releaseColumns() {
    Objects.requireNonNullElse(peekSegments(), List.<Segment>of()).forEach(Segment::releaseMemory);
  }

  /** Evicts everything that was decoded from the file. */
  public void releaseMemory() {
    List<Segment> segments = peekSegments();
    if (slot != null && segments != null) {
      slot.clear();
      segments.forEach(Segment::releaseMemory);
    }
  }
}
