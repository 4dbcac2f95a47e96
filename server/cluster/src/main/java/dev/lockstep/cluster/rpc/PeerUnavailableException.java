package dev.lockstep.cluster.rpc;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** A call got no response. The peer may still have executed it. */
public final class PeerUnavailableException extends LockstepException {
  private final boolean isSecretRefused;

  PeerUnavailableException(String address, String reason, boolean isSecretRefused) {
    super(ErrorCode.UNAVAILABLE, "the node at %s is unavailable: %s".formatted(address, reason));
    this.isSecretRefused = isSecretRefused;
  }

  boolean isSecretRefused() {
    return isSecretRefused;
  }
}
