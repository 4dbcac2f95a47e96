package dev.lockstep.query.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Utf8;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.executor.expression.NestedValues;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Vector;
import dev.lockstep.sql.ResultColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The cursor over the batches of the Java executor. It boxes a row only when that is read. */
final class JavaResult implements ColumnarResult {
  /** A reader of rows holds about this many encoded copies of one. */
  private static final int COPIES_PER_ROW = 3;

  private final List<ResultColumn> columns;
  private final List<ValueType> types;
  private final BatchSource source;
  private final List<TableScan> scans;
  private final LongFunction<QueryStats> statsByRowCount;
  private final MemoryBudget.Lease rowMemory;
  private final Map<Integer, NestedValues> nestedValues = new HashMap<>();
  private long largestRowBytes;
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
      MemoryBudget.Lease rowMemory,
      List<TableScan> scans,
      LongFunction<QueryStats> statsByRowCount) {
    this.columns = columns;
    this.types = types;
    this.source = new BatchSplitter(source);
    this.rowMemory = rowMemory;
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
    return advanceBatch(/* readsRows= */ false);
  }

  private @Nullable Batch advanceBatch(boolean readsRows) {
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
      Batch next = source.readBatch();
      if (readsRows && next != null && next.rowCount() == 1) {
        reserveRow(next);
      }
      batch = next;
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

  private void reserveRow(Batch row) {
    long byteCount = Batches.estimateBytes(row);
    if (byteCount <= BatchSplitter.MAX_BYTES) {
      return;
    }
    if (byteCount > Execution.MAX_ROW_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          RowBatch.ROW_SIZE_ERROR_FORMAT.formatted(Execution.MAX_ROW_BYTES >> 20));
    }
    for (Vector vector : row.vectors()) {
      if (vector.getValue(0) instanceof String text) {
        byteCount += Utf8.encodedLength(text) - text.length();
      }
    }
    if (byteCount > largestRowBytes) {
      rowMemory.reserveBytes(COPIES_PER_ROW * (byteCount - largestRowBytes));
      largestRowBytes = byteCount;
    }
  }

  @Override
  public @Nullable List<@Nullable Object> readRow() {
    Batch current =
        batch != null && rowIndex < batch.rowCount() ? batch : advanceBatch(/* readsRows= */ true);
    if (current == null) {
      return null;
    }
    @Nullable Object[] values = new Object[types.size()];
    for (int i = 0; i < values.length; i++) {
      Object value = current.getVector(i).getValue(rowIndex);
      ValueType type = types.get(i);
      values[i] =
          type.isNested()
              ? nestedValues.computeIfAbsent(i, _ -> new NestedValues(type)).toResultValue(value)
              : type.toResultValue(value);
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
      rowMemory.close();
      source.close();
    }
  }
}
