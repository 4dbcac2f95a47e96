package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import org.jspecify.annotations.Nullable;

/** Records the rows and the time of an operator. It must forward every method. */
public final class ProfiledOperator implements Operator {
  private final Operator delegate;
  private final OperatorProfile profile;

  /** A fork runs beside its origin, so adding its time would exceed the elapsed time. */
  private final boolean isFork;

  ProfiledOperator(Operator delegate, OperatorProfile profile, boolean isFork) {
    this.delegate = delegate;
    this.profile = profile;
    this.isFork = isFork;
  }

  /** Profiles a join that was planned after its inputs were created, if those are profiled. */
  public static Operator profileJoin(Operator join, Operator probe, Operator build) {
    return probe instanceof ProfiledOperator first && build instanceof ProfiledOperator second
        ? new ProfiledOperator(
            join, first.profile.insertParent("inner_join", second.profile), /* isFork= */ false)
        : join;
  }

  private void recordCall(long startNanos, long rowCount) {
    profile.addNanos(isFork ? 0 : System.nanoTime() - startNanos);
    profile.addRows(rowCount);
  }

  @Override
  public @Nullable Batch readBatch() {
    long startNanos = System.nanoTime();
    Batch batch = delegate.readBatch();
    recordCall(startNanos, batch == null ? 0 : batch.rowCount());
    return batch;
  }

  @Override
  public long countRows() {
    long startNanos = System.nanoTime();
    long rowCount = delegate.countRows();
    recordCall(startNanos, rowCount);
    return rowCount;
  }

  @Override
  public Batch readAllRows(ExecutionContext context) {
    long startNanos = System.nanoTime();
    Batch rows = delegate.readAllRows(context);
    recordCall(startNanos, rows.rowCount());
    return rows;
  }

  @Override
  public long estimateRowCount() {
    return delegate.estimateRowCount();
  }

  @Override
  public void narrowRows(Expression predicate) {
    delegate.narrowRows(predicate);
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    delegate.preferOrder(key, descending);
  }

  @Override
  public void expectFullRead() {
    delegate.expectFullRead();
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    Operator forked = delegate.fork(tracksPositions);
    return forked == null ? null : new ProfiledOperator(forked, profile, /* isFork= */ true);
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    delegate.setProgressListener(listener);
  }

  @Override
  public long getPosition() {
    return delegate.getPosition();
  }

  @Override
  public boolean startStreaming() {
    return delegate.startStreaming();
  }
}
