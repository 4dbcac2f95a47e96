package dev.lockstep.maintenance.compaction;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Spreads a burst of large merges over time while the node answers short statements. Tables of one
 * size fill their runs in the same seconds, and their merges would take all cores. The limit rises
 * for as long as merges wait, so it bounds no sustained rate. See journal/cpu-headroom.md.
 * Thread-safe.
 */
final class MergePacer {
  private static final int CORES_PER_MERGE = 16;

  /** The limit rises by one after this much waiting, and falls by one after as much without. */
  static final Duration ADJUSTMENT_INTERVAL = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final int minLimit;
  private final BooleanSupplier isServingStatements;
  private final MonotonicClock clock;

  /** Merges start in the order of their arrival. */
  private final ReentrantLock queueLock = new ReentrantLock(/* fair= */ true);

  // Guarded by this.
  private int runningCount;
  private long updateNanos;
  private boolean isMergeWaiting;

  /** The time in which merges have waited, less the time in which none has. */
  private long waitBalanceNanos;

  MergePacer(int coreCount, BooleanSupplier isServingStatements, MonotonicClock clock) {
    this.minLimit = Math.max(1, coreCount / CORES_PER_MERGE);
    this.isServingStatements = isServingStatements;
    this.clock = clock;
    this.updateNanos = clock.getNanos();
  }

  /** Waits for the turn of {@code merge}, and runs it on this thread. */
  <T> T runMerge(Supplier<T> merge) {
    queueLock.lock();
    try {
      while (!tryStartMerge()) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    } finally {
      queueLock.unlock();
    }
    try {
      return merge.get();
    } finally {
      finishMerge();
    }
  }

  /** After a refusal, the merge counts as waiting until the next call. */
  synchronized boolean tryStartMerge() {
    long nowNanos = clock.getNanos();
    long elapsedNanos = nowNanos - updateNanos;
    updateNanos = nowNanos;
    waitBalanceNanos =
        Math.max(0, waitBalanceNanos + (isMergeWaiting ? elapsedNanos : -elapsedNanos));
    isMergeWaiting =
        runningCount >= minLimit + waitBalanceNanos / ADJUSTMENT_INTERVAL.toNanos()
            && isServingStatements.getAsBoolean();
    runningCount += isMergeWaiting ? 0 : 1;
    return !isMergeWaiting;
  }

  synchronized void finishMerge() {
    runningCount--;
  }
}
