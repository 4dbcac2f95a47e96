package dev.lockstep.executor.expression;

import com.google.common.math.LongMath;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the widths of the time buckets, aligned to the epoch, within which an expression cannot
 * tell timestamps apart. For {@code hour(t + INTERVAL 30 MINUTE)}, that step is 30 minutes.
 */
public final class TimeSteps {

  /** Below this, in the year 2106, no rounding moves {@code epoch(t) / n} up to an integer. */
  private static final long END_MICROS = (1L << 32) * EpochTimes.SECOND_MICROS;

  private TimeSteps() {}

  /** Returns the step of each column of {@code expression}. It is 1 for all but timestamps. */
  public static SortedMap<ColumnRef, Long> findSteps(Expression expression) {
    SortedMap<ColumnRef, Long> steps = new TreeMap<>(Comparator.comparingInt(ColumnRef::index));
    collectSteps(expression, 1, steps);
    return steps;
  }

  /** {@code step} is the resolution at which the parent reads the value of {@code expression}. */
  private static void collectSteps(Expression expression, long step, Map<ColumnRef, Long> steps) {
    long resultStep = expression.type().isTimestamp() ? step : 1;
    if (expression instanceof ColumnRef column) {
      steps.merge(column, resultStep, LongMath::gcd);
    } else if (expression instanceof Call call) {
      if (call.name().equals("floor")
          && call.arguments().getFirst() instanceof Call quotient
          && quotient.name().equals("/")
          && quotient.arguments().getFirst() instanceof Call epoch
          && epoch.name().equals("epoch")
          && ScanFilters.removeCasts(epoch.arguments().getFirst()) instanceof ColumnRef column
          && findConstant(quotient, 1) instanceof Double seconds
          && seconds >= 1
          && seconds == seconds.intValue()) {
        collectSteps(column, seconds.intValue() * EpochTimes.SECOND_MICROS, steps);
      } else {
        long argumentStep = findArgumentStep(call, resultStep);
        call.arguments().forEach(argument -> collectSteps(argument, argumentStep, steps));
      }
    }
  }

  private static long findArgumentStep(Call call, long resultStep) {
    return switch (call.name()) {
      case "cast" -> call.type().kind() == ValueType.Kind.DATE ? EpochTimes.DAY_MICROS : resultStep;
      case "year",
          "quarter",
          "month",
          "week",
          "day",
          "dayofweek",
          "isodow",
          "dayname",
          "monthname" ->
          EpochTimes.DAY_MICROS;
      case "hour", "minute" -> EpochTimes.getUnitMicros(call.name());
      case "strftime" ->
          findConstant(call, 1) instanceof String format ? TextFormats.findStepMicros(format) : 1;
      case "date_trunc" ->
          findConstant(call, 0) instanceof String unit
              ? findCommonStep(
                  EpochTimes.DAY_MICROS, Interval.of(1, EpochTimes.normalizeUnit(unit)))
              : 1;
      case "time_bucket" ->
          findConstant(call, 0) instanceof Interval width
              ? findCommonStep(findOriginStep(call), width)
              : 1;
      case "+", "-" ->
          findConstant(call, call.arguments().size() - 1) instanceof Interval shift
              ? findCommonStep(resultStep, shift)
              : 1;
      case "timezone" ->
          findConstant(call, 0) instanceof String zone
              ? LongMath.gcd(resultStep, TimeZones.getStepMicros(zone))
              : 1;
      default -> 1;
    };
  }

  private static long findOriginStep(Call bucket) {
    if (bucket.arguments().size() == 2) {
      return EpochTimes.DAY_MICROS;
    }
    return bucket.getArgumentType(2).isTimestamp()
            && findConstant(bucket, 2) instanceof Long originMicros
        ? LongMath.gcd(EpochTimes.DAY_MICROS, Math.floorMod(originMicros, EpochTimes.DAY_MICROS))
        : 1;
  }

  private static long findCommonStep(long step, Interval interval) {
    return LongMath.gcd(
        LongMath.gcd(step, EpochTimes.DAY_MICROS),
        Math.floorMod(interval.micros(), EpochTimes.DAY_MICROS));
  }

  private static @Nullable Object findConstant(Call call, int index) {
    return call.arguments().get(index) instanceof Constant constant ? constant.value() : null;
  }

  /** Divides {@code times} by {@code step}. Returns false if one is before 1970 or too late. */
  static boolean computeBuckets(Vector times, int rowCount, long step, Vector buckets) {
    buckets.reset(Layout.LONGS, rowCount);
    buckets.addNulls(times);
    long[] values = times.getLongs();
    long[] output = buckets.getLongs();
    // Neighboring rows mostly share a bucket, which saves the divisions.
    for (int row = 0; row < rowCount; ) {
      boolean isInRange = values[row] >= 0 && values[row] < END_MICROS - step;
      if (!isInRange && !times.isNull(row)) {
        return false;
      }
      long bucket = isInRange ? values[row] / step : 0;
      long start = bucket * step;
      long end = start + step;
      do {
        output[row++] = bucket;
      } while (row < rowCount && values[row] >= start && values[row] < end);
    }
    return true;
  }

  /**
   * Returns the start of the bucket of {@code time}. Where steps do not hold, before 1970 and from
   * 2106 on, it is {@code time} itself.
   */
  public static Expression createBucket(Expression time, long step) {
    return new Call(
        "step_bucket", List.of(time, new Constant(step, ValueType.BIGINT)), time.type());
  }

  static Kernel createBucketKernel(Call call) {
    long step = call.getConstant(1, Long.class);
    return Kernel.mapLongs(
        micros -> micros >= 0 && micros < END_MICROS - step ? micros - micros % step : micros);
  }
}
