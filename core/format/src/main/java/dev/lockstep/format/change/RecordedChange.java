package dev.lockstep.format.change;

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

  private final TableChange change;
  private final long termCount;
  private final long heapBytes;

  private RecordedChange(TableChange change, long termCount, long heapBytes) {
    this.change = change;
    this.termCount = termCount;
    this.heapBytes = heapBytes;
  }

  public static RecordedChange create(TableChange change) {
    KeyHashes hashes = change.keyHashes();
    long termCount = 0;
    long heapBytes =
        HEAP_BYTES_PER_ENTRY * Math.max(1L, change.entries().size())
            + (hashes == null ? 0 : (long) Integer.BYTES * hashes.countHashes());
    for (FileEntry entry : change.entries()) {
      if (entry.content() instanceof EntryContent.PredicateDelete(RowPredicate predicate)) {
        termCount += predicate.filter().countTerms();
        heapBytes += predicate.filter().estimateHeapBytes();
      } else {
        DataFile file = entry.content().findFile().orElseThrow();
        termCount++;
        heapBytes +=
            (long) HEAP_BYTES_PER_COLUMN * (file.columnIds().size() + file.importedNames().size());
        heapBytes += file.importedNames().stream().mapToLong(String::length).sum();
      }
    }
    return new RecordedChange(change, termCount, heapBytes);
  }

  public RecordedChange withVersion(long version) {
    return new RecordedChange(
        new TableChange(version, change.schemaChanged(), change.entries(), change.keyHashes()),
        termCount,
        heapBytes);
  }

  public TableChange getChange() {
    return change;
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
