package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.lockstep.format.Messages;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Reads the fields of one protobuf message in place, so that a caller can skip or copy those that
 * it does not need. See journal/byte-manifests.md. Not thread-safe.
 */
public final class MessageReader {
  private final byte[] array;
  private final int end;
  private int position;
  private int wireType;

  /** Reads {@code array} from {@code start} to {@code end}, which must not change meanwhile. */
  public MessageReader(byte[] array, int start, int end) {
    this.array = array;
    this.position = start;
    this.end = end;
  }

  public static MessageReader copyOf(ByteString bytes) {
    return new MessageReader(bytes.toByteArray(), 0, bytes.size());
  }

  public byte[] getArray() {
    return array;
  }

  public int getPosition() {
    return position;
  }

  public int getEnd() {
    return end;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Starts the next field, whose value the caller must then read or skip. */
  public int readFieldNumber() {
    int tag = (int) readVarint();
    wireType = WireFormat.getTagWireType(tag);
    return WireFormat.getTagFieldNumber(tag);
  }

  /** Returns whether the current field holds bytes, a message or a packed list. */
  public boolean isLengthDelimited() {
    return wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  public long readVarint() {
    long value = 0;
    int index = position;
    for (int shift = 0; index < end && shift < Long.SIZE; shift += 7) {
      byte next = array[index++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = index;
        return value;
      }
    }
    throw createError("a varint is truncated or too long");
  }

  /** Reads a {@code sint64}. */
  public long readSigned() {
    long encoded = readVarint();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public int readFixed32() {
    int start = skipBytes(Integer.BYTES);
    return (array[start] & 0xFF)
        | (array[start + 1] & 0xFF) << 8
        | (array[start + 2] & 0xFF) << 16
        | array[start + 3] << 24;
  }

  public long readFixed64() {
    return Integer.toUnsignedLong(readFixed32()) | (long) readFixed32() << Integer.SIZE;
  }

  /** Skips a length-delimited value, and returns the index of its first byte. */
  public int skipDelimited() {
    return skipBytes(readVarint());
  }

  /** Returns a reader of a length-delimited value. */
  public MessageReader readMessage() {
    int start = skipDelimited();
    return new MessageReader(array, start, position);
  }

  public String readString() {
    int start = skipDelimited();
    return new String(array, start, position - start, StandardCharsets.UTF_8);
  }

  /** Returns a copy of a length-delimited value. */
  public ByteString readBytes() {
    int start = skipDelimited();
    return ByteString.copyFrom(array, start, position - start);
  }

  public void skipValue() {
    switch (wireType) {
      case WireFormat.WIRETYPE_VARINT -> readVarint();
      case WireFormat.WIRETYPE_FIXED64 -> skipBytes(Long.BYTES);
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> skipDelimited();
      case WireFormat.WIRETYPE_FIXED32 -> skipBytes(Integer.BYTES);
      default -> throw createError("unknown wireType=" + wireType);
    }
  }

  private int skipBytes(long byteCount) {
    if (byteCount < 0 || byteCount > end - position) {
      throw createError("a value of byteCount=%d is truncated".formatted(byteCount));
    }
    int start = position;
    position += (int) byteCount;
    return start;
  }

  private static RuntimeException createError(String message) {
    return Messages.createMalformedError(new IOException(message));
  }
}
