package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a comparison of a non-decreasing function of a time column, such as a cast or {@code
 * date_trunc}, into a range of that column. A binary search inverts the function, so none needs its
 * own inverse.
 */
final class MonotonicBounds {
  private static final long FIRST_DAY = LocalDate.of(1900, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(2200, 1, 1).toEpochDay();

  private MonotonicBounds() {}

  /** Returns the time column of which {@code expression} is such a function, if any. */
  static Optional<ColumnRef> findColumn(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression instanceof ColumnRef column && column.type().isTemporal()
          ? Optional.of(column)
          : Optional.empty();
    }
    int inputIndex =
        switch (call.name()) {
          case "cast" -> call.type().isTemporal() ? 0 : -1;
          case "year", "epoch", "epoch_us" -> 0;
          case "date_trunc", "datetrunc", "time_bucket", "timezone" -> 1;
          // Adding months maps several days to the last of a month, each with its own time of day.
          case "+", "-" ->
              call.arguments().getLast() instanceof Constant constant
                      && constant.value() instanceof Interval interval
                      && interval.months() == 0
                  ? 0
                  : -1;
          default -> -1;
        };
    boolean hasOneInput =
        inputIndex >= 0
            && inputIndex < call.arguments().size()
            && call.arguments().stream().filter(Constant.class::isInstance).count()
                == call.arguments().size() - 1;
    return hasOneInput ? findColumn(call.arguments().get(inputIndex)) : Optional.empty();
  }

  /**
   * Returns whether such a function is non-decreasing and not NULL for every input, even an
   * infinite one.
   */
  static boolean isTotal(Expression function) {
    return function instanceof Call call
        ? Set.of("cast", "date_trunc", "datetrunc", "time_bucket").contains(call.name())
            && call.arguments().size() <= 2
            && isTotal(call.arguments().getLast())
        : function.type().isTimestamp();
  }

  /** Returns a filter that holds wherever {@code function operator value} does. */
  static Filter createFilter(
      int columnId, ColumnRef column, Expression function, String operator, Object value) {
    try {
      Value lower =
          operator.startsWith("<")
              ? null
              : findThreshold(column, replaceZones(function, 1), value, operator.equals(">"));
      Value upper =
          operator.startsWith(">")
              ? null
              : findThreshold(column, replaceZones(function, -1), value, !operator.equals("<"));
      return new Filter.Range(columnId, lower, lower != null, upper, false);
    } catch (ArithmeticException | DateTimeException | UnsupportedPlanException _) {
      return Filter.all();
    }
  }

  /** Local time is not monotonic, but lies within one day of UTC. */
  private static Expression replaceZones(Expression expression, int dayCount) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> arguments =
        call.arguments().stream().map(argument -> replaceZones(argument, dayCount)).toList();
    Constant shift = new Constant(new Interval(0, dayCount, 0), ValueType.of(Kind.INTERVAL));
    return call.name().equals("timezone")
        ? new Call("+", List.of(arguments.getLast(), shift), call.type())
        : new Call(call.name(), arguments, call.type());
  }

  /** Returns the threshold for a function that rounds a timestamp down. It affects only speed. */
  private static long guessThreshold(
      ColumnRef column, Expression function, Object value, boolean mustExceed) {
    if (!(value instanceof Long time) || !function.type().isTemporal()) {
      return 0;
    }
    long micros = function.type().isTimestamp() ? time : time * EpochTimes.DAY_MICROS;
    long stepMicros = TimeSteps.findSteps(function).getOrDefault(column, 1L);
    return Math.ceilDiv(micros + (mustExceed ? 1 : 0), stepMicros) * stepMicros;
  }

  /** Returns the least input that reaches, or exceeds, {@code value}; null outside 1900 to 2200. */
  private static @Nullable Value findThreshold(
      ColumnRef column, Expression function, Object value, boolean mustExceed) {
    Evaluator evaluator = Evaluator.create(function.remapColumns(_ -> 0));
    Vector input = new Vector(Layout.LONGS);
    input.resize(1);
    Batch batch = new Batch(List.of(input), 1);
    long unitsPerDay = column.type().isTimestamp() ? EpochTimes.DAY_MICROS : 1;
    long low = FIRST_DAY * unitsPerDay;
    long high = LAST_DAY * unitsPerDay;
    long guess = guessThreshold(column, function, value, mustExceed);
    while (low < high) {
      // The first probes are the guess and its predecessor, which end the search if it is right.
      long probe = guess < high ? guess : guess - 1;
      long middle = probe >= low && probe < high ? probe : (low + high) >> 1;
      input.getLongs()[0] = middle;
      if (Ordering.compare(requireNonNull(evaluator.evaluate(batch).getValue(0)), value)
          >= (mustExceed ? 1 : 0)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low == FIRST_DAY * unitsPerDay || low == LAST_DAY * unitsPerDay
        ? null
        : Value.ofLong(low);
  }
}
