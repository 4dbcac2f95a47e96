package dev.lockstep.query.engine;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.sql.ResultColumn;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The cursor over the batches of the Java executor. It boxes a row only when that is read. */
final class JavaResult implements ColumnarResult {
  private final List<ResultColumn> columns;
  private final List<ValueType> types;
  private final BatchSource source;
  private final List<TableScan> scans;
  private final LongFunction<QueryStats> statsByRowCount;
  private @Nullable Batch batch;
  private int rowIndex;
  private long rowCount;
  private boolean isExhausted;
  private boolean isClosed;
  private @Nullable RuntimeException failure;

  JavaResult(
      List<ResultColumn> columns,
      List<ValueType> types,
      BatchSource source,
      List<TableScan> scans,
      LongFunction<QueryStats> statsByRowCount) {
    this.columns = columns;
    this.types = types;
    this.source = source;
    this.scans = scans;
    this.statsByRowCount = statsByRowCount;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public List<ValueType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (failure != null) {
      throw failure;
    }
    if (isExhausted) {
      return null;
    }
    checkState(!isClosed, "the result was closed before its last row");
    batch = null;
    rowIndex = 0;
    try {
      batch = source.readBatch();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } finally {
      if (batch == null) {
        close();
      }
    }
    isExhausted = batch == null;
    rowCount += batch == null ? 0 : batch.rowCount();
    return batch;
  }

  @Override
  public @Nullable List<@Nullable Object> readRow() {
    Batch current = batch != null && rowIndex < batch.rowCount() ? batch : readBatch();
    if (current == null) {
      return null;
    }
    @Nullable Object[] values = new Object[types.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = types.get(i).toResultValue(current.getVector(i).getValue(rowIndex));
    }
    rowIndex++;
    return Arrays.asList(values);
  }

  @Override
  public List<TableScan> getScans() {
    return scans;
  }

  @Override
  public QueryStats getStats() {
    return statsByRowCount.apply(rowCount);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      source.close();
    }
  }
}
