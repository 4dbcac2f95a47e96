package dev.lockstep.commit.intent;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.proto.ChangeProtos;
import java.security.MessageDigest;

/**
 * Proves that the node that owns an intent has written the change set in a data pack. A client with
 * store credentials can write any object under {@code data/}, but never sees {@link
 * Intent#ownerToken}.
 */
public final class ChangeSetSignatures {
  private static final int FIELD_BYTES = encodeSignatureField(ByteString.EMPTY, 0).size();

  private ChangeSetSignatures() {}

  /** Returns the encoded {@code changeSet} with its signature as the last field. */
  public static ByteString appendSignature(ByteString changeSet, long ownerToken) {
    return changeSet.concat(encodeSignatureField(changeSet, ownerToken));
  }

  /**
   * Throws {@code PERMISSION_DENIED} unless the owner of {@code intent} has signed {@code signed}.
   */
  public static void verifySignature(ByteString signed, Intent intent) {
    int length = Math.max(0, signed.size() - FIELD_BYTES);
    ByteString expected = encodeSignatureField(signed.substring(0, length), intent.ownerToken());
    if (!MessageDigest.isEqual(expected.toByteArray(), signed.substring(length).toByteArray())) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "the data pack of attempt=%s lacks its node's signature"
              .formatted(intent.getAttemptId()));
    }
  }

  private static ByteString encodeSignatureField(ByteString changeSet, long ownerToken) {
    HashCode signature =
        Hashing.hmacSha256(Longs.toByteArray(ownerToken))
            .hashBytes(changeSet.asReadOnlyByteBuffer());
    return ChangeProtos.ChangeSet.newBuilder()
        .setSignature(ByteString.copyFrom(signature.asBytes()))
        .build()
        .toByteString();
  }
}
