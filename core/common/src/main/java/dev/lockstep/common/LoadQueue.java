package dev.lockstep.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Runs loads within a {@link MemoryBudget}. Small loads start at once. Large ones start in the
 * order of their arrival, when their memory is free. Thread-safe. See journal/memory-budget.md.
 */
public final class LoadQueue {
  private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(5);

  /** Bounds the delay of a cancellation, and of a start after another request has freed memory. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A smaller heap is not supported, and would refuse ordinary row groups. */
  private static final long MIN_HEAP_BYTES = 1L << 30;

  private final MemoryBudget budget;
  private final MonotonicClock clock;
  private final int maxLargeCount;
  private final long maxSmallBytes;
  private final long maxGrantBytes;
  private final long maxDeclaredBytes;
  private final AtomicLong lastSequenceNumber = new AtomicLong();

  // Guarded by this.
  private final NavigableMap<Long, Grant> waiters = new TreeMap<>();
  private int largeCount;

  LoadQueue(MemoryBudget budget, long heapBytes, int maxLargeCount, MonotonicClock clock) {
    this.budget = budget;
    this.clock = clock;
    this.maxLargeCount = maxLargeCount;
    this.maxSmallBytes = heapBytes / 32;
    this.maxGrantBytes = heapBytes / 5 * 2;
    // Declared sizes are sums of peaks that rarely coincide.
    this.maxDeclaredBytes = Math.max(heapBytes, MIN_HEAP_BYTES) / 4 * 3;
  }

  /**
   * Returns the result of {@code load}, which declares its heap to {@link LoadMemory#getCurrent}.
   *
   * @param checkpoint throws if the load was cancelled
   * @param load is called again if it ran out of memory, and must not run another load
   */
  public <T> T runLoad(Runnable checkpoint, Supplier<T> load) {
    Grant grant = new Grant();
    while (true) {
      try {
        return new LoadMemory(grant, checkpoint).runAsCurrent(load);
      } catch (RestartException _) {
        // The stack has unwound, so the memory of the run is garbage.
      } finally {
        grant.release();
      }
      grant.awaitStart(checkpoint);
    }
  }

  /** Returns the number of loads that wait for memory. */
  public synchronized int getWaiterCount() {
    return waiters.size();
  }

  private void signalFirstWaiter() {
    Map.Entry<Long, Grant> first = waiters.firstEntry();
    budget.setAwaitedLoadBytes(first == null ? 0 : first.getValue().awaitedBytes);
    if (first != null) {
      first.getValue().signal.release();
    }
  }

  private static final class RestartException extends LockstepException {
    RestartException() {
      super(ErrorCode.OVERLOADED, "the load must wait for memory");
    }
  }

  /** The reservation of one load, across its runs. */
  final class Grant {
    private final long sequenceNumber = lastSequenceNumber.incrementAndGet();
    private final Thread owner = Thread.currentThread();
    private final Semaphore signal = new Semaphore(0);
    private long grantedBytes;
    private long awaitedBytes;
    private boolean isLarge;

    void ensureBytes(long declaredBytes) {
      if (declaredBytes > maxDeclaredBytes) {
        throw new LockstepException(
            ErrorCode.LIMIT_EXCEEDED,
            "the load needs about %d MiB of heap at once, and this node's limit is %d MiB; write shorter rows, or smaller Parquet pages and footers"
                .formatted(declaredBytes >> 20, maxDeclaredBytes >> 20));
      }
      if (declaredBytes <= MemoryBudget.MAX_FREE_BYTES
          || Math.min(declaredBytes, maxGrantBytes) <= grantedBytes) {
        return;
      }
      // The margins spare most later rows and row groups a resize.
      long smallBytes = Math.min(2 * declaredBytes, maxSmallBytes);
      if (!isLarge
          && declaredBytes <= smallBytes
          && budget.tryReserveSmallLoad(smallBytes - grantedBytes)) {
        grantedBytes = smallBytes;
      } else {
        resizeOrRestart(Math.min(declaredBytes + declaredBytes / 8, maxGrantBytes));
      }
    }

    void ensureLarge() {
      if (!isLarge) {
        resizeOrRestart(Math.max(grantedBytes, maxSmallBytes));
      }
    }

    private void resizeOrRestart(long newBytes) {
      synchronized (LoadQueue.this) {
        if (!tryResizeAsLarge(newBytes)) {
          // Geometric growth bounds the number of restarts.
          awaitedBytes = Math.min(Math.max(newBytes, grantedBytes / 2 * 3), maxGrantBytes);
          throw new RestartException();
        }
      }
    }

    private boolean tryResizeAsLarge(long newBytes) {
      if (!isLarge && (largeCount == maxLargeCount || waiters.lowerKey(sequenceNumber) != null)) {
        return false;
      }
      if (!budget.tryResizeLargeLoad(isLarge, grantedBytes, newBytes, this::isBlocked)) {
        return false;
      }
      largeCount += isLarge ? 0 : 1;
      isLarge = true;
      grantedBytes = newBytes;
      return true;
    }

    /** Returns whether {@code thread} cannot release its leases before this load has run. */
    private boolean isBlocked(Thread thread) {
      return thread.equals(owner)
          || waiters.values().stream().anyMatch(waiter -> thread.equals(waiter.owner));
    }

    private void awaitStart(Runnable checkpoint) {
      long startNanos = clock.getNanos();
      synchronized (LoadQueue.this) {
        waiters.put(sequenceNumber, this);
        signalFirstWaiter();
      }
      try {
        while (true) {
          checkpoint.run();
          synchronized (LoadQueue.this) {
            if (tryResizeAsLarge(awaitedBytes)) {
              return;
            }
          }
          if (clock.hasElapsed(startNanos, QUEUE_TIMEOUT)) {
            throw new LockstepException(
                ErrorCode.OVERLOADED,
                "the load waited %d s behind other large requests on this node; retry later"
                    .formatted(QUEUE_TIMEOUT.toSeconds()));
          }
          var _ = Uninterruptibles.tryAcquireUninterruptibly(signal, POLL_INTERVAL);
          var _ = signal.drainPermits();
        }
      } finally {
        synchronized (LoadQueue.this) {
          waiters.remove(sequenceNumber);
          signalFirstWaiter();
        }
      }
    }

    private void release() {
      if (grantedBytes > 0) {
        budget.releaseLoad(isLarge, grantedBytes);
        grantedBytes = 0;
      }
      if (isLarge) {
        isLarge = false;
        synchronized (LoadQueue.this) {
          largeCount--;
          signalFirstWaiter();
        }
      }
    }
  }
}
