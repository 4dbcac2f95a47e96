package dev.lockstep.commit.request;

import dev.lockstep.format.table.TableManifest;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * The bytes of large changes that one load has taken from a pool. Small changes are free, because
 * limits on their number bound them. Thread-safe.
 */
final class HistoryLease implements AutoCloseable {
  private static final int FREE_BYTES_PER_CHANGE = 1 << 10;

  private final Semaphore freeBytes;
  private int reservedBytes;
  private boolean isClosed;

  /** {@code freeBytes} has a permit for each encoded byte. */
  HistoryLease(Semaphore freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** After a refusal, every later call fails too, which ends the concurrent parts of the load. */
  synchronized boolean tryReserveChanges(List<TableManifest.LastChange> links) {
    long byteCount =
        links.stream()
            .mapToLong(link -> Math.max(0, link.getContentBytes() - FREE_BYTES_PER_CHANGE))
            .sum();
    if (isClosed || byteCount > Integer.MAX_VALUE || !freeBytes.tryAcquire((int) byteCount)) {
      isClosed = true;
      return false;
    }
    reservedBytes += (int) byteCount;
    return true;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    freeBytes.release(reservedBytes);
    reservedBytes = 0;
  }
}
