package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.base.Ascii;
import dev.lockstep.executor.expression.Expression.Call;
import java.time.LocalDate;
import java.util.function.LongUnaryOperator;

/** Calendar arithmetic on epoch microseconds. DuckDB handles the years outside 1 to 9999. */
final class EpochTimes {
  static final long SECOND_MICROS = 1_000_000;
  static final long DAY_MICROS = 86_400 * SECOND_MICROS;
  static final long MIN_MICROS = LocalDate.of(1, 1, 1).toEpochDay() * DAY_MICROS;
  static final long MAX_MICROS = LocalDate.of(10_000, 1, 1).toEpochDay() * DAY_MICROS - 1;

  /** The origin of weeks and of {@code time_bucket}. */
  static final long MONDAY_MICROS = LocalDate.of(2000, 1, 3).toEpochDay() * DAY_MICROS;

  private EpochTimes() {}

  static long checkMicros(long micros) {
    checkSupported(micros >= MIN_MICROS && micros <= MAX_MICROS, "year outside 1 to 9999");
    return micros;
  }

  static long toMicros(long epochDay) {
    return checkMicros(Math.multiplyExact(epochDay, DAY_MICROS));
  }

  static long toEpochDay(long micros) {
    return Math.floorDiv(checkMicros(micros), DAY_MICROS);
  }

  static LocalDate toDate(long micros) {
    return LocalDate.ofEpochDay(toEpochDay(micros));
  }

  /** Returns the conversion of a date or timestamp argument to checked microseconds. */
  static LongUnaryOperator getConverter(Call call, int argumentIndex) {
    ValueType type = call.getArgumentType(argumentIndex);
    call.checkSignature(type.isTemporal());
    return type.isTimestamp() ? EpochTimes::checkMicros : EpochTimes::toMicros;
  }

  /** Returns the singular, lower-case name of a unit. */
  static String normalizeUnit(String unit) {
    String name = Ascii.toLowerCase(unit);
    return name.endsWith("s") ? name.substring(0, name.length() - 1) : name;
  }

  static long getUnitMicros(String unit) {
    return switch (unit) {
      case "microsecond" -> 1;
      case "millisecond" -> 1_000;
      case "second" -> SECOND_MICROS;
      case "minute" -> 60 * SECOND_MICROS;
      case "hour" -> 3_600 * SECOND_MICROS;
      default -> throw new UnsupportedPlanException("time unit");
    };
  }

  /** Returns the months since January 2000. */
  static int toMonthIndex(long micros) {
    LocalDate date = toDate(micros);
    return (date.getYear() - 2000) * 12 + date.getMonthValue() - 1;
  }

  static long fromMonthIndex(int monthIndex) {
    return toMicros(LocalDate.of(2000, 1, 1).plusMonths(monthIndex).toEpochDay());
  }

  static long addInterval(long micros, Interval interval) {
    long epochDay =
        interval.months() == 0
            ? toEpochDay(micros)
            : toDate(micros).plusMonths(interval.months()).toEpochDay();
    long start = checkMicros(toMicros(epochDay) + Math.floorMod(micros, DAY_MICROS));
    return checkMicros(
        Math.addExact(start, new Interval(0, interval.days(), interval.micros()).toMicros()));
  }
}
