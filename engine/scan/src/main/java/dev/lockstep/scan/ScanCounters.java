package dev.lockstep.scan;

import java.util.concurrent.atomic.AtomicLongArray;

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
    COLD_SCANS
  }

  private static final int COUNTER_COUNT = Counter.values().length;

  private final AtomicLongArray counts = new AtomicLongArray(COUNTER_COUNT);

  public void add(Counter counter, long amount) {
    counts.addAndGet(counter.ordinal(), amount);
  }

  public long get(Counter counter) {
    return counts.get(counter.ordinal());
  }
}
