package dev.lockstep.input.value;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.UUID;

/** A value of the extension type {@code arrow.uuid}. Unlike a {@link UUID}, it is also a BLOB. */
public record ArrowUuid(ByteString bytes) {
  @Override
  public String toString() {
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
    return new UUID(buffer.getLong(), buffer.getLong()).toString();
  }
}
