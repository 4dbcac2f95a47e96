package dev.lockstep.sql.postgres;

import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.regex.Pattern;

/**
 * Recognizes PostgreSQL's rows, which DuckDB holds as structs and would print in its own format.
 */
public final class RowValues {
  private static final Pattern ROW_CALL = Pattern.compile("\\brow\\(");

  private RowValues() {}

  /** Returns whether {@code value} can be a row, or an array that has rows. */
  public static boolean mayHoldRow(Context context, Expression value) {
    String sql = value.getSql();
    // The text is tested first, since a type can take a lookup.
    if (!(sql.contains("row(") && ROW_CALL.matcher(sql).find())
        && !context.getColumnUsage().mayHaveWholeRow(sql)) {
      return false;
    }
    SqlType type = value.getType();
    while (type.kind() == Kind.ARRAY) {
      type = type.getElementType();
    }
    return type.equals(SqlType.OPAQUE) || type.engineName().startsWith("STRUCT(");
  }

  /** Refuses the conversion of {@code value} to text if it may hold a row. */
  public static void checkPrintable(Context context, Expression value) {
    if (mayHoldRow(context, value)) {
      throw DialectException.createUnsupported("a row as text", "concatenate its fields");
    }
  }
}
