package dev.lockstep.storage.s3;

import com.google.common.collect.Comparators;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LazyTimeouts;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.UrgentTasks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Sends a second copy of an idempotent request that is slower than most recent ones, and returns
 * the first result. See journal/request-hedging.md for the choice of constants.
 */
final class Hedger {
  private static final double HEDGE_QUANTILE = 0.9;
  private static final double MAX_HEDGES_PER_REQUEST = 0.15;
  private static final int MAX_HEDGE_BURST = 32;

  /** Below this, a slow response is scheduling noise that a second request would add to. */
  private static final Duration MIN_DELAY = Duration.ofMillis(20);

  private static final Duration INITIAL_DELAY = Duration.ofSeconds(1);

  // A frozen server stalls all of its requests at once, hedges included. They get one more copy
  // from a budget of its own, instead of waiting for the socket timeout.
  private static final Duration MIN_STALL_DELAY = Duration.ofMillis(500);
  private static final int STALL_DELAY_FACTOR = 4;
  private static final double MAX_STALL_HEDGES_PER_REQUEST = 0.05;
  private static final int MAX_STALL_HEDGE_BURST = 512;

  private final LatencyWindow latencies = new LatencyWindow(HEDGE_QUANTILE, INITIAL_DELAY);
  private final RequestBudget budget = new RequestBudget(MAX_HEDGES_PER_REQUEST, MAX_HEDGE_BURST);
  private final RequestBudget stallBudget =
      new RequestBudget(MAX_STALL_HEDGES_PER_REQUEST, MAX_STALL_HEDGE_BURST);
  private final MonotonicClock clock;
  private final boolean isEager;

  Hedger(MonotonicClock clock) {
    this(clock, /* isEager= */ false);
  }

  /** If {@code isEager}, every request is sent twice at once. */
  Hedger(MonotonicClock clock, boolean isEager) {
    this.isEager = isEager;
    this.clock = clock;
  }

  /**
   * Runs up to three copies of {@code request}. Its argument tells it that another copy has
   * finished, so that it stops retrying. Slower copies are not cancelled: that would close their
   * connections and remove the tail from the latency samples.
   */
  <T> T runRequest(Function<BooleanSupplier, T> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable copy = () -> completeResult(request, result);
    long startNanos = clock.getNanos();
    budget.recordRequest();
    stallBudget.recordRequest();
    UrgentTasks.startSubtask(
        () -> {
          copy.run();
          latencies.recordLatency(clock.getNanos() - startNanos);
        });
    Duration delay = Comparators.max(MIN_DELAY, Duration.ofNanos(latencies.getQuantileNanos()));
    if (isEager || (!awaitFinish(result, delay) && budget.tryAcquire())) {
      UrgentTasks.startSubtask(copy);
    }
    Duration stallDelay = Comparators.max(MIN_STALL_DELAY, delay.multipliedBy(STALL_DELAY_FACTOR));
    if (!awaitFinish(result, stallDelay) && stallBudget.tryAcquire()) {
      UrgentTasks.startSubtask(copy);
    }
    return Futures.await(result);
  }

  /** An interrupt counts as finished, so that a cancelled caller sends no more copies. */
  private static boolean awaitFinish(CompletableFuture<?> result, Duration timeout) {
    try {
      LazyTimeouts.awaitFuture(result, timeout);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return result.isDone();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private static <T> void completeResult(
      Function<BooleanSupplier, T> request, CompletableFuture<T> result) {
    try {
      result.complete(request.apply(result::isDone));
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }
}
