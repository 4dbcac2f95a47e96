package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** A function over the frame from {@code start} to {@code end}. */
public record WindowCall(AggregateCall function, Bound start, Bound end, boolean ignoresNulls) {
  /** The kinds of frame bounds, under DuckDB's names. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    UNBOUNDED_FOLLOWING,
    CURRENT_ROW_ROWS,
    CURRENT_ROW_RANGE,
    EXPR_PRECEDING_ROWS,
    EXPR_FOLLOWING_ROWS,
    EXPR_PRECEDING_RANGE,
    EXPR_FOLLOWING_RANGE
  }

  /**
   * One end of a frame.
   *
   * @param value the distance for ROWS, the sort key's value at the bound for RANGE, or else unused
   */
  public record Bound(BoundKind kind, Expression value) {}

  List<Expression> listInputs() {
    return Expressions.concat(function.listInputs(), List.of(start.value, end.value));
  }

  WindowCall rewriteExpressions(UnaryOperator<Expression> rewriter) {
    return new WindowCall(
        function.rewriteExpressions(rewriter),
        new Bound(start.kind, rewriter.apply(start.value)),
        new Bound(end.kind, rewriter.apply(end.value)),
        ignoresNulls);
  }
}
