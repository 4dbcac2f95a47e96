package dev.lockstep.sql.postgres.operator;

import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.function.Templates;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Translates {@code + - * /} on floats, with PostgreSQL's errors for overflow and underflow. It
 * omits the check where the operands cannot leave the range. One instance serves one translation.
 */
public final class FloatArithmetic {
  /** No double whose decimal exponent is within this bound is near overflow or underflow. */
  private static final int SAFE_EXPONENT = 280;

  private static final int UNBOUNDED_EXPONENT = 1_000;

  /** Bounds an integer, a DECIMAL and a real. */
  private static final int NARROW_TYPE_EXPONENT = 46;

  /** The digits that a sum can lose to cancellation. */
  private static final int CANCELLED_DIGITS = 17;

  /** Matches the errors in place of a scalar float, which only extreme values and NaN raise. */
  private static final Pattern RANGE_ERROR =
      Pattern.compile(
          "\\berror\\('((?:22003: value out of range:|0A000: (?:a variance or regression of|percentile_cont next to)) [^']*+)'\\)");

  /**
   * What is known about a float.
   *
   * @param unchecked the expression without its checks, which an outer check repeats
   * @param maxExponent bounds the absolute decimal exponent of its finite nonzero values
   */
  private record Operand(Expression unchecked, int maxExponent) {}

  private final Map<String, Operand> operandsBySql = new HashMap<>();

  /**
   * Lets a cast raise the range errors in the SQL of a correlated subquery, since the volatile
   * {@code error} makes DuckDB run it for each outer row. Other errors stay volatile: DuckDB may
   * now also evaluate inner rows that match no outer row, and those can have any text or sign.
   */
  public static String replaceVolatileChecks(String sql) {
    return RANGE_ERROR.matcher(sql).replaceAll("CAST('SQLSTATE $1' AS INTEGER)");
  }

  /** Records that {@code value} is a double that was cast from a type with a narrower range. */
  public Expression markWidened(Expression value) {
    operandsBySql.put(value.getSql(), new Operand(value, NARROW_TYPE_EXPONENT));
    return value;
  }

  /** Applies DuckDB's {@code operator} to two values of one float type. */
  Expression applyOperator(String operator, Expression left, Expression right) {
    SqlType type = left.getType();
    Operand first = describeOperand(left);
    Operand second = describeOperand(right);
    boolean isSum = operator.equals("+") || operator.equals("-");
    int maxExponent =
        isSum
            ? Math.max(first.maxExponent(), second.maxExponent()) + CANCELLED_DIGITS
            : first.maxExponent() + second.maxExponent();
    boolean isSafe =
        type.equals(SqlType.DOUBLE)
            && (isSum ? Math.min(first.maxExponent(), second.maxExponent()) : maxExponent)
                <= SAFE_EXPONENT;
    String operation = "(%1$s " + operator + " %2$s)";
    Expression result = Expression.of(operation.formatted(left, right), type);
    if (!isSafe) {
      String condition = createRangeCondition(operation, isSum, left, right);
      String error = "22003: value out of range: overflow or underflow";
      result =
          Templates.isVolatile(result.getSql())
              ? Templates.expandTemplate(
                  type, Templates.failIf(condition, error, operation), left, right)
              : Expression.of(
                  Templates.failIf(
                      condition.formatted(first.unchecked(), second.unchecked()),
                      error,
                      result.getSql()),
                  type);
    }
    operandsBySql.put(
        result.getSql(),
        new Operand(
            Expression.of(operation.formatted(first.unchecked(), second.unchecked()), type),
            Math.min(maxExponent, UNBOUNDED_EXPONENT)));
    return result;
  }

  private static String createRangeCondition(
      String operation, boolean isSum, Expression... operands) {
    StringBuilder condition =
        new StringBuilder("(isinf" + operation + (isSum ? ")" : " OR " + operation + " = 0)"));
    for (int index = 0; index < operands.length; index++) {
      if (operands[index].findNumber().filter(number -> number.signum() != 0).isEmpty()) {
        String placeholder = "%" + (index + 1) + "$s";
        condition
            .append(" AND isfinite(" + placeholder + ")")
            .append(isSum ? "" : " AND " + placeholder + " <> 0");
      }
    }
    return condition.toString();
  }

  private Operand describeOperand(Expression value) {
    int maxExponent =
        value.getSql().equals("random()")
            ? NARROW_TYPE_EXPONENT
            : value
                .findNumber()
                .map(number -> Math.abs(number.precision() - number.scale()) + 1)
                .orElse(UNBOUNDED_EXPONENT);
    return operandsBySql.getOrDefault(value.getSql(), new Operand(value, maxExponent));
  }
}
