package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanReader;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads a table. It opens the scan on first use. */
public final class ScanOperator implements Operator {
  /** Testing this many rows in the scan costs about as much as one row in the operators. */
  private static final int TESTED_ROWS_PER_ROW = 8;

  private final int tableIndex;
  private final PlanExecution execution;
  private final ExecutionContext context;
  private final List<BatchSource> forks = new ArrayList<>();
  private ScanRequest request;
  private @Nullable Scan scan;
  private long estimatedRowCount = -1;

  private Filter initialFilter;
  private boolean isStarted;
  private @Nullable FirstRowsRequest firstRows;
  private Runnable startListener = () -> {};
  private ProgressListener progressListener = ProgressListener.NONE;
  private final LongSupplier remainingWork = this::estimateRemainingWork;
  private long returnedRowCount;
  private long reportedWork;
  private long testableRowCount = -1;
  private volatile boolean hasFinishedFork;

  public ScanOperator(
      int tableIndex, ScanRequest request, @Nullable Scan openedScan, PlanExecution execution) {
    this.scan = openedScan;
    this.tableIndex = tableIndex;
    this.initialFilter = request.filter();
    this.request = request;
    this.execution = execution;
    this.context = execution.getContext();
  }

  public ScanRequest getRequest() {
    return request;
  }

  public int getTableIndex() {
    return tableIndex;
  }

  /** Returns the request's filter, as narrowed before the first row was read. */
  public Filter getInitialFilter() {
    return initialFilter;
  }

  boolean isStarted() {
    return isStarted;
  }

  /** {@code listener} runs before the first row is read, and may throw to prevent that. */
  void setStartListener(Runnable listener) {
    startListener = listener;
  }

  /** A short scan ignores {@code newFirstRows}, which costs a lookup for each key. */
  void setFirstRows(FirstRowsRequest newFirstRows) {
    firstRows = newFirstRows;
  }

  private Scan startScan() {
    if (!isStarted) {
      isStarted = true;
      startListener.run();
      if (firstRows != null && estimateMaxRowCount() >= context.getRowsPerWorker() / 2) {
        getScan().narrowToFirstRows(firstRows);
      }
      if (progressListener instanceof ProgressListener.Streaming) {
        getScan().limitFetchAhead();
      }
      getScan().setSegmentListener(this::reportProgress);
    }
    return getScan();
  }

  public Scan getScan() {
    if (scan == null) {
      scan = execution.openScan(tableIndex, request);
    }
    return scan;
  }

  @Override
  public @Nullable Batch readBatch() {
    context.checkActive();

    Batch batch = startScan().readBatch();
    if (batch != null) {
      returnedRowCount += batch.rowCount();
      reportProgress();
    }
    return batch;
  }

  private void reportProgress() {
    long addedWork =
        returnedRowCount + getScan().getTestedRowCount() / TESTED_ROWS_PER_ROW - reportedWork;
    reportedWork += addedWork;
    progressListener.addProgress(addedWork, remainingWork);
  }

  /** Assumes that the filter stays as selective, and that each fork is as fast as this reader. */
  private long estimateRemainingWork() {
    if (hasFinishedFork) {
      return 0;
    }
    if (testableRowCount < 0) {
      testableRowCount = getScan().estimateRowCount();
    }
    long testedRowCount = getScan().getTestedRowCount();
    return (long)
        ((testableRowCount - testedRowCount * (forks.size() + 1))
            * Math.min(1, (reportedWork + 1.0) / (testedRowCount + 1)));
  }

  @Override
  public long estimateRowCount() {
    if (estimatedRowCount < 0) {
      estimatedRowCount = getScan().estimateMatchCount();
    }
    return estimatedRowCount;
  }

  /** Returns an upper bound of the row count. */
  public long estimateMaxRowCount() {
    return getScan().estimateRowCount();
  }

  @Override
  public void expectFullRead() {
    getScan().expectFullRead();
  }

  @Override
  public boolean startStreaming() {
    getScan().limitReadAhead();
    return true;
  }

  @Override
  public long countRows() {
    return startScan().countRows();
  }

  @Override
  public void narrowRows(Expression predicate) {
    estimatedRowCount = isStarted ? estimatedRowCount : -1;
    ScanFilters.applyBitmapTest(predicate, request.columns(), getScan());
    Filter filter = ScanFilters.split(List.of(predicate), request.columns()).filter();
    if (!filter.isAll()) {
      getScan().narrow(filter);
      initialFilter = isStarted ? initialFilter : Filter.and(List.of(initialFilter, filter));
    }
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    if (ScanFilters.removeCasts(key) instanceof ColumnRef column) {
      request = request.withOrderHint(request.columns().get(column.index()).id(), descending);
    }
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    progressListener = listener;
  }

  @Override
  public long getPosition() {
    return getScan().getSegmentIndex();
  }

  @Override
  public Operator fork(boolean tracksPositions) {
    ScanReader source = getScan().fork(tracksPositions);
    forks.add(source);
    return new Operator() {
      @Override
      public @Nullable Batch readBatch() {
        context.checkActive();
        Batch batch = source.readBatch();
        if (batch == null) {
          hasFinishedFork = true;
        }
        return batch;
      }

      @Override
      public long countRows() {
        long rowCount = source.countRows();
        hasFinishedFork = true;
        return rowCount;
      }

      @Override
      public long getPosition() {
        return source.getSegmentIndex();
      }

      @Override
      public long estimateRowCount() {
        return ScanOperator.this.estimateRowCount();
      }
    };
  }

  public void close() {
    forks.forEach(BatchSource::close);
    if (scan != null) {
      scan.close();
    }
  }
}
