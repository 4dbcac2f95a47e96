package dev.lockstep.staging;

import com.google.common.hash.Hasher;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Omits the rows beyond a {@link FutureLimit}. That must precede the deduplication of keys, in
 * which such a row would replace the valid ones of its key. Not thread-safe.
 */
public final class FutureRowFilter implements RowSource {
  private final RowSource source;
  private final FutureLimit limit;
  private final Value maxValue;
  private long skippedRowCount;

  public FutureRowFilter(RowSource source, FutureLimit limit) {
    this.source = source;
    this.limit = limit;
    this.maxValue = limit.encodeMaxValue();
  }

  /** Returns the number of rows that the last pass has omitted. */
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    skippedRowCount = 0;
    return new Reader(source.openReader(schema), schema.columns().indexOf(limit.column()));
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    ColumnBatch batch = source.readBatch(schema).orElse(null);
    if (batch == null) {
      return Optional.empty();
    }
    ColumnBuffer values = batch.finishBuffers().get(schema.columns().indexOf(limit.column()));
    int[] keptRows =
        IntStream.range(0, values.getRowCount())
            .filter(row -> values.getValue(row).compareTo(maxValue) <= 0)
            .toArray();
    skippedRowCount = (long) values.getRowCount() - keptRows.length;
    // A batch has at least one row.
    return keptRows.length == 0
        ? Optional.empty()
        : Optional.of(skippedRowCount == 0 ? batch : batch.selectRows(keptRows));
  }

  @Override
  public Optional<LocalParquet> findLocalParquet(TableSchema schema) {
    return source.findLocalParquet(schema).filter(file -> !limit.mayBeExceeded(file.bounds()));
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    source.updateFingerprint(hasher);
  }

  private final class Reader implements RowReader {
    private final RowReader rows;
    private final int columnIndex;

    Reader(RowReader rows, int columnIndex) {
      this.rows = rows;
      this.columnIndex = columnIndex;
    }

    @Override
    public @Nullable Object @Nullable [] readRow() {
      @Nullable Object[] row = rows.readRow();
      while (row != null && exceedsLimit(row[columnIndex])) {
        skippedRowCount++;
        row = rows.readRow();
      }
      return row;
    }

    /** The stager refuses a NULL. */
    private boolean exceedsLimit(@Nullable Object value) {
      return value != null && Value.of(limit.column().type(), value).compareTo(maxValue) > 0;
    }

    @Override
    public String describePosition() {
      return rows.describePosition();
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
