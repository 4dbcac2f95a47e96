package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate or window function, under DuckDB's name.
 *
 * @param option the separator of {@code string_agg}, or the fraction of a quantile
 */
public record AggregateCall(
    String name,
    List<Expression> arguments,
    ValueType type,
    boolean distinct,
    @Nullable Expression filter,
    List<SortKey> sortKeys,
    @Nullable Constant option) {
  /** The name of an average that is rounded like {@code sum(x)::DOUBLE / count(x)}. */
  public static final String SUM_OVER_COUNT = "avg as sum / count";

  /** Returns the arguments, followed by the sort keys and by the filter. */
  public List<Expression> listInputs() {
    List<Expression> inputs = new ArrayList<>(arguments);
    sortKeys.forEach(key -> inputs.add(key.expression()));
    if (filter != null) {
      inputs.add(filter);
    }
    return inputs;
  }

  /** Returns whether this is the minimum or maximum of a column over all rows. */
  public boolean isColumnBound() {
    return (name.equals("min") || name.equals("max"))
        && filter == null
        && arguments.getFirst() instanceof ColumnRef;
  }

  /** Returns whether this counts all rows. */
  public boolean isRowCount() {
    return name.equals("count") && arguments.isEmpty() && filter == null;
  }

  /**
   * Renames an average that DuckDB's optimizer would replace with a sum and a count, which changes
   * its last digit. With groups, it does so only if {@code calls} already has one of the two.
   */
  AggregateCall rewriteAverage(List<AggregateCall> calls, boolean isGrouped) {
    boolean isRewritten =
        isPlainCall(Set.of("avg", "mean"), arguments)
            && arguments.getFirst().type().isExact()
            && (!isGrouped
                || calls.stream()
                    .anyMatch(call -> call.isPlainCall(Set.of("sum", "count"), arguments)));
    return isRewritten
        ? new AggregateCall(SUM_OVER_COUNT, arguments, type, distinct, filter, sortKeys, option)
        : this;
  }

  private boolean isPlainCall(Set<String> names, List<Expression> expectedArguments) {
    return names.contains(name)
        && !distinct
        && filter == null
        && arguments.equals(expectedArguments);
  }

  AggregateCall rewriteExpressions(UnaryOperator<Expression> rewriter) {
    return new AggregateCall(
        name,
        Expressions.rewriteAll(arguments, rewriter),
        type,
        distinct,
        filter == null ? null : rewriter.apply(filter),
        SortKey.rewriteAll(sortKeys, rewriter),
        option);
  }
}
