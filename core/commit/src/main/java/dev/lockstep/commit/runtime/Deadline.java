package dev.lockstep.commit.runtime;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;

/** A point in time on a monotonic clock. */
public record Deadline(MonotonicClock clock, long nanos) {
  public static Deadline createAfter(MonotonicClock clock, Duration timeout) {
    return new Deadline(clock, clock.getNanos() + timeout.toNanos());
  }

  public boolean hasPassed() {
    return clock.getNanos() - nanos >= 0;
  }

  /** Returns the time until the deadline, or zero if it has passed. */
  public Duration getRemaining() {
    return Duration.ofNanos(Math.max(0, nanos - clock.getNanos()));
  }
}
