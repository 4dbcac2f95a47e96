package dev.lockstep.executor.operator;

import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import java.util.List;

/** Sorts all rows in memory. */
final class SortOperator extends BlockingOperator {
  private final Operator input;
  private final List<SortKey> sortKeys;
  private final Projection keyProjection;

  SortOperator(PlanNode.Sort node, PlanExecution execution) {
    super(execution.getContext());
    this.input = execution.createOperator(node.input());
    this.sortKeys = node.sortKeys();
    this.keyProjection = execution.createProjection(SortKey.listExpressions(sortKeys));
  }

  @Override
  Batch computeRows() {
    Batch rows = input.readAllRows(context);
    if (rows.rowCount() < 2) {
      return rows;
    }
    Batch keys = keyProjection.evaluate(rows);
    context.reserveBytes(
        Batches.estimateBytes(keys) + (long) Long.BYTES * rows.rowCount() * rows.vectors().size());
    return Batches.copyRows(
        rows,
        new RowSorter(rows.rowCount()).addKeys(sortKeys, keys.vectors()).sortRows(),
        rows.rowCount());
  }

  @Override
  public long estimateRowCount() {
    return input.estimateRowCount();
  }
}
