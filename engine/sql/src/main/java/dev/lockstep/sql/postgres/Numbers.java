package dev.lockstep.sql.postgres;

import com.google.common.base.CharMatcher;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.Templates;
import java.math.BigDecimal;
import java.util.Optional;

/** Number literals, and PostgreSQL's numeric type in DuckDB's DECIMAL and DOUBLE. */
final class Numbers {
  /** Substitutes for a numeric without a scale where a DOUBLE would be read back as a float. */
  static final SqlType WIDE_DECIMAL = SqlType.ofDecimal(SqlType.MAX_PRECISION, 18);

  private static final int MAX_LITERAL_LENGTH = 1_000;
  private static final int DOUBLE_DIGITS = 15;
  private static final String ROUNDING_PREFIX = "printf('%.15g', ";

  private Numbers() {}

  static Expression parseLiteral(String text) {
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
  static Expression createNumeric(BigDecimal number) {
    BigDecimal value =
        countDigits(number) > SqlType.MAX_PRECISION ? number.stripTrailingZeros() : number;
    if (countDigits(value) > SqlType.MAX_PRECISION) {
      if (Double.isInfinite(value.doubleValue())
          || BigDecimal.valueOf(value.doubleValue()).compareTo(value) != 0) {
        throw createRangeError();
      }
      return Casts.renderConstantCast(
          Expression.ofString(value.toString()), SqlType.INEXACT_NUMERIC);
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

  private static long countDigits(BigDecimal value) {
    return Math.max(0, (long) value.precision() - value.scale()) + Math.max(0, value.scale());
  }

  /** Returns the cast to a numeric without a precision, which loses no digit. */
  static Expression castToNumeric(Context context, Expression value) {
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
      return createNumeric(parseDecimal(text.get()));
    }
    return context.cast(
        value,
        type.isInteger() ? SqlType.ofDecimal(type.getPrecision(), 0) : SqlType.INEXACT_NUMERIC);
  }

  /** Returns the digits of a float that PostgreSQL keeps when it casts to numeric, as text. */
  static Expression formatSignificantDigits(Context context, Expression value) {
    return context.format(
        SqlType.TEXT,
        value.getKind() == Kind.REAL ? "printf('%%.6g', %s)" : "printf('%%.15g', %s)",
        value);
  }

  /** Removes the binary rounding error of a DOUBLE that holds a numeric, so 0.29 * 100 is 29. */
  static Expression roundInexact(Expression value) {
    return Expression.of(ROUNDING_PREFIX + value + ")::DOUBLE", SqlType.INEXACT_NUMERIC);
  }

  /** Returns whether {@code value} is a result of {@link #roundInexact}. */
  static boolean isRounded(Expression value) {
    return value.getType().equals(SqlType.INEXACT_NUMERIC)
        && value.getSql().startsWith(ROUNDING_PREFIX);
  }

  /**
   * Makes an exact number fail where a numeric without a scale could not hold its integer digits.
   */
  static Expression checkDoublePrecision(Expression value) {
    SqlType type = value.getType();
    if (!type.isInexact()
        && value
            .findNumber()
            .filter(number -> BigDecimal.valueOf(number.doubleValue()).compareTo(number) != 0)
            .isPresent()) {
      throw DialectException.createUnsupported(
          "a number of more than 15 digits beside a numeric without a fixed scale",
          "cast that to numeric(p,s)");
    }
    if (!type.isNumber()
        || type.isInexact()
        || value
                .findNumber()
                .map(Numbers::countDigits)
                .orElse((long) type.getPrecision() - type.getScale())
            <= DOUBLE_DIGITS) {
      return value;
    }
    return Templates.expandTemplate(
        type,
        Templates.failIf(
            "abs(CAST(%1$s AS DOUBLE)) >= 9007199254740992",
            "22003: a number of 2^53 or more cannot be combined with a numeric without a fixed scale; cast that to numeric(p,s)",
            "%1$s"),
        value);
  }
}
