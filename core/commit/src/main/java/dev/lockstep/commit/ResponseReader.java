package dev.lockstep.commit;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.proto.CommitProtos.ErrorRecord;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import org.jspecify.annotations.Nullable;

/** Turns the sequencer's responses into the results and errors of a {@link Committer}. */
final class ResponseReader {
  private ResponseReader() {}

  static LockstepException createDiscardedError(Attempt attempt, @Nullable Throwable cause) {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "the attempt with key '%s' was discarded and nothing was applied; resend the request"
            .formatted(attempt.getKey()),
        cause);
  }

  static Outcome readOutcome(
      SequencerResponse response, String key, @Nullable Fingerprint expectedFingerprint) {
    KeyOutcome recorded = KeyOutcome.fromProto(response.getFinished());
    if (expectedFingerprint != null && !expectedFingerprint.equals(recorded.fingerprint())) {
      throw new KeyReusedException(key, recorded);
    }
    return recorded.outcome();
  }

  static LockstepException createError(SequencerResponse response) {
    checkState(response.hasError(), "unexpected sequencer response=%s", response.getResultCase());
    ErrorRecord error = response.getError();
    return new LockstepException(ErrorCode.valueOf(error.getCode()), error.getMessage());
  }
}
