package dev.lockstep.duckdb;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits native calls to a bounded number of platform threads. A native call on a virtual thread
 * would block its carrier, and with it the heartbeats of a one-core node.
 */
final class Workers implements AutoCloseable {
  static final int MAX_WAITING_TASKS = 1024;

  /** An interactive task that runs longer was misjudged, and hands its permit to the next one. */
  private static final Duration INTERACTIVE_TIME_SLICE = Duration.ofMillis(200);

  private static final int MAX_DEMOTED_TASKS = 16;

  /** Each poll wakes a waiter and sends it to the end of the queue, so it must be rare. */
  private static final long ABORT_POLL_MILLIS = 250;

  /**
   * By now its client has probably retried. Running it anyway would keep an overloaded node busy
   * with answers that nobody reads.
   */
  private static final Duration MAX_INTERACTIVE_WAIT = Duration.ofSeconds(5);

  private final Map<Lane, Semaphore> permits;
  private final Semaphore demotedPermits = new Semaphore(MAX_DEMOTED_TASKS);
  private final ScheduledExecutorService timer;

  // The permits bound the number of threads.
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("query-", 0).daemon().factory());

  Workers(int coreCount, ScheduledExecutorService timer) {
    this.timer = timer;
    this.permits =
        Map.of(
            Lane.INTERACTIVE, new Semaphore(2 * coreCount, true),
            Lane.SESSION, new Semaphore(2 * coreCount, true),
            Lane.HEAVY, new Semaphore(Math.max(2, coreCount / 2), true),
            Lane.BACKGROUND, new Semaphore(Math.max(1, coreCount / 4), true));
  }

  /** Waits for a permit, calling {@code checkActive} meanwhile, and then starts {@code task}. */
  <T> CompletableFuture<T> start(Lane lane, Runnable checkActive, Supplier<T> task) {
    Semaphore lanePermits = requireNonNull(permits.get(lane));
    acquirePermit(lane, lanePermits, checkActive);
    AtomicReference<@Nullable Semaphore> held = new AtomicReference<>(lanePermits);
    Future<?> demotion =
        lane == Lane.INTERACTIVE || lane == Lane.SESSION
            ? timer.schedule(
                () -> demote(held, lanePermits),
                INTERACTIVE_TIME_SLICE.toNanos(),
                TimeUnit.NANOSECONDS)
            : new CompletableFuture<>();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.get();
          } finally {
            demotion.cancel(false);
            requireNonNull(held.getAndSet(null)).release();
          }
        },
        threads);
  }

  private void demote(AtomicReference<@Nullable Semaphore> held, Semaphore lanePermits) {
    if (demotedPermits.tryAcquire()) {
      (held.compareAndSet(lanePermits, demotedPermits) ? lanePermits : demotedPermits).release();
    }
  }

  private static void acquirePermit(Lane lane, Semaphore lanePermits, Runnable checkActive) {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    if (lanePermits.getQueueLength() >= MAX_WAITING_TASKS) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "%d statements are already waiting on this node; retry later"
              .formatted(MAX_WAITING_TASKS));
    }
    try {
      do {
        checkActive.run();
        if (lane == Lane.INTERACTIVE
            && MonotonicClock.SYSTEM.hasElapsed(startNanos, MAX_INTERACTIVE_WAIT)) {
          throw new LockstepException(
              ErrorCode.OVERLOADED,
              "the statement waited %d s for a thread on this node; retry later"
                  .formatted(MAX_INTERACTIVE_WAIT.toSeconds()));
        }
      } while (!lanePermits.tryAcquire(ABORT_POLL_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the statement was interrupted", e);
    }
  }

  /** Runs a blocking cleanup call without a permit. There is at most one per running task. */
  void startCleanup(Runnable cleanup) {
    threads.execute(cleanup);
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
