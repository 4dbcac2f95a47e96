package dev.lockstep.commit.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.lockstep.commit.outcome.Outcome.Committed;
import dev.lockstep.commit.outcome.Outcome.Refused;
import dev.lockstep.commit.proto.CommitProtos.ErrorRecord;
import dev.lockstep.commit.proto.CommitProtos.OutcomeRecord;
import dev.lockstep.common.ErrorCode;
import java.time.Instant;
import java.util.Optional;

/**
 * The outcome of one idempotency key, and the fingerprint of the request that caused it.
 *
 * @param attemptHash {@link #hashAttemptId} of the attempt that caused it, or zero if unknown
 * @param startTimeNanos see {@link #findStartTime}; zero if unknown
 */
public record KeyOutcome(
    KeyHash keyHash,
    Fingerprint fingerprint,
    Outcome outcome,
    int attemptHash,
    long startTimeNanos) {
  private static final int MAX_MESSAGE_LENGTH = 1000;

  public KeyOutcome {
    if (outcome instanceof Refused(ErrorCode code, String message)) {
      outcome = new Refused(code, Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."));
    }
  }

  public static int hashAttemptId(String attemptId) {
    return Hashing.murmur3_32_fixed().hashString(attemptId, UTF_8).asInt();
  }

  /** Returns whether an attempt other than {@code attemptId} is known to have caused this. */
  public boolean isFromOtherAttempt(String attemptId) {
    return attemptHash != 0 && attemptHash != hashAttemptId(attemptId);
  }

  /** Returns the {@code now()} of the interactive transaction that caused this, if it is known. */
  public Optional<Instant> findStartTime() {
    return startTimeNanos == 0
        ? Optional.empty()
        : Optional.of(Instant.EPOCH.plusNanos(startTimeNanos));
  }

  public static KeyOutcome fromProto(OutcomeRecord proto) {
    ErrorRecord refusal = proto.getRefusal();
    return new KeyOutcome(
        new KeyHash(proto.getKeyHashHigh(), proto.getKeyHashLow()),
        new Fingerprint(proto.getFingerprint()),
        proto.hasRefusal()
            ? new Refused(ErrorCode.valueOf(refusal.getCode()), refusal.getMessage())
            : new Committed(proto.getCommittedVersion()),
        proto.getAttemptHash(),
        proto.getStartTimeNanos());
  }

  public OutcomeRecord toProto() {
    OutcomeRecord.Builder proto =
        OutcomeRecord.newBuilder()
            .setKeyHashHigh(keyHash.high())
            .setKeyHashLow(keyHash.low())
            .setFingerprint(fingerprint.value())
            .setAttemptHash(attemptHash)
            .setStartTimeNanos(startTimeNanos);
    return switch (outcome) {
      case Committed(long version) -> proto.setCommittedVersion(version).build();
      case Refused(ErrorCode code, String message) ->
          proto
              .setRefusal(ErrorRecord.newBuilder().setCode(code.name()).setMessage(message))
              .build();
    };
  }
}
