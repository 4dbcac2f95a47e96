package dev.lockstep.scan.file;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.scan.ScanContext;
import java.time.Duration;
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

  /** Nothing preempts a virtual thread, so some carriers stay free for short statements. */
  private static final int DECODER_COUNT = CORE_COUNT - CORE_COUNT / 4;

  /**
   * Fetching, aggregating and collecting garbage take about three more cores for each that decodes.
   */
  private static final int PERMITS_BESIDE_SHORT_SCANS = Math.min(8, DECODER_COUNT);

  private static final Duration SHORT_SCAN_PERIOD = Duration.ofMillis(100);

  private volatile long lastShortScanNanos = MonotonicClock.SYSTEM.getNanos();

  /** The identity hash of its statement, which a reference would keep in memory. */
  private volatile int lastShortScanOwner;

  private final AtomicLong reservedBytes = new AtomicLong();

  private final Semaphore decoders = new Semaphore(DECODER_COUNT, true);

  /** Keeps the backlog of long scans out of the queue of {@link #decoders}. */
  private final Semaphore bulkDecoders = new Semaphore(DECODER_COUNT, true);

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

  /** Slows long scans for a moment, so that a stream of short ones finds idle cores. */
  public void recordShortScan(ScanContext statement) {
    lastShortScanOwner = System.identityHashCode(statement);
    lastShortScanNanos = MonotonicClock.SYSTEM.getNanos();
  }

  /**
   * A statement is not slowed for its own short scans, such as those of the tables that it joins.
   */
  public boolean hasRecentShortScan(ScanContext statement) {
    return lastShortScanOwner != System.identityHashCode(statement)
        && !MonotonicClock.SYSTEM.hasElapsed(lastShortScanNanos, SHORT_SCAN_PERIOD);
  }

  /** Waits for a core, and then runs {@code task} on this thread. */
  public <T> T runDecoder(ScanContext statement, boolean isBulk, Supplier<T> task) {
    if (!isBulk) {
      return runWithPermits(decoders, 1, task);
    }
    int permitCount = hasRecentShortScan(statement) ? PERMITS_BESIDE_SHORT_SCANS : 1;
    return runWithPermits(bulkDecoders, permitCount, () -> runWithPermits(decoders, 1, task));
  }

  private static <T> T runWithPermits(Semaphore permits, int permitCount, Supplier<T> task) {
    permits.acquireUninterruptibly(permitCount);
    try {
      return task.get();
    } finally {
      permits.release(permitCount);
    }
  }
}
