package dev.lockstep.scan;

import dev.lockstep.format.filter.Filter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToLongFunction;

/** What the scans of one statement, or of one node, have cost. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // The ordinals index an array that is never stored.
public final class ScanCounters {
  /** A quantity that scans count. */
  public enum Counter {
    /** Data and delta files that remain after pruning. */
    FILES,
    /** The other data and delta files of the scanned tables. */
    PRUNED_FILES,
    /** Small files and row groups that were on the node. */
    CACHE_HITS,
    /** Small files and row groups that came from the object store. */
    CACHE_MISSES,
    FETCHED_BYTES,
    DECODED_VALUES,
    /** Scans of whole tables, as opposed to those of selected entries. */
    SCANS,
    /** Those of the {@link #SCANS} that waited for the object store or for a large decoding. */
    COLD_SCANS,
    /** Those of the {@link #SCANS} that read resident rows instead of files. */
    RESIDENT_SCANS,
    /** Those of the {@link #RESIDENT_SCANS} whose table had only the keys of its shard. */
    SHARD_SCANS,

    /** Files beside a materialized view whose rows were read from a resident table instead. */
    REPLACED_FILES,
    /** Row groups of which a lookup fetched only some pages. */
    PAGE_SELECTIONS,
    /** The rows of the commits that resident tables have applied. */
    APPLIED_ROWS,
    /** Files whose row groups a stored key index selected. */
    KEY_INDEX_LOOKUPS,
    /** Segments whose replaced rows the shared index of recent keys found. */
    RECENT_KEY_LOOKUPS,

    /** Column batches that were opened. */
    BATCH_READS,

    /** Merges that read their small files as one segment. */
    TAIL_SCANS,
    /** Those of the {@link #RESIDENT_SCANS} that read the resident groups of a view. */
    RESIDENT_VIEW_SCANS,
    /** How often the resident groups of a view were loaded from the files. */
    RESIDENT_VIEW_LOADS,
    /** How often the resident rows of a table were loaded from its files. */
    RESIDENT_LOADS
  }

  private static final int COUNTER_COUNT = Counter.values().length;
  private static final TableFiles NO_FILES = new TableFiles(List.of(), 0, 0);

  private final AtomicLongArray counts = new AtomicLongArray(COUNTER_COUNT);
  private final Map<Long, TableFiles> filesByTableId = new HashMap<>(2);

  private record TableFiles(List<Filter> filters, long fileCount, long prunedFileCount) {}

  /**
   * Counts the files of one scan. A file that several scans of a table select is counted once.
   *
   * @param fileCounter returns the number of files that may match any of the given filters
   */
  public synchronized void addFiles(
      long tableId, long tableFileCount, Filter filter, ToLongFunction<List<Filter>> fileCounter) {
    TableFiles previous = filesByTableId.getOrDefault(tableId, NO_FILES);
    if (previous.filters.size() > 1 && previous.filters.contains(filter)) {
      return; // A scan that runs in key ranges reports its filter for each.
    }
    List<Filter> filters = new ArrayList<>(previous.filters);
    filters.add(filter);
    long fileCount = fileCounter.applyAsLong(filters);
    filesByTableId.put(tableId, new TableFiles(filters, fileCount, tableFileCount - fileCount));
    add(Counter.FILES, fileCount - previous.fileCount);
    add(Counter.PRUNED_FILES, tableFileCount - fileCount - previous.prunedFileCount);
  }

  public void add(Counter counter, long amount) {
    counts.addAndGet(counter.ordinal(), amount);
  }

  public long get(Counter counter) {
    return counts.get(counter.ordinal());
  }
}
