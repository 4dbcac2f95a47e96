package dev.lockstep.kafka;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.connect.errors.ConnectException;

/** Waits for futures without checked exceptions. */
final class FutureResults {
  private FutureResults() {}

  /** Returns the result, or throws the failure of {@code future}. */
  static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new ConnectException(e);
    } catch (InterruptedException e) {
      throw createInterruptError(e);
    }
  }

  /** Returns the failure of {@code future}, or empty once it has succeeded. */
  static Optional<Throwable> awaitFailure(Future<?> future) {
    try {
      future.get();
      return Optional.empty();
    } catch (ExecutionException e) {
      return Optional.of(requireNonNullElse(e.getCause(), e));
    } catch (InterruptedException e) {
      throw createInterruptError(e);
    }
  }

  /** Returns whether {@code future} has succeeded or failed within {@code timeout}. */
  static boolean awaitCompletion(Future<?> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return future.isDone();
    } catch (InterruptedException e) {
      throw createInterruptError(e);
    }
  }

  private static ConnectException createInterruptError(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new ConnectException("the task was interrupted", cause);
  }
}
