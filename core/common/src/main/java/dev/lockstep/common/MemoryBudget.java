package dev.lockstep.common;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Divides the heap of a node. Metadata has fixed shares, which sum to 31/96. Requests and the
 * segment cache share one half, and the cache shrinks while requests need its part. The rest is for
 * the collector and for maintenance. See journal/memory-budget.md. Thread-safe.
 */
public final class MemoryBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  public static final long METADATA_CACHE_BYTES = HEAP_BYTES / 6;

  /** A sequencer has one such share for its recent packs, and one for its recent changes. */
  public static final long SEQUENCER_CACHE_BYTES = HEAP_BYTES / 16;

  public static final long CHANGE_HISTORY_BYTES = HEAP_BYTES / 32;
  public static final long SEGMENT_CACHE_BYTES = HEAP_BYTES / 3;

  /** A lease up to this size is never refused. */
  static final long MAX_FREE_BYTES = 64 << 10;

  private final long heapBytes;

  // Guarded by this.
  private final Map<Thread, Long> largeBytesByOwner = new HashMap<>();
  private long largeBytes;
  private long usedBytes;
  private LongConsumer cacheListener = _ -> {};

  public MemoryBudget(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  public static MemoryBudget createForHeap() {
    return new MemoryBudget(HEAP_BYTES);
  }

  /** Returns the bytes that requests can lease before the segment cache shrinks. */
  public long getRequestBytes() {
    return heapBytes / 6;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /**
   * {@code listener} must shrink the segment cache by the given bytes, counted from its full size.
   */
  public synchronized void setCacheListener(LongConsumer listener) {
    cacheListener = listener;
  }

  /** Opens a lease for the request that runs on this thread. */
  public Lease openLease() {
    return new Lease(heapBytes / 5 * 2);
  }

  /** Like {@link #openLease}, for memory that other limits bound when its request runs alone. */
  public Lease openUnlimitedLease() {
    return new Lease(Long.MAX_VALUE);
  }

  /**
   * Accounts for the new size of a lease if it fits. Large and small leases have a quarter of the
   * heap each, so that large requests never cause the refusal of an ordinary one. The only large
   * request may exceed its quarter.
   */
  private synchronized boolean tryResizeLease(Thread owner, long oldBytes, long newBytes) {
    long largeIncrease = countIfLarge(newBytes) - countIfLarge(oldBytes);
    long newLargeBytes = largeBytes + largeIncrease;
    long newUsedBytes = usedBytes + newBytes - oldBytes;
    boolean fits =
        countIfLarge(newBytes) > 0
            ? newLargeBytes <= heapBytes / 4
                || largeBytesByOwner.getOrDefault(owner, 0L) == largeBytes
            : newBytes <= MAX_FREE_BYTES || newUsedBytes - newLargeBytes <= heapBytes / 4;
    if (!fits && newBytes > oldBytes) {
      return false;
    }
    if (largeIncrease != 0) {
      largeBytesByOwner.merge(owner, largeIncrease, Long::sum);
      largeBytesByOwner.remove(owner, 0L);
    }
    if (Math.max(usedBytes, newUsedBytes) > getRequestBytes()) {
      cacheListener.accept(Math.max(0, newUsedBytes - getRequestBytes()));
    }
    largeBytes = newLargeBytes;
    usedBytes = newUsedBytes;
    return true;
  }

  private long countIfLarge(long leaseBytes) {
    return leaseBytes > heapBytes / 128 ? leaseBytes : 0;
  }

  /** A share of one request. Closing it returns all of its bytes. Thread-safe. */
  public final class Lease implements AutoCloseable {
    private final Thread owner = Thread.currentThread();
    private final long maxBytes;
    private long reservedBytes;
    private boolean isClosed;

    private Lease(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /**
     * Adds {@code byteCount} to the lease. Throws {@code OVERLOADED} if other requests hold the
     * memory, and {@code LIMIT_EXCEEDED} if this one could never fit.
     */
    public synchronized void reserveBytes(long byteCount) {
      long newBytes = reservedBytes + byteCount;
      if (!tryReserveBytes(byteCount)) {
        throw createRefusal(newBytes);
      }
    }

    /** Like {@link #reserveBytes}, for memory that stays in use after a refusal. */
    public synchronized void retainBytes(long byteCount) {
      long newBytes = reservedBytes + byteCount;
      if (newBytes > maxBytes || !tryResize(newBytes)) {
        throw createRefusal(newBytes);
      }
    }

    /** Returns bytes of {@link #retainBytes}. */
    public synchronized void releaseBytes(long byteCount) {
      var _ = tryResize(reservedBytes - byteCount);
    }

    private LockstepException createRefusal(long newBytes) {
      return newBytes <= maxBytes
          ? new LockstepException(
              ErrorCode.OVERLOADED,
              "concurrent requests need more than %d bytes of heap on this node; retry later"
                  .formatted(heapBytes / 4))
          : new LockstepException(
              ErrorCode.LIMIT_EXCEEDED,
              "the request needs more than %d bytes of heap; send rows as multipart file parts, or request results as Arrow"
                  .formatted(maxBytes));
    }

    /** A failure empties the lease at once, so that the competing requests can finish. */
    public synchronized boolean tryReserveBytes(long byteCount) {
      long newBytes = reservedBytes + byteCount;
      if (isClosed || (newBytes <= maxBytes && tryResize(newBytes))) {
        return true;
      }
      var _ = tryResize(0);
      return false;
    }

    private boolean tryResize(long newBytes) {
      boolean fits = tryResizeLease(owner, reservedBytes, newBytes);
      reservedBytes = fits ? newBytes : reservedBytes;
      return fits;
    }

    /** Later reservations, such as those of an aborted statement's workers, do nothing. */
    @Override
    public synchronized void close() {
      isClosed = true;
      if (reservedBytes > 0) {
        var _ = tryResize(0);
      }
    }
  }
}
