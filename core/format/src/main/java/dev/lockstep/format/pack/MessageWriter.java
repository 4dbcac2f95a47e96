package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one protobuf message without building it first, for the nodes that every commit rewrites.
 * Generated builders took a fifth of the sequencer's serial section; see
 * journal/commit-throughput.md. Fields in ascending order give the bytes that they would.
 */
public final class MessageWriter {
  private static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_FIELD_HEADER_BYTES = 2 * MAX_VARINT_BYTES;
  private static final int WIRE_TYPE_BITS = 3;

  /** A value below 128 bytes, or from 16 KiB on, is moved once its length is known. */
  private static final int RESERVED_LENGTH_BYTES = 2;

  private byte[] buffer;
  private int size;

  public MessageWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Writes a {@code uint32} or {@code uint64} field, unless it has the default value. */
  public MessageWriter writeUnsigned(int fieldNumber, long value) {
    if (value != 0) {
      startField(fieldNumber, WireFormat.WIRETYPE_VARINT, 0);
      appendVarint(value);
    }
    return this;
  }

  /** Writes a {@code bool} field, unless it has the default value. */
  public MessageWriter writeBoolean(int fieldNumber, boolean value) {
    return writeUnsigned(fieldNumber, value ? 1 : 0);
  }

  /** Writes a {@code fixed64} field, unless it has the default value. */
  public MessageWriter writeFixed64(int fieldNumber, long value) {
    if (value != 0) {
      startField(fieldNumber, WireFormat.WIRETYPE_FIXED64, 0);
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        buffer[size++] = (byte) (value >>> shift);
      }
    }
    return this;
  }

  /** Writes a {@code bytes} field or an encoded message, even an empty one. */
  public MessageWriter writeBytes(int fieldNumber, ByteString value) {
    startField(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, value.size());
    appendVarint(value.size());
    value.copyTo(buffer, size);
    size += value.size();
    return this;
  }

  /** Like {@link #writeBytes(int, ByteString)}, for {@code array} from start to end. */
  public MessageWriter writeBytes(int fieldNumber, byte[] array, int start, int end) {
    startField(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, 0);
    appendVarint(end - start);
    return writeRawBytes(array, start, end);
  }

  /** Writes a {@code string} field, unless it is empty. */
  public MessageWriter writeString(int fieldNumber, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    return bytes.length == 0 ? this : writeBytes(fieldNumber, bytes, 0, bytes.length);
  }

  /** Starts a field whose value is all that is written until {@link #finishDelimited}. */
  public int startDelimited(int fieldNumber) {
    startField(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, 0);
    size += RESERVED_LENGTH_BYTES;
    return size;
  }

  /** {@code valueStart} is the result of the matching {@link #startDelimited}. */
  public void finishDelimited(int valueStart) {
    int length = size - valueStart;
    int shift = CodedOutputStream.computeUInt32SizeNoTag(length) - RESERVED_LENGTH_BYTES;
    if (shift != 0) {
      reserveBytes(shift);
      System.arraycopy(buffer, valueStart, buffer, valueStart + shift, length);
    }
    size = valueStart - RESERVED_LENGTH_BYTES;
    appendVarint(length);
    size += length;
  }

  /** Copies encoded fields: {@code array} from {@code start} to {@code end}. */
  public MessageWriter writeRawBytes(byte[] array, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(array, start, buffer, size, end - start);
    size += end - start;
    return this;
  }

  /** Starts another message in the same buffer. */
  public MessageWriter clear() {
    size = 0;
    return this;
  }

  /** Returns the buffer, whose first {@link #getSize} bytes are the message. */
  byte[] getArray() {
    return buffer;
  }

  public int getSize() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Writes {@code refs} as a packed {@code uint64} field; see {@link NodeRef#encodeAll}. */
  public MessageWriter writeRefs(int fieldNumber, List<NodeRef> refs) {
    if (refs.isEmpty()) {
      return this;
    }
    long[] numbers = NodeRef.encodeNumbers(refs);
    int length = 0;
    for (long number : numbers) {
      length += CodedOutputStream.computeUInt64SizeNoTag(number);
    }
    startField(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
    appendVarint(length);
    for (long number : numbers) {
      appendVarint(number);
    }
    return this;
  }

  /** Writes a number without a tag. */
  public MessageWriter writeRawVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    appendVarint(value);
    return this;
  }

  /** Writes a length and {@code value} without a tag. */
  public MessageWriter writeRawDelimited(ByteString value) {
    reserveBytes(MAX_VARINT_BYTES + value.size());
    appendVarint(value.size());
    value.copyTo(buffer, size);
    size += value.size();
    return this;
  }

  /** Writes four little-endian bytes without a tag. */
  public MessageWriter writeRawFixed32(int value) {
    reserveBytes(Integer.BYTES);
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      buffer[size++] = (byte) (value >>> shift);
    }
    return this;
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(buffer, 0, size);
  }

  /** Writes the tag, and reserves space for one number and {@code contentBytes}. */
  private void startField(int fieldNumber, int wireType, int contentBytes) {
    reserveBytes(MAX_FIELD_HEADER_BYTES + contentBytes);
    appendVarint(fieldNumber << WIRE_TYPE_BITS | wireType);
  }

  private void reserveBytes(int byteCount) {
    if (size + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(size + byteCount, 2 * buffer.length));
    }
  }

  private void appendVarint(long value) {
    byte[] bytes = buffer;
    int index = size;
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      bytes[index++] = (byte) (remaining | 0x80);
    }
    bytes[index++] = (byte) remaining;
    size = index;
  }
}
