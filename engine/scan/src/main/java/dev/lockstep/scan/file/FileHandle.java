package dev.lockstep.scan.file;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheSlot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A data file, whose footer is read on first use. Thread-safe. */
public final class FileHandle {
  private final FileStore store;
  private final DataFile file;
  private final @Nullable CacheSlot<List<Segment>> slot;

  FileHandle(FileStore store, DataFile file, @Nullable CacheSlot<List<Segment>> slot) {
    this.store = store;
    this.file = file;
    this.slot = slot;
  }

  public DataFile getFile() {
    return file;
  }

  /** Returns the segments if they are in memory, without counting a use. */
  public @Nullable List<Segment> peekSegments() {
    return slot == null ? null : slot.peek();
  }

  /** Counts a use of the segments, without which their columns are unreachable. */
  public void touchSegments() {
    if (slot != null) {
      var _ = slot.get();
    }
  }

  /** Returns what {@link #loadSegments} would read. */
  public List<FileRange> listRequiredRanges() {
    return peekSegments() == null ? List.of(FileRange.ofFooter(file.location())) : List.of();
  }

  /** Returns the segments, which have bounds for {@code tableColumns}. It may block. */
  public List<Segment> loadSegments(ScanContext context, List<Column> tableColumns) {
    List<Segment> segments = slot == null ? null : slot.get();
    if (segments != null) {
      return segments;
    }
    FileFooter footer = FileFooter.read(store, context, file);
    segments = footer.createSegments(store, context, tableColumns);
    if (slot == null) {
      return segments;
    }
    // Replacing the segments of a concurrent caller would lose the columns that it decodes.
    synchronized (slot) {
      List<Segment> existing = slot.peek();
      if (existing != null) {
        return existing;
      }
      slot.set(segments, footer.estimateSegmentBytes(segments.size()));
      return segments;
    }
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
