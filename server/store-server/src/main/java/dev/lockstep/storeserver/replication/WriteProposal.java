package dev.lockstep.storeserver.replication;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.util.HashSet;
import java.util.Set;

/**
 * Chooses the version to propose in each round of one write, so that it applies at most once: an
 * earlier round that seemed to fail may have been completed by another proposer.
 */
final class WriteProposal {
  private final Write write;

  /** The versions that earlier rounds tried to replace. */
  private final Set<String> parentIds = new HashSet<>();

  private long firstProposedRound = Long.MAX_VALUE;

  WriteProposal(Write write) {
    this.write = write;
  }

  Write getWrite() {
    return write;
  }

  /** Returns the version for {@code round}. Below {@code purgedRound}, history may be missing. */
  ObjectVersion chooseVersion(ObjectVersion current, long round, long purgedRound) {
    if (isAppliedIn(current)) {
      return current;
    }
    boolean isKnownUnapplied =
        parentIds.isEmpty()
            || parentIds.contains(current.getId())
            || parentIds.contains(current.getParentId());
    if (!isKnownUnapplied || firstProposedRound < purgedRound) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "concurrent writes to the key left the outcome unknown");
    }
    if (!write.precondition().test(current)) {
      return current;
    }
    firstProposedRound = Math.min(firstProposedRound, round);
    parentIds.add(current.getId());
    return write.version().toBuilder().setParentId(current.getId()).build();
  }

  /** Returns whether {@code version} is this write or its direct successor. */
  boolean isAppliedIn(ObjectVersion version) {
    String writeId = write.version().getId();
    return version.getId().equals(writeId) || version.getParentId().equals(writeId);
  }
}
