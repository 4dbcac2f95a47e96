package dev.lockstep.commit.retention;

import com.google.common.collect.Comparators;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;

/** The retention period, and the intervals that follow from it. */
public record RetentionPolicy(Duration period) {
  static final int ROTATIONS_PER_PERIOD = 12;

  private static final Duration MIN_PERIOD = Duration.ofSeconds(1);

  /** Keeps every interval within the range of the monotonic clock. */
  private static final Duration MAX_PERIOD = Duration.ofDays(100_000);

  private static final Duration PREFERRED_MIN_SLACK = Duration.ofSeconds(10);

  // After the constants that its constructor reads.
  public static final RetentionPolicy DEFAULT = new RetentionPolicy(Duration.ofHours(1));

  public RetentionPolicy {
    if (period.compareTo(MIN_PERIOD) < 0 || period.compareTo(MAX_PERIOD) > 0) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "retention=%s is not between one second and %d days"
              .formatted(period, MAX_PERIOD.toDays()));
    }
  }

  public static RetentionPolicy ofMillis(long periodMillis) {
    return new RetentionPolicy(Duration.ofMillis(periodMillis));
  }

  /** Inverts {@link #getRotationInterval}, for an interval that was truncated to milliseconds. */
  static RetentionPolicy fromRotationInterval(Duration interval) {
    return new RetentionPolicy(
        Duration.ofSeconds(
            Math.ceilDiv(interval.multipliedBy(ROTATIONS_PER_PERIOD).toMillis(), 1000)));
  }

  /**
   * Returns the policy from which the intervals of maintenance follow. They never exceed the
   * default's, because their timers start again with each process.
   */
  public RetentionPolicy limitToDefault() {
    return new RetentionPolicy(Comparators.min(period, DEFAULT.period));
  }

  /** Returns how long one generation of the retention record stays open. */
  public Duration getRotationInterval() {
    return period.dividedBy(ROTATIONS_PER_PERIOD);
  }

  /**
   * Returns how much longer than {@code period} a version is kept, which lets short reads skip the
   * catalog.
   */
  public Duration getSlack() {
    return Comparators.max(
        period.dividedBy(12), Comparators.min(period.dividedBy(2), PREFERRED_MIN_SLACK));
  }

  /**
   * Returns how long a node may rely on what it read from the catalog. The other half of the slack
   * covers renewal.
   */
  Duration getMaxConfirmationAge() {
    return getSlack().dividedBy(2);
  }
}
