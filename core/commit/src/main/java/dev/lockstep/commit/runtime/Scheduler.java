package dev.lockstep.commit.runtime;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Supplies all time, randomness, waiting and threads of the commit protocol.
 *
 * <p>A simulation runs one task at a time and switches tasks only inside {@link #waitFor}. Protocol
 * code therefore blocks in no other way, and holds no monitor while it waits or does I/O.
 */
public interface Scheduler extends MonotonicClock, Executor {
  /** Returns the wall-clock time. It can jump, so it only labels versions and intents. */
  Instant getWallTime();

  /**
   * Returns the id of this machine's current boot, if known. Processes with equal ids share their
   * wall clock and their monotonic clock.
   */
  default Optional<String> findBootId() {
    return Optional.empty();
  }

  /** Returns a generator that all tasks may share. */
  RandomGenerator getRandom();

  /** Runs {@code task} concurrently with the caller. */
  @Override
  void execute(Runnable task);

  /**
   * Like {@link #execute}, for a long-lived task that must not queue behind a busy node's requests.
   */
  default void executeDedicated(Runnable task) {
    execute(task);
  }

  /**
   * Like {@link #executeDedicated}, with a thread name that marks a task every commit waits for.
   */
  default void executeCritical(Runnable task) {
    executeDedicated(task);
  }

  /** Blocks until {@code future} is done or {@code timeout} passes, and returns whether it is. */
  boolean waitFor(CompletableFuture<?> future, Duration timeout);

  /** Lets the tasks that wait for a core run first, if there are any. It is only a hint. */
  default void yieldToQueuedTasks() {}

  /** Precedes a long computation, for which a simulation suspends the caller. */
  default void markComputation() {}

  default void sleep(Duration duration) {
    waitFor(new CompletableFuture<>(), duration);
  }

  default <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this);
  }

  /** Waits for a {@code future} that is certain to complete, and rethrows its failure. */
  default <T> T getResult(CompletableFuture<T> future) {
    while (!future.isDone()) {
      waitFor(future, Duration.ofHours(1));
    }
    return Futures.await(future);
  }

  /** Applies {@code function} to all {@code inputs} concurrently and returns results in order. */
  default <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> function) {
    List<CompletableFuture<R>> futures =
        inputs.stream().map(input -> startTask(() -> function.apply(input))).toList();
    return futures.stream().map(future -> getResult(future)).toList();
  }

  /** Tests all {@code inputs} concurrently and returns those that match, in order. */
  default <T> List<T> filterConcurrently(List<T> inputs, Predicate<T> predicate) {
    List<Boolean> matches = mapConcurrently(inputs, predicate::test);
    return IntStream.range(0, inputs.size()).filter(matches::get).mapToObj(inputs::get).toList();
  }
}
