package dev.lockstep.sql.postgres.cast;

import com.google.common.collect.ImmutableBiMap;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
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
    Expression oid = operand.getType().isInteger() ? operand : resolveName(context, operand, type);
    return context.format(type, renderMacro("from_", type), oid).withElements(List.of(oid));
  }

  /** A constant is resolved now, so that it fails even if no row evaluates it. */
  private static Expression resolveName(Context context, Expression name, SqlType type) {
    if (!name.isConstant()) {
      return context.format(SqlType.INTEGER, renderMacro("require_", type), name);
    }
    int oid = context.evaluateOid(renderMacro("require_", type).formatted(name));
    return Casts.renderConstantCast(Expression.ofInteger(oid), SqlType.INTEGER);
  }

  /** Returns the value by which {@code key} sorts. */
  public static Expression convertSortKey(Context context, Expression key) {
    if (!isAlias(key.getType()) || key.getSql().isEmpty()) {
      checkSortable(key.getType());
      return key;
    }
    // A bare name could be that of an output column.
    return Casts.renderCast(convertToOid(context, key), SqlType.BIGINT);
  }

  /** Refuses an operation that would order values of {@code type} by name, and not by OID. */
  public static void checkSortable(SqlType type) {
    if (isAlias(type) || isAlias(type.getElementType())) {
      throw DialectException.createUnsupported(
          "this ordering of " + type.getDisplayName() + " values", "cast them to oid or text");
    }
  }

  /** Returns the OID of {@code value} if its type is an alias, and otherwise {@code value}. */
  public static Expression convertToOid(Context context, Expression value) {
    if (!isAlias(value.getType())) {
      return value;
    }
    return value.getElements().isEmpty()
        ? context.format(SqlType.INTEGER, renderMacro("find_", value.getType()), value)
        : value.getElements().getFirst();
  }

  public static List<Expression> convertToOids(Context context, List<Expression> values) {
    return values.stream().map(value -> convertToOid(context, value)).toList();
  }

  private static String renderMacro(String direction, SqlType type) {
    return MACRO_PREFIX + direction + Objects.requireNonNull(TYPES.inverse().get(type)) + "(%s)";
  }
}
