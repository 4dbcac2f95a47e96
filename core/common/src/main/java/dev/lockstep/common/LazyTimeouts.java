package dev.lockstep.common;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Starts the timer of a long timeout only if the wait outlasts a shared tick. Each timed wait of a
 * virtual thread wakes the JVM's timer thread twice, and nearly all waits end within a millisecond.
 * See journal/event-loop.md.
 */
public final class LazyTimeouts {
  private static final int TICK_MILLIS = 250;
  private static final Duration MIN_LAZY_TIMEOUT = Duration.ofMillis(2 * TICK_MILLIS);
  private static final Set<CompletableFuture<Boolean>> AWAITED_TICKS =
      ConcurrentHashMap.newKeySet();

  static {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("lazy-timeouts").daemon().factory())
            .scheduleWithFixedDelay(
                () -> AWAITED_TICKS.forEach(tick -> tick.complete(true)),
                TICK_MILLIS,
                TICK_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private LazyTimeouts() {}

  /** Like {@link CompletableFuture#get(long, TimeUnit)}. */
  @SuppressWarnings("UndefinedEquals") // Ticks are compared by identity.
  public static void awaitFuture(CompletableFuture<?> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    if (!future.isDone()
        && Thread.currentThread().isVirtual()
        && timeout.compareTo(MIN_LAZY_TIMEOUT) >= 0) {
      CompletableFuture<Boolean> tick = new CompletableFuture<>();
      AWAITED_TICKS.add(tick);
      try {
        // Unlike a callback, this unlinks itself from a future that never completes.
        CompletableFuture.anyOf(future, tick).get();
      } finally {
        AWAITED_TICKS.remove(tick);
      }
    }
    future.get(timeout.toNanos() - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
  }
}
