package dev.lockstep.server.service;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.sql.lexer.Lexer;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that parsed requests and buffered results hold at once. Thread-safe. */
public final class MemoryBudget {
  /** Shorter SQL reserves nothing, so that long statements never cause its refusal. */
  private static final long FREE_SQL_LENGTH = 64 << 10;

  private static final int HEAP_BYTES_PER_CHARACTER = 6;
  private static final int HEAP_BYTES_PER_TOKEN = 160;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public Lease openLease() {
    return new Lease();
  }

  /**
   * Returns a lease of the heap for the tokens and copies of {@code sqlLength} characters of SQL.
   */
  public Lease openSqlLease(long sqlLength) {
    Lease lease = new Lease();
    if (sqlLength > FREE_SQL_LENGTH) {
      long tokenCount = Math.min(sqlLength, Lexer.MAX_TOKEN_COUNT);
      long byteCount = HEAP_BYTES_PER_CHARACTER * sqlLength + HEAP_BYTES_PER_TOKEN * tokenCount;
      // A statement that is alone must fit, with the leases of its protocol and of its execution.
      lease.reserveBytes(Math.min(byteCount, maxBytes / 5 * 2));
    }
    return lease;
  }

  /** The share of one request. Closing it returns all of its bytes. Not thread-safe. */
  public final class Lease implements AutoCloseable {
    private long reservedBytes;

    private Lease() {}

    /**
     * Adds {@code byteCount} to the lease. Throws {@code OVERLOADED} if other requests hold the
     * memory, and {@code LIMIT_EXCEEDED} if this one could never fit.
     */
    public void reserveBytes(long byteCount) {
      reservedBytes += byteCount;
      if (usedBytes.addAndGet(byteCount) > maxBytes) {
        boolean fitsAlone = reservedBytes <= maxBytes;
        // Released at once, so that the competing requests can finish.
        close();
        throw fitsAlone
            ? new LockstepException(
                ErrorCode.OVERLOADED,
                "concurrent requests need more than %d bytes of heap on this node"
                    .formatted(maxBytes))
            : new LockstepException(
                ErrorCode.LIMIT_EXCEEDED,
                "the request needs more than %d bytes of heap; send rows as multipart file parts, or request results as Arrow"
                    .formatted(maxBytes));
      }
    }

    @Override
    public void close() {
      usedBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
