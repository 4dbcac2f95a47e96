package dev.lockstep.format.filter;

import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One evaluation of {@link Filter#mayOverlap}. A long list of ranges is indexed, so two IN lists
 * cost O(n log n). Other large filters exhaust {@link #MAX_STEP_COUNT}, and then may overlap.
 */
final class FilterOverlap {
  private static final int MAX_STEP_COUNT = 4_000_000;
  private static final int MIN_INDEXED_OPERAND_COUNT = 32;

  /** Building an index costs about as much as this many scans of the operands. */
  private static final int MAX_SCAN_COUNT = 16;

  private final IdentityHashMap<Filter.Or, RangeIndex> indexes = new IdentityHashMap<>(0);
  private int stepCount;

  boolean mayOverlap(Filter first, Filter second) {
    if (stepCount == MAX_STEP_COUNT) {
      return true;
    }
    stepCount++;
    return switch (first) {
      case Filter.Or or when second instanceof Filter.Range range ->
          or.operands().size() < MIN_INDEXED_OPERAND_COUNT
              ? mayOverlapAny(or.operands(), range)
              : indexes.computeIfAbsent(or, RangeIndex::new).mayOverlapRange(range);
      case Filter.Or(var operands) -> mayOverlapAny(operands, second);
      case Filter _ when second instanceof Filter.Or -> mayOverlap(second, first);
      case Filter.And(var operands) ->
          operands.stream().allMatch(operand -> mayOverlap(second, operand));
      case Filter _ when second instanceof Filter.And -> mayOverlap(second, first);
      case Filter.Range range when second instanceof Filter.Range other ->
          range.columnId() != other.columnId() || range.intersects(other);
      case Filter.Range range -> !second.equals(new Filter.IsNull(range.columnId()));
      case Filter.IsNull(int columnId) ->
          !(second instanceof Filter.Range range && range.columnId() == columnId);
    };
  }

  private boolean mayOverlapAny(List<Filter> operands, Filter other) {
    for (Filter operand : operands) {
      if (mayOverlap(other, operand)) {
        return true;
      }
    }
    return false;
  }

  /** Returns empty if no value lies in {@code range}. */
  private static Optional<Range<Value>> toInterval(Filter.Range range) {
    Value lower = range.lower();
    Value upper = range.upper();
    BoundType lowerType = range.lowerInclusive() ? BoundType.CLOSED : BoundType.OPEN;
    BoundType upperType = range.upperInclusive() ? BoundType.CLOSED : BoundType.OPEN;
    if (lower == null) {
      return Optional.of(upper == null ? Range.all() : Range.upTo(upper, upperType));
    }
    if (upper == null) {
      return Optional.of(Range.downTo(lower, lowerType));
    }
    return range.intersects(range)
        ? Optional.of(Range.range(lower, lowerType, upper, upperType))
        : Optional.empty();
  }

  /** The operands of one disjunction. */
  private final class RangeIndex {
    private final Map<Integer, RangeSet<Value>> rangesByColumnId = new HashMap<>();
    private List<Filter> unindexedOperands;
    private long scanCount;

    RangeIndex(Filter.Or disjunction) {
      this.unindexedOperands = disjunction.operands();
    }

    boolean mayOverlapRange(Filter.Range range) {
      if (scanCount++ == MAX_SCAN_COUNT) {
        indexRanges();
      }
      for (Map.Entry<Integer, RangeSet<Value>> column : rangesByColumnId.entrySet()) {
        if (column.getKey() != range.columnId()
            || toInterval(range).filter(column.getValue()::intersects).isPresent()) {
          return true;
        }
      }
      return mayOverlapAny(unindexedOperands, range);
    }

    private void indexRanges() {
      List<Filter> otherOperands = new ArrayList<>();
      for (Filter operand : unindexedOperands) {
        if (operand instanceof Filter.Range range) {
          toInterval(range)
              .ifPresent(
                  rangesByColumnId.computeIfAbsent(range.columnId(), _ -> TreeRangeSet.create())
                      ::add);
        } else {
          otherOperands.add(operand);
        }
      }
      unindexedOperands = otherOperands;
    }
  }
}
