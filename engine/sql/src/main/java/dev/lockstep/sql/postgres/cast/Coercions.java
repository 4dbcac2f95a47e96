package dev.lockstep.sql.postgres.cast;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.List;

/** PostgreSQL's implicit and assignment casts. Those that DuckDB applies alike stay implicit. */
public final class Coercions {
  private Coercions() {}

  /** Returns the type of a CASE, a UNION column or an array that has {@code values}. */
  public static SqlType findCommonType(List<Expression> values) {
    return values.stream()
        .map(Expression::getType)
        .filter(type -> type.kind() != Kind.UNKNOWN)
        .reduce(Coercions::widenType)
        .orElse(SqlType.TEXT);
  }

  private static SqlType widenType(SqlType left, SqlType right) {
    if (left.equals(right)) {
      return left;
    }
    if (OidAliases.isAlias(left) || OidAliases.isAlias(right)) {
      // PostgreSQL would choose a first oid, but not a first integer. Both have one type here.
      if (left.isInteger()) {
        throw DialectException.createUnsupported(
            "a common type of a number and a " + right.getDisplayName(), "cast one to the other");
      }
      return right.isInteger() ? left : SqlType.TEXT;
    }
    SqlType wider = left.kind().compareTo(right.kind()) >= 0 ? left : right;
    if (left.isNumber() && right.isNumber()) {
      if (wider.kind() != Kind.NUMERIC) {
        return wider;
      }
      if (left.isUnscaled() || right.isUnscaled()) {
        return SqlType.UNSCALED_NUMERIC;
      }
      int scale = Math.max(left.getScale(), right.getScale());
      int integerDigits =
          Math.max(left.getPrecision() - left.getScale(), right.getPrecision() - right.getScale());
      if (!left.isDecimal() && !right.isDecimal()) {
        return wider;
      }
      SqlType type =
          SqlType.ofDecimal(Math.min(SqlType.MAX_PRECISION, integerDigits + scale), scale);
      return left.getScale() != right.getScale()
              || left.hasVariableScale()
              || right.hasVariableScale()
          ? type.withVariableScale()
          : type;
    }
    if (left.kind() == Kind.ARRAY && right.kind() == Kind.ARRAY) {
      return widenType(left.getElementType(), right.getElementType()).toArrayType();
    }
    return (left.isDateOrTimestamp() && right.isDateOrTimestamp())
            || (left.isJson() && right.isJson())
        ? wider
        : SqlType.OPAQUE;
  }

  /** Gives an untyped literal the type of its context, without that type's scale. */
  public static Expression resolveUnknown(Context context, Expression value, SqlType type) {
    if (value.getKind() != Kind.UNKNOWN || type.kind() == Kind.OTHER) {
      return value;
    }
    if (type.kind() == Kind.TEXT && !OidAliases.isAlias(type) && value.isConstant()) {
      return value.withType(type);
    }
    if (type.getElementType().isDecimal() && !value.isNull()) {
      return context.cast(value, SqlType.STORED_NUMERIC.toArrayType());
    }
    return type.kind() == Kind.NUMERIC && !value.isNull()
        ? context.castToNumeric(value)
        : context.cast(value, type);
  }

  /** Resolves untyped values beside numerics, since their own scale affects the common type. */
  public static List<Expression> resolveNumerics(Context context, List<Expression> values) {
    SqlType type = findCommonType(values);
    return type.kind() == Kind.NUMERIC || type.getElementType().isDecimal()
        ? values.stream().map(value -> resolveUnknown(context, value, type)).toList()
        : values;
  }

  /** Returns whether DuckDB's own conversion to {@code type} would keep the smaller scale. */
  public static boolean isWidestDecimal(SqlType type) {
    return type.kind() == Kind.ARRAY
        ? isWidestDecimal(type.getElementType())
        : type.isDecimal() && type.getPrecision() == SqlType.MAX_PRECISION;
  }

  /** Converts {@code value} to the result of {@link #findCommonType}. */
  public static Expression coerceValue(Context context, Expression value, SqlType type) {
    Expression operand = coerceOperand(context, value, type);

    // DuckDB would narrow an integer literal to the type of a smallint beside it.
    boolean needsCast =
        isWidestDecimal(type) || (type.isInteger() && operand.getKind() == Kind.SMALLINT);
    return needsCast ? context.cast(operand, type) : operand;
  }

  /** Converts {@code value} for a comparison of values whose common type is {@code type}. */
  public static Expression coerceOperand(Context context, Expression value, SqlType type) {
    if (type.holdsNumericKeys() || isWidestDecimal(type.getElementType())) {
      return context.cast(resolveUnknown(context, value, type), type);
    }
    if (OidAliases.isAlias(type) || OidAliases.isAlias(value.getType())) {
      return context.cast(value, type);
    }
    if (value.getType().holdsNumericKeys()) {
      return Numerics.replaceKeys(context, context.cast(value, type));
    }
    return (type.kind() == Kind.TIMESTAMPTZ || type.getElementType().kind() == Kind.TIMESTAMPTZ)
            && !context.isUtc()
        ? context.cast(value, type)
        : resolveUnknown(context, value, type);
  }

  /** Converts {@code value} for a column of {@code type}. */
  public static Expression assignValue(Context context, Expression value, SqlType type) {
    if (type.engineName().matches("(?s)(STRUCT|MAP)\\(.*") && !value.isUnboundParameter()) {
      // Clients see these types as JSON. The statement itself parses that, and checks the fields.
      boolean isText =
          value.getKind() == Kind.UNKNOWN
              || value.getKind() == Kind.TEXT
              || value.getType().isJson();
      Expression source =
          value.getType().equals(SqlType.JSONB)
              ? Iterables.getFirst(value.getElements(), value)
              : value;
      return isText
          ? requireNonNull(source).findConstant().map(Expression::ofString).orElse(value)
          : value;
    }
    boolean isSame = value.isNull() || (value.getType().isInteger() && type.isNumber());
    Expression converted =
        isSame ? value : Numerics.replaceKeys(context, context.cast(value, type));
    boolean isImplicit =
        converted.getSql().equals(Casts.renderCast(value, type).getSql())
            && value.getKind() == Kind.UNKNOWN
            && type.kind() == Kind.TEXT;
    return isImplicit ? value : converted;
  }
}
