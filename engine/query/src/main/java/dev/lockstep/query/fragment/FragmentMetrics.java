package dev.lockstep.query.fragment;

import java.util.concurrent.atomic.LongAdder;

/** Counts the fragments of the statements that one node coordinates. */
public final class FragmentMetrics {
  final LongAdder callCount = new LongAdder();
  final LongAdder failureCount = new LongAdder();
  final LongAdder hedgeCount = new LongAdder();

  public long getCallCount() {
    return callCount.sum();
  }

  public long getFailureCount() {
    return failureCount.sum();
  }

  public long getHedgeCount() {
    return hedgeCount.sum();
  }
}
