package dev.lockstep.parquet.metadata;

import static dev.lockstep.parquet.metadata.CompactWriter.LONG_LIST_MARKER;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_BINARY;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_BITS;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_INT;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_LIST;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_LONG;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_STRUCT;

import com.google.protobuf.CodedInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads the fields that a {@link CompactWriter} has written, in their order. After any other input
 * it returns only zeros, and {@link #isValid} is false.
 */
final class CompactReader {
  private static final int TYPE_TRUE = 1;
  private static final int TYPE_FALSE = 2;
  private static final int TYPE_BYTE = 3;
  private static final int TYPE_MASK = (1 << TYPE_BITS) - 1;

  private final byte[] bytes;
  private final int startOffset;
  private final int endOffset;
  private int offset;
  private boolean isValid = true;

  /** The id of the last field of each open struct, one per byte, with the innermost lowest. */
  private long lastFieldIds;

  CompactReader(ByteBuffer input) {
    bytes = input.array();
    startOffset = input.arrayOffset();
    offset = startOffset + input.position();
    endOffset = startOffset + input.limit();
  }

  boolean isValid() {
    return isValid;
  }

  /** Returns the position in the input of the next byte. */
  int getPosition() {
    return offset - startOffset;
  }

  /** Starts a top-level struct, or an element of a list. */
  void startStruct() {
    lastFieldIds <<= Byte.SIZE;
  }

  void startStruct(int fieldId) {
    startField(fieldId, TYPE_STRUCT);
    startStruct();
  }

  void endStruct() {
    requireCondition(readByte() == 0);
    lastFieldIds >>>= Byte.SIZE;
  }

  /** Skips an element of a list, which must itself contain no list. */
  void skipStruct() {
    for (int depth = 1; depth > 0; ) {
      int header = readByte();
      requireCondition(header == 0 || header > TYPE_MASK);
      switch (header == 0 ? -1 : header & TYPE_MASK) {
        case -1 -> depth--;
        case TYPE_STRUCT -> depth++;
        case TYPE_TRUE, TYPE_FALSE -> {}
        case TYPE_BYTE -> readByte();
        case TYPE_INT -> readVarint();
        case TYPE_BINARY -> skipBinary();
        default -> requireCondition(false);
      }
    }
  }

  /** Returns the number of elements. */
  int startList(int fieldId, int elementType) {
    startField(fieldId, TYPE_LIST);
    int header = readByte();
    requireCondition((header & TYPE_MASK) == elementType);
    return checkLength(
        header >>> TYPE_BITS == LONG_LIST_MARKER ? readVarint() : header >>> TYPE_BITS);
  }

  boolean hasField(int fieldId) {
    return offset < endOffset
        && Byte.toUnsignedInt(bytes[offset]) >>> TYPE_BITS == fieldId - (byte) lastFieldIds;
  }

  int readInt(int fieldId) {
    startField(fieldId, TYPE_INT);
    return readIntElement();
  }

  long readLong(int fieldId) {
    startField(fieldId, TYPE_LONG);
    return CodedInputStream.decodeZigZag64(readVarint());
  }

  byte[] readBinary(int fieldId) {
    startField(fieldId, TYPE_BINARY);
    return readBinaryElement();
  }

  int readIntElement() {
    long value = CodedInputStream.decodeZigZag64(readVarint());
    requireCondition(value == (int) value);
    return (int) value;
  }

  byte[] readBinaryElement() {
    int length = skipBinary();
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  private int skipBinary() {
    int length = checkLength(readVarint());
    offset += length;
    return length;
  }

  private int checkLength(long length) {
    requireCondition(length >= 0 && length <= endOffset - offset);
    return isValid ? (int) length : 0;
  }

  private void startField(int fieldId, int type) {
    int idDelta = fieldId - (byte) lastFieldIds;
    requireCondition(readByte() == (idDelta << TYPE_BITS | type));
    lastFieldIds += idDelta;
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7fL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    requireCondition(false);
    return 0;
  }

  private int readByte() {
    requireCondition(offset < endOffset);
    return isValid ? Byte.toUnsignedInt(bytes[offset++]) : 0;
  }

  void requireCondition(boolean condition) {
    if (!condition) {
      isValid = false;
      offset = endOffset;
    }
  }
}
