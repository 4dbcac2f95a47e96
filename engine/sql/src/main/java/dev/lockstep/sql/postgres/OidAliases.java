package dev.lockstep.sql.postgres;

import com.google.common.collect.ImmutableBiMap;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.List;
import java.util.Objects;

/**
 * {@code regclass}, {@code regtype} and {@code regnamespace}. A value is held as the name that it
 * prints as, and macros of the system catalog convert between that name and the OID.
 */
public final class OidAliases {
  /** Starts the name of each macro of the system catalog. */
  public static final String MACRO_PREFIX = "postgres_";

  /** Each has its own spelling of VARCHAR, by which an array type keeps its element type. */
  public static final ImmutableBiMap<String, SqlType> TYPES =
      ImmutableBiMap.of(
          "regclass", new SqlType(Kind.TEXT, "varchar"),
          "regtype", new SqlType(Kind.TEXT, "nvarchar"),
          "regnamespace", new SqlType(Kind.TEXT, "string"));

  private OidAliases() {}

  public static boolean isAlias(SqlType type) {
    return TYPES.containsValue(type);
  }

  /** Casts a name or an OID to {@code type}. The only element of the result is the OID. */
  static Expression castToAlias(Context context, Expression value, SqlType type) {
    Expression operand = convertToOid(context, context.resolveUnknown(value, SqlType.TEXT));
    Expression oid =
        operand.getType().isInteger()
            ? operand
            : context.format(SqlType.INTEGER, renderMacro("to_", type), operand);
    return context.format(type, renderMacro("from_", type), oid).withElements(List.of(oid));
  }

  /** Returns the OID of {@code value} if its type is an alias, and otherwise {@code value}. */
  static Expression convertToOid(Context context, Expression value) {
    if (!isAlias(value.getType())) {
      return value;
    }
    return value.getElements().isEmpty()
        ? context.format(SqlType.INTEGER, renderMacro("to_", value.getType()), value)
        : value.getElements().getFirst();
  }

  static List<Expression> convertToOids(Context context, List<Expression> values) {
    return values.stream().map(value -> convertToOid(context, value)).toList();
  }

  private static String renderMacro(String direction, SqlType type) {
    return MACRO_PREFIX + direction + Objects.requireNonNull(TYPES.inverse().get(type)) + "(%s)";
  }
}
