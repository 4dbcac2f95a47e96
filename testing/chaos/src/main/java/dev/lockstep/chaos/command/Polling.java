package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.time.Duration;

/** Waits for a state of the cluster. */
final class Polling {
  /** How long to resend an input that an overloaded node refuses without running it. */
  static final Duration ADMISSION_TIMEOUT = Duration.ofMinutes(1);

  private static final int MAX_POLL_COUNT = 500;

  @FunctionalInterface
  interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns the time until {@code condition} was met. Throws after {@code timeout}. */
  @CanIgnoreReturnValue
  static Duration waitUntil(String description, Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!condition.isMet()) {
      checkState(
          !MonotonicClock.SYSTEM.hasElapsed(startNanos, timeout),
          "timeout=%s passed while waiting until %s",
          timeout,
          description);
      Thread.sleep(timeout.dividedBy(MAX_POLL_COUNT));
    }
    return MonotonicClock.SYSTEM.getElapsedSince(startNanos);
  }
}
