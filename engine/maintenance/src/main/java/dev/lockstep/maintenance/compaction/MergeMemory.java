package dev.lockstep.maintenance.compaction;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the heap of the large merges that run at once. Thread-safe. */
final class MergeMemory {
  private static final int BYTES_PER_PERMIT = 1 << 20;

  private final int permitCount;
  private final Semaphore permits;

  MergeMemory(long maxBytes) {
    permitCount = Math.toIntExact(maxBytes / BYTES_PER_PERMIT);
    permits = new Semaphore(permitCount, /* fair= */ true);
  }

  boolean canHold(long byteCount) {
    return Math.ceilDiv(byteCount, BYTES_PER_PERMIT) <= permitCount;
  }

  /** Waits until {@code byteCount}, for which {@link #canHold} is true, is free. */
  <T> T runWithReservation(long byteCount, Supplier<T> merge) {
    int count = (int) Math.ceilDiv(byteCount, BYTES_PER_PERMIT);
    permits.acquireUninterruptibly(count);
    try {
      return merge.get();
    } finally {
      permits.release(count);
    }
  }
}
