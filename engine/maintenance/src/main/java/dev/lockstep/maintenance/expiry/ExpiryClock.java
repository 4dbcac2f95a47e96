package dev.lockstep.maintenance.expiry;

import com.google.common.collect.Comparators;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Follows a wall clock, but advances at most twice as fast as monotonic time. That bounds the rows
 * that expire early when all clocks jump together. Not thread-safe.
 */
final class ExpiryClock {
  private static final int MAX_RATE = 2;

  private @Nullable Instant time;
  private long advancedAtNanos;

  Instant advanceTime(Instant wallTime, long nowNanos) {
    if (time == null || wallTime.isAfter(time)) {
      time =
          time == null
              ? wallTime
              : Comparators.min(wallTime, time.plusNanos(MAX_RATE * (nowNanos - advancedAtNanos)));
      advancedAtNanos = nowNanos;
    }
    return Comparators.min(time, wallTime);
  }
}
