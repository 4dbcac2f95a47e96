package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.math.LongMath;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/** The functions into which DuckDB binds {@code extract} and {@code date_part}. */
final class DateParts {
  private static final long MINUTE_MICROS = 60 * EpochTimes.SECOND_MICROS;

  private DateParts() {}

  static void register(Functions functions) {
    addDatePart(functions, "year", LocalDate::getYear);
    addDatePart(functions, "quarter", date -> (date.getMonthValue() + 2) / 3);
    addDatePart(functions, "month", LocalDate::getMonthValue);
    addDatePart(functions, "day dayofmonth", LocalDate::getDayOfMonth);
    addDatePart(functions, "dayofyear", LocalDate::getDayOfYear);
    addDatePart(functions, "dayofweek weekday", date -> date.getDayOfWeek().getValue() % 7);
    addDatePart(functions, "isodow", date -> date.getDayOfWeek().getValue());
    addDatePart(functions, "week weekofyear", date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
    addDatePart(
        functions,
        "yearweek",
        date ->
            100L * date.get(IsoFields.WEEK_BASED_YEAR)
                + date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
    addDatePart(
        functions, "last_day", date -> date.withDayOfMonth(date.lengthOfMonth()).toEpochDay());
    addDatePart(functions, "isoyear", date -> date.get(IsoFields.WEEK_BASED_YEAR));
    addTimePart(
        functions,
        "hour",
        micros -> Math.floorMod(micros, EpochTimes.DAY_MICROS) / (60 * MINUTE_MICROS));
    addTimePart(
        functions, "minute", micros -> Math.floorMod(micros, 60 * MINUTE_MICROS) / MINUTE_MICROS);
    addTimePart(
        functions,
        "second",
        micros -> Math.floorMod(micros, MINUTE_MICROS) / EpochTimes.SECOND_MICROS);
    addTimePart(functions, "millisecond", micros -> Math.floorMod(micros, MINUTE_MICROS) / 1_000);
    addTimePart(functions, "microsecond", micros -> Math.floorMod(micros, MINUTE_MICROS));
    functions.add(
        "epoch_us",
        call ->
            call.getArgumentType(0).kind() == Kind.INTERVAL
                ? Kernel.mapRows(values -> ((Interval) values[0]).toMicros())
                : Kernel.mapLongs(EpochTimes.getConverter(call, 0)));
    functions.add(
        "normalized_interval", _ -> Kernel.mapRows(values -> ((Interval) values[0]).normalize()));
    functions.add("epoch", DateParts::createEpoch);
    functions.add("epoch_ms", DateParts::createEpochMillis);
  }

  private static void addDatePart(
      Functions functions, String names, ToLongFunction<LocalDate> part) {
    addTimePart(functions, names, micros -> part.applyAsLong(EpochTimes.toDate(micros)));
  }

  private static void addTimePart(Functions functions, String names, LongUnaryOperator part) {
    functions.add(
        names,
        call ->
            call.getArgumentType(0).kind() == Kind.INTERVAL
                ? createIntervalPart(call)
                : Kernel.mapLongs(EpochTimes.getConverter(call, 0).andThen(part)));
  }

  private static Kernel createIntervalPart(Call call) {
    ToLongFunction<Interval> part =
        switch (call.name()) {
          case "year" -> interval -> interval.months() / 12;
          case "month" -> interval -> interval.months() % 12;
          case "day" -> Interval::days;
          case "hour" -> interval -> interval.micros() / (60 * MINUTE_MICROS);
          case "minute" -> interval -> interval.micros() / MINUTE_MICROS % 60;
          case "second" -> interval -> interval.micros() % MINUTE_MICROS / EpochTimes.SECOND_MICROS;
          case "microsecond" -> interval -> interval.micros() % MINUTE_MICROS;
          default ->
              throw new UnsupportedPlanException("function " + call.name() + " of an INTERVAL");
        };
    return Kernel.mapRows(values -> part.applyAsLong((Interval) values[0]));
  }

  private static Kernel createEpoch(Call call) {
    if (call.getArgumentType(0).kind() == Kind.INTERVAL) {
      return Kernel.mapRows(
          values -> {
            Interval interval = (Interval) values[0];
            checkSupported(interval.months() == 0, "length of an interval with months");
            return interval.days() * 86_400.0
                + (double) interval.micros() / EpochTimes.SECOND_MICROS;
          });
    }
    LongUnaryOperator converter = EpochTimes.getConverter(call, 0);
    // With a zone, DuckDB rounds the milliseconds and the rest apart.
    boolean hasZone = call.getArgumentType(0).kind() == Kind.TIMESTAMPTZ;
    return (inputs, result, rowCount) -> {
      long[] values = inputs[0].getLongs();
      double[] output = result.getDoubles();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          long micros = converter.applyAsLong(values[i]);
          output[i] =
              hasZone
                  ? Math.floorDiv(micros, 1_000) / 1e3 + Math.floorMod(micros, 1_000) / 1e6
                  : micros / 1e6;
        }
      }
    };
  }

  private static Kernel createEpochMillis(Call call) {
    if (call.type().isTimestamp()) {
      return Kernel.mapLongs(millis -> EpochTimes.checkMicros(Math.multiplyExact(millis, 1_000)));
    }
    return Kernel.mapLongs(
        EpochTimes.getConverter(call, 0)
            .andThen(micros -> LongMath.divide(micros, 1_000, RoundingMode.HALF_UP)));
  }
}
