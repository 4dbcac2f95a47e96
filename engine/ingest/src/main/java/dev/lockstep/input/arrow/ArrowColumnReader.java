package dev.lockstep.input.arrow;

import com.google.common.primitives.Ints;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.ColumnTasks;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies the vectors of Arrow record batches, without boxing values that need no conversion. */
public final class ArrowColumnReader implements ColumnReader {
  /** Smaller batches are copied sooner than their columns are handed to other threads. */
  private static final int MIN_PARALLEL_ROW_COUNT = 65_536;

  /** The batches after the first. Each is valid until the next one is read. */
  public interface Batches extends Closeable {
    @Nullable ArrowCursor readBatch() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  private final List<Column> columns;
  private final List<Integer> vectorIndexes;
  private final ValueConverter converter;
  private final Batches laterBatches;
  private @Nullable ArrowCursor batch;

  /** For each column, how many rows of the batch have been copied. */
  private int[] copiedCounts;

  public ArrowColumnReader(
      ArrowCursor firstBatch, Batches laterBatches, TableSchema schema, InputOptions options) {
    var columnsByIndex = new ColumnMatcher(schema).getColumns(firstBatch.getNames());
    if (columnsByIndex.values().stream().anyMatch(Column::isNested)) {
      throw new InvalidInputException("a nested column is read row by row");
    }
    this.columns = columnsByIndex.values().asList();
    this.vectorIndexes = columnsByIndex.keySet().asList();
    this.converter = new ValueConverter(schema, options);
    this.laterBatches = laterBatches;
    this.batch = firstBatch;
    this.copiedCounts = new int[columns.size()];
  }

  /** Returns the rows of {@code batch}, or empty if they may take much memory. */
  public static Optional<ColumnBatch> copySmallBatch(
      ArrowCursor batch, TableSchema schema, InputOptions options) throws IOException {
    return batch.hasNestedColumns()
        ? Optional.empty()
        : copySmallBatches(batch, () -> null, BatchTotals.NONE.addBatch(batch), schema, options);
  }

  /** Like {@link #copySmallBatch}, for batches that have the given {@code totals}. */
  static Optional<ColumnBatch> copySmallBatches(
      ArrowCursor firstBatch,
      Batches laterBatches,
      BatchTotals totals,
      TableSchema schema,
      InputOptions options)
      throws IOException {
    if (totals.plainBytes() > ColumnBatch.MAX_INPUT_BYTES) {
      return Optional.empty();
    }
    int rowCount = Ints.saturatedCast(totals.rowCount());
    Optional<ColumnBatch> columns =
        totals.mayExpand()
            ? ColumnBatch.allocateBounded(schema, rowCount)
            : ColumnBatch.allocate(schema, rowCount);
    return columns.isPresent()
            && columns
                .get()
                .fillBuffers(new ArrowColumnReader(firstBatch, laterBatches, schema, options))
        ? columns
        : Optional.empty();
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public void fillBuffers(List<ColumnBuffer> buffers) throws IOException {
    while (batch != null && copyBatch(batch, buffers)) {
      batch = laterBatches.readBatch();
      copiedCounts = new int[columns.size()];
    }
  }

  /** Returns whether the rest of {@code source} did fit. */
  private boolean copyBatch(ArrowCursor source, List<ColumnBuffer> buffers) {
    IntStream indexes = IntStream.range(0, columns.size());
    ColumnTasks.runAll(
        source.getRowCount() < MIN_PARALLEL_ROW_COUNT ? indexes : indexes.parallel(),
        index -> copyVector(source, index, buffers.get(index)));
    return IntStream.of(copiedCounts).allMatch(count -> count == source.getRowCount());
  }

  private void copyVector(ArrowCursor source, int columnIndex, ColumnBuffer target) {
    copiedCounts[columnIndex] =
        new VectorCopier(
                source,
                vectorIndexes.get(columnIndex),
                copiedCounts[columnIndex],
                target,
                converter)
            .copyRows();
  }

  @Override
  public void close() throws IOException {
    laterBatches.close();
  }
}
