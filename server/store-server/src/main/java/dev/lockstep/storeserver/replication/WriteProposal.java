package dev.lockstep.storeserver.replication;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Chooses the version to propose in each round of one write, so that it applies at most once: an
 * earlier round that seemed to fail may have been completed by another proposer.
 */
final class WriteProposal implements UnaryOperator<ObjectVersion> {
  private final Write write;

  /** The versions that earlier rounds tried to replace. */
  private final Set<String> parentIds = new HashSet<>();

  WriteProposal(Write write) {
    this.write = write;
  }

  @Override
  public ObjectVersion apply(ObjectVersion current) {
    if (isAppliedIn(current)) {
      return current;
    }
    boolean isKnownUnapplied =
        parentIds.isEmpty()
            || parentIds.contains(current.getId())
            || parentIds.contains(current.getParentId());
    if (!isKnownUnapplied) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "concurrent writes to the key left the outcome unknown");
    }
    if (!write.precondition().test(current)) {
      return current;
    }
    parentIds.add(current.getId());
    return write.version().toBuilder().setParentId(current.getId()).build();
  }

  /** Returns whether {@code version} is this write or its direct successor. */
  boolean isAppliedIn(ObjectVersion version) {
    String writeId = write.version().getId();
    return version.getId().equals(writeId) || version.getParentId().equals(writeId);
  }
}
