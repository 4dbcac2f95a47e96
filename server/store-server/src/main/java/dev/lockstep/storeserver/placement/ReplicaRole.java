package dev.lockstep.storeserver.placement;

import dev.lockstep.storeserver.proto.ShardPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a member does with its copy of a shard. */
public enum ReplicaRole {
  /** Votes once it has caught up. */
  VOTER,
  /**
   * A voter that continues the state of a {@link #SOURCE}. Until it has copied that, it must not
   * serve another voter's catch-up, which would miss writes.
   */
  SUCCESSOR,
  /** Copies the shard ahead of a move, so that its catch-up as a voter is short. */
  LEARNER,
  /** No longer votes, and serves the catch-up of its {@link #SUCCESSOR}. */
  SOURCE;

  public static Optional<ReplicaRole> findRole(ShardPlacement shard, int memberId) {
    boolean hasSource = shard.getHandover().hasSourceId();
    if (shard.getMemberIdsList().contains(memberId)) {
      return Optional.of(
          hasSource && shard.getHandover().getNewcomerId() == memberId ? SUCCESSOR : VOTER);
    }
    if (hasSource && shard.getHandover().getSourceId() == memberId) {
      return Optional.of(SOURCE);
    }
    return shard.hasPreparation() && shard.getPreparation().getLearnerId() == memberId
        ? Optional.of(LEARNER)
        : Optional.empty();
  }

  public boolean isVoter() {
    return this == VOTER || this == SUCCESSOR;
  }

  /** Returns the members that the replica of {@code memberId}, which has this role, copies. */
  public List<Integer> listPeerIds(ShardPlacement shard, int memberId) {
    List<Integer> peerIds = new ArrayList<>(shard.getMemberIdsList());
    int excludedId = this == LEARNER ? shard.getPreparation().getReplacedId() : memberId;
    peerIds.removeIf(id -> id == excludedId);
    if (this == SUCCESSOR) {
      peerIds.add(shard.getHandover().getSourceId());
    }
    return peerIds;
  }
}
