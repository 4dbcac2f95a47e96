package dev.lockstep.sql.postgres;

import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.Templates;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Translates {@code + - * /} on dates, times and intervals. */
final class TimeArithmetic {
  /** Fewer than a million days keep a date with a four-digit year within PostgreSQL's range. */
  private static final int MAX_UNCHECKED_DAY_DIGITS = 6;

  private TimeArithmetic() {}

  static boolean isTemporal(SqlType type) {
    return type.isDateOrTimestamp() || type.kind() == Kind.TIME || type.kind() == Kind.INTERVAL;
  }

  static Expression applyOperator(
      Context context, String operator, Expression first, Expression second) {
    Expression left = resolveOperand(context, operator, first, second.getType());
    Expression right = resolveOperand(context, operator, second, first.getType());
    boolean isCommuted =
        (operator.equals("*") && left.getType().isNumber())
            || (operator.equals("+")
                && (left.getType().isInteger()
                    || (left.getKind() == Kind.INTERVAL && right.getKind() != Kind.INTERVAL)));
    return isCommuted
        ? applyOrdered(context, operator, right, left)
        : applyOrdered(context, operator, left, right);
  }

  private static Expression resolveOperand(
      Context context, String operator, Expression value, SqlType other) {
    return context.resolveUnknown(
        value,
        switch (operator) {
          case "+" -> SqlType.INTERVAL;
          case "-" -> other;
          default -> SqlType.DOUBLE;
        });
  }

  private static Expression applyOrdered(
      Context context, String operator, Expression value, Expression operand) {
    Kind kind = value.getKind();
    if (kind == Kind.INTERVAL
        && operand.getType().isNumber()
        && (operator.equals("*") || operator.equals("/"))) {
      return scaleInterval(context, operator, value, operand);
    }
    if (kind == Kind.DATE && operand.getType().isInteger()) {
      Expression date =
          Operators.renderOperator(
              context, operator, value, context.cast(operand, SqlType.INTEGER));
      return operand
              .findNumber()
              .filter(days -> days.precision() <= MAX_UNCHECKED_DAY_DIGITS)
              .isPresent()
          ? date
          : Templates.expandTemplate(
              SqlType.DATE,
              Templates.failIf(
                  "isfinite(%1$s) AND (%1$s - DATE '1970-01-01' < -2440588 OR %1$s - DATE '1970-01-01' > 2145042905)",
                  "22008: date out of range", "%1$s"),
              date);
    }
    if (kind == Kind.TIMESTAMPTZ && operand.getKind() == Kind.INTERVAL && !context.isUtc()) {
      return addInZone(context, operator, value, operand);
    }
    if (operator.equals("-") && kind == Kind.TIME && operand.getKind() == Kind.TIME) {
      return context.format(
          SqlType.INTERVAL, "to_microseconds(epoch_us(%s) - epoch_us(%s))", value, operand);
    }
    if (operator.equals("-")
        && value.getType().isDateOrTimestamp()
        && operand.getType().isDateOrTimestamp()) {
      SqlType type = Coercions.findCommonType(List.of(value, operand));
      return type.kind() == Kind.DATE
          ? Templates.expandTemplate(
              SqlType.INTEGER,
              Templates.failIf(
                  "(isinf(%1$s) OR isinf(%2$s)) AND %1$s - %2$s IS NOT NULL",
                  "22008: cannot subtract infinite dates", "CAST((%1$s - %2$s) AS INTEGER)"),
              value,
              operand)
          : context.format(
              SqlType.INTERVAL,
              "(CAST(%s AS TIMESTAMP) - CAST(%s AS TIMESTAMP))",
              context.cast(value, type),
              context.cast(operand, type));
    }
    return Operators.renderOperator(context, operator, value, operand);
  }

  /** Months and days are added to the local time, and the rest of the interval to the instant. */
  private static Expression addInZone(
      Context context, String operator, Expression instant, Expression interval) {
    Optional<IntervalValue> constant = context.findInterval(interval);
    if (constant.filter(IntervalValue::hasFixedLength).isPresent()) {
      return Operators.renderOperator(context, operator, instant, interval);
    }
    boolean hasNoTime = constant.filter(value -> value.microseconds() == 0).isPresent();
    Expression days =
        hasNoTime ? interval : context.format(SqlType.INTERVAL, "date_trunc('day', %s)", interval);
    Expression shifted =
        context.toInstant(
            Operators.renderOperator(
                context, operator, context.toLocal(instant, context.getTimeZone()), days),
            context.getTimeZone());
    // The round trip would move an instant in the hour that a zone repeats.
    return hasNoTime
        ? shifted
        : context.format(
            SqlType.TIMESTAMPTZ,
            "(CASE WHEN %1$s = to_days(0) THEN %2$s ELSE %3$s END " + operator + " (%4$s - %1$s))",
            days,
            instant,
            shifted,
            interval);
  }

  /** Fractions of months carry to days, and fractions of days to microseconds. */
  private static Expression scaleInterval(
      Context context, String operator, Expression interval, Expression number) {
    if (operator.equals("*")) {
      return Operators.renderOperator(
          context,
          operator,
          interval,
          number.getType().isInteger() ? number : context.cast(number, SqlType.DOUBLE));
    }
    Expression divisor = context.cast(number, SqlType.DOUBLE);
    Expression months =
        context.format("((12 * year(%1$s) + month(%1$s)) // %2$s)", interval, divisor);
    Expression days = context.format("(day(%s) // %s)", interval, divisor);
    Expression carriedDays = context.format("round((%1$s - trunc(%1$s)) * 30, 6)", months);
    Expression carriedSeconds =
        context.format(
            "round((%1$s - trunc(%1$s) + %2$s - trunc(%2$s)) * 86400, 6)", days, carriedDays);
    return context.format(
        SqlType.INTERVAL,
        """
        (to_months(CAST(trunc(%1$s) AS INTEGER)) \
        + to_days(CAST(trunc(%2$s) + trunc(%3$s) + trunc(%4$s / 86400) AS INTEGER)) \
        + to_microseconds(CAST(epoch_us(%5$s - date_trunc('day', %5$s)) / %6$s \
        + %4$s %% 86400 * 1e6 AS BIGINT)))""",
        months,
        days,
        carriedDays,
        carriedSeconds,
        interval,
        divisor);
  }

  /** Periods are half-open, except that one without a length contains its start. */
  static Expression testOverlap(Context context, Expression left, Expression right) {
    List<Expression> bounds = new ArrayList<>();
    for (Expression period : List.of(left, right)) {
      if (!period.isRow() || period.getElements().size() != 2) {
        throw new DialectException("42601", "OVERLAPS needs two values on each side");
      }
      Expression start = period.getElements().getFirst();
      Expression end = period.getElements().getLast();
      bounds.add(start);
      bounds.add(end.getKind() == Kind.INTERVAL ? context.applyOperator("+", start, end) : end);
    }
    if (!isTemporal(Coercions.findCommonType(bounds))) {
      throw new DialectException(
          "42725", "OVERLAPS needs a date, a time or a timestamp; cast a value");
    }
    // A period with one NULL starts at its other value, and its end is unknown.
    return Templates.expandTemplate(
        SqlType.BOOLEAN,
        """
        CASE WHEN least(%1$s, %2$s) > least(%3$s, %4$s) AND least(%1$s, %2$s) < greatest(%3$s, %4$s) \
        OR least(%3$s, %4$s) > least(%1$s, %2$s) AND least(%3$s, %4$s) < greatest(%1$s, %2$s) THEN true \
        WHEN %1$s IS NOT NULL AND %2$s IS NOT NULL AND %3$s IS NOT NULL AND %4$s IS NOT NULL \
        THEN least(%1$s, %2$s) = least(%3$s, %4$s) END""",
        context.unifyTypes(bounds).toArray(Expression[]::new));
  }
}
