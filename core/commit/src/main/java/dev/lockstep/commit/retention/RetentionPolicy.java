package dev.lockstep.commit.retention;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** The retention period, and the intervals that follow from it. */
public record RetentionPolicy(Duration period) {
  private static final Duration MIN_PERIOD = Duration.ofSeconds(1);
  private static final Duration PREFERRED_MIN_SLACK = Duration.ofSeconds(10);

  // After the constants that its constructor reads.
  public static final RetentionPolicy DEFAULT = new RetentionPolicy(Duration.ofHours(1));

  public RetentionPolicy {
    checkArgument(
        period.compareTo(MIN_PERIOD) >= 0, "retention=%s is shorter than one second", period);
  }

  /** Returns how long one generation of the retention record stays open. */
  public Duration getRotationInterval() {
    return period.dividedBy(12);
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
