package dev.lockstep.catalogserver;

import java.util.Optional;

/** What one member's guard reports to the others. */
sealed interface MemberStatus {
  /** The member is a leader or a follower. */
  record InQuorum() implements MemberStatus {}

  /** The member's server is stopped or in an election. An empty disk has no {@code history}. */
  record OutOfQuorum(Optional<History> history, boolean bootstrapRequested)
      implements MemberStatus {}

  record Unreachable(String cause) implements MemberStatus {}
}
