package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a table. It opens the scan on first use. */
final class ScanOperator implements Operator {
  private final int tableIndex;
  private final ExecutionContext context;
  private final List<BatchSource> forks = new ArrayList<>();
  private ScanRequest request;
  private @Nullable Scan scan;
  private long estimatedRowCount = -1;

  private Filter initialFilter;
  private boolean isStarted;
  private Runnable startListener = () -> {};

  ScanOperator(
      int tableIndex, ScanRequest request, @Nullable Scan openedScan, ExecutionContext context) {
    this.scan = openedScan;
    this.tableIndex = tableIndex;
    this.initialFilter = request.filter();
    this.request = request;
    this.context = context;
  }

  ScanRequest getRequest() {
    return request;
  }

  int getTableIndex() {
    return tableIndex;
  }

  /** Returns the request's filter, as narrowed before the first row was read. */
  Filter getInitialFilter() {
    return initialFilter;
  }

  boolean isStarted() {
    return isStarted;
  }

  /** {@code listener} runs before the first row is read, and may throw to prevent that. */
  void setStartListener(Runnable listener) {
    startListener = listener;
  }

  private Scan startScan() {
    if (!isStarted) {
      isStarted = true;
      startListener.run();
    }
    return getScan();
  }

  private Scan getScan() {
    if (scan == null) {
      scan = context.openScan(request);
    }
    return scan;
  }

  @Override
  public @Nullable Batch readBatch() {
    context.checkActive();

    return startScan().readBatch();
  }

  @Override
  public long estimateRowCount() {
    if (estimatedRowCount < 0) {
      estimatedRowCount = getScan().estimateRowCount();
    }
    return estimatedRowCount;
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
  public Operator fork() {
    BatchSource source = startScan().fork();
    forks.add(source);
    return new Operator() {
      @Override
      public @Nullable Batch readBatch() {
        context.checkActive();
        return source.readBatch();
      }

      @Override
      public long estimateRowCount() {
        return ScanOperator.this.estimateRowCount();
      }
    };
  }

  void close() {
    forks.forEach(BatchSource::close);
    if (scan != null) {
      scan.close();
    }
  }
}
