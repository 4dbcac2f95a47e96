package dev.lockstep.differential.check;

import dev.lockstep.differential.engine.Outcome;
import dev.lockstep.differential.history.Query;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Decides whether a result is one of those that SQL allows for a query. */
final class ResultComparator {
  private static final double TOLERANCE = 1e-9;
  private static final int MAX_REPORTED_ROWS = 4;

  private final Query query;
  private final Outcome.Rows expected;
  private final List<Integer> exactColumns = new ArrayList<>();
  private final List<Integer> approximateColumns = new ArrayList<>();

  ResultComparator(Query query, Outcome.Rows expected) {
    this.query = query;
    this.expected = expected;
    for (int index = 0; index < expected.columns().size(); index++) {
      boolean isApproximate =
          expected.columns().get(index).name().startsWith(Query.APPROXIMATE_PREFIX);
      (isApproximate ? approximateColumns : exactColumns).add(index);
    }
  }

  /**
   * Compares the rows as multisets, and their sort keys as sequences. A LIMIT may choose among
   * ties, so its rows need only be among {@code unlimitedRows}.
   */
  Optional<Mismatch> findMismatch(Outcome.Rows actual, Supplier<List<List<Object>>> unlimitedRows) {
    if (!actual.columns().equals(expected.columns())) {
      return Optional.of(
          new Mismatch(
              Mismatch.Kind.COLUMNS,
              "expected " + expected.columns() + ", got " + actual.columns()));
    }
    List<List<Object>> extraRows = subtractRows(actual.rows(), expected.rows());
    if (actual.rows().size() != expected.rows().size()
        || (!extraRows.isEmpty()
            && (query.limitClause().isEmpty()
                || !subtractRows(actual.rows(), unlimitedRows.get()).isEmpty()))) {
      return Optional.of(
          new Mismatch(
              Mismatch.Kind.ROWS,
              "expected %d rows, got %d; missing %s; extra %s"
                  .formatted(
                      expected.rows().size(),
                      actual.rows().size(),
                      formatRows(subtractRows(expected.rows(), actual.rows())),
                      formatRows(extraRows))));
    }
    for (int index = 0; index < actual.rows().size(); index++) {
      List<Object> expectedKey = selectValues(expected.rows().get(index), query.sortColumns());
      List<Object> actualKey = selectValues(actual.rows().get(index), query.sortColumns());
      if (!actualKey.equals(expectedKey)) {
        return Optional.of(
            new Mismatch(
                Mismatch.Kind.ORDER,
                "expected sort key %s at row index %d, got %s"
                    .formatted(expectedKey, index, actualKey)));
      }
    }
    return Optional.empty();
  }

  /** Returns the multiset difference of {@code rows} and {@code removedRows}. */
  private List<List<Object>> subtractRows(List<List<Object>> rows, List<List<Object>> removedRows) {
    Map<List<Object>, List<List<Object>>> remaining = new LinkedHashMap<>();
    rows.forEach(
        row ->
            remaining
                .computeIfAbsent(selectValues(row, exactColumns), _ -> new ArrayList<>())
                .add(row));
    for (List<Object> removed : removedRows) {
      List<List<Object>> candidates =
          remaining.getOrDefault(selectValues(removed, exactColumns), new ArrayList<>());
      for (int index = candidates.size() - 1; index >= 0; index--) {
        List<Object> candidate = candidates.get(index);
        if (approximateColumns.stream()
            .allMatch(column -> isClose(candidate.get(column), removed.get(column)))) {
          candidates.remove(index);
          break;
        }
      }
    }
    return remaining.values().stream().flatMap(List::stream).toList();
  }

  // -0.0 equals 0.0 in SQL, so a group, a minimum or a join may return either.
  private List<Object> selectValues(List<Object> row, List<Integer> columns) {
    return columns.stream()
        .map(row::get)
        .map(value -> !query.returnsStoredValues() && value.equals(-0.0) ? (Object) 0.0 : value)
        .toList();
  }

  private static boolean isClose(Object first, Object second) {
    return first.equals(second)
        || (first instanceof Double left
            && second instanceof Double right
            && Math.abs(left - right) / Math.max(1, Math.abs(left)) <= TOLERANCE);
  }

  private static String formatRows(List<List<Object>> rows) {
    return rows.size() <= MAX_REPORTED_ROWS
        ? rows.toString()
        : rows.subList(0, MAX_REPORTED_ROWS)
            + " and "
            + (rows.size() - MAX_REPORTED_ROWS)
            + " more";
  }
}
