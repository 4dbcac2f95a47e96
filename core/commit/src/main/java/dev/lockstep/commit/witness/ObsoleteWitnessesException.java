package dev.lockstep.commit.witness;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The catalog's root entry names other witnesses than the caller has asked. */
public final class ObsoleteWitnessesException extends LockstepException {
  ObsoleteWitnessesException() {
    super(
        ErrorCode.UNAVAILABLE,
        "the catalog was restored, or its members have changed, while this node was running");
  }
}
