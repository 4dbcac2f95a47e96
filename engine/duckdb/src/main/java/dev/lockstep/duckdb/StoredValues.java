package dev.lockstep.duckdb;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.SqlLiterals;

/** Gives the values that DuckDB reads from a table the types of their columns. */
public final class StoredValues {
  public static final String JSON_FUNCTION_NAME = ErrorTranslator.INTERNAL_PREFIX + "stored_json";

  private StoredValues() {}

  /** A cast to JSON would refuse an unpaired surrogate, which earlier releases have stored. */
  public static String renderCast(String value, ColumnType type) {
    return type.kind() == TypeKind.JSON
        ? JSON_FUNCTION_NAME + "(" + value + ")"
        : SqlLiterals.cast(value, type);
  }
}
