package dev.lockstep.parquet.metadata;

import com.google.protobuf.CodedOutputStream;
import dev.lockstep.parquet.codec.ByteSink;

/**
 * Writes Thrift's compact protocol without generated structs, whose objects cost a small file as
 * much as its values. Field ids must ascend in steps of at most 15.
 */
public final class CompactWriter {
  public static final int TYPE_INT = 5;
  public static final int TYPE_BINARY = 8;
  public static final int TYPE_STRUCT = 12;
  static final int TYPE_LONG = 6;
  static final int TYPE_LIST = 9;
  static final int TYPE_BITS = 4;
  static final int LONG_LIST_MARKER = 15;

  private final ByteSink output;

  /** The id of the last field of each open struct, one per byte, with the innermost lowest. */
  private long lastFieldIds;

  public CompactWriter(ByteSink output) {
    this.output = output;
  }

  /** Starts a top-level struct, or an element of a list. */
  public CompactWriter startStruct() {
    lastFieldIds <<= Byte.SIZE;
    return this;
  }

  public CompactWriter startStruct(int fieldId) {
    return startField(fieldId, TYPE_STRUCT).startStruct();
  }

  public CompactWriter endStruct() {
    output.write(0);
    lastFieldIds >>>= Byte.SIZE;
    return this;
  }

  /** Starts a list, whose {@code elementCount} elements must follow. */
  public CompactWriter startList(int fieldId, int elementType, int elementCount) {
    startField(fieldId, TYPE_LIST);
    output.write(Math.min(elementCount, LONG_LIST_MARKER) << TYPE_BITS | elementType);
    if (elementCount >= LONG_LIST_MARKER) {
      output.writeVarint(elementCount);
    }
    return this;
  }

  public CompactWriter writeInt(int fieldId, int value) {
    return startField(fieldId, TYPE_INT).writeElement(value);
  }

  public CompactWriter writeLong(int fieldId, long value) {
    return startField(fieldId, TYPE_LONG).writeElement(value);
  }

  public CompactWriter writeBinary(int fieldId, byte[] value) {
    return startField(fieldId, TYPE_BINARY).writeElement(value);
  }

  public CompactWriter writeElement(long value) {
    output.writeVarint(CodedOutputStream.encodeZigZag64(value));
    return this;
  }

  public CompactWriter writeElement(byte[] value) {
    output.writeVarint(value.length);
    output.write(value);
    return this;
  }

  private CompactWriter startField(int fieldId, int type) {
    int idDelta = fieldId - (byte) lastFieldIds;
    output.write(idDelta << TYPE_BITS | type);
    lastFieldIds += idDelta;
    return this;
  }
}
