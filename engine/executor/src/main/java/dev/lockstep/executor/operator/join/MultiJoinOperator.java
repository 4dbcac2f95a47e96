package dev.lockstep.executor.operator.join;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.plan.JoinGraph;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An inner join of three or more inputs, which {@link JoinScheduler} orders at the first read. */
public final class MultiJoinOperator implements Operator {
  private final JoinGraph graph;
  private final PlanExecution execution;
  private final List<JoinRelation> inputs = new ArrayList<>();
  private @Nullable Operator joined;
  private ProgressListener progressListener = ProgressListener.NONE;

  public MultiJoinOperator(PlanNode.Join node, PlanExecution execution) {
    this.graph = JoinGraph.of(node);
    this.execution = execution;
    for (PlanNode input : graph.getInputs()) {
      Operator operator = execution.createOperator(input);
      inputs.add(
          new JoinRelation(
              input, graph.getInputColumns(inputs.size()), operator, operator::estimateRowCount));
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    if (joined == null) {
      joined = new JoinScheduler(graph, inputs, execution).joinRelations();
      joined.setProgressListener(progressListener);
    }
    return joined.readBatch();
  }

  /** Assumes that each other input with a filter removes half the rows of the largest one. */
  @Override
  public long estimateRowCount() {
    JoinRelation largest = inputs.getFirst();
    long rowCount = -1;
    // An input may be another such join, so a second estimate of it would take exponential time.
    for (JoinRelation input : inputs) {
      long inputRowCount = input.estimateRowCount();
      if (inputRowCount > rowCount) {
        largest = input;
        rowCount = inputRowCount;
      }
    }
    for (JoinRelation input : inputs) {
      if (!input.equals(largest)
          && input.node instanceof PlanNode.TableScan scan
          && !scan.conjuncts().isEmpty()) {
        rowCount = Math.ceilDiv(rowCount, 2);
      }
    }
    return rowCount;
  }

  @Override
  public void narrowRows(Expression predicate) {
    execution.getContext().checkActive(); // Equal columns of one input multiply the calls.
    BitSet columns = predicate.listColumns();
    if (columns.cardinality() == 1) {
      for (ColumnRef column :
          graph.listEqualColumns(graph.getOutputs().get(columns.nextSetBit(0)))) {
        forwardToInput(predicate.replaceColumns(_ -> column), Operator::narrowRows);
      }
    } else {
      forwardToInput(mapOutputs(predicate), Operator::narrowRows);
    }
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    forwardToInput(mapOutputs(key), (input, inputKey) -> input.preferOrder(inputKey, descending));
  }

  private Expression mapOutputs(Expression expression) {
    return expression.replaceColumns(column -> graph.getOutputs().get(column.index()));
  }

  private void forwardToInput(Expression expression, BiConsumer<Operator, Expression> action) {
    BitSet columns = expression.listColumns();
    for (JoinRelation input : inputs) {
      if (!input.isCollected() && input.hasColumns(columns)) {
        action.accept(input.getOperator(), input.localizeColumns(expression));
      }
    }
  }

  @Override
  public void expectFullRead() {
    inputs.forEach(input -> input.getOperator().expectFullRead());
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    return requireNonNull(joined).fork(tracksPositions);
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    progressListener = listener;
  }

  @Override
  public long getPosition() {
    return requireNonNull(joined).getPosition();
  }

  @Override
  public boolean startStreaming() {
    return joined != null && joined.startStreaming();
  }
}
