package dev.lockstep.commit.sequencer.failover;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;

/**
 * Decides when a slow sequencer gives up its term. If it has become slow just after the takeover,
 * the role itself may be the cause, and each successor would follow. Not thread-safe.
 */
public final class SlowTermPolicy {
  /** The time in which the load of a new term shows in the node's delay. */
  private static final Duration ONSET_TIME = Duration.ofSeconds(10);

  private static final Duration MIN_TERM_AFTER_ONSET = Duration.ofMinutes(2);

  private final Deadline onsetEnd;
  private final Deadline minTermEnd;
  private final boolean wasSlowBefore;
  private boolean isRoleSuspected;

  public SlowTermPolicy(MonotonicClock clock, boolean wasSlowBefore) {
    this.wasSlowBefore = wasSlowBefore;
    this.onsetEnd = Deadline.createAfter(clock, ONSET_TIME);
    this.minTermEnd = Deadline.createAfter(clock, MIN_TERM_AFTER_ONSET);
  }

  /** Call it several times a second during the term. */
  public boolean shouldResign(boolean isSlow) {
    isRoleSuspected |= isSlow && !wasSlowBefore && !onsetEnd.hasPassed();
    return isSlow && (!isRoleSuspected || minTermEnd.hasPassed());
  }
}
