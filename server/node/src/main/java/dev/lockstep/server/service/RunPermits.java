package dev.lockstep.server.service;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the new queries that compete for carrier threads. One that parks or runs long loses its
 * permit, so blocking calls need no annotation. Thread-safe.
 */
final class RunPermits {
  /** By then the {@link SlotScheduler} controls the query. */
  static final Duration MAX_HOLD_TIME = Duration.ofMillis(10);

  private final int limit;
  private final MonotonicClock clock;
  private final Semaphore freePermits;
  private final Set<Permit> heldPermits = ConcurrentHashMap.newKeySet();

  RunPermits(int limit, MonotonicClock clock) {
    this.limit = limit;
    this.clock = clock;
    this.freePermits = new Semaphore(limit);
  }

  int getHeldCount() {
    return limit - freePermits.availablePermits();
  }

  /** {@code timeoutHandler} runs in {@link #expireUnclaimed}. */
  @Nullable Permit tryAcquire(Runnable timeoutHandler) {
    if (!freePermits.tryAcquire()) {
      return null;
    }
    Permit permit = new Permit(timeoutHandler);
    heldPermits.add(permit);
    return permit;
  }

  /** Releases the permits of threads that are parked, or have exceeded {@link #MAX_HOLD_TIME}. */
  void revokePermits() {
    for (Permit permit : heldPermits) {
      Thread thread = permit.thread;
      if (thread != null
          && (thread.getState() != Thread.State.RUNNABLE
              || clock.hasElapsed(permit.startNanos, MAX_HOLD_TIME))) {
        permit.release();
      }
    }
  }

  /** An expired permit stays held, because its thread still waits for a carrier. */
  void expireUnclaimed(Duration timeout) {
    for (Permit permit : heldPermits) {
      if (!permit.isDecided.get()
          && clock.hasElapsed(permit.startNanos, timeout)
          && !permit.isDecided.getAndSet(true)) {
        permit.timeoutHandler.run();
      }
    }
  }

  final class Permit {
    private final Runnable timeoutHandler;
    private final AtomicBoolean isDecided = new AtomicBoolean();
    private volatile long startNanos = clock.getNanos();
    private volatile @Nullable Thread thread;

    private Permit(Runnable timeoutHandler) {
      this.timeoutHandler = timeoutHandler;
    }

    /** Makes the calling thread the holder. Returns false if the permit has expired. */
    boolean tryClaim() {
      startNanos = clock.getNanos();
      thread = Thread.currentThread();
      return !isDecided.getAndSet(true);
    }

    /** Idempotent. */
    void release() {
      if (heldPermits.remove(this)) {
        freePermits.release();
      }
    }
  }
}
