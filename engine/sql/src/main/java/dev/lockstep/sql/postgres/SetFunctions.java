package dev.lockstep.sql.postgres;

import static java.util.stream.Collectors.joining;

import dev.lockstep.common.LockstepException;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.function.JsonRules;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.scope.Query;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Translates set-returning functions, in FROM and in a select list. */
public final class SetFunctions {
  private static final String UNNEST = "unnest(";
  private static final Pattern NAMES =
      Pattern.compile(
          "unnest|generate_(series|subscripts)|regexp_matches|\\w+_to_table|jsonb?_(array_elements(_text)?|object_keys)");

  /** The elements of DuckDB's function {@code list}, each converted by {@code mapper}. */
  private record Series(Expression list, UnaryOperator<Expression> mapper) {
    Expression mapElement(String sql) {
      return mapper.apply(Expression.of(sql, () -> list.getType().getElementType()));
    }
  }

  private SetFunctions() {}

  public static boolean isSetReturning(String name) {
    return NAMES.matcher(name).matches();
  }

  static Expression translateSeries(Call call) {
    Series series = createSeries(call);
    return series.mapElement(UNNEST + series.list() + ")");
  }

  /** Returns the query that a function in FROM stands for. Any scalar function gives one row. */
  public static Query translateSource(Call call, String columnName, boolean hasOrdinality) {
    String suffix =
        hasOrdinality
            ? " WITH ORDINALITY AS series(series_value, series_index)"
            : " AS series(series_value)";
    List<Expression> columns = new ArrayList<>();
    String from = "";
    if (call.name().equals("generate_series")) {
      Series series = createSeries(call);
      columns.add(series.mapElement("series_value").withLabel(columnName));
      from = " FROM " + series.list() + suffix;
    } else if (call.name().equals("unnest") && call.arguments().size() > 1) {
      call.arguments().forEach(array -> RowValues.checkColumn(call.context(), array));
      call.arguments()
          .forEach(array -> columns.add(call.render("unnest", array).withLabel("unnest")));
    } else if (call.name().matches("jsonb?_each(_text)?")) {
      columns.add(JsonRules.unnestKeys(call).withLabel("key"));
      columns.add(JsonRules.unnestValues(call, "OBJECT").withLabel("value"));
    } else {
      Expression value = Calls.translateCall(call);
      checkScalar(call.name(), value);
      RowValues.checkColumn(call.context(), value);
      String label = call.name().contains("_array_elements") ? "value" : columnName;
      if (hasOrdinality && value.getSql().startsWith(UNNEST)) {
        from = " FROM " + value + suffix;
        value = Expression.of("series_value", value::getType);
      }
      columns.add(value.withLabel(label));
    }
    if (hasOrdinality) {
      if (from.isEmpty()) {
        throw DialectException.createUnsupported(
            "WITH ORDINALITY on this call of " + call.name(), "use row_number() OVER ()");
      }
      columns.add(Expression.of("series_index", SqlType.BIGINT).withLabel("ordinality"));
    }
    // The caller names the columns, since an alias here would hide an argument with its name.
    String sql = columns.stream().map(Expression::getSql).collect(joining(", ", "SELECT ", from));
    return new Query(_ -> sql, () -> columns, false);
  }

  /** DuckDB's own message would advise calling a table function in FROM, where it already is. */
  private static void checkScalar(String name, Expression value) {
    try {
      value.getType();
    } catch (LockstepException e) {
      throw e.getMessage().contains("is a table function")
          ? new DialectException("42883", "table function " + name + " is not allowed")
          : e;
    }
  }

  private static Series createSeries(Call call) {
    Context context = call.context();
    if (call.arguments().size() < 2) {
      return new Series(call.render(), UnaryOperator.identity());
    }
    if (call.arguments().stream()
        .anyMatch(
            argument ->
                argument.getType().isDateOrTimestamp() || argument.getKind() == Kind.INTERVAL)) {
      return createTimeSeries(call);
    }
    SqlType commonType = Coercions.findCommonType(call.arguments());
    SqlType type =
        commonType.kind() == Kind.TEXT || commonType.kind() == Kind.SMALLINT
            ? SqlType.INTEGER
            : commonType;
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(argument -> Coercions.coerceValue(context, argument, type));
    if (arguments.size() > 2) {
      arguments.set(2, checkStep(context, arguments.get(2)));
    }
    if (type.kind() != Kind.NUMERIC) {
      return new Series(
          call.render(call.name(), arguments),
          element -> type.isInteger() ? context.cast(element, type) : element);
    }
    Expression start = arguments.getFirst();
    Expression step = arguments.size() > 2 ? arguments.get(2) : Expression.ofInteger(1);
    Expression stepCount =
        context.applyOperator("/", context.applyOperator("-", arguments.get(1), start), step);
    return new Series(
        context.format(
            SqlType.BIGINT.toArrayType(),
            "generate_series(0, %s)",
            context.cast(context.callFunction("floor", stepCount), SqlType.BIGINT)),
        index -> context.applyOperator("+", start, context.applyOperator("*", index, step)));
  }

  /** DuckDB returns no rows for a step of zero. */
  private static Expression checkStep(Context context, Expression step) {
    return step.isUnboundParameter()
            || step.findConstant().filter(text -> text.matches(".*[1-9].*")).isPresent()
        ? step
        : context.format(
            step.getType(),
            "CASE WHEN %1$s = %1$s * 0 THEN error('22023: step size cannot equal zero') ELSE %1$s END",
            step);
  }

  private static Series createTimeSeries(Call call) {
    Context context = call.context();
    SqlType type =
        Coercions.findCommonType(call.arguments().subList(0, 2)).kind() == Kind.TIMESTAMP
            ? SqlType.TIMESTAMP
            : SqlType.TIMESTAMPTZ;
    Expression start = context.cast(call.getArgument(0), type);
    Expression stop = context.cast(call.getArgument(1), type);
    Expression step =
        checkStep(context, context.resolveUnknown(call.getArgument(2), SqlType.INTERVAL));
    Optional<IntervalValue> interval = context.findInterval(step);
    if (type.kind() == Kind.TIMESTAMP
        || (context.isUtc() && interval.filter(IntervalValue::hasMonthsAndOtherField).isEmpty())
        || step.isUnboundParameter()
        || interval.filter(IntervalValue::hasFixedLength).isPresent()) {
      return new Series(call.render(call.name(), start, stop, step), UnaryOperator.identity());
    }
    if (!context.isUtc() && interval.filter(value -> value.microseconds() == 0).isEmpty()) {
      throw DialectException.createUnsupported(
          "generate_series outside UTC with a step that is computed, or has both days and hours,",
          "write a constant step such as '1 day' or '36 hours'");
    }
    ZoneId zone = context.getTimeZone();
    return new Series(
        call.render(
            call.name(),
            context.toLocal(start, zone),
            zone.getRules().isFixedOffset()
                ? context.toLocal(stop, zone)
                : checkLocalStop(context, start, stop),
            step),
        local -> {
          // After a skipped local time, PostgreSQL continues from the shifted one.
          Expression instant = context.toInstant(local, zone);
          return context.format(
              SqlType.TIMESTAMPTZ,
              Templates.failIf(
                  "%s <> %s",
                  "0A000: a series through a local time that the zone skips is not supported; generate values of type timestamp",
                  "%s"),
              context.toLocal(instant, zone),
              local,
              instant);
        });
  }

  /**
   * Returns the local time of {@code stop}. A repeated local time converts back to its later
   * instant, so this fails if a bound is the earlier one and an element can be in the same hour.
   */
  private static Expression checkLocalStop(Context context, Expression start, Expression stop) {
    ZoneId zone = context.getTimeZone();
    Expression localStart = context.toLocal(start, zone);
    Expression localStop = context.toLocal(stop, zone);
    return context.format(
        SqlType.TIMESTAMP,
        Templates.failIf(
            "%1$s <> %2$s OR (%3$s <> %4$s AND abs(epoch(CAST(%5$s AS TIME)) - epoch(CAST(%6$s AS TIME))) NOT BETWEEN 3600 AND 82800)",
            "0A000: a series of days with a bound in the hour that the zone repeats is not supported; generate values of type timestamp",
            "%6$s"),
        context.toInstant(localStart, zone),
        start,
        context.toInstant(localStop, zone),
        stop,
        localStart,
        localStop);
  }
}
