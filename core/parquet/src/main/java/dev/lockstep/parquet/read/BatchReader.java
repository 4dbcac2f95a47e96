package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.lockstep.parquet.metadata.BatchType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * Decodes a column batch, whose layout {@link BatchType} describes. Only nodes write batches, so
 * the checksum of the content is its only validation. Thread-safe.
 */
public final class BatchReader {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] content;
  private final int rowCount;

  /** For each column, the offset of its type. */
  private final int[] chunkOffsets;

  /** {@code columnIds} are those of the batch's entry. */
  public BatchReader(byte[] content, List<Integer> columnIds) {
    this.content = content;
    Cursor input = new Cursor(0);
    this.rowCount = (int) input.readVarint();
    this.chunkOffsets = new int[columnIds.size()];
    checkArgument(input.readVarint() == chunkOffsets.length, "batch lacks columnIds=%s", columnIds);
    for (int index = 0; index < chunkOffsets.length; index++) {
      int length = (int) INT.get(content, input.offset);
      input.offset += Integer.BYTES;
      int end = input.offset + length;
      checkArgument(
          input.readVarint() == columnIds.get(index), "batch lacks columnIds=%s", columnIds);
      chunkOffsets[index] = input.offset;
      input.offset = end;
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the stored scale of a decimal column, and otherwise zero. */
  public int getScale(int columnIndex) {
    return content[chunkOffsets[columnIndex] + 1];
  }

  /**
   * Like {@link VectorDecoder#decodeRows}: fills the first {@code count} of {@code target}, from
   * row {@code firstRow} of a column on.
   */
  public VectorDecoder.Result decodeRows(
      int columnIndex, int scale, int firstRow, long[] target, int count) {
    Objects.checkFromIndexSize(firstRow, count, rowCount);
    if (count == rowCount) {
      return decodeColumn(columnIndex, scale, target);
    }
    VectorDecoder.Result all = decodeColumn(columnIndex, scale, new long[rowCount]);
    System.arraycopy(all.values(), firstRow, target, 0, count);
    return new VectorDecoder.Result(
        target,
        all.nulls().get(firstRow, firstRow + count),
        all.dictionary(),
        all.isFloatingPoint());
  }

  private VectorDecoder.Result decodeColumn(int columnIndex, int scale, long[] values) {
    Cursor input = new Cursor(chunkOffsets[columnIndex]);
    BatchType type = BatchType.BY_ORDINAL.get(input.readByte());
    int addedScale = scale - input.readByte();
    int valueCount = rowCount - (int) input.readVarint();
    BitSet nulls = input.readNulls(valueCount);
    List<Object> dictionary = null;
    if (type.isBinary()) {
      dictionary =
          valueCount == 0 ? new ArrayList<>() : input.readEntries(type, values, valueCount);
    } else if (valueCount > 0) {
      input.readNumbers(values, valueCount);
    }
    if (type == BatchType.FLOAT) {
      for (int index = 0; index < valueCount; index++) {
        values[index] = Double.doubleToRawLongBits(Float.intBitsToFloat((int) values[index]));
      }
    } else if (type == BatchType.SHORT_DECIMAL && addedScale > 0) {
      dictionary = new ArrayList<>(valueCount);
      for (int index = 0; index < valueCount; index++) {
        dictionary.add(BigInteger.valueOf(values[index]));
        values[index] = index;
      }
    }
    if (dictionary != null
        && addedScale > 0
        && (type == BatchType.SHORT_DECIMAL || type == BatchType.LONG_DECIMAL)) {
      BigInteger factor = BigInteger.TEN.pow(addedScale);
      dictionary.replaceAll(unscaled -> ((BigInteger) unscaled).multiply(factor));
    }
    for (int row = rowCount - 1, index = valueCount - 1; index < row; row--) {
      values[row] = nulls.get(row) ? 0 : values[index--];
    }
    return new VectorDecoder.Result(
        values, nulls, dictionary, type == BatchType.FLOAT || type == BatchType.DOUBLE);
  }

  /** A position in the content. */
  private final class Cursor {
    int offset;

    Cursor(int offset) {
      this.offset = offset;
    }

    int readByte() {
      return content[offset++];
    }

    long readVarint() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        int next = readByte();
        value |= (next & 0x7fL) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }

    BitSet readNulls(int valueCount) {
      if (valueCount == 0 || valueCount == rowCount) {
        BitSet nulls = new BitSet(0);
        nulls.set(0, rowCount - valueCount);
        return nulls;
      }
      int length = Math.ceilDiv(rowCount, Byte.SIZE);
      offset += length;
      return BitSet.valueOf(ByteBuffer.wrap(content, offset - length, length));
    }

    void readNumbers(long[] target, int count) {
      long zigzag = readVarint();
      long min = (zigzag >>> 1) ^ -(zigzag & 1);
      int bitWidth = readByte();
      if (bitWidth == 0) {
        Arrays.fill(target, 0, count, min);
        return;
      }
      long mask = -1L >>> (Long.SIZE - bitWidth);
      for (int index = 0, bit = 0; index < count; index++, bit += bitWidth) {
        int start = offset + (bit >>> 3);
        int shift = bit & 7;
        long word = readWord(start) >>> shift;
        if (shift + bitWidth > Long.SIZE) {
          word |= (long) content[start + Long.BYTES] << (Long.SIZE - shift);
        }
        target[index] = min + (word & mask);
      }
      offset += Math.ceilDiv(count * bitWidth, Byte.SIZE);
    }

    private long readWord(int start) {
      if (start + Long.BYTES <= content.length) {
        return (long) LONG.get(content, start);
      }
      long word = 0;
      for (int index = content.length - 1; index >= start; index--) {
        word = word << Byte.SIZE | Byte.toUnsignedLong(content[index]);
      }
      return word;
    }

    /** Returns the entries, and fills {@code indexes} with the entry of each value. */
    List<Object> readEntries(BatchType type, long[] indexes, int valueCount) {
      int entryCount = (int) readVarint();
      readNumbers(indexes, entryCount);
      List<Object> entries = new ArrayList<>(entryCount);
      for (int index = 0; index < entryCount; index++) {
        int length = (int) indexes[index];
        entries.add(decodeEntry(type, length));
        offset += length;
        indexes[index] = index;
      }
      if (entryCount < valueCount) {
        readNumbers(indexes, valueCount);
      }
      return entries;
    }

    private Object decodeEntry(BatchType type, int length) {
      return switch (type) {
        case TEXT -> new String(content, offset, length, UTF_8);
        case BLOB -> ByteString.copyFrom(content, offset, length);
        case LONG_DECIMAL -> new BigInteger(content, offset, length);
        case UUID ->
            new UUID(
                Long.reverseBytes(readWord(offset)),
                Long.reverseBytes(readWord(offset + Long.BYTES)));
        case INTEGER, FLOAT, DOUBLE, SHORT_DECIMAL ->
            throw new IllegalArgumentException("type=%s is not binary".formatted(type));
      };
    }
  }
}
