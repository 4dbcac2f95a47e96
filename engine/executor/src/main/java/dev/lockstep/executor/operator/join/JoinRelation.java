package dev.lockstep.executor.operator.join;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.Projection;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An input of a {@link JoinGraph}, or the join of several. Its callers use the graph's columns. */
final class JoinRelation {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  final PlanNode node;
  final List<ColumnRef> columns;

  /** The operator that computes the rows, even after they are collected. */
  final Operator origin;

  private final BitSet columnIndexes = new BitSet();
  private final Map<List<Expression>, Double> fanOutsByKeys = new HashMap<>();
  private Operator operator;
  private LongSupplier rowCountEstimator;
  private @Nullable Batch rows;

  JoinRelation(
      PlanNode node, List<ColumnRef> columns, Operator operator, LongSupplier rowCountEstimator) {
    this.node = node;
    this.columns = columns;
    this.origin = operator;
    this.operator = operator;
    this.rowCountEstimator = rowCountEstimator;
    columns.forEach(column -> columnIndexes.set(column.index()));
  }

  Operator getOperator() {
    return operator;
  }

  /** It is exact once the rows are collected. */
  long estimateRowCount() {
    return rowCountEstimator.getAsLong();
  }

  boolean isCollected() {
    return rows != null;
  }

  /** Reads all rows into memory. */
  void collectRows(PlanExecution execution) {
    operator.expectFullRead();
    Batch collected = operator.readAllRows(execution.getContext());
    rows = collected;
    rowCountEstimator = collected::rowCount;
    operator =
        execution.createSource(
            /* isOrdered= */ false, () -> (long) collected.rowCount(), () -> collected);
  }

  /** Returns how many of the columns with these {@code indexes} it has. */
  int countColumns(BitSet indexes) {
    int count = 0;
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      count += columnIndexes.get(index) ? 1 : 0;
    }
    return count;
  }

  boolean hasColumns(BitSet indexes) {
    return countColumns(indexes) == indexes.cardinality();
  }

  /** Returns {@code expression} in terms of the operator's columns. */
  Expression localizeColumns(Expression expression) {
    return localizeColumns(expression, columns);
  }

  static Expression localizeColumns(Expression expression, List<ColumnRef> columns) {
    return expression.replaceColumns(
        column -> new ColumnRef(columns.indexOf(column), column.type()));
  }

  /** Evaluates {@code keys} on the collected rows, of which there must be one. */
  Batch evaluateKeys(List<Expression> keys, EvaluationContext context) {
    return new Projection(Lists.transform(keys, this::localizeColumns), context)
        .evaluate(requireNonNull(rows));
  }

  /** Estimates how many of the collected rows have each distinct value of {@code keys}. */
  double estimateFanOut(List<Expression> keys, EvaluationContext context) {
    return fanOutsByKeys.computeIfAbsent(
        keys,
        _ -> Math.max(1, estimateRowCount() / estimateDistinctCount(evaluateKeys(keys, context))));
  }

  /** Linear counting: the share of bits that no hash sets gives the number of distinct hashes. */
  private static double estimateDistinctCount(Batch keys) {
    int bitCount = (int) Math.min(1 << 30, 4 * Long.highestOneBit(keys.rowCount() + 256L));
    long[] hashes = new long[keys.rowCount()];
    for (Vector key : keys.vectors()) {
      long[] values = key.getLayout() == Layout.LONGS ? key.getLongs() : null;
      for (int row = 0; row < hashes.length; row++) {
        long value = values == null ? Objects.hashCode(key.getValue(row)) : values[row];
        // NULL keys rarely match, so each counts as distinct.
        long hash = (hashes[row] + (key.isNull(row) ? ~row : value)) * HASH_MULTIPLIER;
        hashes[row] = (hash ^ (hash >>> 32)) * HASH_MULTIPLIER;
      }
    }
    BitSet bits = new BitSet(bitCount);
    for (long hash : hashes) {
      bits.set((int) (hash >>> 32) & (bitCount - 1));
    }
    return -bitCount * Math.log1p(-(double) bits.cardinality() / bitCount);
  }
}
