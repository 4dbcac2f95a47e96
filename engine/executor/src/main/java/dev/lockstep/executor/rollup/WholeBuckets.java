package dev.lockstep.executor.rollup;

import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.executor.expression.TimeSteps;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Narrows a time range to the buckets that it selects entirely. */
final class WholeBuckets {
  private WholeBuckets() {}

  /**
   * One end of the range, moved inward to the boundary of a bucket.
   *
   * @param isMoved whether the original range has rows beyond it
   */
  record Bound(
      Expression predicate, boolean isMoved, ColumnRef time, long startMicros, long endMicros) {
    boolean isDisjointFrom(Bound other) {
      return time.equals(other.time)
          && Math.max(startMicros, other.startMicros) >= Math.min(endMicros, other.endMicros);
    }
  }

  /**
   * Returns the ends of {@code conjunct}, or none unless it is a range of a column that {@code
   * columns} has in buckets.
   */
  static List<Bound> listBounds(
      Expression conjunct, RollupColumns columns, TableSchema tableSchema) {
    Set<ColumnRef> references = TimeSteps.findSteps(conjunct).keySet();
    if (references.size() != 1) {
      return List.of();
    }
    ColumnRef time = Iterables.getOnlyElement(references);
    long stepMicros = columns.getStepMicros(time);
    if (stepMicros <= 1) {
      return List.of();
    }
    ScanFilters.Split split =
        ScanFilters.split(
            List.of(conjunct.remapColumns(_ -> 0)),
            List.of(tableSchema.getColumn(TableRows.getColumnId(time))));
    if (!split.residual().isEmpty() || !(split.filter() instanceof Filter.Range range)) {
      return List.of();
    }
    if (range.lower() == null && range.upper() == null) {
      return List.of(
          new Bound(conjunct, /* isMoved= */ false, time, Long.MIN_VALUE, Long.MAX_VALUE));
    }
    try {
      return roundInward(time, range, stepMicros);
    } catch (ArithmeticException _) {
      return List.of(); // An end is infinite.
    }
  }

  private static List<Bound> roundInward(ColumnRef time, Filter.Range range, long stepMicros) {
    List<Bound> bounds = new ArrayList<>();
    if (range.lower() != null) {
      long start = Math.addExact(range.lower().toLong(), range.lowerInclusive() ? 0 : 1);
      bounds.add(
          createBound(
              time, ">=", Math.multiplyExact(Math.ceilDiv(start, stepMicros), stepMicros), start));
    }
    if (range.upper() != null) {
      long end = Math.addExact(range.upper().toLong(), range.upperInclusive() ? 1 : 0);
      bounds.add(
          createBound(
              time, "<", Math.multiplyExact(Math.floorDiv(end, stepMicros), stepMicros), end));
    }
    return bounds;
  }

  private static Bound createBound(
      ColumnRef time, String operator, long roundedMicros, long originalMicros) {
    boolean isLower = operator.equals(">=");
    return new Bound(
        Expression.createPredicate(operator, time, new Constant(roundedMicros, time.type())),
        roundedMicros != originalMicros,
        time,
        isLower ? roundedMicros : Long.MIN_VALUE,
        isLower ? Long.MAX_VALUE : roundedMicros);
  }
}
