package dev.lockstep.commit;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/**
 * The attempt conflicted and was discarded, but its key has no outcome. The caller can execute the
 * request again, on the latest version and under a new attempt with the same key.
 */
public final class UnrecordedConflictException extends LockstepException {
  UnrecordedConflictException(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}
