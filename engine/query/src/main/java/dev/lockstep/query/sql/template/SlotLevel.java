package dev.lockstep.query.sql.template;

/**
 * How safely a {@link Variable} can be a slot of a cached plan, in ascending order. A variable that
 * is no slot is part of the plan's cache key.
 */
public enum SlotLevel {
  /** Its value may decide a type or a column name. */
  NEVER,
  /** Like {@link #EXPRESSION}, but only if the value has an explicit type. */
  TYPED_VALUE,
  /** DuckDB may refuse it, for example because GROUP BY repeats its expression. */
  EXPRESSION,
  /** An operand of a comparison in WHERE, ON, HAVING or QUALIFY. */
  PREDICATE,
  /** The clock or the version, which a plan must never contain. */
  ALWAYS
}
