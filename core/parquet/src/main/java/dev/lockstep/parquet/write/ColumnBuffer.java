package dev.lockstep.parquet.write;

import dev.lockstep.common.ArrayPool;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.codec.PageBytes;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.metadata.ParquetTypes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive values of one column, unboxed and in the form that Parquet stores. Not thread-safe.
 *
 * <p>As in a Parquet page, NULLs take no slot, so a value's index can be below its row's index.
 */
public final class ColumnBuffer {
  private final Column column;
  private final boolean isBinary;
  private final int maxRowCount;
  private final int maxBytes;
  private final BitSet nullRows = new BitSet(0);
  private final ByteSink bytes;

  /** Each value's bits, sign-extended; for a binary type, its end offset in {@link #bytes}. */
  private long[] numbers;

  private @Nullable ValueIndexes valueIndexes;

  private int valueCount;
  private int nullCount;

  /**
   * The buffer is full at {@code maxRowCount} rows, or once binary values take {@code maxBytes}.
   */
  public ColumnBuffer(Column column, int maxRowCount, int maxBytes) {
    this(column, maxRowCount, new long[maxRowCount], new ByteSink(0), maxBytes);
  }

  private ColumnBuffer(
      Column column, int maxRowCount, long[] numbers, ByteSink bytes, int maxBytes) {
    this.column = column;
    this.isBinary = ParquetTypes.isBinary(column);
    this.maxRowCount = maxRowCount;
    this.maxBytes = maxBytes;
    this.numbers = numbers;
    this.bytes = bytes;
  }

  public ColumnBuffer(Column column, int maxRowCount) {
    this(column, maxRowCount, Integer.MAX_VALUE);
  }

  /**
   * Returns an empty buffer for {@code nextColumn} in the memory of this one, which it replaces.
   */
  ColumnBuffer reuseMemory(Column nextColumn) {
    bytes.clear();
    return new ColumnBuffer(nextColumn, maxRowCount, numbers, bytes, maxBytes);
  }

  /** Returns a buffer without limits, in which {@link #reserveValues} must make room for values. */
  public static ColumnBuffer createGrowing(Column column) {
    return new ColumnBuffer(
        column, Integer.MAX_VALUE, new long[0], ByteSink.createPooled(0), Integer.MAX_VALUE);
  }

  /** Returns a buffer for {@link #releaseMemory}. */
  static ColumnBuffer createPooled(Column column, int maxRowCount) {
    return new ColumnBuffer(
        column,
        maxRowCount,
        ArrayPool.LONGS.takeArray(maxRowCount),
        ByteSink.createPooled(0),
        Integer.MAX_VALUE);
  }

  /** Gives the arrays to the {@link ArrayPool}. No value can be read afterwards. */
  public void releaseMemory() {
    ArrayPool.LONGS.releaseArray(numbers);
    numbers = new long[0];
    bytes.releaseMemory();
  }

  /**
   * Makes room for {@code count} more values, and for as many as {@code expectedRowCount} rows have
   * if the share of NULLs stays.
   */
  public void reserveValues(int count, int addedRowCount, int expectedRowCount) {
    int minCapacity = Math.addExact(valueCount, count);
    if (minCapacity > numbers.length) {
      long rowCount = getRowCount() + (long) addedRowCount;
      long expectedCount = (long) minCapacity * expectedRowCount / rowCount;
      long maxCount = minCapacity + Math.max(0, expectedRowCount - rowCount);
      long capacity = Math.max(expectedCount, minCapacity) * 5 / 4;
      numbers =
          ArrayPool.LONGS.growArray(
              numbers,
              valueCount,
              Math.toIntExact(
                  rowCount > expectedRowCount ? capacity : Math.min(capacity, maxCount)));
    }
  }

  public Column getColumn() {

    return column;
  }

  public int getRowCount() {
    return valueCount + nullCount;
  }

  /** Returns this chunk's share of {@link DataFile#decodedBytes}. */
  public long getDecodedBytes() {
    return (long) getRowCount() * DataFile.BYTES_PER_VALUE + bytes.getSize();
  }

  /** Estimates the most heap that this buffer and its encoding take. */
  public long estimateEncodingBytes() {
    return Long.BYTES * (maxRowCount + 2L * valueCount)
        + (long) ParquetEncoder.VALUE_COPY_COUNT * bytes.getSize();
  }

  public int getMaxRowCount() {
    return maxRowCount;
  }

  public int getNullCount() {
    return nullCount;
  }

  /** Returns how many rows may be added before the next call, which is zero if it is full. */
  public int getWritableRowCount() {
    int freeRowCount = maxRowCount - getRowCount();
    return isBinary ? Math.min(freeRowCount, bytes.getSize() < maxBytes ? 1 : 0) : freeRowCount;
  }

  public void addNulls(int count) {
    nullRows.set(getRowCount(), getRowCount() + count);
    nullCount += count;
  }

  /** Adds NULLs until the buffer has {@code rowCount} rows. */
  public void padWithNulls(int rowCount) {
    if (getRowCount() < rowCount) {
      addNulls(rowCount - getRowCount());
    }
  }

  /** Adds an integer, a boolean (0 or 1), epoch days, epoch microseconds or an unscaled decimal. */
  public void addLong(long value) {
    numbers[valueCount++] = value;
  }

  /** Like {@link #addLong}, for {@code count} values of {@code source} from {@code offset} on. */
  public void addLongs(long[] source, int offset, int count) {
    System.arraycopy(source, offset, numbers, valueCount, count);
    valueCount += count;
  }

  private void addInt(int value) {
    addLong(value);
  }

  public void addFloat(float value) {
    addLong(Float.floatToIntBits(value));
  }

  public void addDouble(double value) {
    addLong(Double.doubleToLongBits(value));
  }

  /** Like {@link #addDouble}, for {@code count} values of {@code source} from {@code offset} on. */
  public void addDoubles(double[] source, int offset, int count) {
    for (int i = 0; i < count; i++) {
      numbers[valueCount + i] = Double.doubleToLongBits(source[offset + i]);
    }
    valueCount += count;
  }

  public void addBytes(byte[] source, int offset, int length) {
    bytes.write(source, offset, length);
    addLong(bytes.getSize());
  }

  /** Throws {@link InvalidInputException} if {@code isText} and the bytes are not UTF-8. */
  public void addBytes(ByteBuffer source, int offset, int length, boolean isText) {
    if (!bytes.copyFrom(source, offset, length) && isText) {
      Utf8.checkWellFormed(getBytes(), bytes.getSize() - length, length);
    }
    addLong(bytes.getSize());
  }

  private void addBytes(byte[] value) {
    addBytes(value, 0, value.length);
  }

  public void addString(String value) {
    bytes.writeUtf8(value);
    addLong(bytes.getSize());
  }

  /** Adds null, or an instance of the Java class of the column's type that is in its range. */
  public void addObject(@Nullable Object value) {
    if (value == null) {
      addNulls(1);
      return;
    }
    switch (column.type().kind()) {
      case BOOLEAN -> addLong((Boolean) value ? 1 : 0);
      case SMALLINT -> addLong((Short) value);
      case INTEGER -> addLong((Integer) value);
      case BIGINT -> addLong((Long) value);
      case FLOAT -> addFloat((Float) value);
      case DOUBLE -> addDouble((Double) value);
      case DECIMAL -> addDecimal(((BigDecimal) value).setScale(column.type().scale()));
      case VARCHAR, JSON -> addString((String) value);
      case BLOB, LIST -> addBytes((byte[]) value);
      case STRUCT, MAP -> throw column.type().kind().createNotStoredError();
      case UUID -> addBytes(Value.ofUuid((UUID) value).bytes().toByteArray());
      case DATE -> addInt(Math.toIntExact(((LocalDate) value).toEpochDay()));
      case TIMESTAMP -> addLong(Timestamps.toMicros((LocalDateTime) value));
      case TIMESTAMPTZ -> addLong(Timestamps.toMicros((Instant) value));
    }
  }

  private void addDecimal(BigDecimal value) {
    if (!isBinary) {
      addLong(value.movePointRight(value.scale()).longValueExact());
      return;
    }
    byte[] bigEndian = value.unscaledValue().toByteArray();
    for (int i = bigEndian.length; i < ParquetTypes.LONG_DECIMAL_BYTES; i++) {
      bytes.write(value.signum() < 0 ? -1 : 0);
    }
    addBytes(bigEndian);
  }

  /** Adds the next {@code count} PLAIN values of {@code input}, which have 8 bytes each. */
  public void addLongs(ByteBuffer input, int count) {
    PageBytes.readSlice(input, count * Long.BYTES).asLongBuffer().get(numbers, valueCount, count);
    valueCount += count;
  }

  /** Like {@link #addLongs}, but gives every NaN the same bits, as {@link #addDouble} does. */
  public void addDoubles(ByteBuffer input, int count) {
    addLongs(input, count);
    for (int i = valueCount - count; i < valueCount; i++) {
      numbers[i] = Double.doubleToLongBits(Double.longBitsToDouble(numbers[i]));
    }
  }

  /** Adds the values of {@code dictionary} at the first {@code count} of {@code indexes}. */
  public void addEntries(ColumnBuffer dictionary, int[] indexes, int count) {
    int entryCount = dictionary.valueCount;
    if (isBinary) {
      for (int i = 0; i < count; i++) {
        addValueOf(dictionary, Objects.checkIndex(indexes[i], entryCount));
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      numbers[valueCount + i] = dictionary.numbers[Objects.checkIndex(indexes[i], entryCount)];
    }
    valueCount += count;
  }

  /** Like {@link #addEntries}, for the indexes from {@code start} to before {@code end}. */
  public void addValues(ColumnBuffer dictionary, int[] indexes, int start, int end) {
    for (int i = start; i < end; i++) {
      addValueOf(dictionary, indexes[i]);
    }
  }

  /** Like {@link #getWritableRowCount()}, if no binary value exceeds {@code length} bytes. */
  public int getWritableRowCount(int length) {
    int freeRowCount = maxRowCount - getRowCount();
    return isBinary
        ? Math.clamp(Math.ceilDiv(maxBytes - bytes.getSize(), Math.max(1, length)), 0, freeRowCount)
        : freeRowCount;
  }

  /** Adds the value at {@code index} of {@code source}, which has the same type. */
  void addValueOf(ColumnBuffer source, int index) {
    if (isBinary) {
      bytes.copyFrom(source.getBytes(), source.getOffset(index), source.getLength(index));
      addLong(bytes.getSize());
    } else {
      addLong(source.numbers[index]);
    }
  }

  /** Keeps the first {@code rowCount} rows, and returns a buffer that holds the others. */
  ColumnBuffer splitOff(int rowCount) {
    valueIndexes = null;
    ColumnBuffer rest = new ColumnBuffer(column, maxRowCount, maxBytes);
    int keptNullCount = nullRows.get(0, rowCount).cardinality();
    int index = rowCount - keptNullCount;
    for (int row = rowCount; row < getRowCount(); row++) {
      if (nullRows.get(row)) {
        rest.addNulls(1);
      } else {
        rest.addValueOf(this, index++);
      }
    }
    nullRows.clear(rowCount, getRowCount());
    nullCount = keptNullCount;
    valueCount = rowCount - keptNullCount;
    return rest;
  }

  /** Returns a buffer with the rows at {@code rowIndexes}. */
  public ColumnBuffer selectRows(int[] rowIndexes) {
    ColumnBuffer selected = new ColumnBuffer(column, rowIndexes.length);
    selected.addRows(this, rowIndexes, 0, rowIndexes.length);
    return selected;
  }

  /** Adds the rows of {@code source} whose indexes are in {@code rows}, from start to end. */
  void addRows(ColumnBuffer source, int[] rows, int start, int end) {
    if (source.nullCount > 0) {
      addRowsWithNulls(source, rows, start, end);
    } else if (isBinary) {
      for (int i = start; i < end; i++) {
        addValueOf(source, rows[i]);
      }
    } else {
      long[] sourceNumbers = source.numbers;
      for (int i = start, offset = valueCount - start; i < end; i++) {
        numbers[offset + i] = sourceNumbers[rows[i]];
      }
      valueCount += end - start;
    }
  }

  private void addRowsWithNulls(ColumnBuffer source, int[] rows, int start, int end) {
    ValueIndexes indexes = source.getValueIndexes();
    int firstRow = getRowCount();
    // Clearing single bits of a set that ends with a set bit takes no search for its length.
    nullRows.set(firstRow, firstRow + end - start + 1);
    for (int blockStart = start; blockStart < end; blockStart += Long.SIZE) {
      long bits = indexes.testRows(rows, blockStart, Math.min(end, blockStart + Long.SIZE));
      for (; bits != 0; bits &= bits - 1) {
        int i = blockStart + Long.numberOfTrailingZeros(bits);
        nullRows.clear(firstRow + i - start);
        addValueOf(source, indexes.findIndex(rows[i]));
      }
    }
    nullRows.clear(firstRow + end - start);
    nullCount = firstRow + end - start - valueCount;
  }

  /** Returns the index of the value of {@code row}, which is not NULL. */
  int findValueIndex(int row) {
    return nullCount == 0 ? row : getValueIndexes().findIndex(row);
  }

  private ValueIndexes getValueIndexes() {
    if (valueIndexes == null || valueIndexes.getRowCount() != getRowCount()) {
      valueIndexes = new ValueIndexes(nullRows, getRowCount());
    }
    return valueIndexes;
  }

  /** Returns the length of the binary value of {@code row}, or zero for a NULL. */
  int getRowLength(int row) {
    return nullCount > 0 && nullRows.get(row) ? 0 : getLength(findValueIndex(row));
  }

  /** Returns up to 8 bytes of {@link #getBytes} as a little-endian number. */
  long readWord(int offset, int length) {
    return bytes.readWord(offset, length);
  }

  /** Like {@link #getValue}, for a row. Returns null for a NULL. */
  public @Nullable Value findRowValue(int row) {
    return nullCount > 0 && nullRows.get(row) ? null : getValue(findValueIndex(row));
  }

  /** Returns the non-null value at {@code index} in the form of bounds and keys. */
  public Value getValue(int index) {
    TypeKind kind = column.type().kind();
    if (isBinary) {
      return kind == TypeKind.DECIMAL
          ? Value.ofUnscaled(new BigInteger(copyBytes(index)))
          : Value.ofBytes(getBytes(), getOffset(index), getLength(index));
    }
    return kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE
        ? Value.ofDouble(getDouble(index))
        : Value.ofLong(numbers[index]);
  }

  /** Returns the distinct values other than NULL, unless there seem to be over {@code maxCount}. */
  public Optional<ColumnBuffer> findDistinctValues(int maxCount) {
    return Dictionary.build(this, Math.clamp(valueCount, 1, maxCount), /* keepsIndexes= */ false)
        .map(Dictionary::copyEntries);
  }

  double getDouble(int index) {
    return column.type().kind() == TypeKind.FLOAT
        ? Float.intBitsToFloat((int) numbers[index])
        : Double.longBitsToDouble(numbers[index]);
  }

  public int getValueCount() {
    return valueCount;
  }

  BitSet getNullRows() {
    return nullRows;
  }

  /** Returns whether values are stored as bytes, as is a DECIMAL of more than 18 digits. */
  public boolean isBinary() {
    return isBinary;
  }

  long getNumber(int index) {
    return numbers[index];
  }

  /** Returns the array that holds the result of {@link #getNumber} for all values. */
  long[] getNumbers() {
    return numbers;
  }

  /** Returns the array that holds all binary values. */
  byte[] getBytes() {
    return bytes.getArray();
  }

  int getOffset(int index) {
    return index == 0 ? 0 : (int) numbers[index - 1];
  }

  int getLength(int index) {
    return (int) numbers[index] - getOffset(index);
  }

  int getByteCount() {
    return bytes.getSize();
  }

  public int getMaxLength() {
    return isBinary ? IntStream.range(0, valueCount).map(this::getLength).max().orElse(0) : 0;
  }

  /**
   * Returns a number itself, and a hash of a binary value. For a binary value of fewer than 8
   * bytes, the hash is non-negative and identifies it.
   */
  long computeKey(int index) {
    if (!isBinary) {
      return numbers[index];
    }
    int offset = getOffset(index);
    int length = (int) numbers[index] - offset;
    if (length < Long.BYTES) {
      return bytes.readWord(offset, length) | (1L << (Byte.SIZE * length));
    }
    long hash = length;
    int lastOffset = offset + length - Long.BYTES;
    for (; offset < lastOffset; offset += Long.BYTES) {
      hash =
          Long.rotateLeft(
              (hash ^ bytes.readWord(offset, Long.BYTES)) * Dictionary.HASH_MULTIPLIER,
              Integer.SIZE);
    }
    return (hash ^ bytes.readWord(lastOffset, Long.BYTES)) | Long.MIN_VALUE;
  }

  /** Returns whether two binary values of at least 8 bytes are equal. */
  boolean hasEqualBytes(int leftIndex, int rightIndex) {
    int length = getLength(leftIndex);
    if (length > 2 * Long.BYTES || length != getLength(rightIndex)) {
      return compareBytes(leftIndex, rightIndex) == 0;
    }
    int left = getOffset(leftIndex);
    int right = getOffset(rightIndex);
    int last = length - Long.BYTES;
    return readWord(left, Long.BYTES) == readWord(right, Long.BYTES)
        && readWord(left + last, Long.BYTES) == readWord(right + last, Long.BYTES);
  }

  /** Compares two binary values as unsigned bytes. */
  int compareBytes(int leftIndex, int rightIndex) {
    return Arrays.compareUnsigned(
        getBytes(),
        getOffset(leftIndex),
        (int) numbers[leftIndex],
        getBytes(),
        getOffset(rightIndex),
        (int) numbers[rightIndex]);
  }

  byte[] copyBytes(int index) {
    return Arrays.copyOfRange(getBytes(), getOffset(index), (int) numbers[index]);
  }
}
