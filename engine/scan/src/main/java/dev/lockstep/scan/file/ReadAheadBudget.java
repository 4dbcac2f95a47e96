package dev.lockstep.scan.file;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The requests, heap and cores that the read-ahead of all scans of a node may use. Thread-safe. */
public final class ReadAheadBudget {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /**
   * A core decodes about 24 responses in the time of one request. A node with one core gets half,
   * because hundreds of them that start cold must leave the store capacity for commits.
   */
  public static final int MAX_REQUEST_COUNT = Math.min(768, 24 * CORE_COUNT - 12);

  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 12;

  private final AtomicLong reservedBytes = new AtomicLong();

  /** Nothing preempts a virtual thread, so some carriers stay free for short statements. */
  private final Semaphore decoders = new Semaphore(CORE_COUNT - CORE_COUNT / 4, true);

  /** Keeps the backlog of long scans out of the queue of {@link #decoders}. */
  private final Semaphore bulkDecoders = new Semaphore(decoders.availablePermits(), true);

  /** Long scans together get at most half of the bytes. */
  public boolean tryReserveBytes(long byteCount, boolean isBulk) {
    if (reservedBytes.addAndGet(byteCount) <= (isBulk ? MAX_BYTES / 2 : MAX_BYTES)) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  public void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  /** Waits for a core, and then runs {@code task} on this thread. */
  public <T> T runDecoder(boolean isBulk, Supplier<T> task) {
    return isBulk
        ? runWithPermit(bulkDecoders, () -> runWithPermit(decoders, task))
        : runWithPermit(decoders, task);
  }

  private static <T> T runWithPermit(Semaphore permits, Supplier<T> task) {
    permits.acquireUninterruptibly();
    try {
      return task.get();
    } finally {
      permits.release();
    }
  }
}
