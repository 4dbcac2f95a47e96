package dev.lockstep.catalogserver;

import java.util.Optional;

/** What one member's guard reports to the others. */
sealed interface MemberStatus {
  /** The member is a leader or a follower. */
  record InQuorum() implements MemberStatus {}

  /**
   * The member's server is stopped or in an election. An empty disk has no {@code history}.
   *
   * @param hasEpochLinks whether a release that writes {@link EpochLinks} has completed a start on
   *     this disk
   */
  record OutOfQuorum(Optional<History> history, boolean bootstrapRequested, boolean hasEpochLinks)
      implements MemberStatus {
    boolean mayHaveUndetectedGap() {
      return !hasEpochLinks && history.filter(found -> !found.isInitial()).isPresent();
    }
  }

  record Unreachable(String cause) implements MemberStatus {}
}
