package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first rows of each partition in a heap whose root is the last of them. Without
 * partitions, that row also narrows the input, so a scan in the order of its bounds can stop early.
 */
final class TopRowsOperator extends BlockingOperator {
  private static final int[] EMPTY_HEAP = {};

  private final Operator input;
  private final List<SortKey> sortKeys;
  private final int maxCount;
  private final boolean isPartitioned;
  private final Projection partitionProjection;
  private final List<Expression> keyExpressions;
  private final KeyTable partitions;

  /** The candidates and their sort keys. The heaps hold indexes into both. */
  private final RowBuffer rows;

  private final RowBuffer keys;
  private final List<int[]> heaps = new ArrayList<>();
  private int[] heapSizes = {};
  private IntBinaryOperator keyOrder = (_, _) -> 0;
  private int keptCount;
  private int[] candidates = {};
  private @Nullable Object threshold;

  TopRowsOperator(PlanNode.TopRows node, PlanExecution execution) {
    super(execution.getContext());
    input = execution.createOperator(node.input());
    sortKeys = node.sortKeys();
    maxCount = (int) Math.min(Integer.MAX_VALUE, execution.evaluateRowCount(node.count()));
    isPartitioned = !node.partitionKeys().isEmpty();
    partitionProjection = execution.createProjection(node.partitionKeys());
    keyExpressions = execution.bindExpressions(SortKey.listExpressions(sortKeys));
    partitions = new KeyTable(context);
    rows = new RowBuffer(context);
    keys = new RowBuffer(context);
    if (!isPartitioned && !sortKeys.isEmpty()) {
      input.preferOrder(keyExpressions.getFirst(), sortKeys.getFirst().descending());
    }
  }

  @Override
  Batch computeRows() {
    if (maxCount == 0) {
      return rows.getRows();
    }
    input.expectFullRead();
    Projection keyProjection = new Projection(keyExpressions, context);
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      addBatch(batch, keyProjection.evaluate(batch).vectors());
      if (rows.getRowCount() > 2L * keptCount + Batch.TARGET_ROW_COUNT) {
        removeEvictedRows();
      }
      if (!isPartitioned && !sortKeys.isEmpty() && keptCount == maxCount) {
        narrowInput();
      }
    }
    if (rows.getRowCount() > keptCount) {
      removeEvictedRows();
    }
    return rows.getRows();
  }

  private void addBatch(Batch batch, List<Vector> batchKeys) {
    int[] ids = partitions.insertKeys(partitionProjection.evaluate(batch));
    heapSizes = Capacity.ensureLength(heapSizes, partitions.getSize());
    while (heaps.size() < partitions.getSize()) {
      heaps.add(EMPTY_HEAP);
    }
    candidates = Capacity.ensureLength(candidates, batch.rowCount());
    IntBinaryOperator batchOrder =
        RowSorter.createComparator(sortKeys, batchKeys, keys.getVectors());
    int count = 0;
    for (int i = 0; i < batch.rowCount(); i++) {
      if (heapSizes[ids[i]] < maxCount || batchOrder.applyAsInt(i, heaps.get(ids[i])[0]) < 0) {
        candidates[count++] = i;
      }
    }
    int firstRow = rows.getRowCount();
    rows.appendSelected(batch.vectors(), candidates, count);
    keys.appendSelected(batchKeys, candidates, count);
    keyOrder = RowSorter.createComparator(sortKeys, keys.getVectors(), keys.getVectors());
    // In input that is sorted the opposite way, each row would evict the previous one.
    boolean isReversed = count > 1 && compareRows(firstRow, firstRow + count - 1) > 0;
    for (int i = 0; i < count; i++) {
      int index = isReversed ? count - 1 - i : i;
      offerRow(ids[candidates[index]], firstRow + index);
    }
  }

  /** Of two rows that tie, the earlier comes first, so pages of one version do not overlap. */
  private int compareRows(int left, int right) {
    int order = keyOrder.applyAsInt(left, right);
    return order != 0 ? order : Integer.compare(left, right);
  }

  private void offerRow(int partition, int row) {
    int[] heap = heaps.get(partition);
    if (heapSizes[partition] < maxCount) {
      int index = heapSizes[partition]++;
      keptCount++;
      heap = Capacity.ensureLength(heap, index + 1);
      heaps.set(partition, heap);
      for (; index > 0 && compareRows(heap[(index - 1) / 2], row) < 0; index = (index - 1) / 2) {
        heap[index] = heap[(index - 1) / 2];
      }
      heap[index] = row;
    } else if (compareRows(row, heap[0]) < 0) {
      int index = 0;
      for (int child = 1; child < maxCount; child = 2 * index + 1) {
        if (child + 1 < maxCount && compareRows(heap[child + 1], heap[child]) > 0) {
          child++;
        }
        if (compareRows(heap[child], row) < 0) {
          break;
        }
        heap[index] = heap[child];
        index = child;
      }
      heap[index] = row;
    }
  }

  private void removeEvictedRows() {
    BitSet keptRows = new BitSet();
    for (int partition = 0; partition < heaps.size(); partition++) {
      for (int i = 0; i < heapSizes[partition]; i++) {
        keptRows.set(heaps.get(partition)[i]);
      }
    }
    int[] oldIndexes = keptRows.stream().toArray();
    int[] newIndexes = new int[rows.getRowCount()];
    for (int i = 0; i < oldIndexes.length; i++) {
      newIndexes[oldIndexes[i]] = i;
    }
    for (int partition = 0; partition < heaps.size(); partition++) {
      int[] heap = heaps.get(partition);
      for (int i = 0; i < heapSizes[partition]; i++) {
        heap[i] = newIndexes[heap[i]];
      }
    }
    rows.retainRows(oldIndexes);
    keys.retainRows(oldIndexes);
  }

  private void narrowInput() {
    Object value = keys.getVectors().getFirst().getValue(heaps.getFirst()[0]);
    if (value == null || value.equals(threshold)) {
      return;
    }
    threshold = value;
    SortKey order = sortKeys.getFirst();
    Expression key = keyExpressions.getFirst();
    String operator = (order.descending() ? ">" : "<") + (sortKeys.size() > 1 ? "=" : "");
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
}
