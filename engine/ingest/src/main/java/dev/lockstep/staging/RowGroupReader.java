package dev.lockstep.staging;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts rows into row groups that fit in memory, checks NOT NULL and deduplicates keys. */
final class RowGroupReader {
  private static final long MAX_HEAP_BYTES = 32 << 20;

  /** A load of more rows than fit in this size takes turns with other large loads. */
  static final long MAX_SMALL_LOAD_BYTES = 4 << 20;

  private final LoadMemory memory = LoadMemory.getCurrent();
  private final List<Column> columns;
  private final RowReader reader;
  private final PrimaryKey primaryKey;
  private List<@Nullable Object[]> nextRows = List.of();
  private long readBytes;
  private boolean exhausted;

  RowGroupReader(TableSchema schema, RowReader reader) {
    this.columns = schema.columns();
    this.reader = reader;
    this.primaryKey = new PrimaryKey(schema);
  }

  boolean hasRowGroup() {
    if (nextRows.isEmpty()) {
      nextRows = readRowGroup();
    }
    return !nextRows.isEmpty();
  }

  /** Returns the rows that {@link #hasRowGroup} has read, with only the last row of each key. */
  List<@Nullable Object[]> takeRowGroup() {
    List<@Nullable Object[]> rows = nextRows;
    nextRows = List.of();
    return rows;
  }

  private List<@Nullable Object[]> readRowGroup() {
    List<@Nullable Object[]> rows = new ArrayList<>();
    long heapBytes = 0;
    long encodingBytes = 0;
    while (!exhausted
        && rows.size() < ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT
        && heapBytes < MAX_HEAP_BYTES) {
      memory.checkActive();
      @Nullable Object[] row = reader.readRow();
      if (row == null) {
        exhausted = true;
      } else {
        checkRow(row);
        long rowBytes = RowReader.measureRow(row);
        heapBytes += rowBytes;
        readBytes += rowBytes;
        encodingBytes += estimateEncodingBytes(row, rowBytes);
        rows.add(row);
        reserveMemory(rows.size(), heapBytes, encodingBytes);
      }
    }
    return primaryKey.deduplicate(rows);
  }

  /** The box of a value is held once, but a text or a blob has several copies. */
  private static long estimateEncodingBytes(@Nullable Object[] row, long rowBytes) {
    long boxBytes = RowReader.BOXED_VALUE_BYTES * row.length;
    return 2 * boxBytes + ParquetEncoder.VALUE_COPY_COUNT * (rowBytes - boxBytes);
  }

  /** A large load reserves a full row group at once, so that it restarts early if it must wait. */
  private void reserveMemory(int rowCount, long heapBytes, long encodingBytes) {
    double fillRatio =
        Math.max(
            (double) heapBytes / MAX_HEAP_BYTES,
            (double) rowCount / ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT);
    boolean isProjected = heapBytes > MAX_SMALL_LOAD_BYTES && fillRatio < 1;
    memory.reserveBytes(
        LoadMemory.Purpose.ROW_GROUPS,
        isProjected ? (long) (encodingBytes / fillRatio) : encodingBytes);
    if (readBytes > MAX_SMALL_LOAD_BYTES) {
      memory.markLarge();
    }
  }

  boolean isExhausted() {
    return exhausted;
  }

  private void checkRow(@Nullable Object[] row) {
    for (int i = 0; i < row.length; i++) {
      if (row[i] == null && !columns.get(i).nullable()) {
        throw InvalidInputException.forNullValue(columns.get(i))
            .withPosition(reader.describePosition());
      }
    }
  }
}
