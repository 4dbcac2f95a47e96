package dev.lockstep.staging;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.parquet.ColumnReader;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetEncoder;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** All rows of a small input, as one buffer for each column of a table. */
public final class ColumnBatch {

  private static final int MAX_VALUE_COUNT = 1 << 20;

  private final TableSchema schema;
  private final List<ColumnBuffer> buffers;
  private final int rowCount;

  private ColumnBatch(TableSchema schema, int rowCount) {
    this.schema = schema;
    this.rowCount = rowCount;
    this.buffers =
        schema.columns().stream().map(column -> new ColumnBuffer(column, rowCount)).toList();
  }

  /** Returns empty buffers, or nothing if {@code rowCount} is zero or exceeds one row group. */
  public static Optional<ColumnBatch> allocate(TableSchema schema, int rowCount) {

    return rowCount == 0 || rowCount > getMaxRowCount(schema)
        ? Optional.empty()
        : Optional.of(new ColumnBatch(schema, rowCount));
  }

  public static int getMaxRowCount(TableSchema schema) {
    return Math.min(
        ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT, MAX_VALUE_COUNT / schema.columns().size());
  }

  /** Returns the buffers in schema order. Rows beyond the end of a buffer are NULL. */
  public List<ColumnBuffer> getBuffers() {
    return buffers;
  }

  /** Adds the values of {@code reader}, which has exactly the rows of this batch. */
  public void fillBuffers(ColumnReader reader) throws IOException {
    reader.fillBuffers(
        reader.getColumns().stream().map(schema.columns()::indexOf).map(buffers::get).toList());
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
