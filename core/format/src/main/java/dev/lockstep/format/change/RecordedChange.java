package dev.lockstep.format.change;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.TableChange;
import org.jspecify.annotations.Nullable;

/** A change that is kept in memory for the conflict checks of many commits. Thread-safe. */
public final class RecordedChange {
  private static final int HEAP_BYTES_PER_ENTRY = 1000;
  private static final int HEAP_BYTES_PER_COLUMN = 50;

  /** Decoding a larger change would delay the check that first needs it. */
  private static final int MAX_ENCODED_HEAP_BYTES = 16 << 10;

  private final long version;
  private final long termCount;
  private final long heapBytes;
  private final WriteHashes hashes;

  // At least one of these is not null.
  private final byte @Nullable [] encodedRows;
  private volatile @Nullable TableChange change;

  private RecordedChange(
      long version,
      long termCount,
      long heapBytes,
      WriteHashes hashes,
      byte @Nullable [] encodedRows,
      @Nullable TableChange change) {
    this.version = version;
    this.termCount = termCount;
    this.heapBytes = heapBytes;
    this.hashes = hashes;
    this.encodedRows = encodedRows;
    this.change = change;
  }

  /**
   * Records {@code rows} at version 0. Few such changes are ever read, so a small one stays encoded
   * until then, as one object for the collector instead of dozens. See journal/heap-growth.md.
   */
  public static RecordedChange createUnversioned(Change.WriteRows rows, WriteHashes hashes) {
    RecordedChange decoded = create(toTableChange(0, rows), hashes);
    if (decoded.heapBytes > MAX_ENCODED_HEAP_BYTES) {
      return decoded;
    }
    byte[] encodedRows = ChangeCodec.encode(rows).toByteArray();
    return new RecordedChange(
        0, decoded.termCount, decoded.heapBytes + encodedRows.length, hashes, encodedRows, null);
  }

  /** Conflict checks use only the content of an entry. */
  private static TableChange toTableChange(long version, Change.WriteRows rows) {
    return new TableChange(
        version,
        /* schemaChanged= */ false,
        Lists.transform(rows.contents(), content -> new FileEntry(0, 0, 0, 0, content)),
        rows.keyHashes());
  }

  public static RecordedChange create(TableChange change) {
    return create(change, WriteHashes.UNKNOWN);
  }

  private static RecordedChange create(TableChange change, WriteHashes writeHashes) {
    KeyHashes hashes = change.keyHashes();
    long termCount = 0;
    long heapBytes =
        writeHashes.getHeapBytes()
            + HEAP_BYTES_PER_ENTRY * Math.max(1L, change.entries().size())
            + (hashes == null ? 0 : (long) Integer.BYTES * hashes.countHashes());
    for (FileEntry entry : change.entries()) {
      switch (entry.content()) {
        case EntryContent.PredicateDelete(RowPredicate predicate) -> {
          termCount += predicate.filter().countTerms();
          heapBytes += predicate.filter().estimateHeapBytes();
        }
        case EntryContent.Rows _, EntryContent.EqualityDelete _ -> {
          DataFile file = entry.content().findFile().orElseThrow();
          termCount++;
          heapBytes +=
              (long) HEAP_BYTES_PER_COLUMN
                  * (file.columnIds().size() + file.importedNames().size());
          heapBytes += file.importedNames().stream().mapToLong(String::length).sum();
        }
      }
    }
    return new RecordedChange(change.version(), termCount, heapBytes, writeHashes, null, change);
  }

  public RecordedChange withVersion(long newVersion) {
    TableChange decoded = change;
    return new RecordedChange(
        newVersion,
        termCount,
        heapBytes,
        hashes,
        encodedRows,
        decoded == null
            ? null
            : new TableChange(
                newVersion, decoded.schemaChanged(), decoded.entries(), decoded.keyHashes()));
  }

  public TableChange getChange() {
    TableChange decoded = change;
    if (decoded == null) {
      var proto = Messages.parse(ChangeProtos.Change.parser(), requireNonNull(encodedRows));
      decoded = toTableChange(version, (Change.WriteRows) ChangeCodec.decode(proto));
      change = decoded;
    }
    return decoded;
  }

  public WriteHashes getHashes() {
    return hashes;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the number of files and filter terms with which a read is compared. */
  public long getTermCount() {
    return termCount;
  }

  public long getHeapBytes() {
    return heapBytes;
  }
}
