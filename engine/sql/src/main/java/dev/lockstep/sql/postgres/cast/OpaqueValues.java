package dev.lockstep.sql.postgres.cast;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.operator.TimeArithmetic;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.List;

/** Refuses the operations whose translation needs a type that only DuckDB's binder knows. */
public final class OpaqueValues {
  private OpaqueValues() {}

  /** Rows and named arguments have no type either, but the rules that take them know that. */
  public static boolean isOpaque(Context context, Expression value) {
    return value.getType().equals(SqlType.OPAQUE)
        && !value.isNamedArgument()
        && !RowValues.mayHoldRow(context, value);
  }

  public static DialectException createError(String operation) {
    return DialectException.createUnsupported(
        operation + " on a value whose type is not known here",
        "name the column, or cast the value to a type such as bigint or double precision");
  }

  /** Refuses to combine {@code operands} if DuckDB may convert one in UTC, and PostgreSQL not. */
  public static void checkTimeZone(Context context, List<Expression> operands) {
    if (operands.stream().anyMatch(value -> isOpaque(context, value))
        && operands.stream().filter(OpaqueValues::mayBeTemporal).count() > 1
        && !context.isUtc()) {
      throw createError("outside UTC, an operation that can depend on the time zone");
    }
  }

  /** Refuses a cast of {@code value} whose result depends on its unknown type. */
  public static void checkCast(Context context, Expression value, SqlType target) {
    if (isOpaque(context, value)
        && (target.holdsNumericKeys() || (dependsOnZone(target) && !context.isUtc()))) {
      throw createError("a cast to " + target.getDisplayName());
    }
  }

  private static boolean dependsOnZone(SqlType target) {
    return target.kind() == Kind.ARRAY
        ? dependsOnZone(target.getElementType())
        : target.isDateOrTimestamp() || target.kind() == Kind.TIME || target.kind() == Kind.TEXT;
  }

  private static boolean mayBeTemporal(Expression value) {
    SqlType type = value.getType();
    return !value.isNull()
        && (type.equals(SqlType.OPAQUE)
            || type.kind() == Kind.UNKNOWN
            || TimeArithmetic.isTemporal(type));
  }

  /** Returns {@code sql}, in which DuckDB reads columns that the translation cannot identify. */
  public static Expression createImplicitReference(Context context, Scope scope, String sql) {
    if (scope.isInPivot() || scope.hasNumericKeys()) {
      throw DialectException.createUnsupported(
          sql.strip() + " in PIVOT, or beside a column that is a quotient or an average,",
          "name the columns");
    }
    context.getColumnUsage().markImplicitColumns();
    return Expression.of(sql, SqlType.OPAQUE);
  }
}
