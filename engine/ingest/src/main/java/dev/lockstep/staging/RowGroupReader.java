package dev.lockstep.staging;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts rows into row groups that fit in memory, checks NOT NULL and deduplicates keys. */
final class RowGroupReader {
  private static final long MAX_HEAP_BYTES = 32 << 20;

  private final List<Column> columns;
  private final RowReader reader;
  private final PrimaryKey primaryKey;
  private boolean exhausted;

  RowGroupReader(TableSchema schema, RowReader reader) {
    this.columns = schema.columns();
    this.reader = reader;
    this.primaryKey = new PrimaryKey(schema);
  }

  /** Returns the next rows, with only the last row of each key; none at the end of the input. */
  List<@Nullable Object[]> readRowGroup() {
    List<@Nullable Object[]> rows = new ArrayList<>();
    long heapBytes = 0;
    while (!exhausted
        && rows.size() < ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT
        && heapBytes < MAX_HEAP_BYTES) {
      @Nullable Object[] row = reader.readRow();
      if (row == null) {
        exhausted = true;
      } else {
        checkRow(row);
        heapBytes += RowReader.measureRow(row);
        rows.add(row);
      }
    }
    return primaryKey.deduplicate(rows);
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
