package dev.lockstep.format.change;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.TableChange;

/** A change that is kept in memory for the conflict checks of many commits. Thread-safe. */
public final class RecordedChange {
  private static final int HEAP_BYTES_PER_ENTRY = 1000;
  private static final int HEAP_BYTES_PER_COLUMN = 50;

  private final long termCount;
  private final long heapBytes;
  private final WriteHashes hashes;

  private final TableChange change;

  private RecordedChange(TableChange change, long termCount, long heapBytes, WriteHashes hashes) {
    this.change = change;
    this.termCount = termCount;
    this.heapBytes = heapBytes;
    this.hashes = hashes;
  }

  /** Records {@code rows} at version 0. Conflict checks use only the content of an entry. */
  public static RecordedChange createUnversioned(Change.WriteRows rows, WriteHashes hashes) {
    return create(
        new TableChange(
            /* version= */ 0,
            /* schemaChanged= */ false,
            Lists.transform(rows.contents(), content -> new FileEntry(0, 0, 0, 0, content)),
            rows.keyHashes()),
        hashes);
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
    return new RecordedChange(change, termCount, heapBytes, writeHashes);
  }

  public RecordedChange withVersion(long newVersion) {
    return new RecordedChange(
        new TableChange(newVersion, change.schemaChanged(), change.entries(), change.keyHashes()),
        termCount,
        heapBytes,
        hashes);
  }

  public TableChange getChange() {
    return change;
  }

  public WriteHashes getHashes() {
    return hashes;
  }

  public long getVersion() {
    return change.version();
  }

  /** Returns the number of files and filter terms with which a read is compared. */
  public long getTermCount() {
    return termCount;
  }

  public long getHeapBytes() {
    return heapBytes;
  }
}
