package dev.lockstep.executor.operator.order;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.operator.BlockingOperator;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.ParallelReader;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.RowChunks;
import dev.lockstep.executor.operator.group.AggregateOperator;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.FirstRowsDemand;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the first rows of each partition. Without partitions, the last of them also narrows the
 * input, so a scan in the order of its bounds can stop early.
 */
public final class TopRowsOperator extends BlockingOperator {

  private final Operator input;
  private final List<SortKey> sortKeys;
  private final List<Expression> partitionKeys;
  private final int maxCount;
  private final boolean isPartitioned;
  private final int partitionKeyCount;
  private final List<Expression> keyExpressions;
  private final KeyedInput keyed;

  private @Nullable Object threshold;

  public TopRowsOperator(PlanNode.TopRows node, PlanExecution execution) {
    super(execution.getContext());
    FirstRowsDemand.findForTopRows(node, execution.evaluateRowCount(node.count()))
        .ifPresent(execution::addDemand);
    partitionKeys = node.partitionKeys();
    input = execution.createOperator(node.input());
    // DISTINCT ON repeats its keys in ORDER BY, where they decide nothing.
    sortKeys = new ArrayList<>(node.sortKeys());
    sortKeys.removeIf(key -> node.partitionKeys().contains(key.expression()));
    maxCount = (int) Math.min(Integer.MAX_VALUE, execution.evaluateRowCount(node.count()));
    isPartitioned = !node.partitionKeys().isEmpty();
    partitionKeyCount = node.partitionKeys().size();
    keyExpressions = execution.bindExpressions(SortKey.listExpressions(sortKeys));
    keyed =
        new KeyedInput(
            node.input(),
            input,
            Expressions.concat(execution.bindExpressions(node.partitionKeys()), keyExpressions),
            context);
    if (!isPartitioned && !sortKeys.isEmpty()) {
      input.preferOrder(keyExpressions.getFirst(), sortKeys.getFirst().descending());
    }
  }

  @Override
  protected List<Batch> computeChunks() {
    if (maxCount == 0) {
      return List.of();
    }
    input.expectFullRead();
    MemoryScope heapMemory = new MemoryScope(context);
    ParallelReader reader =
        new ParallelReader(
            keyed.operator,
            context,
            isPartitioned ? ParallelReader.Mode.ORDERED : ParallelReader.Mode.NARROWING);
    List<Batch> parts = reader.consumeInput(source -> selectRows(source, reader, heapMemory));
    if (parts.size() == 1) {
      return List.of(removeHiddenColumns(parts.getFirst()));
    }
    try (heapMemory) {
      int hashCount = isPartitioned ? RowChunks.countPartitions(parts, context) : 1;
      return RowChunks.mapPartitions(
          parts.stream().filter(part -> part.rowCount() > 0).toList(),
          hashCount,
          part -> KeyTable.partitionKeys(keyed.selectKeys(part, 0, partitionKeyCount), hashCount),
          context,
          this::mergeRows);
    }
  }

  /** Returns the first rows of one thread, with their positions. */
  private Batch selectRows(Operator source, ParallelReader reader, MemoryAccount memory) {
    TopRowHeaps heaps = new TopRowHeaps(keyed, partitionKeyCount, sortKeys, maxCount, memory);
    boolean narrows = !isPartitioned && !sortKeys.isEmpty() && source.equals(keyed.operator);
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      heaps.addBatch(batch, source.getPosition());
      if (narrows) {
        // A fork may be reading earlier rows, which win a tie.
        narrowInput(heaps.findThreshold(), sortKeys.size() > 1 || reader.hasForks());
      }
    }
    return heaps.getRowsWithPositions();
  }

  /**
   * Offers the rows in the order of their positions, so that the same rows win ties as on one
   * thread.
   */
  private Batch mergeRows(Batch rows, MemoryAccount memory) {
    memory.reserveBytes(Batches.estimateBytes(rows));
    int[] order =
        new RowSorter(rows.rowCount()).addCodes(rows.vectors().getLast().getLongs()).sortRows();
    TopRowHeaps heaps = new TopRowHeaps(keyed, partitionKeyCount, sortKeys, maxCount, memory);
    heaps.addBatch(Batches.copyRows(rows, order, order.length), 0);
    return removeHiddenColumns(heaps.getRows());
  }

  private Batch removeHiddenColumns(Batch rows) {
    return keyed.removeAddedColumns(
        new Batch(rows.vectors().subList(0, rows.vectors().size() - 1), rows.rowCount()));
  }

  private void narrowInput(@Nullable Object value, boolean keepsTies) {
    if (value == null || value.equals(threshold)) {
      return;
    }
    threshold = value;
    SortKey order = sortKeys.getFirst();
    Expression key = keyExpressions.getFirst();
    String operator = (order.descending() ? ">" : "<") + (keepsTies ? "=" : "");
    Expression range = Expression.createPredicate(operator, key, new Constant(value, key.type()));
    input.narrowRows(
        order.nullsFirst()
            ? Expression.createPredicate("or", range, Expression.createPredicate("is_null", key))
            : range);
  }

  @Override
  public long estimateRowCount() {
    return isPartitioned
        ? AggregateOperator.estimateGroupCount(input)
        : Math.min(maxCount, input.estimateRowCount());
  }

  @Override
  public void narrowRows(Expression predicate) {
    if (Expressions.readsOnlyKeys(predicate, partitionKeys)) {
      input.narrowRows(predicate);
    }
  }
}
