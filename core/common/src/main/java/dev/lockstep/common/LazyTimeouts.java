package dev.lockstep.common;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * Timeouts that wake no thread unless they expire. Each timed wait of a virtual thread wakes the
 * JVM's timer thread twice. This class's thread polls for new deadlines instead. See
 * journal/event-loop.md and journal/ingest-cost.md.
 */
public final class LazyTimeouts {
  /** A shorter timeout could expire before the thread sees it. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Bounds the scans of all waits, and so is the most by which a timeout is late. */
  private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final class Wait extends CompletableFuture<Boolean> {
    final long deadlineNanos;

    Wait(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }

  private static final Set<Wait> WAITS = ConcurrentHashMap.newKeySet();

  static {
    Thread.ofPlatform().name("lazy-timeouts").daemon().start(LazyTimeouts::expireWaits);
  }

  private LazyTimeouts() {}

  /** Like {@link CompletableFuture#get(long, TimeUnit)}. */
  @SuppressWarnings("UndefinedEquals") // Waits are compared by identity.
  public static void awaitFuture(CompletableFuture<?> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    long timeoutNanos = timeout.toNanos();
    if (timeoutNanos >= POLL_INTERVAL_NANOS
        && !future.isDone()
        && Thread.currentThread().isVirtual()) {
      Wait wait = new Wait(System.nanoTime() + timeoutNanos);
      WAITS.add(wait);
      try {
        // Unlike a callback, this unlinks itself from a future that never completes.
        CompletableFuture.anyOf(future, wait).get();
      } finally {
        WAITS.remove(wait);
      }
      timeoutNanos = 0;
    }
    future.get(timeoutNanos, TimeUnit.NANOSECONDS);
  }

  private static void expireWaits() {
    while (true) {
      long sleepNanos = POLL_INTERVAL_NANOS;
      for (Wait wait : WAITS) {
        long remainingNanos = wait.deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          wait.complete(true);
        } else {
          sleepNanos = Math.min(sleepNanos, remainingNanos);
        }
      }
      LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, sleepNanos));
    }
  }
}
