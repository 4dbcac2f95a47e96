package dev.lockstep.format.filter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Proves from bounds that rows satisfy a filter. A result of false proves nothing. */
final class FilterProofs {
  private FilterProofs() {}

  /** Returns true only if a row of the non-empty set with {@code bounds} satisfies the filter. */
  static boolean mustMatchAnyRow(Filter filter, Bounds bounds) {
    return switch (filter) {
      case Filter.And(var operands) -> {
        // Two operands that each hold for some row may hold for different rows.
        List<Filter> partial =
            operands.stream().filter(operand -> !mustMatchAllRows(operand, bounds)).toList();
        yield partial.isEmpty()
            || (partial.size() == 1 && mustMatchAnyRow(partial.getFirst(), bounds));
      }
      case Filter.Or(var operands) ->
          operands.stream().anyMatch(operand -> mustMatchAnyRow(operand, bounds));
      case Filter.Range range -> containsListedValue(range, bounds) || containsAll(range, bounds);
      case Filter.IsNull _ -> mustMatchAllRows(filter, bounds);
    };
  }

  static boolean mustMatchAllRows(Filter filter, Bounds bounds) {
    return switch (filter) {
      case Filter.And(var operands) ->
          operands.stream().allMatch(operand -> mustMatchAllRows(operand, bounds));
      case Filter.Or(var operands) ->
          operands.stream().anyMatch(operand -> mustMatchAllRows(operand, bounds));
      case Filter.Range range -> containsAll(range, bounds);
      case Filter.IsNull(int columnId) -> {
        ColumnBounds column = bounds.findColumn(columnId);
        yield column != null && column.onlyNulls();
      }
    };
  }

  private static boolean containsListedValue(Filter.Range range, Bounds bounds) {
    ColumnBounds column = bounds.findColumn(range.columnId());
    return column != null && column.values().stream().anyMatch(value -> contains(range, value));
  }

  private static boolean containsAll(Filter.Range range, Bounds bounds) {
    ColumnBounds column = bounds.findColumn(range.columnId());
    return column != null
        && !column.hasNulls()
        && contains(range, column.min())
        && contains(range, column.max());
  }

  private static boolean contains(Filter.Range range, @Nullable Value value) {
    return value != null && range.intersects(value, value);
  }
}
