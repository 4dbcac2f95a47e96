package dev.lockstep.cluster.rpc;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** A call got no response. The peer may still have executed it. */
public final class PeerUnavailableException extends LockstepException {
  enum Cause {
    NO_RESPONSE,
    SECRET_REFUSED,
    REJECTED
  }

  private final Cause failureCause;

  PeerUnavailableException(String address, String reason, Cause failureCause) {
    super(ErrorCode.UNAVAILABLE, "the node at %s is unavailable: %s".formatted(address, reason));
    this.failureCause = failureCause;
  }

  boolean isSecretRefused() {
    return failureCause == Cause.SECRET_REFUSED;
  }

  /** Returns whether the peer is stopping, or has not registered the method. */
  public boolean isRejected() {
    return failureCause == Cause.REJECTED;
  }
}
