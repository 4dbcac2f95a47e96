package dev.lockstep.transaction.workspace;

import static dev.lockstep.transaction.sql.SqlText.joinColumns;
import static dev.lockstep.transaction.sql.SqlText.listPhysicalNames;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the filter under which a table must be read to join it with a set of values. */
final class ValueFilters {
  /** The sequencer evaluates a read's filter in its serial section, so more become one range. */
  private static final int MAX_LISTED_VALUE_COUNT = 256;

  // Listing a key costs about as much as reading the keys of this many rows.
  private static final int MIN_ROWS_PER_SCANNED_KEY = 256;
  private static final int MAX_SCANNED_KEY_COUNT = 65_536;

  /** How results represent infinite dates and timestamps, which is not how files store them. */
  private static final Set<Object> INFINITIES =
      Set.of(
          LocalDate.MIN,
          LocalDate.MAX,
          LocalDateTime.MIN,
          LocalDateTime.MAX,
          Instant.MIN,
          Instant.MAX);

  /** Unless {@code isExact}, {@code filter} also covers other values. */
  record Result(Filter filter, boolean isExact) {}

  private ValueFilters() {}

  /** Returns a filter on {@code columns} that every row of {@code relation} satisfies. */
  static Result computeFilter(InternalSession session, String relation, List<Column> columns) {
    Optional<Filter> list = listValues(session, relation, columns, MAX_LISTED_VALUE_COUNT);
    if (list.isPresent()) {
      return new Result(list.get(), true);
    }
    String extremes =
        joinColumns(
            columns,
            column -> "min(?), max(?), count(?) < count(*)".replace("?", column.getPhysicalName()));
    var values =
        session
            .query("SELECT %s FROM %s".formatted(extremes, relation))
            .readAllRows()
            .getFirst()
            .iterator();
    List<Filter> ranges = new ArrayList<>();
    for (Column column : columns) {
      Filter range = createRange(column, values.next(), values.next());
      boolean hasNulls = Boolean.TRUE.equals(values.next());
      ranges.add(hasNulls ? Filter.or(List.of(range, new Filter.IsNull(column.id()))) : range);
    }
    return new Result(Filter.and(ranges), false);
  }

  /**
   * Returns a filter for the scan alone, given {@code values}. It lists many more keys than a read
   * may record, so that the scan can look them up in the key indexes of {@code table}.
   */
  static Filter computeScanFilter(
      InternalSession session, String relation, List<Column> columns, Result values, Table table) {
    TableSchema schema = table.getSchema();
    boolean looksUpKeys =
        !values.isExact() && schema.hasPrimaryKey() && columns.containsAll(schema.getKeyColumns());
    long rowCount = looksUpKeys ? table.findSummary().map(EntrySummary::rowCount).orElse(0L) : 0;
    int maxCount = (int) Math.min(MAX_SCANNED_KEY_COUNT, rowCount / MIN_ROWS_PER_SCANNED_KEY);
    return maxCount <= MAX_LISTED_VALUE_COUNT
        ? values.filter()
        : listValues(session, relation, columns, maxCount).orElse(values.filter());
  }

  private static Optional<Filter> listValues(
      InternalSession session, String relation, List<Column> columns, int maxCount) {
    List<List<@Nullable Object>> rows =
        session
            .query(
                "SELECT DISTINCT %s FROM %s LIMIT %d"
                    .formatted(listPhysicalNames(columns), relation, maxCount + 1))
            .readAllRows();
    return rows.size() > maxCount
        ? Optional.empty()
        : Optional.of(Filter.or(rows.stream().map(row -> createRowFilter(columns, row)).toList()));
  }

  private static Filter createRowFilter(List<Column> columns, List<@Nullable Object> row) {
    return Filter.and(
        IntStream.range(0, columns.size())
            .mapToObj(i -> createRange(columns.get(i), row.get(i), row.get(i)))
            .toList());
  }

  private static Filter createRange(Column column, @Nullable Object min, @Nullable Object max) {
    if (min == null || max == null) {
      return new Filter.IsNull(column.id());
    }
    if (column.type().isNested() || INFINITIES.contains(min) || INFINITIES.contains(max)) {
      return Filter.isNotNull(column.id());
    }
    return new Filter.Range(
        column.id(), Value.of(column.type(), min), true, Value.of(column.type(), max), true);
  }
}
