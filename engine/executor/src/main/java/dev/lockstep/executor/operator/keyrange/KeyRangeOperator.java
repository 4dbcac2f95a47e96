package dev.lockstep.executor.operator.keyrange;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.operator.ChunkReader;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.OperatorProfile;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.RowChunks;
import dev.lockstep.executor.operator.ScanOperator;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides at its first read whether a plan runs as a whole or in ranges of its tables' first sort
 * column. See journal/key-ranges.md.
 */
public final class KeyRangeOperator implements Operator {
  private final PlanNode node;
  private final KeyRangePlan plan;
  private final Operator whole;
  private final List<ScanOperator> scans;
  private final PlanExecution execution;
  private final @Nullable OperatorProfile profile;
  private final List<Expression> predicates = new ArrayList<>();
  private ProgressListener listener = ProgressListener.NONE;
  private boolean hasOrderHint;
  private @Nullable Operator chosen;

  /** {@code whole} runs {@code node} on all rows of {@code scans}. */
  public KeyRangeOperator(
      PlanNode node,
      KeyRangePlan plan,
      Operator whole,
      List<ScanOperator> scans,
      PlanExecution execution,
      @Nullable OperatorProfile profile) {
    this.node = node;
    this.plan = plan;
    this.whole = whole;
    this.scans = scans;
    this.execution = execution;
    this.profile = profile;
  }

  private Operator chooseOperator() {
    boolean isConsumed = listener instanceof ProgressListener.Forking;
    boolean mayEndEarly = node instanceof PlanNode.Join && (hasOrderHint || !isConsumed);
    ExecutionContext context = execution.getContext();
    KeyRanges ranges = mayEndEarly ? null : KeyRanges.chooseRanges(plan, scans, context);
    if (ranges == null) {
      return whole;
    }
    Operator reader = new KeyRangeReader(this, ranges, context);
    return isConsumed ? reader : new ChunkReader(RowChunks.readChunks(reader, context), context);
  }

  /** Returns an execution of the plan on {@code range}. Any thread may call it. */
  PlanExecution openRange(KeyRanges.Range range, ExecutionContext context) {
    PlanExecution part = execution.openPart(node, context);
    part.getScanOperators().forEach(scan -> range.restrictScan(scan.getScan(), scan.getRequest()));
    predicates.forEach(part.getRoot()::narrowRows);
    part.getRoot().expectFullRead();
    return part;
  }

  void closeRange(PlanExecution part) {
    execution.closePart(part, profile);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (chosen == null) {
      chosen = chooseOperator();
      chosen.setProgressListener(listener);
    }
    return chosen.readBatch();
  }

  @Override
  public long estimateRowCount() {
    return whole.estimateRowCount();
  }

  @Override
  public void narrowRows(Expression predicate) {
    if (chosen == null) {
      predicates.add(predicate);
    }
    whole.narrowRows(predicate);
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    hasOrderHint = true;
    whole.preferOrder(key, descending);
  }

  @Override
  public void expectFullRead() {
    whole.expectFullRead();
  }

  @Override
  public boolean startStreaming() {
    return chosen != null && chosen.startStreaming();
  }

  @Override
  public void setProgressListener(ProgressListener newListener) {
    listener = newListener;
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    return requireNonNull(chosen).fork(tracksPositions);
  }

  @Override
  public long getPosition() {
    return requireNonNull(chosen).getPosition();
  }
}
