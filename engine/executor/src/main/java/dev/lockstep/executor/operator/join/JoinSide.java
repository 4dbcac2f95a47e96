package dev.lockstep.executor.operator.join;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.operator.Operator;
import java.util.List;

/**
 * One input of a join.
 *
 * @param keys this side of each join key, without parameters
 * @param keepsUnmatchedRows whether a row without a match is in the result
 * @param keepsMatchedRows whether a row with matches is in the result once, as in a semi join
 */
record JoinSide(
    Operator input,
    boolean isLeft,
    List<Expression> keys,
    boolean keepsUnmatchedRows,
    boolean keepsMatchedRows) {
  /** Returns whether the result depends on which of this side's rows have a match. */
  boolean tracksMatches() {
    return keepsUnmatchedRows || keepsMatchedRows;
  }
}
