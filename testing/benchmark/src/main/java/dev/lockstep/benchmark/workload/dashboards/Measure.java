package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Cell;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** An aggregate function. As in SQL, all but the counts are NULL for no rows. */
@FunctionalInterface
interface Measure {
  Measure COUNT = facts -> mapCells(facts, cell -> cell.totals().count()).sum();

  /** The number of rows with an amount of at least 75. */
  Measure LARGE_COUNT = facts -> mapCells(facts, Cell::largeCount).sum();

  Measure REVENUE = requireRows(facts -> SalesSchema.toDecimal(sumCents(facts)));
  Measure WEIGHT = requireRows(facts -> SalesSchema.toWeight(sumCents(facts)));
  Measure MAX_AMOUNT =
      requireRows(
          facts -> SalesSchema.toDecimal(mapCells(facts, Cell::maxAmount).max().orElseThrow()));
  Measure MAX_TIME =
      requireRows(facts -> Timeline.toDateTime(mapCells(facts, Cell::maxTime).max().orElseThrow()));
  Measure MEAN_AMOUNT = REVENUE.divideBy(COUNT);

  Object computeValue(List<Fact> facts);

  static Measure countDistinct(Attribute attribute) {
    return facts ->
        facts.stream().filter(attribute.isNotNull()).map(attribute::getValue).distinct().count();
  }

  /** Returns {@code sum(attribute)}. */
  static Measure sumValues(Attribute attribute) {
    return COUNT.weightBy(attribute);
  }

  /** Multiplies each row's contribution to this sum by {@code factor}. */
  default Measure weightBy(Attribute factor) {
    return requireRows(
            facts ->
                facts.stream()
                    .map(
                        fact ->
                            Rows.toDecimal(computeValue(List.of(fact)))
                                .multiply(Rows.toDecimal(factor.getValue(fact))))
                    .reduce(BigDecimal.ZERO, BigDecimal::add))
        .filter(factor.isNotNull());
  }

  default Measure filter(Predicate<Fact> predicate) {
    return facts -> computeValue(facts.stream().filter(predicate).toList());
  }

  default Measure replaceNull(Object replacement) {
    return facts -> computeValue(facts) instanceof Number number ? number : replacement;
  }

  /** Applies {@code function} unless the value is NULL. */
  default Measure map(Function<BigDecimal, Object> function) {
    return facts ->
        computeValue(facts) instanceof Number number
            ? function.apply(Rows.toDecimal(number))
            : ResultTable.NULL;
  }

  /** Applies {@code function} unless either value is NULL. */
  default Measure combineWith(Measure other, BiFunction<BigDecimal, BigDecimal, Object> function) {
    return facts ->
        computeValue(facts) instanceof Number left
                && other.computeValue(facts) instanceof Number right
            ? function.apply(Rows.toDecimal(left), Rows.toDecimal(right))
            : ResultTable.NULL;
  }

  /** Returns a DOUBLE, or NULL if {@code divisor} is zero. */
  default Measure divideBy(Measure divisor) {
    return combineWith(
        divisor,
        (left, right) ->
            right.signum() == 0 ? ResultTable.NULL : left.doubleValue() / right.doubleValue());
  }

  default Measure toPercent() {
    return map(fraction -> 100 * fraction.doubleValue());
  }

  private static Measure requireRows(Measure measure) {
    return facts -> facts.isEmpty() ? ResultTable.NULL : measure.computeValue(facts);
  }

  private static long sumCents(List<Fact> facts) {
    return mapCells(facts, cell -> cell.totals().amount()).sum();
  }

  private static LongStream mapCells(List<Fact> facts, ToLongFunction<Cell> function) {
    return facts.stream().map(Fact::cell).mapToLong(function);
  }
}
