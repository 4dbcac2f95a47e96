package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate or window function, under DuckDB's name. Only rewrites for rollups call
 * {@code variance_state}, {@code distinct_state} and {@code quantile_state}, and the functions with
 * {@link #MERGE_PREFIX}, which read states.
 *
 * @param option the separator of {@code string_agg}, the fraction of a quantile, or a NULL of the
 *     type that {@code merge_avg} averages
 */
public record AggregateCall(
    String name,
    List<Expression> arguments,
    ValueType type,
    boolean distinct,
    @Nullable Expression filter,
    List<SortKey> sortKeys,
    @Nullable Constant option) {
  public static final String MERGE_PREFIX = "merge_";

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

  public AggregateCall rewriteExpressions(UnaryOperator<Expression> rewriter) {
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
