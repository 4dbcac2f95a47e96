package dev.lockstep.scan.resident;

import java.util.function.LongSupplier;

/**
 * Compares the recent scans of a view with the rows that its resident groups would have to
 * aggregate. See journal/cpu-headroom.md. Thread-safe.
 */
final class ViewDemand {
  /** Aggregating this many rows takes 0.2 ms, which a scan saves by not planning the files. */
  static final long MAX_ROWS_PER_SCAN = 4_000;

  /** Below this rate, a few views of every table take a tenth of a core together. */
  static final long MAX_CHEAP_NODE_ROWS_PER_TICK = 500_000;

  /** A loaded view stays until the ratio is this many times worse. */
  private static final int HYSTERESIS_FACTOR = 2;

  /** Both counts cover about the last 100 ticks. */
  private static final double DECAY_PER_TICK = 0.99;

  private static final int NODE_RATE_TICK_COUNT = 4;

  private final LongSupplier appliedRowCount;
  private long countedRowCount;
  private double recentRowCount;
  private double recentScanCount;

  private final LongSupplier nodeRowCount;
  private long tickNodeRowCount;
  private double nodeRowsPerTick;

  /** The suppliers count the rows that were applied to the view's table, and to all tables. */
  ViewDemand(LongSupplier appliedRowCount, LongSupplier nodeRowCount) {
    this.nodeRowCount = nodeRowCount;
    this.tickNodeRowCount = nodeRowCount.getAsLong();
    this.appliedRowCount = appliedRowCount;
    this.countedRowCount = appliedRowCount.getAsLong();
  }

  synchronized void recordScan() {
    recentScanCount++;
  }

  synchronized void runTick() {
    countNewRows();
    recentRowCount *= DECAY_PER_TICK;
    recentScanCount *= DECAY_PER_TICK;
    long rowCount = nodeRowCount.getAsLong();
    nodeRowsPerTick +=
        ((double) (rowCount - tickNodeRowCount) - nodeRowsPerTick) / NODE_RATE_TICK_COUNT;
    tickNodeRowCount = rowCount;
  }

  synchronized boolean isWorthUpdating(boolean isLoaded) {
    countNewRows();
    int factor = isLoaded ? HYSTERESIS_FACTOR : 1;
    return nodeRowsPerTick <= (double) (factor * MAX_CHEAP_NODE_ROWS_PER_TICK)
        || recentRowCount <= recentScanCount * factor * MAX_ROWS_PER_SCAN;
  }

  private void countNewRows() {
    long rowCount = appliedRowCount.getAsLong();
    recentRowCount += (double) (rowCount - countedRowCount);
    countedRowCount = rowCount;
  }
}
