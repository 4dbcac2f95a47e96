package dev.lockstep.executor.expression;

import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expensive expression once for each distinct combination of its columns, as long as
 * those are few, and returns an encoded vector. Timestamps count as equal within the buckets of
 * {@link TimeSteps}.
 */
final class MemoizingEvaluator implements Evaluator {
  private static final int MIN_ROW_COUNT = 128;
  private static final int MIN_ROWS_PER_KEY = 8;
  private static final int FREE_KEY_COUNT = 1_000;
  private static final int MAX_KEY_COUNT = 1 << 15;
  private static final int MAX_COLUMN_COUNT = 4;

  private final Call call;
  private final Evaluator delegate;
  private final EvaluationContext context;
  private @Nullable Memo memo;
  private boolean isDisabled;

  MemoizingEvaluator(Call call, Evaluator delegate, EvaluationContext context) {
    this.call = call;
    this.delegate = delegate;
    this.context = context;
  }

  @Override
  public Vector evaluate(Batch batch) {
    if (isDisabled || (memo == null && batch.rowCount() < MIN_ROW_COUNT)) {
      return delegate.evaluate(batch);
    }
    if (memo == null && isExpensive(call)) {
      SortedMap<ColumnRef, Long> steps = TimeSteps.findSteps(call);
      memo = steps.isEmpty() || steps.size() > MAX_COLUMN_COUNT ? null : new Memo(steps);
    }
    Vector result = memo == null ? null : memo.evaluate(batch);
    if (result != null) {
      return result;
    }
    memo = null;
    isDisabled = true;
    return delegate.evaluate(batch);
  }

  /** Returns whether a row costs more than finding its key. */
  private static boolean isExpensive(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression.type().getLayout() == Layout.OBJECTS;
    }
    if (NestedKernels.isDefined(call.name())) {
      return false; // Hashing a list costs more than searching it.
    }
    boolean isCheap =
        switch (call.name()) {
          case "+",
              "-",
              "*",
              "/",
              "=",
              "!=",
              "<",
              "<=",
              ">",
              ">=",
              "not",
              "is_null",
              "is_not_null" ->
              true;
          case "cast" -> !call.type().isText() && call.type().kind() != ValueType.Kind.DATE;
          default -> false;
        };
    return !isCheap || Iterables.any(call.arguments(), MemoizingEvaluator::isExpensive);
  }

  private final class Memo {
    private final SortedMap<ColumnRef, Long> steps;
    private final KeyTable keys = new KeyTable(context);
    private final RowBuffer results = new RowBuffer(context);
    private final Map<ColumnRef, Vector> bucketsByColumn = new HashMap<>();
    private final Vector result = new Vector(Layout.LONGS);
    private long rowCount;

    Memo(SortedMap<ColumnRef, Long> steps) {
      this.steps = steps;
    }

    /** Returns null if the keys are unsuitable or too many. */
    @Nullable Vector evaluate(Batch batch) {
      List<Vector> keyVectors = new ArrayList<>(steps.size());
      for (Map.Entry<ColumnRef, Long> step : steps.entrySet()) {
        Vector key = createKey(step.getKey(), step.getValue(), batch);
        if (key == null) {
          return null;
        }
        keyVectors.add(key);
      }
      int[] ids = keys.insertKeys(new Batch(keyVectors, batch.rowCount()));
      rowCount += batch.rowCount();
      if (keys.getSize() > Math.min(MAX_KEY_COUNT, FREE_KEY_COUNT + rowCount / MIN_ROWS_PER_KEY)) {
        return null;
      }
      if (keys.getSize() > results.getRowCount()) {
        evaluateNewKeys();
      }
      result.setCodes(results.getVectors().getFirst(), ids, batch.rowCount());
      return result;
    }

    private @Nullable Vector createKey(ColumnRef column, long step, Batch batch) {
      Vector values = batch.getVector(column.index());
      return switch (column.type().kind()) {
        case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, DATE -> values;
        case VARCHAR, JSON, UUID -> values.getDictionary() == null ? null : values;
        case TIMESTAMP, TIMESTAMPTZ -> {
          Vector buckets = bucketsByColumn.computeIfAbsent(column, _ -> new Vector(Layout.LONGS));
          yield step > 1 && TimeSteps.computeBuckets(values, batch.rowCount(), step, buckets)
              ? buckets
              : null;
        }
        default -> null;
      };
    }

    private void evaluateNewKeys() {
      int count = keys.getSize() - results.getRowCount();
      Iterator<Vector> newKeys =
          Batches.copyRange(keys.getKeys(), results.getRowCount(), count).vectors().iterator();
      Vector[] columns = new Vector[steps.lastKey().index() + 1];
      steps.forEach(
          (column, step) -> {
            Vector values = newKeys.next();
            for (int i = 0; step > 1 && i < count; i++) {
              values.getLongs()[i] *= step;
            }
            columns[column.index()] = values;
          });
      results.appendRange(
          List.of(delegate.evaluate(new Batch(Arrays.asList(columns), count))), 0, count);
    }
  }
}
