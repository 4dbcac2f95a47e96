package dev.lockstep.sql.postgres.cast;

import com.google.common.base.CharMatcher;
import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.ArrayOperators;
import java.math.BigDecimal;
import java.util.Optional;

/** Number literals, and PostgreSQL's numeric type in DuckDB's DECIMAL. */
public final class Numbers {

  private static final int MAX_LITERAL_LENGTH = 1_000;

  /** PostgreSQL gives a quotient of at least 1e-8 no more decimals, unless an operand has them. */
  private static final int TABLE_SCALE = 24;

  private Numbers() {}

  /** Reads a literal in a statement, which can exceed every DECIMAL. */
  public static Expression parseLiteral(Context context, String text) {
    BigDecimal value = parseDecimal(text.replace("_", ""));
    if (fitsDecimal(value)) {
      return parseLiteral(text);
    }
    Expression digits = Expression.ofString(text).withType(SqlType.TEXT);
    return Numerics.fromText(
        context.needsExactKeys(value) ? Numerics.requireExactKeys(digits) : digits);
  }

  /** Translates the numbers of {@code parameter} that exceed every DECIMAL as such literals. */
  public static Expression expandLongNumbers(Context context, Expression parameter) {
    if (parameter.getElements().stream().anyMatch(Numbers::isLongNumber)) {
      return ArrayOperators.createArray(
          context,
          parameter.getElements().stream()
              .map(element -> expandLongNumbers(context, element))
              .toList());
    }
    return isLongNumber(parameter)
        ? parseLiteral(context, parameter.findConstant().orElseThrow())
        : parameter;
  }

  private static boolean isLongNumber(Expression value) {
    return value.isConstant() && value.getType().isUnscaled();
  }

  public static Expression parseLiteral(String text) {
    BigDecimal value = parseDecimal(text.replace("_", ""));
    boolean isInteger =
        CharMatcher.anyOf(".eE").matchesNoneOf(text)
            && value.toBigInteger().bitLength() < Long.SIZE;
    return isInteger ? Expression.ofInteger(value.longValue()) : createNumeric(value);
  }

  private static BigDecimal parseDecimal(String text) {
    try {
      if (text.length() <= MAX_LITERAL_LENGTH) {
        return new BigDecimal(text.strip());
      }
    } catch (NumberFormatException _) {
      throw new DialectException(
          "22P02", "invalid input syntax for type numeric: \"" + text + "\"");
    }
    throw createRangeError();
  }

  private static DialectException createRangeError() {
    return new DialectException(
        "22003",
        "a numeric has at most 38 digits; round it, or write it as a string and cast that to double precision");
  }

  /** Returns a constant with the smallest DECIMAL type that holds {@code number}. */
  public static Expression createNumeric(BigDecimal number) {
    BigDecimal value = fitsDecimal(number) ? number : number.stripTrailingZeros();
    if (!fitsDecimal(value)) {
      throw createRangeError();
    }
    String text = value.toPlainString();
    int scale = Math.max(0, value.scale());
    // DuckDB counts the zero before the point.
    int precision = Math.max((int) countDigits(value), scale + 1);
    return scale > 0 && precision <= SqlType.MAX_PRECISION
        ? Expression.ofConstant(text, SqlType.ofDecimal(precision, scale), text)
        : Casts.renderConstantCast(
            Expression.ofString(text),
            SqlType.ofDecimal(Math.min(precision, SqlType.MAX_PRECISION), scale));
  }

  public static boolean fitsDecimal(BigDecimal value) {
    return countDigits(value) <= SqlType.MAX_PRECISION;
  }

  private static long countDigits(BigDecimal value) {
    return Math.max(0, (long) value.precision() - value.scale()) + Math.max(0, value.scale());
  }

  /** Returns the cast to a numeric without a precision, which loses no digit. */
  public static Expression castToNumeric(Context context, Expression value) {
    SqlType type = value.getType();
    if (type.kind() == Kind.NUMERIC) {
      return value;
    }
    Optional<String> text =
        value
            .findConstant()
            .filter(constant -> !constant.matches("(?i)\\s*([-+]?inf(inity)?|nan)\\s*"));
    if (text.isPresent()
        && (type.kind() == Kind.UNKNOWN || type.kind() == Kind.TEXT || type.isInteger())) {
      BigDecimal number = parseDecimal(text.get());
      return fitsDecimal(number) ? createNumeric(number) : parseLiteral(context, text.get());
    }
    return context.cast(
        value,
        type.isInteger() ? SqlType.ofDecimal(type.getPrecision(), 0) : SqlType.UNSCALED_NUMERIC);
  }

  /** Casts a numeric without a fixed scale for a new table, or fails if that changes it. */
  public static Expression storeInTable(Context context, Expression value) {
    SqlType type = SqlType.ofDecimal(SqlType.MAX_PRECISION, TABLE_SCALE).encodeStoredType();
    return Templates.expandTemplate(
        type,
        Templates.failIf(
            "%s OR %s",
            "0A000: a new table stores a numeric without a fixed scale, such as a quotient, with 13 digits before the point and 24 after it; apply round(x, 12), or cast it to numeric(p,s) or double precision",
            "%s"),
        context.applyOperator(">=", context.callFunction("abs", value), parseLiteral("1e13")),
        context.applyOperator(
            "<>",
            Numerics.callFunction(
                context, NumericFunction.TRUNC, value, Expression.ofInteger(TABLE_SCALE)),
            value),
        context.cast(value, type));
  }

  /** Casts a numeric without a fixed scale for a view, or fails if fewer than 16 digits remain. */
  public static Expression storeNumeric(Context context, Expression value) {
    Expression stored = context.cast(value, SqlType.STORED_NUMERIC);
    return Templates.expandTemplate(
        SqlType.STORED_NUMERIC,
        Templates.failIf(
            "abs(%1$s) < 0.0000001 AND %2$s",
            "22003: a stored numeric has at most 22 decimals; round the value, or cast it to double precision",
            "%1$s"),
        stored,
        context.applyOperator("<>", stored, value));
  }
}
