package dev.lockstep.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.metadata.BatchType;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the rows of a small write as a column batch, whose layout {@link BatchType} describes.
 * Not thread-safe.
 */
public final class BatchWriter {
  /** Parquet's fixed cost is negligible beyond this, and its encodings are denser. */
  private static final int MAX_ROW_COUNT = 4_096;

  private static final int MAX_DECODED_BYTES = 256 << 10;

  /** Parquet compresses longer binary columns. */
  private static final int MAX_BINARY_COLUMN_BYTES = 16 << 10;

  private static final int TYPICAL_CHUNK_HEADER_BYTES = 20;
  private static final int MIN_VALUES_PER_ENTRY = 4;

  private final ByteSink output;
  private final int rowCount;
  private final ImmutableSortedMap.Builder<Integer, ColumnBounds> bounds =
      ImmutableSortedMap.naturalOrder();
  private long decodedBytes;
  private long nullCount;

  /** Encodes {@code buffers}, which must pass {@link #canEncode}. */
  public BatchWriter(List<ColumnBuffer> buffers) {
    rowCount = buffers.getFirst().getRowCount();
    output = new ByteSink(buffers.size() * (TYPICAL_CHUNK_HEADER_BYTES + Integer.BYTES * rowCount));
    output.writeVarint(rowCount);
    output.writeVarint(buffers.size());
    for (ColumnBuffer values : buffers) {
      writeChunk(values);
    }
  }

  /** Returns whether {@code buffers}, or any selection of their rows, should be a batch. */
  public static boolean canEncode(List<ColumnBuffer> buffers) {
    long byteCount = 0;
    for (ColumnBuffer values : buffers) {
      if (BatchType.findType(values.getColumn()) == null
          || values.getByteCount() > MAX_BINARY_COLUMN_BYTES) {
        return false;
      }
      byteCount += (long) values.getValueCount() * DataFile.BYTES_PER_VALUE + values.getByteCount();
    }
    return buffers.getFirst().getRowCount() <= MAX_ROW_COUNT && byteCount <= MAX_DECODED_BYTES;
  }

  private void writeChunk(ColumnBuffer values) {
    Column column = values.getColumn();
    checkArgument(
        column.nullable() || values.getNullCount() == 0, "NULL in NOT NULL column %s", column);
    int lengthOffset = output.getSize();
    output.writeInt(0);
    output.writeVarint(column.id());
    output.write(BatchType.BY_ORDINAL.indexOf(requireNonNull(BatchType.findType(column))));
    output.write(column.type().scale());
    output.writeVarint(values.getNullCount());
    int valueCount = values.getValueCount();
    if (valueCount > 0 && values.getNullCount() > 0) {
      output.write(
          Arrays.copyOf(
              values.getNullRows().toByteArray(), Math.ceilDiv(values.getRowCount(), Byte.SIZE)));
    }
    ColumnBuffer entries = values;
    if (valueCount > 0 && values.isBinary()) {
      entries = writeBinaryValues(values);
    } else if (valueCount > 0) {
      writeNumbers(values.getNumbers(), valueCount);
      if (ChunkStatistics.isListed(column.type().kind())) {
        entries = values.findDistinctValues(ColumnBounds.MAX_VALUE_COUNT).orElse(values);
      }
    }
    output.setInt(lengthOffset, output.getSize() - lengthOffset - Integer.BYTES);
    bounds.put(column.id(), new ChunkStatistics(entries, values.getNullCount()).computeBounds());
    decodedBytes += values.getDecodedBytes();
    nullCount += values.getNullCount();
  }

  /** Returns the distinct values if they are few, and otherwise {@code values}. */
  private ColumnBuffer writeBinaryValues(ColumnBuffer values) {
    int valueCount = values.getValueCount();
    int maxEntryCount = Math.max(ColumnBounds.MAX_VALUE_COUNT, valueCount / MIN_VALUES_PER_ENTRY);
    Dictionary dictionary =
        Dictionary.build(values, Math.min(valueCount, maxEntryCount), /* keepsIndexes= */ true)
            .orElse(null);
    ColumnBuffer entries = dictionary == null ? values : dictionary.copyEntries();
    int entryCount = entries.getValueCount();
    long[] numbers = new long[valueCount];
    for (int index = 0; index < entryCount; index++) {
      numbers[index] = entries.getLength(index);
    }
    output.writeVarint(entryCount);
    writeNumbers(numbers, entryCount);
    output.write(entries.getBytes(), 0, entries.getOffset(entryCount));
    if (entryCount < valueCount) {
      int[] entryIndexes = requireNonNull(dictionary).getEntryIndexes();
      for (int index = 0; index < valueCount; index++) {
        numbers[index] = entryIndexes[index];
      }
      writeNumbers(numbers, valueCount);
    }
    return entries;
  }

  private void writeNumbers(long[] numbers, int count) {
    long min = numbers[0];
    long max = min;
    for (int index = 1; index < count; index++) {
      min = Math.min(min, numbers[index]);
      max = Math.max(max, numbers[index]);
    }
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    output.writeVarint((min << 1) ^ (min >> (Long.SIZE - 1)));
    output.write(bitWidth);
    long word = 0;
    int usedBits = 0;
    for (int index = 0; bitWidth > 0 && index < count; index++) {
      long offset = numbers[index] - min;
      word |= offset << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        output.writeLong(word);
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : offset >>> (bitWidth - usedBits);
      }
    }
    for (; usedBits > 0; usedBits -= Byte.SIZE, word >>>= Byte.SIZE) {
      output.write((int) word);
    }
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }

  /** Returns the bounds that {@link ParquetEncoder} computes for the same rows. */
  public Bounds getBounds() {
    return new Bounds(bounds.buildOrThrow());
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getDecodedBytes() {
    return decodedBytes;
  }

  public long getNullCount() {
    return nullCount;
  }
}
