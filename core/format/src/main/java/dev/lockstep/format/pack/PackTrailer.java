package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.FormatVersion;
import java.nio.ByteBuffer;

/**
 * The end of every pack: a payload, its length and checksum, the format version and a magic number.
 * It lets a reader who has only the object's name find out what the pack holds.
 */
public final class PackTrailer {
  /** The fixed-size part that follows the payload. */
  public static final int FIXED_BYTES = 4 * Integer.BYTES;

  private static final int MAGIC = 0x4c4b5350; // "LKSP"

  private PackTrailer() {}

  public static byte[] encode(ByteString payload) {
    return ByteBuffer.allocate(payload.size() + FIXED_BYTES)
        .put(payload.asReadOnlyByteBuffer())
        .putInt(payload.size())
        .putInt(Checksums.compute(payload.asReadOnlyByteBuffer()))
        .putInt(FormatVersion.CURRENT)
        .putInt(MAGIC)
        .array();
  }

  /** Returns the verified payload of {@code pack}, the content of the object {@code objectKey}. */
  public static ByteString read(String objectKey, byte[] pack) {
    ByteBuffer bytes = ByteBuffer.wrap(pack);
    int payloadEnd = pack.length - FIXED_BYTES;
    if (payloadEnd < 0 || bytes.getInt(pack.length - Integer.BYTES) != MAGIC) {
      throw createTruncationError(objectKey);
    }
    bytes.position(payloadEnd);
    int length = bytes.getInt();
    int checksum = bytes.getInt();
    FormatVersion.checkSupported(bytes.getInt());
    if (length < 0 || length > payloadEnd) {
      throw createTruncationError(objectKey);
    }
    ByteBuffer payload = bytes.slice(payloadEnd - length, length);
    Checksums.verify(payload, checksum, objectKey);
    return ByteString.copyFrom(payload);
  }

  private static LockstepException createTruncationError(String objectKey) {
    return new LockstepException(
        ErrorCode.DATA_CORRUPTED, "object %s is truncated or is not a pack".formatted(objectKey));
  }
}
