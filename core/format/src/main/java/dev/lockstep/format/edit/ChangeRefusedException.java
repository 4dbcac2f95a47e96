package dev.lockstep.format.edit;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/**
 * A change does not fit the version that it was applied to. Nothing of its change set was applied.
 */
public final class ChangeRefusedException extends LockstepException {
  ChangeRefusedException(Object subject, String reason) {
    super(ErrorCode.CONFLICT, subject + " " + reason);
  }
}
