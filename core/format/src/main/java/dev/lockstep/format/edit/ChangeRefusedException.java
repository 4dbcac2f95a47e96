package dev.lockstep.format.edit;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/**
 * A change does not fit the version that it was applied to. Nothing of its change set was applied.
 */
public sealed class ChangeRefusedException extends LockstepException
    permits PositionMovedException {
  ChangeRefusedException(Object subject, String reason) {
    super(ErrorCode.CONFLICT, subject + " " + reason);
  }
}
