package dev.lockstep.query;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The caller cancelled the statement. */
public final class QueryCancelledException extends LockstepException {
  public QueryCancelledException() {
    super(ErrorCode.INVALID_REQUEST, "the statement was cancelled");
  }
}
