package dev.lockstep.commit.outcome;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * How outcomes are stored.
 *
 * @param retention how long an outcome is kept at least, from when it is sequenced
 * @param runSize how many recent outcomes form a sorted run
 * @param runsPerMerge how many runs share one filter in memory
 */
public record OutcomePolicy(Duration retention, int runSize, int runsPerMerge) {
  /** The promised 24 hours, and an hour of slack for publication and for clock drift. */
  public static final OutcomePolicy DEFAULT =
      new OutcomePolicy(Duration.ofHours(25), 65_536, Long.SIZE);

  private static final int MIN_RUNS_PER_RETENTION = 24;

  public OutcomePolicy {
    checkArgument(retention.isPositive(), "retention=%s is not positive", retention);
    checkArgument(runSize > 0, "runSize=%s is not positive", runSize);
    checkArgument(
        runsPerMerge > 0 && runsPerMerge <= Long.SIZE,
        "runsPerMerge=%s is not in 1 to 64",
        runsPerMerge);
  }

  /** Returns the age at which recent outcomes form a run even if they are few, so they expire. */
  Duration getMaxRecentAge() {
    return retention.dividedBy(MIN_RUNS_PER_RETENTION);
  }
}
