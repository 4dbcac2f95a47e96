package dev.lockstep.sql.postgres;

/** An item of ORDER BY. */
public record SortKey(Expression expression, boolean isDescending, boolean hasNullsFirst) {
  /** DuckDB sorts NULL last in both directions unless the key says otherwise. */
  public String getSql() {
    return expression.getBareSql()
        + (isDescending ? " DESC" : "")
        + (hasNullsFirst ? " NULLS FIRST" : "");
  }
}
