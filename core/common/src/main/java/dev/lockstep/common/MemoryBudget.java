package dev.lockstep.common;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Divides the heap of a node. Metadata has fixed shares, which sum to 1/3. Requests and the segment
 * cache share one half, and the cache shrinks while requests need its part. The rest is for the
 * collector and for maintenance. See journal/memory-budget.md. Thread-safe.
 */
public final class MemoryBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  public static final long METADATA_CACHE_BYTES = HEAP_BYTES / 6;

  /**
   * A node with only the sequencer duty caches no rows, but the uncompacted entries of all tables.
   */
  public static final long DEDICATED_METADATA_CACHE_BYTES = HEAP_BYTES / 5 * 2;

  /** For the recent packs of a sequencer. */
  public static final long SEQUENCER_CACHE_BYTES = HEAP_BYTES / 16;

  public static final long CONFLICT_INDEX_BYTES = HEAP_BYTES / 24;
  public static final long WRITE_LOG_BYTES = HEAP_BYTES / 48;

  public static final long PACK_BLOCK_BYTES = HEAP_BYTES / 96;
  public static final long CHANGE_HISTORY_BYTES = HEAP_BYTES / 32;
  public static final long SEGMENT_CACHE_BYTES = HEAP_BYTES / 3;

  /** For one statement of the Java executor. It fits beside others in the large leases' quarter. */
  public static final long STATEMENT_BYTES = HEAP_BYTES / 6;

  /** A lease up to this size is never refused. */
  static final long MAX_FREE_BYTES = 64 << 10;

  private final BargingLock lock = new BargingLock();
  private final long heapBytes;
  private final LoadQueue loadQueue;

  // Guarded by lock.
  private final Map<Thread, Long> largeBytesByOwner = new HashMap<>();
  private long largeBytes;

  /** The part of {@link #largeBytes} that sessions keep between their requests. */
  private long sessionBytes;

  /** Also counts the small leases of sessions. */
  private long totalSessionBytes;

  private long largeLoadBytes;
  private long awaitedLoadBytes;
  private long usedBytes;
  private LongConsumer cacheListener = _ -> {};

  public MemoryBudget(long heapBytes) {
    // A load does not yield, so fewer run at once than there are carrier threads (cores + 2).
    this(
        heapBytes,
        Integer.getInteger(
                "jdk.virtualThreadScheduler.parallelism",
                Runtime.getRuntime().availableProcessors())
            + 1,
        MonotonicClock.SYSTEM);
  }

  MemoryBudget(long heapBytes, int maxLargeLoadCount, MonotonicClock clock) {
    this.heapBytes = heapBytes;
    this.loadQueue = new LoadQueue(this, heapBytes, maxLargeLoadCount, clock);
  }

  public static MemoryBudget createForHeap() {
    return new MemoryBudget(HEAP_BYTES);
  }

  /** Returns the bytes that requests can lease before the segment cache shrinks. */
  public long getRequestBytes() {
    return heapBytes / 6;
  }

  public LoadQueue getLoadQueue() {
    return loadQueue;
  }

  public long getUsedBytes() {
    try (var _ = lock.acquireLock()) {
      return usedBytes;
    }
  }

  /**
   * {@code listener} must shrink the segment cache by the given bytes, counted from its full size.
   */
  public void setCacheListener(LongConsumer listener) {
    try (var _ = lock.acquireLock()) {
      cacheListener = listener;
    }
  }

  /** Opens a lease for the request that runs on this thread. */
  public Lease openLease() {
    return new Lease(Kind.REQUEST, heapBytes / 5 * 2);
  }

  /** Like {@link #openLease}, for memory that other limits bound when its request runs alone. */
  public Lease openUnlimitedLease() {
    return new Lease(Kind.REQUEST, Long.MAX_VALUE);
  }

  /** Opens a lease for memory that a session keeps while it is idle. */
  public Lease openSessionLease() {
    return new Lease(Kind.SESSION, heapBytes / 8);
  }

  /** Opens a lease for a buffer whose owner can use the disk or the store instead. */
  public Lease openBufferLease() {
    return new Lease(Kind.BUFFER, Long.MAX_VALUE);
  }

  /** Accounts for the new size of a lease if it fits. */
  private boolean tryResizeLease(
      Kind kind, Thread owner, TenantShare tenant, long oldBytes, long newBytes) {
    try (var _ = lock.acquireLock()) {
      long largeIncrease =
          kind == Kind.BUFFER ? 0 : countIfLarge(newBytes) - countIfLarge(oldBytes);
      long increase = newBytes - oldBytes;
      if (increase > 0
          && !(canGrow(kind, owner, newBytes, increase, largeIncrease)
              && (newBytes <= MAX_FREE_BYTES
                  || (kind == Kind.SESSION
                      ? isWithinSessionShare(tenant, increase)
                      : isWithinShare(tenant, owner, increase, largeIncrease))))) {
        return false;
      }
      if (tenant != TenantShare.UNATTRIBUTED && kind == Kind.SESSION) {
        tenant.sessionLeaseBytes += increase;
      } else if (tenant != TenantShare.UNATTRIBUTED) {
        tenant.largeLeaseBytes += largeIncrease;
        tenant.smallLeaseBytes += increase - largeIncrease;
      }
      if (kind == Kind.SESSION) {
        sessionBytes += largeIncrease;
        totalSessionBytes += increase;
      } else if (largeIncrease != 0) {
        largeBytesByOwner.merge(owner, largeIncrease, Long::sum);
        largeBytesByOwner.remove(owner, 0L);
      }
      largeBytes += largeIncrease;
      addUsedBytes(newBytes - oldBytes);
      return true;
    }
  }

  /**
   * Large and small leases have a quarter of the heap each, so that large requests never cause the
   * refusal of an ordinary one. The only large request may exceed its quarter.
   */
  private boolean canGrow(
      Kind kind, Thread owner, long newBytes, long increase, long largeIncrease) {
    if (largeIncrease == 0) {
      return newBytes <= MAX_FREE_BYTES || getSmallBytes() + increase <= getMaxSmallBytes(kind);
    }
    if (kind == Kind.SESSION) {
      return true; // See isWithinSessionShare.
    }
    // An awaited load counts, or a stream of large requests would starve it.
    long loadBytes = Math.max(largeLoadBytes, awaitedLoadBytes);
    long newLargeBytes = largeBytes + largeIncrease;
    return (loadBytes == 0 || newLargeBytes + loadBytes <= heapBytes / 2)
        && (newLargeBytes <= heapBytes / 4
            || largeBytesByOwner.getOrDefault(owner, 0L) + sessionBytes == largeBytes);
  }

  /** A paused client keeps its window for minutes, so windows leave room for other requests. */
  private long getMaxSmallBytes(Kind kind) {
    return switch (kind) {
      case BUFFER -> heapBytes / 8;
      case WINDOW -> heapBytes / 32 * 7;
      case REQUEST, SESSION -> heapBytes / 4;
    };
  }

  /**
   * While other tenants are active, a tenant's leases may take twice what they leave free of their
   * quarter. Its only large request is exempt, since no retry would make that smaller.
   */
  private boolean isWithinShare(
      TenantShare tenant, Thread owner, long increase, long largeIncrease) {
    boolean fits =
        largeIncrease == 0
            ? tenant.smallLeaseBytes + increase <= 2 * (heapBytes / 4 - getSmallBytes() - increase)
            : tenant.largeLeaseBytes + largeIncrease
                    <= 2 * (heapBytes / 4 - largeBytes - largeIncrease)
                || tenant.largeLeaseBytes <= largeBytesByOwner.getOrDefault(owner, 0L);
    return fits || !tenant.hasOtherActiveTenant();
  }

  /** Like {@link #isWithinShare}, for the eighth of the heap that all sessions may keep. */
  private boolean isWithinSessionShare(TenantShare tenant, long increase) {
    long freeBytes = heapBytes / 8 - totalSessionBytes - increase;
    return freeBytes >= 0
        && (tenant.sessionLeaseBytes + increase <= 2 * freeBytes || !tenant.hasOtherActiveTenant());
  }

  /** Small loads leave a part of the small leases' quarter to requests, which cannot wait. */
  boolean tryReserveSmallLoad(long byteCount) {
    try (var _ = lock.acquireLock()) {
      boolean fits = getSmallBytes() + byteCount <= heapBytes / 16 * 3;
      if (fits) {
        addUsedBytes(byteCount);
      }
      return fits;
    }
  }

  /**
   * Large loads use what small leases leave of their quarter. The only large load may exceed it.
   *
   * @param isBlocked accepts the owners of leases that cannot end before this load
   */
  boolean tryResizeLargeLoad(
      boolean wasLarge, long oldBytes, long newBytes, Predicate<Thread> isBlocked) {
    try (var _ = lock.acquireLock()) {
      long otherLoadBytes = largeLoadBytes - (wasLarge ? oldBytes : 0);
      boolean fitsHalf = largeBytes + otherLoadBytes + newBytes <= heapBytes / 2;
      boolean fits =
          otherLoadBytes == 0
              ? fitsHalf || largeBytesByOwner.keySet().stream().allMatch(isBlocked)
              : fitsHalf && usedBytes - largeBytes + newBytes - oldBytes <= heapBytes / 4;
      if (fits) {
        largeLoadBytes = otherLoadBytes + newBytes;
        addUsedBytes(newBytes - oldBytes);
      }
      return fits;
    }
  }

  void releaseLoad(boolean isLarge, long byteCount) {
    try (var _ = lock.acquireLock()) {
      largeLoadBytes -= isLarge ? byteCount : 0;
      addUsedBytes(-byteCount);
    }
  }

  void setAwaitedLoadBytes(long byteCount) {
    try (var _ = lock.acquireLock()) {
      awaitedLoadBytes = byteCount;
    }
  }

  private long getSmallBytes() {
    return usedBytes - largeBytes - largeLoadBytes;
  }

  private void addUsedBytes(long byteCount) {
    long newUsedBytes = usedBytes + byteCount;
    if (Math.max(usedBytes, newUsedBytes) > getRequestBytes()) {
      cacheListener.accept(Math.max(0, newUsedBytes - getRequestBytes()));
    }
    usedBytes = newUsedBytes;
  }

  private long countIfLarge(long leaseBytes) {
    return leaseBytes > heapBytes / 128 ? leaseBytes : 0;
  }

  private enum Kind {
    REQUEST,
    WINDOW,
    SESSION,
    BUFFER
  }

  /** A share of one request. Closing it returns all of its bytes. Thread-safe. */
  public final class Lease implements AutoCloseable {
    private final Thread owner = Thread.currentThread();
    private Kind kind;
    private final long maxBytes;
    private TenantShare tenant = TenantShare.UNATTRIBUTED;
    private long reservedBytes;
    private boolean isClosed;

    private Lease(Kind kind, long maxBytes) {
      this.kind = kind;
      this.maxBytes = maxBytes;
    }

    /** Chooses whose share the lease counts against. Call it before the first reservation. */
    public void setTenant(TenantShare newTenant) {
      tenant = newTenant;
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

    /**
     * Like {@link #reserveBytes}, for an empty request lease that lasts until a client has read a
     * result.
     */
    public synchronized void reserveWindow(long byteCount) {
      kind = Kind.WINDOW;
      reserveBytes(byteCount);
    }

    /** Like {@link #reserveBytes}, for memory that stays in use after a refusal. */
    public synchronized void retainBytes(long byteCount) {
      if (!tryRetainBytes(byteCount)) {
        throw createRefusal(reservedBytes + byteCount);
      }
    }

    /** Like {@link #retainBytes}, but returns whether the bytes were added. */
    public synchronized boolean tryRetainBytes(long byteCount) {
      long newBytes = reservedBytes + byteCount;
      return !isClosed && newBytes <= maxBytes && tryResize(newBytes);
    }

    /** Returns bytes of the lease, unless a refusal has emptied it already. */
    public synchronized void releaseBytes(long byteCount) {
      var _ = tryResize(Math.max(0, reservedBytes - byteCount));
    }

    private LockstepException createRefusal(long newBytes) {
      if (kind == Kind.SESSION) {
        return createSessionRefusal(newBytes);
      }
      return newBytes <= maxBytes
          ? new LockstepException(
              ErrorCode.OVERLOADED,
              "concurrent requests need more than %d bytes of heap on this node; retry later"
                  .formatted(kind == Kind.WINDOW ? getMaxSmallBytes(kind) : heapBytes / 4))
          : new LockstepException(
              ErrorCode.LIMIT_EXCEEDED,
              "the request needs more than %d bytes of heap; send rows as multipart file parts, or request results as Arrow"
                  .formatted(maxBytes));
    }

    /** A session that needs most of the sessions' memory cannot expect others to free it. */
    private LockstepException createSessionRefusal(long newBytes) {
      return newBytes <= maxBytes / 2
          ? new LockstepException(
              ErrorCode.OVERLOADED,
              "other sessions' statements and portals hold this tenant's share of %d bytes of heap on this node; retry later"
                  .formatted(maxBytes))
          : new LockstepException(
              ErrorCode.LIMIT_EXCEEDED,
              "the session's statements and portals need %d bytes of heap, more than its share of the %d bytes for all sessions; deallocate some"
                  .formatted(newBytes, maxBytes));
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
      boolean fits = tryResizeLease(kind, owner, tenant, reservedBytes, newBytes);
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
