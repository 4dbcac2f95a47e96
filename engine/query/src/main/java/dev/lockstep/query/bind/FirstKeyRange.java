package dev.lockstep.query.bind;

import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;

/**
 * The values of an order hint's column up to {@code threshold}, which is that of the request's row
 * number {@link #ROW_COUNT} in that order. Unlike a stored bound, it depends on no other row.
 */
record FirstKeyRange(ScanRequest.OrderHint hint, Value threshold) {
  /** Enough for most limits. */
  private static final int ROW_COUNT = 1_024;

  /** Returns empty if {@code request} has no order hint, or too few rows. */
  static Optional<FirstKeyRange> findRange(
      ScanRequest request, Function<ScanRequest, Scan> scanner) {
    ScanRequest.OrderHint hint = request.orderHint();
    if (hint == null) {
      return Optional.empty();
    }
    List<Column> keyColumns =
        request.columns().stream().filter(column -> column.id() == hint.columnId()).toList();
    Comparator<Value> lastFirst =
        hint.descending() ? Comparator.naturalOrder() : Comparator.reverseOrder();
    PriorityQueue<Value> firstKeys = new PriorityQueue<>(lastFirst);
    try (Scan scan =
        scanner.apply(
            new ScanRequest(
                request.table(), keyColumns, request.filter(), hint, request.entries()))) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          Object key = batch.getVector(0).getValue(row);
          if (key != null) {
            firstKeys.add(ScanFilters.toValue(key));
          }
          if (firstKeys.size() > ROW_COUNT) {
            firstKeys.remove();
          }
        }
        if (firstKeys.size() == ROW_COUNT) {
          scan.narrow(createRange(hint, firstKeys.element(), hint.descending(), false));
        }
      }
    }
    return firstKeys.size() < ROW_COUNT
        ? Optional.empty()
        : Optional.of(new FirstKeyRange(hint, firstKeys.element()));
  }

  Filter toFilter() {
    return createRange(hint, threshold, hint.descending(), true);
  }

  Filter toComplementFilter() {
    return Filter.or(
        List.of(
            createRange(hint, threshold, !hint.descending(), false),
            new Filter.IsNull(hint.columnId())));
  }

  private static Filter createRange(
      ScanRequest.OrderHint hint, Value bound, boolean isLowerBound, boolean isInclusive) {
    return isLowerBound
        ? new Filter.Range(hint.columnId(), bound, isInclusive, null, false)
        : new Filter.Range(hint.columnId(), null, false, bound, isInclusive);
  }
}
