package dev.lockstep.maintenance.expiry;

import com.google.common.collect.Comparators;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Follows a wall clock, but advances no faster than monotonic time and its drift, so that no row
 * expires early when all clocks jump together. Not thread-safe.
 */
final class ExpiryClock {
  /** Allows a drift of 0.1%, twice the highest rate at which ntpd slews a clock. */
  private static final int DRIFT_DIVISOR = 1000;

  private @Nullable Instant maxTime;
  private long advancedAtNanos;

  Instant advanceTime(Instant wallTime, long nowNanos) {
    maxTime =
        maxTime == null ? wallTime : followWallTime(maxTime, nowNanos - advancedAtNanos, wallTime);
    advancedAtNanos = nowNanos;
    return Comparators.min(maxTime, wallTime);
  }

  /** Returns the time {@code elapsedNanos} after {@code start}, with the drift that is allowed. */
  static Instant followWallTime(Instant start, long elapsedNanos, Instant wallTime) {
    Instant expected = start.plusNanos(elapsedNanos);
    // A clock that is behind for a while does not lower the bound, so its correction is no jump.
    return Comparators.max(
        expected, Comparators.min(wallTime, expected.plusNanos(elapsedNanos / DRIFT_DIVISOR)));
  }
}
