package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.expression.Expression.Call;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;

/** Functions that truncate, compare, construct and format times. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void register(Functions functions) {
    functions.add("date_trunc datetrunc", call -> createBucket(call, getUnit(call)));
    functions.add("time_bucket", call -> createBucket(call, call.getConstant(0, Interval.class)));
    functions.add("date_diff datediff", TimeFunctions::createDifference);
    functions.add("timezone", TimeZones::createKernel);
    functions.add(
        "to_timestamp",
        _ -> Kernel.mapRows(values -> EpochTimes.checkMicros(convertSeconds((Double) values[0]))));
    functions.add(
        "to_seconds",
        _ -> Kernel.mapRows(values -> new Interval(0, 0, convertSeconds((Double) values[0]))));
    for (String unit :
        List.of("year", "quarter", "month", "week", "day", "hour", "minute", "microsecond")) {
      functions.add(
          "to_" + unit + "s", _ -> Kernel.mapRows(values -> Interval.of((Long) values[0], unit)));
    }
    functions.add(
        "make_timestamp",
        call -> {
          call.checkSignature(call.arguments().size() == 1);
          return Kernel.mapLongs(EpochTimes::checkMicros);
        });
    functions.add(
        "make_date",
        call -> {
          call.checkSignature(call.arguments().size() == 3);
          return Kernel.mapRows(TimeFunctions::createDate);
        });
    functions.add("strftime", call -> createFormatter(call, call.getConstant(1, String.class)));
    functions.add("strptime", TimeFunctions::createParser);
    functions.add("dayname", call -> createFormatter(call, "%A"));
    functions.add("monthname", call -> createFormatter(call, "%B"));
  }

  private static Interval getUnit(Call call) {
    return Interval.of(1, EpochTimes.normalizeUnit(call.getConstant(0, String.class)));
  }

  private static Kernel createBucket(Call call, Interval width) {
    ValueType source = call.getArgumentType(1);
    call.checkSignature(source.isTemporal());
    long resultUnitMicros = call.type().isTimestamp() ? 1 : EpochTimes.DAY_MICROS;
    LongUnaryOperator converter = EpochTimes.getConverter(call, 1);
    if (width.months() > 0 && width.days() == 0 && width.micros() == 0) {
      call.checkSignature(call.arguments().size() == 2);
      return Kernel.mapLongs(
              converter.andThen(
                  micros ->
                      EpochTimes.fromMonthIndex(
                              Math.floorDiv(EpochTimes.toMonthIndex(micros), width.months())
                                  * width.months())
                          / resultUnitMicros))
          .skipInputs(1);
    }
    long widthMicros = width.toMicros();
    checkSupported(
        widthMicros > 0
            && widthMicros % resultUnitMicros == 0
            && (width.days() == 0 || width.micros() == 0),
        "bucket width");
    long originMicros =
        call.arguments().size() == 2
            ? EpochTimes.MONDAY_MICROS
            : EpochTimes.getConverter(call, 2).applyAsLong(call.getConstant(2, Long.class));
    boolean isTimestamp = source.isTimestamp();
    return (inputs, result, rowCount) -> {
      long[] values = inputs[1].getLongs();
      long[] output = result.getLongs();
      // Neighboring rows mostly share a bucket, which saves the divisions.
      long start = 0;
      long end = 0;
      long bucket = 0;
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          long micros = isTimestamp ? values[i] : EpochTimes.toMicros(values[i]);
          if (micros < start || micros >= end) {
            start =
                EpochTimes.checkMicros(
                    EpochTimes.checkMicros(micros)
                        - Math.floorMod(micros - originMicros, widthMicros));
            end = Math.addExact(start, widthMicros);
            bucket = resultUnitMicros == 1 ? start : start / EpochTimes.DAY_MICROS;
          }
          output[i] = bucket;
        }
      }
    };
  }

  /** Counts the boundaries of a unit between two times. */
  private static Kernel createDifference(Call call) {
    Interval unit = getUnit(call);
    // Weeks are the exception: DuckDB counts periods of seven days.
    int divisor = Math.max(1, unit.days());
    LongUnaryOperator toIndex =
        EpochTimes.getConverter(call, 1)
            .andThen(
                micros ->
                    unit.months() > 0
                        ? Math.floorDiv(EpochTimes.toMonthIndex(micros), unit.months())
                        : Math.floorDiv(micros, unit.toMicros() / divisor));
    return Kernel.combineLongs(
            (start, end) -> (toIndex.applyAsLong(end) - toIndex.applyAsLong(start)) / divisor)
        .skipInputs(1);
  }

  private static long convertSeconds(double seconds) {
    double micros = Math.rint(seconds * EpochTimes.SECOND_MICROS);
    checkSupported(Math.abs(micros) < EpochTimes.MAX_MICROS, "number of seconds out of range");
    return (long) micros;
  }

  private static long createDate(Object[] fields) {
    LocalDate date =
        LocalDate.of(
            Math.toIntExact((Long) fields[0]),
            Math.toIntExact((Long) fields[1]),
            Math.toIntExact((Long) fields[2]));
    return EpochTimes.toEpochDay(EpochTimes.toMicros(date.toEpochDay()));
  }

  /** Supports the ISO formats, in which BI tools write their time ranges. */
  private static Kernel createParser(Call call) {
    String format = call.getConstant(1, String.class);
    checkSupported(format.matches("%Y-%m-%d([ T]%H:%M(:%S(\\.%f)?)?)?"), "strptime format");
    Pattern pattern =
        Pattern.compile(
            format
                .replace("%Y", "\\d{4}")
                .replace(".%f", "\\.\\d{6}")
                .replaceAll("%.", "[0-9]{2}"));
    Function<String, Object> parser = TextParsers.getParser(call.type());
    return MemoizingKernel.create(
        call,
        values -> {
          checkSupported(
              pattern.matcher((String) values[0]).matches(), "strptime of irregular text");
          return parser.apply((String) values[0]);
        });
  }

  private static Kernel createFormatter(Call call, String format) {
    LongUnaryOperator converter = EpochTimes.getConverter(call, 0);
    var _ = TextFormats.applyFormat(format, 0);
    long stepMicros = TextFormats.findStepMicros(format);
    return (inputs, result, rowCount) -> {
      Map<Long, String> textsByStep = new HashMap<>();
      for (int i = 0; i < rowCount; i++) {
        if (!result.isNull(i)) {
          long micros = converter.applyAsLong(inputs[0].getLongs()[i]);
          result.getObjects()[i] =
              textsByStep.computeIfAbsent(
                  Math.floorDiv(micros, stepMicros), _ -> TextFormats.applyFormat(format, micros));
        }
      }
    };
  }
}
