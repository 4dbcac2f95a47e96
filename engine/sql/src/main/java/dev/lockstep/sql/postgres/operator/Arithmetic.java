package dev.lockstep.sql.postgres.operator;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import java.util.List;
import java.util.stream.Stream;

/** Translates {@code + - * / %} on numbers. */
final class Arithmetic {
  /** DuckDB keeps the product of two DECIMALs of at most this precision in 64 bits. */
  private static final int MAX_NARROW_PRECISION = 18;

  /** A product that needs more than 38 digits keeps at least 26 of them before the point. */
  private static final int MAX_PRODUCT_SCALE = 12;

  private Arithmetic() {}

  static Expression applyOperator(
      Context context, String operator, Expression first, Expression second) {
    OpaqueValues.checkTimeZone(context, List.of(first, second));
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
          && Stream.of(left, right).anyMatch(value -> OpaqueValues.isOpaque(context, value))
          && Stream.of(left, right).noneMatch(value -> value.getType().isFloat())) {
        throw OpaqueValues.createError("the operator /");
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
      if (operator.equals("%")) {
        return Operators.renderOperator(context, operator, left, right);
      }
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

  private static Expression applyNumeric(
      Context context, String operator, Expression left, Expression right) {
    SqlType first = left.getType();
    SqlType second = right.getType();
    if (operator.equals("/")) {
      return Numerics.divide(context, left, right);
    }
    boolean isWideProduct =
        operator.equals("*")
            && first.getPrecision() + second.getPrecision() > SqlType.MAX_PRECISION
            && first.getScale() + second.getScale() > MAX_PRODUCT_SCALE;
    // DuckDB would compute such a remainder in double precision.
    boolean isWideRemainder =
        operator.equals("%")
            && Math.max(
                        first.getPrecision() - first.getScale(),
                        second.getPrecision() - second.getScale())
                    + Math.max(first.getScale(), second.getScale())
                > SqlType.MAX_PRECISION;
    if (first.isUnscaled() || second.isUnscaled() || isWideProduct || isWideRemainder) {
      NumericFunction function =
          switch (operator) {
            case "+" -> NumericFunction.ADD;
            case "-" -> NumericFunction.SUBTRACT;
            case "*" -> NumericFunction.MULTIPLY;
            default -> NumericFunction.MOD;
          };
      return Numerics.callFunction(context, function, left, right);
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
}
