package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inclusive limits that a filter sets on a column of times. A limit also excludes NULL, so a
 * filter that may match NULL has none.
 */
record TimeRange(long min, long max) {
  static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Returns {@link #ALL} for {@code columnId} 0. */
  static TimeRange of(Filter filter, int columnId) {
    return switch (filter) {
      case Filter.And(List<Filter> operands) -> {
        TimeRange intersection = ALL;
        for (Filter operand : operands) {
          TimeRange range = of(operand, columnId);
          long min = Math.max(intersection.min, range.min);
          long max = Math.min(intersection.max, range.max);
          intersection = new TimeRange(min, max);
        }
        yield intersection;
      }
      case Filter.Or(List<Filter> operands) -> {
        TimeRange union = new TimeRange(Long.MAX_VALUE, Long.MIN_VALUE);
        for (int i = 0; i < operands.size() && !union.equals(ALL); i++) {
          TimeRange range = of(operands.get(i), columnId);
          union = new TimeRange(Math.min(union.min, range.min), Math.max(union.max, range.max));
        }
        yield union;
      }
      case Filter.Range range ->
          range.columnId() == columnId
              ? new TimeRange(
                  decodeLimit(range.lower(), Long.MIN_VALUE),
                  decodeLimit(range.upper(), Long.MAX_VALUE))
              : ALL;
      case Filter.IsNull _ -> ALL;
    };
  }

  private static long decodeLimit(@Nullable Value limit, long unbounded) {
    return limit == null
            || (limit.getLength() > Long.BYTES && limit.toUnscaled().bitLength() >= Long.SIZE)
        ? unbounded
        : limit.toLong();
  }
}
