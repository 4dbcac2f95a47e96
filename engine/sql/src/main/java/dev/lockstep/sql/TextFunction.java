package dev.lockstep.sql;

import org.jspecify.annotations.Nullable;

/**
 * A SQL function that translated statements call, and both executors implement with this code. Its
 * arguments and its result are VARCHAR. A NULL argument gives NULL.
 */
public interface TextFunction {
  String getSqlName();

  int getArgumentCount();

  /** Returns the result, or throws an {@link ArithmeticException} that starts with a SQLSTATE. */
  @Nullable String applyToText(String... arguments);
}
