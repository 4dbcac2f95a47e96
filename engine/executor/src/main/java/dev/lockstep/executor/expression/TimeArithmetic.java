package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.util.function.LongUnaryOperator;

/** The arithmetic operators on dates, timestamps and intervals. */
final class TimeArithmetic {
  private TimeArithmetic() {}

  static Kernel createKernel(Call call) {
    call.checkSignature(call.arguments().size() == 2);
    ValueType left = call.getArgumentType(0);
    ValueType right = call.getArgumentType(1);
    if (call.name().equals("*")) {
      int factorIndex = left.kind() == Kind.INTERVAL ? 1 : 0;
      call.checkSignature(call.getArgumentType(factorIndex).kind() == Kind.BIGINT);
      return Kernel.mapRows(
          values -> ((Interval) values[1 - factorIndex]).multiply((Long) values[factorIndex]));
    }
    call.checkSignature(call.name().equals("+") || call.name().equals("-"));
    int sign = call.name().equals("+") ? 1 : -1;
    if (left.isTimestamp() && right.isTimestamp()) {
      return Kernel.mapRows(values -> subtractTimestamps((Long) values[0], (Long) values[1], left));
    }
    if (left.kind() == Kind.INTERVAL && right.kind() == Kind.INTERVAL) {
      return Kernel.mapRows(
          values -> ((Interval) values[0]).add(((Interval) values[1]).multiply(sign)));
    }
    if (left.kind() != Kind.INTERVAL && right.kind() != Kind.INTERVAL) {
      call.checkSignature(left.kind() == Kind.DATE || right.kind() == Kind.DATE);
      return Kernel.combineLongs(
          (first, second) -> checkDayCount(checkDayCount(first) + sign * checkDayCount(second)));
    }
    int timeIndex = left.isTemporal() ? 0 : 1;
    LongUnaryOperator converter = EpochTimes.getConverter(call, timeIndex);
    boolean hasZone = call.type().kind() == Kind.TIMESTAMPTZ;
    return Kernel.mapRows(
        values -> {
          Interval interval = ((Interval) values[1 - timeIndex]).multiply(sign);
          // With a zone, DuckDB applies the fields in an order that depends on their signs.
          checkSupported(
              !hasZone
                  || interval.months() == 0
                  || (interval.days() == 0 && interval.micros() == 0),
              "interval with months and days");
          return EpochTimes.addInterval(converter.applyAsLong((Long) values[timeIndex]), interval);
        });
  }

  private static long checkDayCount(long dayCount) {
    return EpochTimes.toEpochDay(EpochTimes.toMicros(dayCount));
  }

  private static Interval subtractTimestamps(long end, long start, ValueType type) {
    long micros = EpochTimes.checkMicros(end) - EpochTimes.checkMicros(start);
    // With a zone, DuckDB counts the days in whole milliseconds.
    checkSupported(
        type.kind() == Kind.TIMESTAMP
            || Math.abs(micros % EpochTimes.DAY_MICROS) <= EpochTimes.DAY_MICROS - 1_000,
        "difference of nearly whole days");
    return new Interval(0, (int) (micros / EpochTimes.DAY_MICROS), micros % EpochTimes.DAY_MICROS);
  }
}
