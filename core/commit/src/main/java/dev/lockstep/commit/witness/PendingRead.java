package dev.lockstep.commit.witness;

import java.time.Duration;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A read of the latest root whose first round has started. It may be abandoned. */
public final class PendingRead<T> {
  private final Predicate<Duration> firstRound;
  private final Supplier<T> result;

  PendingRead(Predicate<Duration> firstRound, Supplier<T> result) {
    this.firstRound = firstRound;
    this.result = result;
  }

  /** Returns whether the first round succeeds within {@code timeout}. */
  public boolean waitForFirstRound(Duration timeout) {
    return firstRound.test(timeout);
  }

  /** Waits for the result, with further rounds if necessary. Call it once. */
  public T awaitResult() {
    return result.get();
  }

  /** Returns a read that takes its result from {@code fallback} if the witnesses have changed. */
  public PendingRead<T> orIfObsolete(Supplier<T> fallback) {
    return new PendingRead<>(
        firstRound,
        () -> {
          try {
            return result.get();
          } catch (ObsoleteWitnessesException _) {
            return fallback.get();
          }
        });
  }

  public <R> PendingRead<R> mapResult(Function<T, R> mapper) {
    return new PendingRead<>(firstRound, () -> mapper.apply(result.get()));
  }
}
