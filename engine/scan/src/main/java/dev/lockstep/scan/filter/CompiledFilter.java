package dev.lockstep.scan.filter;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Filter} in which adjacent conditions on one column are one sorted set of ranges.
 * Immutable.
 */
public sealed interface CompiledFilter permits ColumnFilter, Junction, KeyFilter, KeyList {
  /** Compiles {@code filter}, given the type of each column by its id. */
  static CompiledFilter compile(Filter filter, IntFunction<ColumnType> types) {
    return switch (filter) {
      case Filter.And(var operands) ->
          Junction.combine(true, Lists.transform(operands, operand -> compile(operand, types)));
      case Filter.Or(var operands) when areRangesOfOneColumn(operands) ->
          ColumnFilter.ofRanges(Lists.transform(operands, Filter.Range.class::cast), types);
      case Filter.Or(var operands) ->
          Junction.combine(false, KeyList.compileOperands(operands, types));
      case Filter.Range range -> ColumnFilter.ofRanges(List.of(range), types);
      case Filter.IsNull(int columnId) ->
          new ColumnFilter(columnId, types.apply(columnId), List.of(), true);
    };
  }

  private static boolean areRangesOfOneColumn(List<Filter> filters) {
    return !filters.isEmpty()
        && filters.getFirst() instanceof Filter.Range first
        && Iterables.all(
            filters,
            filter -> filter instanceof Filter.Range range && range.columnId() == first.columnId());
  }

  default CompiledFilter intersect(CompiledFilter other) {
    return Junction.combine(true, List.of(this, other));
  }

  /**
   * Returns the conjuncts that list the values of a column, or null. Equal lists give equal
   * results.
   */
  @Nullable CompiledFilter findLookup();

  /**
   * Returns values of which every matching row has one in a column, or null if it may have others.
   */
  default @Nullable List<Value> findValues(int columnId) {
    return switch (this) {
      case ColumnFilter filter ->
          filter.getColumnId() == columnId ? filter.findSingleValues() : null;
      case Junction junction -> junction.findOperandValues(columnId);
      case KeyList keys -> keys.getEnvelope().findValues(columnId);
      case KeyFilter _ -> null;
    };
  }

  long estimateHeapBytes();

  /** Returns false only if none of the {@code rows} matches. */
  boolean mayMatch(BoundsSource rows);

  /** Returns false only if no row matches both this filter and {@code other}. */
  default boolean mayOverlap(Filter other) {
    return switch (other) {
      case Filter.And(var operands) -> Iterables.all(operands, this::mayOverlap);
      case Filter.Or(var operands) -> Iterables.any(operands, this::mayOverlap);
      case Filter.Range range ->
          mayMatch(
              id ->
                  id == range.columnId()
                      ? ColumnBounds.of(range.lower(), range.upper(), false)
                      : null);
      case Filter.IsNull(int columnId) ->
          mayMatch(id -> id == columnId ? ColumnBounds.ONLY_NULLS : null);
    };
  }

  /** Returns true only if all of the {@code rows} match. */
  boolean mustMatch(BoundsSource rows);

  /** Adds the columns to {@code target} on which the bounds of {@code rows} do not decide. */
  void collectColumns(BoundsSource rows, Collection<ColumnRef> target);

  /** Loads the columns that it needs, and so may block. */
  default RowMatcher bindSegment(ScanContext context, Segment segment) {
    return bindSegment(context, segment, new HashMap<>());
  }

  /**
   * Like {@link #bindSegment(ScanContext, Segment)}. All operands share {@code loadedColumns},
   * because each would otherwise retain its own copy of a column that the cache has evicted.
   */
  RowMatcher bindSegment(
      ScanContext context, Segment segment, Map<ColumnRef, DecodedColumn> loadedColumns);
}
