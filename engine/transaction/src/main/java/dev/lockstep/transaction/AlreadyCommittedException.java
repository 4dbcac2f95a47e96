package dev.lockstep.transaction;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** A transaction whose writes have no fingerprint has committed with the same idempotency key. */
public final class AlreadyCommittedException extends LockstepException {
  private final long version;

  AlreadyCommittedException(String key, long version) {
    super(
        ErrorCode.IDEMPOTENCY_KEY_REUSED,
        "a transaction with idempotency key '%s' has already committed as version %d"
            .formatted(key, version));
    this.version = version;
  }

  public long getVersion() {
    return version;
  }
}
