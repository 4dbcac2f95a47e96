package dev.lockstep.query.fragment;

import java.util.concurrent.atomic.LongAdder;

/** Counts the fragments that one node sends, and the results that it reuses. */
public final class FragmentMetrics {
  final LongAdder callCount = new LongAdder();
  final LongAdder shardCallCount = new LongAdder();
  private final LongAdder reuseCount = new LongAdder();
  final LongAdder failureCount = new LongAdder();
  final LongAdder hedgeCount = new LongAdder();

  public long getCallCount() {
    return callCount.sum();
  }

  /** Returns those of the calls that were for a key range. */
  public long getShardCallCount() {
    return shardCallCount.sum();
  }

  /** Returns the slices of files for which this node has used a cached result. */
  public long getReuseCount() {
    return reuseCount.sum();
  }

  public void recordReuse() {
    reuseCount.increment();
  }

  public long getFailureCount() {
    return failureCount.sum();
  }

  public long getHedgeCount() {
    return hedgeCount.sum();
  }
}
