package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.DATE;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.INTERVAL;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.SqlType.TIME;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;
import static dev.lockstep.sql.postgres.function.Templates.castArgument;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Functions that construct, convert and format dates and times. */
final class DateTimeRules {
  /** The inverse of {@link #splitInterval}. */
  static final String MAKE_INTERVAL =
      "(to_months(CAST(%s AS INTEGER)) + to_days(CAST(%s AS INTEGER)) + to_microseconds(CAST(%s AS BIGINT)))";

  private static final String FIELD_RANGE_ERROR = "22008: date/time field value out of range";
  private static final String MAKE_DATE =
      failIf(
          "%1$s = 0", FIELD_RANGE_ERROR, "make_date(%1$s + CAST(%1$s < 0 AS INTEGER), %2$s, %3$s)");
  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
  private static final List<String> INTERVAL_UNITS =
      List.of("years", "months", "weeks", "days", "hours", "minutes", "seconds");

  private DateTimeRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule(
        "now transaction_timestamp current_timestamp", call -> getCurrentTime(call, TIMESTAMPTZ));
    rules.addRule("statement_timestamp", call -> call.context().getStatementTime());
    rules.addRule("current_date", call -> getCurrentTime(call, DATE));
    rules.addRule("localtimestamp", call -> getCurrentTime(call, TIMESTAMP));
    rules.addRule("localtime", call -> getCurrentTime(call, TIME));
    rules.addRule(
        "current_time",
        call ->
            call.context()
                .format(
                    "CAST(%s AS TIMETZ)",
                    call.context()
                        .callFunction(
                            "to_char",
                            getCurrentTime(call, TIMESTAMPTZ),
                            Expression.ofString("HH24:MI:SS.USOF"))));
    rules.addRefusal("clock_timestamp timeofday", "use statement_timestamp()");
    rules.addRule("justify_days justify_hours justify_interval", DateTimeRules::translateJustify);
    rules.addRule("to_number", NumberFormats::parseNumber);
    rules.addRule(
        "isfinite",
        call ->
            call.getArgument(0).getKind() == Kind.INTERVAL
                ? expandTemplate(BOOLEAN, "isfinite(epoch(%s))", call.getArgument(0))
                : call.render());
    rules.addRule("timezone", DateTimeRules::translateTimeZone);
    rules.addRule("age", DateTimeRules::translateAge);
    rules.addRule("date_bin", DateTimeRules::translateBin);
    rules.addTemplate("make_date", DATE, MAKE_DATE, INTEGER, INTEGER, INTEGER);
    rules.addTemplate(
        "make_time",
        TIME,
        failIf("%3$s > 60", FIELD_RANGE_ERROR, "make_time(%1$s, %2$s, %3$s)"),
        INTEGER,
        INTEGER,
        DOUBLE);
    rules.addRule("make_timestamp make_timestamptz", DateTimeRules::translateMakeTimestamp);
    rules.addRule("make_interval", DateTimeRules::translateMakeInterval);
    rules.addRule(
        "to_char",
        call ->
            call.getArgument(1).isNull()
                ? Templates.createNullResult(call, TEXT)
                : call.getArgumentType(0).isNumber()
                    ? NumberFormats.formatNumber(call)
                    : DateFormats.formatDateTime(call));
    rules.addRule("to_date", call -> castResult(DateFormats.parseTimestamp(call), DATE));
    rules.addRule("to_timestamp", DateTimeRules::translateToTimestamp);
  }

  /** Refuses an infinite {@code value}, for which DuckDB's functions return NULL. */
  static Expression requireFinite(Call call, Expression value) {
    if (!value.getType().isDateOrTimestamp()
        || value.findConstant().filter(text -> text.matches("\\s*\\d.*")).isPresent()) {
      return value;
    }
    return expandTemplate(
        value.getType(),
        failIf(
            "isinf(%1$s)",
            "0A000: " + call.name() + " of infinity is not supported; filter with isfinite",
            "%1$s"),
        value);
  }

  private static Expression getCurrentTime(Call call, SqlType type) {
    Expression now = Expression.of("now()", TIMESTAMPTZ);
    if (!call.arguments().isEmpty()) {
      now =
          expandTemplate(
              TIMESTAMPTZ, "make_timestamptz(round(epoch_us(now()), %s - 6))", call.getArgument(0));
    }
    return call.context().cast(now, type);
  }

  private static Expression translateTimeZone(Call call) {
    if (call.arguments().size() != 2) {
      return call.render();
    }
    Expression value = resolveArgument(call, 1, TIMESTAMPTZ);
    if (!value.getType().isDateOrTimestamp()) {
      throw DialectException.createUnsupported(
          "AT TIME ZONE on " + value.getType().getDisplayName(), "convert a timestamp");
    }
    ZoneConversion zone = ZoneConversion.fromArgument(call, 0);
    return value.getKind() == Kind.TIMESTAMP
        ? zone.toInstant().apply(value)
        : zone.toLocal().apply(call.context().cast(value, TIMESTAMPTZ));
  }

  /** Returns the months, the days and the microseconds of {@code interval}. */
  static List<Expression> splitInterval(Expression interval) {
    return Stream.of(
            "(year(%1$s) * 12 + month(%1$s))",
            "day(%s)", "(hour(%1$s) * 3600000000 + minute(%1$s) * 60000000 + microsecond(%1$s))")
        .map(field -> expandTemplate(SqlType.BIGINT, field, interval))
        .toList();
  }

  /** Sums the fields that carry, and splits that sum, which gives them one sign. */
  private static Expression translateJustify(Call call) {
    String microseconds =
        call.name().equals("justify_hours")
            ? "(%2$s * 86400000000 + %3$s)"
            : "((%1$s * 30 + %2$s) * 86400000000 + %3$s)";
    boolean carriesHours = !call.name().equals("justify_days");
    boolean carriesDays = !call.name().equals("justify_hours");
    String days = carriesHours ? microseconds + " // 86400000000" : "(%1$s * 30 + %2$s)";
    return expandTemplate(
        INTERVAL,
        MAKE_INTERVAL.formatted(
            carriesDays ? days + " // 30" : "%1$s",
            carriesDays ? days + " %% 30" : days,
            carriesHours ? microseconds + " %% 86400000000" : "%3$s"),
        splitInterval(resolveArgument(call, 0, INTERVAL)).toArray(Expression[]::new));
  }

  private static Expression translateAge(Call call) {
    List<Expression> values = new ArrayList<>(call.arguments());
    if (values.size() == 1) {
      values.addFirst(call.context().callFunction("current_date"));
    }
    return call.render(
            "age",
            call.context().unifyTypes(Templates.resolveBesideDates(call.context(), values)).stream()
                .map(value -> requireFinite(call, call.context().cast(value, TIMESTAMP)))
                .toList())
        .withType(INTERVAL);
  }

  private static Expression translateBin(Call call) {
    List<Kind> kinds = List.of(call.getArgument(1).getKind(), call.getArgument(2).getKind());
    SqlType type =
        kinds.contains(Kind.TIMESTAMP) && !kinds.contains(Kind.TIMESTAMPTZ)
            ? TIMESTAMP
            : TIMESTAMPTZ;
    Expression stride = resolveArgument(call, 0, INTERVAL);
    if (call.context().findInterval(stride).filter(interval -> interval.months() == 0).isEmpty()) {
      stride =
          expandTemplate(
              INTERVAL,
              failIf(
                  "year(%1$s) <> 0 OR month(%1$s) <> 0",
                  "0A000: timestamps cannot be binned into intervals containing months or years; use date_trunc",
                  "%1$s"),
              stride);
    }
    return expandTemplate(
        type,
        type.equals(TIMESTAMP)
            ? "time_bucket(%s, %s, %s)"
            : "CAST(time_bucket(%s, CAST(%s AS TIMESTAMP), CAST(%s AS TIMESTAMP)) AS TIMESTAMPTZ)",
        stride,
        castArgument(call, 1, type),
        requireFinite(call, castArgument(call, 2, type)));
  }

  private static Expression translateMakeTimestamp(Call call) {
    if (call.arguments().size() < 6) {
      return call.render();
    }
    Context context = call.context();
    Expression local =
        expandTemplate(
            TIMESTAMP,
            "(%s + %s)",
            context.callFunction(
                "make_date", call.arguments().subList(0, 3).toArray(Expression[]::new)),
            context.callFunction(
                "make_time", call.arguments().subList(3, 6).toArray(Expression[]::new)));
    if (call.name().equals("make_timestamp")) {
      return local;
    }
    return call.arguments().size() == 6
        ? context.cast(local, TIMESTAMPTZ)
        : ZoneConversion.fromArgument(call, 6).toInstant().apply(local);
  }

  private static Expression translateMakeInterval(Call call) {
    if (call.arguments().size() > INTERVAL_UNITS.size()) {
      throw call.createUndefinedError();
    }
    StringBuilder sum = new StringBuilder("(to_days(0)");
    for (int index = 0; index < call.arguments().size(); index++) {
      Expression argument = call.getArgument(index);
      int unitIndex =
          argument.isNamedArgument() ? INTERVAL_PARAMETERS.indexOf(argument.getLabel()) : index;
      if (unitIndex < 0) {
        throw call.createUndefinedError();
      }
      Expression count = argument.isNamedArgument() ? argument.getElements().getFirst() : argument;
      sum.append(
          " + to_%s(%s)"
              .formatted(
                  INTERVAL_UNITS.get(unitIndex),
                  call.context().resolveUnknown(count, unitIndex == 6 ? DOUBLE : INTEGER)));
    }
    return Expression.of(sum + ")", INTERVAL);
  }

  private static Expression translateToTimestamp(Call call) {
    if (call.arguments().size() != 1) {
      return call.context().cast(DateFormats.parseTimestamp(call), TIMESTAMPTZ);
    }
    SqlType type = call.getArgumentType(0);
    boolean isWhole =
        type.isNumber() && !type.isFloat() && !type.isUnscaled() && type.getScale() == 0;
    // PostgreSQL rounds to microseconds after it has subtracted its own epoch.
    return expandTemplate(
        TIMESTAMPTZ,
        isWhole
            ? "to_timestamp(%s)"
            : "(TIMESTAMPTZ '2000-01-01 00:00:00+00' + to_microseconds(CAST((%s - 946684800) * 1000000 AS BIGINT)))",
        castArgument(call, 0, DOUBLE));
  }
}
