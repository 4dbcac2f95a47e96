package dev.lockstep.executor.operator;

import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** Sorts all rows by partition and order, and appends the results of the window's calls. */
final class WindowOperator extends BlockingOperator {
  /** A sorted copy or a result, and the arrays of frame bounds. */
  private static final int BYTES_PER_VALUE = 24;

  private final PlanNode.Window node;
  private final Operator input;
  private final Projection partitionProjection;
  private final Projection keyProjection;
  private final List<WindowFunction> functions = new ArrayList<>();

  WindowOperator(PlanNode.Window node, PlanExecution execution) {
    super(execution.getContext());
    this.node = node;
    this.input = execution.createOperator(node.input());
    this.partitionProjection = execution.createProjection(node.partitionKeys());
    this.keyProjection = execution.createProjection(SortKey.listExpressions(node.sortKeys()));
    node.calls().forEach(call -> functions.add(new WindowFunction(call, execution)));
  }

  @Override
  Batch computeRows() {
    Batch rows = input.readAllRows(context);
    int rowCount = rows.rowCount();
    if (rowCount == 0) {
      return rows;
    }
    context.reserveBytes(
        (long) BYTES_PER_VALUE
            * rowCount
            * (rows.vectors().size() + node.sortKeys().size() + functions.size()));
    int[] partitionIds = new KeyTable(context).insertKeys(partitionProjection.evaluate(rows));
    Batch keys = keyProjection.evaluate(rows);
    int[] order =
        new RowSorter(rowCount)
            .addIds(partitionIds)
            .addKeys(node.sortKeys(), keys.vectors())
            .sortRows();
    Batch sorted = Batches.copyRows(rows, order, rowCount);
    WindowRows window =
        new WindowRows(
            sorted,
            node.sortKeys(),
            Batches.copyRows(keys, order, rowCount).vectors(),
            row -> partitionIds[order[row]] != partitionIds[order[row - 1]]);
    List<Vector> vectors = new ArrayList<>(sorted.vectors());
    functions.forEach(function -> vectors.add(function.evaluate(window)));
    return new Batch(vectors, rowCount);
  }

  @Override
  public long estimateRowCount() {
    return input.estimateRowCount();
  }
}
