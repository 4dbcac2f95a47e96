package dev.lockstep.commit;

import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The idempotency key already has an outcome, for a request with other content. */
public final class KeyReusedException extends LockstepException {
  private final KeyOutcome recorded;

  public KeyReusedException(String key, KeyOutcome recorded) {
    super(
        ErrorCode.IDEMPOTENCY_KEY_REUSED,
        "idempotency key '%s' belongs to a different request, which was %s; use a new key"
            .formatted(key, describeOutcome(recorded.outcome())));
    this.recorded = recorded;
  }

  public Outcome getOutcome() {
    return recorded.outcome();
  }

  public Fingerprint getRecordedFingerprint() {
    return recorded.fingerprint();
  }

  private static String describeOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed(long version) -> "committed as version " + version;
      case Outcome.Refused refused -> "refused with " + refused.code();
    };
  }
}
