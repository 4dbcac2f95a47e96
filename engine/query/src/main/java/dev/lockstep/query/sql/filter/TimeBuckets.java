package dev.lockstep.query.sql.filter;

import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * The buckets of {@code time_bucket} without an offset or origin.
 *
 * @param unit {@code MICROS} or {@code MONTHS}
 */
record TimeBuckets(ChronoUnit unit, long width) {
  /** These limits on the width keep nested buckets within the range of a timestamp. */
  static final long MAX_MONTHS = 1200;

  static final long MAX_MICROS = TimeUnit.DAYS.toMicros(30 * MAX_MONTHS);

  private static final LocalDateTime MONTH_ORIGIN = LocalDateTime.of(2000, 1, 1, 0, 0);

  /** A Monday. */
  private static final LocalDateTime DAY_ORIGIN = LocalDateTime.of(2000, 1, 3, 0, 0);

  /** Returns the first start of a bucket at or after {@code time}. */
  LocalDateTime roundUp(LocalDateTime time) {
    LocalDateTime origin = unit == ChronoUnit.MONTHS ? MONTH_ORIGIN : DAY_ORIGIN;
    // The division rounds toward the origin, so the result is at most one bucket early.
    LocalDateTime start = origin.plus(unit.between(origin, time) / width * width, unit);
    return start.isBefore(time) ? start.plus(width, unit) : start;
  }
}
