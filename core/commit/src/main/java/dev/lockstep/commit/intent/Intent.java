package dev.lockstep.commit.intent;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.proto.CommitProtos.IntentRecord;
import dev.lockstep.format.Messages;
import dev.lockstep.format.data.StagingPrefix;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of an open attempt. Cleanup keeps every object under its staging prefix.
 *
 * @param key an encoded {@link ScopedKey}
 * @param ownerName the node that opened or claimed the attempt
 * @param ownerToken identifies the call that did so, which makes its retries idempotent; it also
 *     signs the data pack, so no client may see it
 * @param fingerprint null while a client stages files and has not sent its commit request
 * @param createdAt in cluster time
 * @param baseVersion the latest version when the attempt opened; it and all later ones are retained
 * @param refusal a conflict that format 1 has answered without recording it in a pack
 * @param isInteractive whether a node renews the attempt although it has no fingerprint
 * @param isDiscarded whether the attempt is resolved, and the record only keeps its files
 * @param startTimeNanos the {@code now()} of an interactive transaction, or zero if unknown
 */
public record Intent(
    String key,
    StagingPrefix stagingPrefix,
    String ownerName,
    long ownerToken,
    @Nullable Fingerprint fingerprint,
    Instant createdAt,
    long baseVersion,
    @Nullable String refusal,
    boolean isInteractive,
    boolean isDiscarded,
    long startTimeNanos) {

  public static Intent fromBytes(ByteString bytes) {
    IntentRecord proto = Messages.parse(IntentRecord.parser(), bytes);
    return new Intent(
        proto.getKey(),
        new StagingPrefix(proto.getAttemptId()),
        proto.getOwnerName(),
        proto.getOwnerToken(),
        proto.hasFingerprint() ? new Fingerprint(proto.getFingerprint()) : null,
        Instant.ofEpochMilli(proto.getCreatedAtMillis()),
        proto.getBaseVersion(),
        proto.hasRefusal() ? proto.getRefusal() : null,
        proto.getIsInteractive(),
        proto.getIsDiscarded(),
        proto.getStartTimeNanos());
  }

  public ByteString toBytes() {
    IntentRecord.Builder proto =
        IntentRecord.newBuilder()
            .setKey(key)
            .setAttemptId(getAttemptId())
            .setOwnerName(ownerName)
            .setOwnerToken(ownerToken)
            .setBaseVersion(baseVersion)
            .setIsInteractive(isInteractive)
            .setIsDiscarded(isDiscarded)
            .setStartTimeNanos(startTimeNanos)
            .setCreatedAtMillis(createdAt.toEpochMilli());
    if (fingerprint != null) {
      proto.setFingerprint(fingerprint.value());
    }
    if (refusal != null) {
      proto.setRefusal(refusal);
    }
    return proto.build().toByteString();
  }

  public Intent toDiscarded() {
    return new Intent(
        key,
        stagingPrefix,
        ownerName,
        ownerToken,
        fingerprint,
        createdAt,
        baseVersion,
        refusal,
        isInteractive,
        true,
        startTimeNanos);
  }

  public boolean isRenewedByNode() {
    return fingerprint != null || isInteractive;
  }

  public String getAttemptId() {
    return stagingPrefix.attemptId();
  }

  /** Returns the catalog path. It depends on the key alone, so a key has one open attempt. */
  public String getPath() {
    return Intents.getPath(key);
  }
}
