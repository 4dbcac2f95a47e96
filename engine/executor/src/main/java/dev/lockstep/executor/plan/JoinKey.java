package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;

/** A comparison of an expression of a join's left input with one of its right input. */
public record JoinKey(Expression left, String operator, Expression right) {
  static boolean isEquality(String operator) {
    return operator.equals("=") || operator.equals("is_not_distinct");
  }

  /** Returns whether NULL matches NULL. */
  public boolean isNullSafe() {
    return operator.equals("is_not_distinct");
  }
}
