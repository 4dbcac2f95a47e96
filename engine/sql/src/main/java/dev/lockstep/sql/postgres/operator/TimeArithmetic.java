package dev.lockstep.sql.postgres.operator;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.IntervalValue;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.function.Templates;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Translates {@code + - * /} on dates, times and intervals. */
public final class TimeArithmetic {
  /** Fewer than a million days keep a date with a four-digit year within PostgreSQL's range. */
  private static final int MAX_UNCHECKED_DAY_DIGITS = 6;

  private static final String DIVIDE_INTERVAL = createDivisionTemplate();

  private TimeArithmetic() {}

  public static boolean isTemporal(SqlType type) {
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
    if (kind == Kind.TIMESTAMPTZ && operand.getKind() == Kind.INTERVAL) {
      return context.isUtc()
          ? addInUtc(context, operator, value, operand)
          : addInZone(context, operator, value, operand);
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

  /** For a TIMESTAMPTZ, but not for a TIMESTAMP, DuckDB may apply the months last. */
  private static Expression addInUtc(
      Context context, String operator, Expression instant, Expression interval) {
    if (context
        .findInterval(interval)
        .filter(value -> !value.hasMonthsAndOtherField())
        .isPresent()) {
      return Operators.renderOperator(context, operator, instant, interval);
    }
    return addToLocalTime(context, operator, instant, interval);
  }

  private static Expression addToLocalTime(
      Context context, String operator, Expression instant, Expression interval) {
    ZoneId zone = context.getTimeZone();
    return context.toInstant(
        Operators.renderOperator(context, operator, context.toLocal(instant, zone), interval),
        zone);
  }

  /** The months and then the days are added to the local time, and the rest to the instant. */
  private static Expression addInZone(
      Context context, String operator, Expression instant, Expression interval) {
    Optional<IntervalValue> constant = context.findInterval(interval);
    if (constant.isEmpty()) {
      Expression months = context.format(SqlType.INTERVAL, "date_trunc('month', %s)", interval);
      Expression days =
          context.format(SqlType.INTERVAL, "to_days(CAST(day(%s) AS INTEGER))", interval);
      return context.format(
          SqlType.TIMESTAMPTZ,
          "(%1$s " + operator + " (%2$s - date_trunc('day', %2$s)))",
          addUnlessZero(context, operator, addUnlessZero(context, operator, instant, months), days),
          interval);
    }
    IntervalValue value = constant.get();
    if (value.hasFixedLength()) {
      return Operators.renderOperator(context, operator, instant, interval);
    }
    Expression result = instant;
    if (value.months() != 0) {
      result =
          addToLocalTime(
              context, operator, result, createInterval(context, value.months(), "months"));
    }
    if (value.days() != 0) {
      result =
          addToLocalTime(context, operator, result, createInterval(context, value.days(), "days"));
    }
    return value.microseconds() == 0
        ? result
        : Operators.renderOperator(
            context,
            operator,
            result,
            createInterval(context, value.microseconds(), "microseconds"));
  }

  private static Expression createInterval(Context context, long count, String unit) {
    return context.cast(Expression.ofString(count + " " + unit), SqlType.INTERVAL);
  }

  /** The round trip through local time would move an instant in the hour that a zone repeats. */
  private static Expression addUnlessZero(
      Context context, String operator, Expression instant, Expression interval) {
    Expression shifted =
        addToLocalTime(
            context,
            operator,
            Expression.of("%1$s", SqlType.TIMESTAMPTZ),
            Expression.of("%2$s", SqlType.INTERVAL));
    return Templates.expandTemplate(
        SqlType.TIMESTAMPTZ,
        "CASE WHEN %2$s = to_days(0) THEN %1$s ELSE " + shifted + " END",
        instant,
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
          // DuckDB would narrow a bigint to an integer.
          number.getType().isInteger() && number.getKind() != Kind.BIGINT
              ? number
              : context.cast(number, SqlType.DOUBLE));
    }
    return Templates.expandTemplate(
        SqlType.INTERVAL, DIVIDE_INTERVAL, interval, context.cast(number, SqlType.DOUBLE));
  }

  /** Returns one template, so that a long operand is bound once for all its uses. */
  private static String createDivisionTemplate() {
    String months = "((12 * year(%1$s) + month(%1$s)) // %2$s)";
    String days = "(day(%1$s) // %2$s)";
    String carriedDays = "round((%1$s - trunc(%1$s)) * 30, 6)".formatted(months);
    String carriedSeconds =
        "round((%1$s - trunc(%1$s) + %2$s - trunc(%2$s)) * 86400, 6)".formatted(days, carriedDays);
    return """
        (to_months(CAST(trunc(%1$s) AS INTEGER)) \
        + to_days(CAST(trunc(%2$s) + trunc(%3$s) + trunc(%4$s / 86400) AS INTEGER)) \
        + to_microseconds(CAST(epoch_us(%%1$s - date_trunc('day', %%1$s)) / %%2$s \
        + %4$s %%%% 86400 * 1e6 AS BIGINT)))"""
        .formatted(months, days, carriedDays, carriedSeconds);
  }

  /** Periods are half-open, except that one without a length contains its start. */
  static Expression testOverlap(Context context, Expression left, Expression right) {
    List<Expression> bounds = new ArrayList<>();
    for (Expression period : List.of(left, right)) {
      if (!period.isRow() || period.getElements().size() != 2) {
        throw new DialectException("42601", "OVERLAPS needs two values on each side");
      }
      bounds.addAll(period.getElements());
    }
    bounds = new ArrayList<>(Templates.resolveBesideDates(context, bounds));
    for (int index = 1; index < bounds.size(); index += 2) {
      if (bounds.get(index).getKind() == Kind.INTERVAL) {
        bounds.set(index, context.applyOperator("+", bounds.get(index - 1), bounds.get(index)));
      }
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
