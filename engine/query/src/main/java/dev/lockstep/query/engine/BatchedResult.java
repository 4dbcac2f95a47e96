package dev.lockstep.query.engine;

import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands out the rows of one batch after another. No thread is held between two batches. */
final class BatchedResult implements QueryResult {
  private final Supplier<RowBatch> batches;
  private final Runnable finisher;
  private final List<TableScan> scans;
  private final Supplier<QueryStats> stats;
  private RowBatch batch;
  private int rowIndex;
  private @Nullable RuntimeException failure;

  /** {@code finisher} releases what the result holds. It may be called more than once. */
  BatchedResult(
      RowBatch firstBatch,
      Supplier<RowBatch> batches,
      Runnable finisher,
      List<TableScan> scans,
      Supplier<QueryStats> stats) {
    this.batch = firstBatch;
    this.batches = batches;
    this.finisher = finisher;
    this.scans = scans;
    this.stats = stats;
    if (firstBatch.last()) {
      finisher.run();
    }
  }

  @Override
  public List<ResultColumn> getColumns() {
    return batch.columns();
  }

  @Override
  public @Nullable List<@Nullable Object> readRow() {
    while (rowIndex == batch.rows().size()) {
      if (batch.last()) {
        return null;
      }
      readBatch();
    }
    return batch.rows().get(rowIndex++);
  }

  private void readBatch() {
    if (failure != null) {
      throw failure;
    }
    try {
      batch = batches.get();
      rowIndex = 0;
    } catch (RuntimeException e) {
      failure = e;
      finisher.run();
      throw e;
    }
    if (batch.last()) {
      finisher.run();
    }
  }

  @Override
  public List<TableScan> getScans() {
    return scans;
  }

  @Override
  public QueryStats getStats() {
    return stats.get();
  }

  @Override
  public void close() {
    finisher.run();
  }
}
