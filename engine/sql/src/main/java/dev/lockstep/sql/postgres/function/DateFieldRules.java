package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.DATE;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTERVAL;
import static dev.lockstep.sql.postgres.SqlType.TIME;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;

/** Functions that take the name of a date or time field. */
final class DateFieldRules {
  /** Each entry is a field's name, followed by its other spellings. */
  private static final List<String> SPELLINGS =
      List.of(
          "microsecond|microseconds|us|usecs?|useconds?",
          "millisecond|milliseconds|ms|msecs?|mseconds?",
          "second|seconds|s|secs?",
          "minute|minutes|m|mins?",
          "hour|hours|h|hrs?",
          "day|days|d",
          "week|weeks|w",
          "month|months|mons?",
          "quarter|qtr",
          "year|years|y|yrs?",
          "decade|decades|decs?",
          "century|centuries|c|cent",
          "millennium|millennia|mils?",
          "julian|j|jd");

  private static final Set<String> TIME_FIELDS =
      Set.of("microsecond", "millisecond", "second", "minute", "hour");
  private static final Set<String> DATE_FIELDS =
      Set.of("day", "month", "quarter", "year", "decade", "century", "millennium");
  private static final Set<String> CALENDAR_FIELDS =
      Set.of("week", "dow", "isodow", "doy", "isoyear", "julian");
  private static final Set<String> ZONE_FIELDS =
      Set.of("timezone", "timezone_hour", "timezone_minute");

  /** The fields that are infinite, and not NULL, for an infinite value. */
  private static final Set<String> UNBOUNDED_FIELDS =
      Set.of("epoch", "julian", "year", "isoyear", "decade", "century", "millennium");

  private DateFieldRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("extract date_part", DateFieldRules::translateExtract);
    rules.addRule("date_trunc", DateFieldRules::translateTruncate);
  }

  private static String parseField(Call call) {
    String name =
        Ascii.toLowerCase(
            call.requireConstant(0, call.getArgument(1).getKind() == Kind.DATE ? "day" : "hour"));
    return SPELLINGS.stream()
        .filter(name::matches)
        .findFirst()
        .map(spellings -> spellings.substring(0, spellings.indexOf('|')))
        .orElse(name);
  }

  private static DialectException createFieldError(String field, Expression value) {
    boolean isKnown = field.equals("epoch") || hasField(Kind.TIMESTAMPTZ, field);
    return new DialectException(
        isKnown ? "0A000" : "22023",
        "unit \"%s\" not %s for type %s"
            .formatted(
                field, isKnown ? "supported" : "recognized", value.getType().getDisplayName()));
  }

  private static boolean hasField(Kind kind, String field) {
    return switch (kind) {
      case TIME -> TIME_FIELDS.contains(field);
      case DATE -> DATE_FIELDS.contains(field) || CALENDAR_FIELDS.contains(field);
      case INTERVAL -> TIME_FIELDS.contains(field) || DATE_FIELDS.contains(field);
      case TIMESTAMPTZ -> ZONE_FIELDS.contains(field) || hasField(Kind.TIMESTAMP, field);
      default -> hasField(Kind.TIME, field) || hasField(Kind.DATE, field);
    };
  }

  private static Expression translateExtract(Call call) {
    if (call.getArgument(0).getKind() == Kind.ARRAY) {
      return call.render();
    }
    Context context = call.context();
    String field = parseField(call);
    boolean isNumeric = call.name().equals("extract");
    Expression value = resolveArgument(call, 1, TIMESTAMPTZ);
    Kind kind = !isNumeric && value.getKind() == Kind.DATE ? Kind.TIMESTAMP : value.getKind();
    if (!field.equals("epoch") && !hasField(kind, field)) {
      throw createFieldError(field, value);
    }
    if (isNumeric && field.equals("julian") && kind != Kind.DATE) {
      throw DialectException.createUnsupported(
          "extract(julian) of a timestamp", "use date_part, or cast the value to date");
    }
    if (UNBOUNDED_FIELDS.contains(field)) {
      value = DateTimeRules.requireFinite(call, value);
    }
    Expression local =
        kind == Kind.TIMESTAMPTZ ? context.toLocal(value, context.getTimeZone()) : value;
    if (field.equals("julian")) {
      return castResult(
          expandTemplate(DOUBLE, "julian(%s)", local),
          isNumeric ? SqlType.ofDecimal(18, 0) : DOUBLE);
    }
    if (field.equals("epoch") && kind == Kind.DATE) {
      return castResult(
          expandTemplate(BIGINT, "(epoch_us(%s) // 1000000)", value), SqlType.ofDecimal(18, 0));
    }
    // A difference of timestamps has no years, so its epoch needs no correction.
    boolean isElapsedTime = field.equals("epoch") && isTimestampDifference(value);
    if (field.equals("epoch") && kind == Kind.INTERVAL && !isNumeric && !isElapsedTime) {
      // PostgreSQL rounds after each addition, in this order.
      return expandTemplate(
          DOUBLE,
          "(epoch_us(%1$s - date_trunc('day', %1$s)) / 1e6 + 31557600e0 * year(%1$s)"
              + " + 2592000e0 * month(%1$s) + 86400e0 * day(%1$s))",
          value);
    }
    Expression count =
        expandTemplate(
            BIGINT, getCountTemplate(field, kind == Kind.INTERVAL && !isElapsedTime), local, value);
    int scale =
        switch (field) {
          case "epoch", "second" -> 6;
          case "millisecond" -> 3;
          default -> 0;
        };
    Expression number = castResult(count, isNumeric ? SqlType.ofDecimal(18, 0) : DOUBLE);
    if (scale == 0) {
      return number;
    }
    return isNumeric
        ? context.format(
            "(%s * " + BigDecimal.ONE.movePointLeft(scale).toPlainString() + ")", number)
        : expandTemplate(DOUBLE, "(%s / 1e" + scale + ")", number);
  }

  /**
   * Returns the field as an integer, of the local value {@code %1$s} or the original {@code %2$s}.
   */
  private static String getCountTemplate(String field, boolean isInterval) {
    return switch (field) {
      // epoch_us counts 360 days in an interval's year, and PostgreSQL 365.25.
      case "epoch" ->
          isInterval ? "(epoch_us(%2$s) + year(%2$s) * 453600000000)" : "epoch_us(%2$s)";
      case "second", "millisecond" -> "microsecond(%1$s)";
      case "quarter" -> isInterval ? "(month(%1$s) // 3 + 1)" : "quarter(%1$s)";
      // DuckDB numbers 1 BC as the year 0.
      case "year", "isoyear" ->
          isInterval
              ? "year(%1$s)"
              : "(" + field + "(%1$s) - CAST(" + field + "(%1$s) < 1 AS BIGINT))";
      case "decade" -> isInterval ? "decade(%1$s)" : "floor(year(%1$s) / 10)";
      case "dow" -> "dayofweek(%1$s)";
      case "doy" -> "dayofyear(%1$s)";
      case "timezone" -> "((epoch_us(%1$s) - epoch_us(%2$s)) // 1000000)";
      case "timezone_hour" -> "((epoch_us(%1$s) - epoch_us(%2$s)) // 3600000000)";
      case "timezone_minute" -> "((epoch_us(%1$s) - epoch_us(%2$s)) // 60000000 %% 60)";
      default -> field + "(%1$s)";
    };
  }

  private static Expression translateTruncate(Call call) {
    Context context = call.context();
    String field = parseField(call);
    Expression value = resolveArgument(call, 1, TIMESTAMPTZ);
    boolean isInterval = value.getKind() == Kind.INTERVAL || value.getKind() == Kind.TIME;
    if (!hasField(Kind.INTERVAL, field) && (isInterval || !field.equals("week"))) {
      throw createFieldError(field, value);
    }
    if (isInterval) {
      return expandTemplate(
          INTERVAL, "date_trunc(%s, %s)", ofString(field), context.cast(value, INTERVAL));
    }
    boolean hasZone = call.arguments().size() == 3;
    if (!hasZone && value.getKind() != Kind.TIMESTAMPTZ && value.getKind() != Kind.DATE) {
      return truncateLocal(field, value);
    }
    ZoneConversion zone =
        hasZone
            ? ZoneConversion.fromArgument(call, 2)
            : ZoneConversion.fromZone(context, context.getTimeZone());
    Expression instant = context.cast(value, TIMESTAMPTZ);
    Expression local = zone.toLocal().apply(instant);
    Expression truncated = truncateLocal(field, local);
    // Below a day the offset is kept, which separates the two occurrences of a repeated hour.
    return TIME_FIELDS.contains(field) && !zone.isFixedOffset()
        ? expandTemplate(
            TIMESTAMPTZ,
            "(%s - to_microseconds(coalesce(epoch_us(%s) - epoch_us(%s), 0)))",
            instant,
            local,
            truncated)
        : zone.toInstant().apply(truncated);
  }

  /** Truncates to a multiple of {@code yearCount} years, counted from {@code firstYear}. */
  private static String createYearTemplate(int yearCount, int firstYear) {
    String period = "CAST(floor((year(%1$s) - " + firstYear + ") / " + yearCount + ") AS BIGINT)";
    return "coalesce(make_timestamp("
        + period
        + " * "
        + yearCount
        + " + "
        + firstYear
        + ", 1, 1, 0, 0, 0), %1$s)";
  }

  private static Expression truncateLocal(String field, Expression local) {
    return expandTemplate(
        TIMESTAMP,
        switch (field) {
          case "decade" -> createYearTemplate(10, 0);
          case "century" -> createYearTemplate(100, 1);
          case "millennium" -> createYearTemplate(1000, 1);
          default -> "date_trunc('" + field + "', %s)";
        },
        local);
  }

  static boolean isTimestampDifference(Expression interval) {
    return interval.getSql().startsWith("(CAST(") && interval.getSql().endsWith(" AS TIMESTAMP))");
  }
}
