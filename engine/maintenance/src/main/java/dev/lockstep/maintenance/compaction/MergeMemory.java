package dev.lockstep.maintenance.compaction;

import dev.lockstep.common.MonotonicClock;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Bounds the heap of the large merges that run at once. Thread-safe. */
final class MergeMemory {
  /** A scan for DuckDB holds a value in its page, in its column and in a message. */
  static final long SCAN_COPY_COUNT = 3;

  private static final int BYTES_PER_PERMIT = 1 << 20;

  private final int permitCount;
  private final Semaphore permits;

  private final MergePacer pacer;

  MergeMemory(long maxBytes) {
    this(maxBytes, /* isServingStatements= */ () -> false);
  }

  /** The merges are also paced while {@code isServingStatements}. */
  MergeMemory(long maxBytes, BooleanSupplier isServingStatements) {
    pacer =
        new MergePacer(
            Runtime.getRuntime().availableProcessors(), isServingStatements, MonotonicClock.SYSTEM);
    permitCount = Math.toIntExact(maxBytes / BYTES_PER_PERMIT);
    permits = new Semaphore(permitCount, /* fair= */ true);
  }

  long getCapacityBytes() {
    return (long) permitCount * BYTES_PER_PERMIT;
  }

  boolean canHold(long byteCount) {
    return Math.ceilDiv(byteCount, BYTES_PER_PERMIT) <= permitCount;
  }

  /** Waits until {@code byteCount} is free. A merge that exceeds the whole budget runs alone. */
  <T> T runWithReservation(long byteCount, Supplier<T> merge) {
    int count = (int) Math.min(Math.ceilDiv(byteCount, BYTES_PER_PERMIT), permitCount);
    permits.acquireUninterruptibly(count);
    try {
      return pacer.runMerge(merge);
    } finally {
      permits.release(count);
    }
  }
}
