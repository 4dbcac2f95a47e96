package dev.lockstep.maintenance.expiry;

import com.google.common.collect.Comparators;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Follows version time, but advances at most twice as fast as monotonic time. That bounds the rows
 * that expire early when most wall clocks jump together. Not thread-safe.
 */
final class ExpiryClock {
  private static final int MAX_RATE = 2;

  private @Nullable Instant time;
  private long advancedAtNanos;

  Instant advanceTime(Instant versionTime, long nowNanos) {
    if (time == null || versionTime.isAfter(time)) {
      time =
          time == null
              ? versionTime
              : Comparators.min(
                  versionTime, time.plusNanos(MAX_RATE * (nowNanos - advancedAtNanos)));
      advancedAtNanos = nowNanos;
    }
    return Comparators.min(time, versionTime);
  }
}
