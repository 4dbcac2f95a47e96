package dev.lockstep.duckdb;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;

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

  /** Returns {@code source}, which has the physical {@code columns}, failing on malformed JSON. */
  public static String renderJsonValidation(String source, List<Column> columns) {
    List<String> casts =
        columns.stream()
            .filter(column -> column.type().kind() == TypeKind.JSON)
            .map(column -> "%1$s::VARCHAR::JSON AS %1$s".formatted(column.getPhysicalName()))
            .toList();
    return casts.isEmpty()
        ? source
        : "(SELECT * REPLACE (%s) FROM %s)".formatted(String.join(", ", casts), source);
  }
}
