package dev.lockstep.sql.postgres;

/**
 * Translates the calls of one function. The rule of a set-returning function returns {@code
 * unnest(list)}, which serves both in a select list and in FROM.
 */
@FunctionalInterface
public interface FunctionRule {
  /** Returns the DuckDB expression with PostgreSQL's value, or throws {@link DialectException}. */
  Expression translate(Call call);
}
