package dev.lockstep.format.filter;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of rows, given by comparisons of encoded values. It has no negation, so replacing any part
 * with {@link #all} gives a superset. A scan's filter is such a superset of its SQL condition,
 * whereas that of a {@link RowPredicate} is exact.
 */
public sealed interface Filter {
  /** Rows that satisfy every operand. */
  record And(List<Filter> operands) implements Filter {
    public And {
      operands = List.copyOf(operands);
    }
  }

  /** Rows that satisfy any operand. */
  record Or(List<Filter> operands) implements Filter {
    public Or {
      operands = operands instanceof ValueList ? operands : List.copyOf(operands);
    }
  }

  /** Rows whose value is not NULL and lies in the range. A null end is unbounded. */
  record Range(
      int columnId,
      @Nullable Value lower,
      boolean lowerInclusive,
      @Nullable Value upper,
      boolean upperInclusive)
      implements Filter {
    public boolean isSingleValue() {
      return lower != null && lower.equals(upper) && lowerInclusive && upperInclusive;
    }

    private boolean mayMatch(ColumnBounds column) {
      if (column.onlyNulls() || !intersects(column.min(), column.max())) {
        return false;
      }
      for (Value value : column.values()) {
        if (intersects(value, value)) {
          return true;
        }
      }
      return column.values().isEmpty();
    }

    boolean intersects(@Nullable Value min, @Nullable Value max) {
      return !endsBefore(min, true) && !startsAfter(max, true);
    }

    boolean intersects(Range other) {
      return !endsBefore(other.lower, other.lowerInclusive)
          && !startsAfter(other.upper, other.upperInclusive);
    }

    private boolean endsBefore(@Nullable Value start, boolean startInclusive) {
      return isBefore(upper, start, upperInclusive && startInclusive);
    }

    private boolean startsAfter(@Nullable Value end, boolean endInclusive) {
      return isBefore(end, lower, endInclusive && lowerInclusive);
    }

    private static boolean isBefore(
        @Nullable Value end, @Nullable Value start, boolean bothInclusive) {
      return end != null && start != null && end.compareTo(start) < (bothInclusive ? 0 : 1);
    }
  }

  /** Rows whose value is NULL. */
  record IsNull(int columnId) implements Filter {}

  static Filter all() {
    return new And(List.of());
  }

  static Filter none() {
    return new Or(List.of());
  }

  default boolean isAll() {
    return this instanceof And(var operands) && operands.isEmpty();
  }

  static Filter and(List<Filter> operands) {
    List<Filter> kept = new ArrayList<>(operands);
    kept.removeIf(Filter::isAll);
    return kept.size() == 1 ? kept.getFirst() : new And(kept);
  }

  static Filter or(List<Filter> operands) {
    for (Filter operand : operands) {
      if (operand.isAll()) {
        return operand;
      }
    }
    return operands.size() == 1 ? operands.getFirst() : new Or(operands);
  }

  static Filter equalTo(int columnId, Value value) {
    return new Range(columnId, value, true, value, true);
  }

  static Filter isNotNull(int columnId) {
    return new Range(columnId, null, false, null, false);
  }

  /** Returns the columns that this filter compares. */
  default Set<Integer> getColumnIds() {
    Set<Integer> columnIds = new HashSet<>();
    visitColumnIds(columnIds::add);
    return columnIds;
  }

  /** Visits the column of each comparison, so an id may repeat. */
  default void visitColumnIds(IntConsumer visitor) {
    switch (this) {
      case And(var operands) -> operands.forEach(operand -> operand.visitColumnIds(visitor));
      case Or(var operands) -> operands.forEach(operand -> operand.visitColumnIds(visitor));
      case Range range -> visitor.accept(range.columnId);
      case IsNull(int columnId) -> visitor.accept(columnId);
    }
  }

  /** Returns false only if no row within {@code bounds} satisfies this filter. */
  default boolean mayMatch(Bounds bounds) {
    return switch (this) {
      case And(var operands) -> {
        for (Filter operand : operands) {
          if (!operand.mayMatch(bounds)) {
            yield false;
          }
        }
        yield true;
      }
      case Or(var operands) -> operands.stream().anyMatch(operand -> operand.mayMatch(bounds));
      case Range range -> {
        ColumnBounds column = bounds.findColumn(range.columnId);
        yield column == null || range.mayMatch(column);
      }
      case IsNull(int columnId) -> {
        ColumnBounds column = bounds.findColumn(columnId);
        yield column == null || column.hasNulls();
      }
    };
  }

  /** Returns false only if no row satisfies both filters. */
  default boolean mayOverlap(Filter other) {
    return new FilterOverlap().mayOverlap(this, other);
  }

  /** Returns the number of comparisons and operators. */
  default long countTerms() {
    long termCount = 1;
    for (Filter operand : getOperands()) {
      termCount += operand.countTerms();
    }
    return termCount;
  }

  default long estimateHeapBytes() {
    long termBytes = 200;
    if (this instanceof Range range) {
      termBytes += range.lower == null ? 0 : range.lower.getLength();
      termBytes += range.upper == null ? 0 : range.upper.getLength();
    }
    for (Filter operand : getOperands()) {
      termBytes += operand.estimateHeapBytes();
    }
    return termBytes;
  }

  private List<Filter> getOperands() {
    return switch (this) {
      case And(var operands) -> operands;
      case Or(var operands) -> operands;
      case Range _, IsNull _ -> List.of();
    };
  }

  /** Returns exactly the other rows, including those for which a comparison is NULL. */
  default Filter negate() {
    return switch (this) {
      case And(var operands) -> or(operands.stream().map(Filter::negate).toList());
      case Or(var operands) -> and(operands.stream().map(Filter::negate).toList());
      case Range(int columnId, Value lower, boolean hasLower, Value upper, boolean hasUpper) ->
          or(
              List.of(
                  lower == null ? none() : new Range(columnId, null, false, lower, !hasLower),
                  upper == null ? none() : new Range(columnId, upper, !hasUpper, null, false),
                  new IsNull(columnId)));
      case IsNull(int columnId) -> isNotNull(columnId);
    };
  }

  /** Returns the weaker filter that constrains only {@code columnIds}. */
  default Filter restrictTo(Collection<Integer> columnIds) {
    return switch (this) {
      case And(var operands) ->
          and(operands.stream().map(operand -> operand.restrictTo(columnIds)).toList());
      case Or(var operands) ->
          or(operands.stream().map(operand -> operand.restrictTo(columnIds)).toList());
      case Range range -> columnIds.contains(range.columnId) ? this : all();
      case IsNull(int columnId) -> columnIds.contains(columnId) ? this : all();
    };
  }

  /** Returns bounds that cover every row that satisfies this filter. */
  default Bounds getEnvelope() {
    Map<Integer, ColumnBounds> columns = new HashMap<>();
    for (int columnId : getColumnIds()) {
      ColumnBounds envelope = findEnvelope(columnId);
      if (envelope != null) {
        columns.put(columnId, envelope);
      }
    }
    return new Bounds(columns);
  }

  /** Returns one column of {@link #getEnvelope}, or null if it is unbounded. */
  default @Nullable ColumnBounds findEnvelope(int columnId) {
    return switch (this) {
      case And(var operands) -> {
        ColumnBounds intersection = null;
        for (Filter operand : operands) {
          ColumnBounds part = operand.findEnvelope(columnId);
          intersection =
              part == null
                  ? intersection
                  : intersection == null ? part : intersection.intersect(part);
        }
        yield intersection;
      }
      case Or(var operands) ->
          ColumnBounds.unionAll(
              Lists.<Filter, @Nullable ColumnBounds>transform(
                  operands, operand -> operand.findEnvelope(columnId)));
      case Range range ->
          range.columnId == columnId ? ColumnBounds.of(range.lower, range.upper, false) : null;
      case IsNull isNull -> isNull.columnId == columnId ? ColumnBounds.ONLY_NULLS : null;
    };
  }
}
