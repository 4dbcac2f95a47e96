package dev.lockstep.duckdb;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The node's heap that one query holds on DuckDB's behalf: syntax trees, decoded columns and
 * messages. Thread-safe.
 */
final class HeapReservation implements AutoCloseable {
  /** Not counted, so that large queries never cause the refusal of an ordinary one. */
  static final long FREE_BYTES = 8 << 20;

  private final AtomicLong totalBytes;
  private final long maxTotalBytes;
  private long usedBytes;
  private long countedBytes;
  private boolean isClosed;

  /** {@code totalBytes} is shared by all reservations. */
  HeapReservation(AtomicLong totalBytes, long maxTotalBytes) {
    this.totalBytes = totalBytes;
    this.maxTotalBytes = maxTotalBytes;
  }

  /** Throws {@code OVERLOADED} beyond the limit, unless no other query has counted bytes. */
  synchronized void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (isClosed || usedBytes <= FREE_BYTES) {
      return;
    }
    long newTotalBytes = totalBytes.addAndGet(usedBytes - FREE_BYTES - countedBytes);
    countedBytes = usedBytes - FREE_BYTES;
    if (newTotalBytes > Math.max(maxTotalBytes, countedBytes)) {
      close();
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "concurrent large queries need more than %d bytes of heap on this node; retry later"
              .formatted(maxTotalBytes));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    totalBytes.addAndGet(-countedBytes);
    countedBytes = 0;
  }
}
