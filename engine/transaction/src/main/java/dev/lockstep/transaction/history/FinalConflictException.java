package dev.lockstep.transaction.history;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** A conflict that no further execution of the request would resolve. It is the key's outcome. */
public final class FinalConflictException extends LockstepException {
  public FinalConflictException(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}
