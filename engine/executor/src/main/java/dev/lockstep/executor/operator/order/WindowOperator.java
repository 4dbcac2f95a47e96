package dev.lockstep.executor.operator.order;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.operator.BlockingOperator;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.RowChunks;
import dev.lockstep.executor.operator.Workers;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * Sorts all rows by partition and order, and appends the results of the window's calls. Many rows
 * are first divided by the hashes of their partition keys.
 */
public final class WindowOperator extends BlockingOperator {
  /** A sorted copy or a result, and the arrays of frame bounds. */
  private static final int BYTES_PER_VALUE = 24;

  private static final int MAX_CACHED_ROW_COUNT = 1 << 18;

  private final PlanNode.Window node;
  private final Operator input;

  /** Has the partition keys, and then the sort keys. */
  private final KeyedInput keyed;

  private final List<WindowFunction> functions = new ArrayList<>();

  public WindowOperator(PlanNode.Window node, PlanExecution execution) {
    super(execution.getContext());
    this.node = node;
    this.input = execution.createOperator(node.input());
    this.keyed =
        new KeyedInput(
            node.input(),
            input,
            execution.bindExpressions(
                Expressions.concat(node.partitionKeys(), SortKey.listExpressions(node.sortKeys()))),
            context);
    node.calls().forEach(call -> functions.add(new WindowFunction(call, execution)));
  }

  @Override
  protected List<Batch> computeChunks() {
    try (MemoryScope inputMemory = new MemoryScope(context)) {
      List<Batch> chunks = RowChunks.readChunks(keyed.operator, inputMemory);
      // Rows that fit in the CPU caches gain only from further cores.
      boolean isWhole =
          node.partitionKeys().isEmpty()
              || (context.getWorkers().equals(Workers.NONE)
                  && RowChunks.countRows(chunks) <= MAX_CACHED_ROW_COUNT);
      int hashCount = isWhole ? 1 : RowChunks.countPartitions(chunks, context);
      return RowChunks.mapPartitions(
          chunks,
          hashCount,
          chunk -> KeyTable.partitionKeys(selectPartitionKeys(chunk), hashCount),
          context,
          this::evaluateCalls);
    }
  }

  @Override
  protected boolean isOrdered() {
    return node.partitionKeys().isEmpty();
  }

  private Batch selectPartitionKeys(Batch rows) {
    return keyed.selectKeys(rows, 0, node.partitionKeys().size());
  }

  private Batch evaluateCalls(Batch rows, ExecutionContext scope) {
    int rowCount = rows.rowCount();
    scope.reserveBytes(
        (long) BYTES_PER_VALUE
            * rowCount
            * (rows.vectors().size() + node.sortKeys().size() + functions.size()));
    int[] partitionIds = new KeyTable(scope).insertKeys(selectPartitionKeys(rows));
    Batch keys = new Batch(keyed.selectKeysFrom(rows, node.partitionKeys().size()), rowCount);
    int[] order =
        new RowSorter(rowCount)
            .addIds(partitionIds)
            .addKeys(node.sortKeys(), keys.vectors())
            .sortRows();
    Batch sorted = Batches.copyRows(keyed.removeAddedColumns(rows), order, rowCount);
    WindowRows window =
        new WindowRows(
            sorted,
            node.sortKeys(),
            Batches.copyRows(keys, order, rowCount).vectors(),
            row -> partitionIds[order[row]] != partitionIds[order[row - 1]]);
    List<Vector> vectors = new ArrayList<>(sorted.vectors());
    functions.forEach(function -> vectors.add(function.evaluate(window, scope)));
    return new Batch(vectors, rowCount);
  }

  @Override
  public long estimateRowCount() {
    return input.estimateRowCount();
  }

  @Override
  public void narrowRows(Expression predicate) {
    if (Expressions.readsOnlyKeys(predicate, node.partitionKeys())) {
      input.narrowRows(predicate);
    }
  }
}
