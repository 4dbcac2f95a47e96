package dev.lockstep.sql.postgres;

import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.Templates;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Translates {@code + - * / %} on numbers. */
final class Arithmetic {
  /** DuckDB keeps the product of two DECIMALs of at most this precision in 64 bits. */
  private static final int MAX_NARROW_PRECISION = 18;

  /** A product with a larger scale would leave too few digits before the point. */
  private static final int MAX_PRODUCT_SCALE = 28;

  private static final Pattern WHOLE_NUMBER_CALL = Pattern.compile("(floor|ceil|ceiling)\\(");

  private static final Pattern IRRATIONAL_CALL =
      Pattern.compile("\\b(pow|sqrt|exp|ln|log|log10)\\((?!10,)");

  private Arithmetic() {}

  static Expression applyOperator(
      Context context, String operator, Expression first, Expression second) {
    if (TimeArithmetic.isTemporal(first.getType()) || TimeArithmetic.isTemporal(second.getType())) {
      return TimeArithmetic.applyOperator(context, operator, first, second);
    }
    if (first.getKind() == Kind.UNKNOWN && second.getKind() == Kind.UNKNOWN) {
      throw new DialectException(
          "42725", "operator is not unique: unknown " + operator + " unknown; cast an operand");
    }
    Expression left = Coercions.resolveUnknown(context, first, second.getType());
    Expression right = Coercions.resolveUnknown(context, second, first.getType());
    SqlType type = Coercions.findCommonType(List.of(left, right));
    if (!type.isNumber()) {
      if (operator.equals("/")
          && Stream.of(left, right)
              .allMatch(
                  value -> value.getType().isInteger() || value.getType().equals(SqlType.OPAQUE))) {
        throw DialectException.createUnsupported(
            "the operator / on a value whose type is not known here",
            "cast the value, or write // for integer division");
      }
      return Operators.renderOperator(context, operator, left, right);
    }
    if (type.isInteger()) {
      return Operators.renderOperator(
              context,
              operator.equals("/") ? "//" : operator,
              widenSmallint(context, left, type),
              widenSmallint(context, right, type))
          .withType(type);
    }
    if (type.isFloat()) {
      SqlType resultType = left.getKind() == right.getKind() ? type : SqlType.DOUBLE;
      return context
          .getFloatArithmetic()
          .applyOperator(
              chooseFloatOperator(operator, right),
              context.cast(left, resultType),
              context.cast(right, resultType));
    }
    return applyNumeric(context, operator, left, right);
  }

  /** DuckDB would narrow an integer literal to the type of the other operand. */
  private static Expression widenSmallint(Context context, Expression value, SqlType type) {
    return value.getKind() == Kind.SMALLINT ? context.cast(value, type) : value;
  }

  /** On floats, DuckDB's {@code //} is a division that fails on a zero divisor. */
  private static String chooseFloatOperator(String operator, Expression right) {
    boolean needsCheck =
        operator.equals("/") && right.findNumber().filter(number -> number.signum() != 0).isEmpty();
    return needsCheck ? "//" : operator;
  }

  private static Expression applyFloat(
      Context context, String operator, Expression left, Expression right) {
    return Operators.renderOperator(context, chooseFloatOperator(operator, right), left, right);
  }

  private static Expression applyNumeric(
      Context context, String operator, Expression left, Expression right) {
    SqlType first = left.getType();
    SqlType second = right.getType();
    if (first.isInexact()
        || second.isInexact()
        || (operator.equals("*")
            && first.getScale() + second.getScale() > MAX_PRODUCT_SCALE
            && first.getScale() > 0
            && second.getScale() > 0)) {
      return applyInexact(context, operator, left, right);
    }
    if (operator.equals("/")) {
      // The quotient of two whole numbers is correctly rounded, so 0.3 / 0.1 is exactly 3.
      int scale = Math.max(first.getScale(), second.getScale());
      return applyFloat(
              context,
              operator,
              scaleToWhole(context, left, scale),
              scaleToWhole(context, right, scale))
          .withType(SqlType.INEXACT_NUMERIC);
    }
    boolean canOverflow =
        operator.equals("*")
            && first.getPrecision() + second.getPrecision() > MAX_NARROW_PRECISION
            && Math.max(first.getPrecision(), second.getPrecision()) <= MAX_NARROW_PRECISION;
    return Operators.renderOperator(
        context,
        operator,
        canOverflow
            ? context.cast(left, SqlType.ofDecimal(MAX_NARROW_PRECISION + 1, first.getScale()))
            : left,
        right);
  }

  private static Expression applyInexact(
      Context context, String operator, Expression left, Expression right) {
    if (operator.equals("%") && !isWhole(right)) {
      throw DialectException.createUnsupported(
          "% on a numeric without a fixed scale, such as a quotient,", "cast it to numeric(p,s)");
    }
    SqlType type = SqlType.INEXACT_NUMERIC;
    Expression result =
        applyFloat(context, operator, context.cast(left, type), context.cast(right, type))
            .withType(type);
    if (isWhole(right) && (isWhole(left) || operator.equals("/"))) {
      return result;
    }
    boolean canCancel = !operator.equals("*") && !operator.equals("/");
    if (canCancel && (isIrrational(left) || isIrrational(right))) {
      result =
          Templates.expandTemplate(
              type,
              Templates.failIf(
                  "%1$s <> 0 AND abs(%1$s) < abs(%2$s) / 16",
                  "0A000: this difference needs a numeric power, root or logarithm beyond double precision; round that first, or cast its argument to double precision",
                  "%1$s"),
              result,
              context.cast(left, type));
    } else if (canCancel) {
      // After cancellation, the significant digits end where those of the operands do.
      result =
          Templates.expandTemplate(
              type,
              "CASE WHEN abs(%1$s) < abs(%2$s) / 2 THEN round(%1$s, CAST(14 - floor(log10(abs(%2$s))) AS INTEGER)) + 0 ELSE %1$s END",
              result,
              context.cast(left, type));
    }
    return Numbers.roundInexact(result);
  }

  private static boolean isIrrational(Expression value) {
    return value.getType().isInexact() && IRRATIONAL_CALL.matcher(value.getSql()).find();
  }

  private static boolean isWhole(Expression value) {
    return value.getType().isInexact()
        ? WHOLE_NUMBER_CALL.matcher(value.getSql()).lookingAt()
        : value.getType().getScale() == 0;
  }

  private static Expression scaleToWhole(Context context, Expression value, int scale) {
    Optional<BigDecimal> number = value.findNumber();
    if (number.isPresent()) {
      return context.cast(
          Numbers.createNumeric(number.get().movePointRight(scale)), SqlType.DOUBLE);
    }
    Expression inexact = context.cast(value, SqlType.DOUBLE);
    return scale == 0
        ? inexact
        : context.format(
            SqlType.DOUBLE, (isWhole(value) ? "" : "round") + "(%s * 1e" + scale + ")", inexact);
  }
}
