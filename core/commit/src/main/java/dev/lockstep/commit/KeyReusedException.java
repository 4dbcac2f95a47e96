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
    super(ErrorCode.IDEMPOTENCY_KEY_REUSED, formatMessage(key, recorded.outcome()));
    this.recorded = recorded;
  }

  public Outcome getOutcome() {
    return recorded.outcome();
  }

  public Fingerprint getRecordedFingerprint() {
    return recorded.fingerprint();
  }

  /** A retry that differs by a clock value looks the same, and a new key would apply it twice. */
  private static String formatMessage(String key, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed(long version) ->
          "idempotency key '%s' has already committed as version %d, with a different request, and this one applied nothing; if this is a retry, its first attempt succeeded and must not be repeated"
              .formatted(key, version);
      case Outcome.Refused refused ->
          "idempotency key '%s' belongs to a different request, which was refused with %s; use a new key"
              .formatted(key, refused.code());
    };
  }
}
