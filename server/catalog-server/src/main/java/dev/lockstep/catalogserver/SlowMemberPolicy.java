package dev.lockstep.catalogserver;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.sequencer.failover.SlowTermPolicy;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides what a member gives up while it is slow. Does no I/O. Not thread-safe. */
final class SlowMemberPolicy {
  /** For a member that the others have elected again. */
  private static final Duration MIN_RESIGNATION_INTERVAL = Duration.ofSeconds(30);

  private static final Duration DISCONNECTION_INTERVAL = Duration.ofSeconds(1);

  enum Action {
    NONE,
    RESIGN,
    DISCONNECT_CLIENTS
  }

  private final MonotonicClock clock;
  private @Nullable SlowTermPolicy term;
  private Deadline nextResignation;
  private Deadline nextDisconnection;

  SlowMemberPolicy(MonotonicClock clock) {
    this.clock = clock;
    this.nextResignation = Deadline.createAfter(clock, Duration.ZERO);
    this.nextDisconnection = nextResignation;
  }

  /** {@code haveOthersMajority} is whether healthy members could form a quorum without this one. */
  Action chooseAction(boolean isSlow, boolean isLeader, boolean haveOthersMajority) {
    if (!isLeader) {
      term = null;
      if (isSlow && haveOthersMajority && nextDisconnection.hasPassed()) {
        nextDisconnection = Deadline.createAfter(clock, DISCONNECTION_INTERVAL);
        return Action.DISCONNECT_CLIENTS;
      }
      return Action.NONE;
    }
    if (term == null) {
      term = new SlowTermPolicy(clock, isSlow);
    }
    if (term.shouldResign(isSlow) && haveOthersMajority && nextResignation.hasPassed()) {
      nextResignation = Deadline.createAfter(clock, MIN_RESIGNATION_INTERVAL);
      return Action.RESIGN;
    }
    return Action.NONE;
  }
}
