package dev.lockstep.common;

import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A reentrant lock for short, non-blocking sections that every request enters.
 *
 * <p>A monitor or a plain lock wakes one waiter per release, and the next only after that one has
 * run. A virtual thread first passes through the run queue, so on a busy node the waiters leave
 * more slowly than they arrive. This lock has no queue: each waiter retries by itself. See
 * journal/bugs/lock-convoys.md.
 */
public final class BargingLock {
  /** About 20 microseconds, which outlasts a section unless the kernel has preempted its thread. */
  private static final int MAX_SPIN_COUNT = 1_000;

  private static final long MIN_RETRY_NANOS = 100_000;
  private static final long MAX_RETRY_NANOS = 2_000_000;

  /** Releases the lock when closed. */
  public interface Guard extends AutoCloseable {
    @Override
    void close();
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Guard guard = lock::unlock;

  /** Returns whether {@code thread} is parked between two attempts on any such lock. */
  public static boolean isWaiter(Thread thread) {
    return LockSupport.getBlocker(thread) instanceof BargingLock;
  }

  public Guard acquireLock() {
    if (!lock.tryLock() && !tryLockBySpinning()) {
      lockByPolling();
    }
    return guard;
  }

  /** Runs {@code section} under the lock, or skips it if another thread holds the lock. */
  public void runIfFree(Runnable section) {
    if (lock.tryLock()) {
      try (guard) {
        section.run();
      }
    }
  }

  private boolean tryLockBySpinning() {
    for (int count = 0; count < MAX_SPIN_COUNT; count++) {
      if (!lock.isLocked() && lock.tryLock()) {
        return true;
      }
      Thread.onSpinWait();
    }
    return false;
  }

  private void lockByPolling() {
    boolean wasInterrupted = false;
    for (long nanos = MIN_RETRY_NANOS;
        !lock.tryLock();
        nanos = Math.min(2 * nanos, MAX_RETRY_NANOS)) {
      wasInterrupted |= Thread.interrupted();
      LockSupport.parkNanos(this, nanos);
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
