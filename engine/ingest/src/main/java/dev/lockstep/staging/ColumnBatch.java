package dev.lockstep.staging;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetTypes;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** All rows of a small input, as one buffer for each column of a table. */
public final class ColumnBatch {

  /** A larger input is encoded by row groups, on several threads. */
  public static final int MAX_INPUT_BYTES = 8 << 20;

  private static final int TEXT_BLOCK_BYTES = 8 << 10;
  private static final int MAX_VALUE_COUNT = 1 << 20;

  private final TableSchema schema;
  private final List<ColumnBuffer> buffers;
  private int rowCount;

  private ColumnBatch(TableSchema schema, int rowCount, List<ColumnBuffer> buffers) {
    this.schema = schema;
    this.rowCount = rowCount;
    this.buffers = buffers;
  }

  /** Returns empty buffers, or nothing if {@code rowCount} is zero or exceeds one row group. */
  public static Optional<ColumnBatch> allocate(TableSchema schema, int rowCount) {
    return allocate(schema, rowCount, Integer.MAX_VALUE);
  }

  /** For compressed input: a buffer is also full once its binary values take their share. */
  public static Optional<ColumnBatch> allocateBounded(TableSchema schema, int rowCount) {
    long binaryCount = schema.columns().stream().filter(ParquetTypes::isBinary).count();
    return allocate(schema, rowCount, (int) (MAX_INPUT_BYTES / Math.max(1, binaryCount)));
  }

  private static Optional<ColumnBatch> allocate(
      TableSchema schema, int rowCount, int maxColumnBytes) {

    if (rowCount == 0 || rowCount > getMaxRowCount(schema)) {
      return Optional.empty();
    }
    LoadMemory.getCurrent()
        .reserveBytes(
            LoadMemory.Purpose.ROW_GROUPS, (long) Long.BYTES * rowCount * schema.columns().size());
    return Optional.of(
        new ColumnBatch(
            schema,
            rowCount,
            schema.columns().stream()
                .map(column -> new ColumnBuffer(column, rowCount, maxColumnBytes))
                .toList()));
  }

  /** Opens a stream or a reader. */
  @FunctionalInterface
  public interface Opener<T> {
    T open() throws IOException;
  }

  /**
   * Returns the rows of a text, or nothing if it is too large or {@code readerOpener} declines it.
   *
   * @param marker a character that occurs at least once for each row but the last
   */
  public static Optional<ColumnBatch> readText(
      TableSchema schema,
      Opener<InputStream> textOpener,
      char marker,
      Opener<Optional<ColumnReader>> readerOpener)
      throws IOException {
    long byteCount = 0;
    int markerCount = 0;
    try (InputStream text = textOpener.open()) {
      byte[] block = new byte[TEXT_BLOCK_BYTES];
      for (int length; byteCount <= MAX_INPUT_BYTES && (length = text.read(block)) >= 0; ) {
        byteCount += length;
        for (int index = 0; index < length; index++) {
          markerCount += block[index] == marker ? 1 : 0;
        }
      }
    }
    // A buffer that stays below its capacity proves that the input has ended.
    int capacity = markerCount + 2;
    if (byteCount > MAX_INPUT_BYTES || capacity > getMaxRowCount(schema)) {
      return Optional.empty();
    }
    try (ColumnReader reader = readerOpener.open().orElse(null)) {
      if (reader == null) {
        return Optional.empty();
      }
      LoadMemory.getCurrent().reserveBytes(LoadMemory.Purpose.INPUT, 2 * byteCount);
      ColumnBatch batch = allocate(schema, capacity).orElseThrow();
      if (batch.fillBuffers(reader)) {
        return Optional.empty();
      }
      batch.rowCount = batch.buffers.stream().mapToInt(ColumnBuffer::getRowCount).max().orElse(0);
      return Optional.of(batch);
    }
  }

  public static int getMaxRowCount(TableSchema schema) {
    return Math.min(
        ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT, MAX_VALUE_COUNT / schema.columns().size());
  }

  /** Returns the buffers in schema order. Rows beyond the end of a buffer are NULL. */
  public List<ColumnBuffer> getBuffers() {
    return buffers;
  }

  /**
   * Adds the values of {@code reader}, which has exactly the rows of this batch. Returns whether
   * they fit.
   */
  @CanIgnoreReturnValue
  public boolean fillBuffers(ColumnReader reader) throws IOException {
    List<ColumnBuffer> targets =
        reader.getColumns().stream().map(schema.columns()::indexOf).map(buffers::get).toList();
    reader.fillBuffers(targets);
    return targets.stream().allMatch(target -> target.getRowCount() == rowCount);
  }

  ColumnBatch selectRows(int[] rowIndexes) {
    return new ColumnBatch(
        schema,
        rowIndexes.length,
        finishBuffers().stream().map(buffer -> buffer.selectRows(rowIndexes)).toList());
  }

  /** Returns the buffers with all rows, after checking NOT NULL. */
  List<ColumnBuffer> finishBuffers() {
    for (ColumnBuffer buffer : buffers) {
      buffer.padWithNulls(rowCount);
      if (!buffer.getColumn().nullable() && buffer.getNullCount() > 0) {
        throw InvalidInputException.forNullValue(buffer.getColumn());
      }
    }
    return buffers;
  }
}
