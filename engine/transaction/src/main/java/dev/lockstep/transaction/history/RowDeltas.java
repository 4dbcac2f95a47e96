package dev.lockstep.transaction.history;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multimaps;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.sql.filter.FilterSql;
import dev.lockstep.transaction.conflict.ConditionGroups;
import dev.lockstep.transaction.sql.SqlText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A temporary table of distinct rows, each with the change of its number of occurrences. It lives
 * as long as its session. Rows that a rewrite has only moved cancel out.
 */
public final class RowDeltas {
  private static final String DELTA = "lockstep_delta";

  /** The bits that {@link #markMatches} and {@link #markEqualRows} have given a row. */
  private static final String MARKS = "lockstep_marks";

  private final InternalSession session;
  private final String name;
  private final List<Column> columns;

  private RowDeltas(InternalSession session, String name, List<Column> columns) {
    this.session = session;
    this.name = name;
    this.columns = columns;
  }

  /**
   * Returns the change from {@code removedRows} to {@code addedRows}, which have {@code columns}.
   */
  public static RowDeltas subtractRows(
      InternalSession session,
      String name,
      List<Column> columns,
      String addedRows,
      String removedRows) {
    String names = SqlText.listPhysicalNames(columns);
    session.execute(
        """
        CREATE TEMP TABLE %1$s AS SELECT %2$s, sum(sign)::BIGINT AS %3$s, 0 AS %4$s
        FROM (SELECT %2$s, 1 AS sign FROM %5$s UNION ALL SELECT %2$s, -1 FROM %6$s)
        GROUP BY %2$s%7$s HAVING sum(sign) <> 0
        """
            .formatted(
                name, names, DELTA, MARKS, addedRows, removedRows, renderExactKeys(columns)));
    return new RowDeltas(session, name, columns);
  }

  /** Returns the further keys without which a grouping takes -0.0 for 0.0, and -NaN for NaN. */
  private static String renderExactKeys(List<Column> columns) {
    StringBuilder keys = new StringBuilder();
    for (Column column : columns) {
      if (column.type().isNested()) {
        keys.append(", %s::VARCHAR".formatted(column.getPhysicalName()));
      } else if (column.type().kind() == TypeKind.FLOAT
          || column.type().kind() == TypeKind.DOUBLE) {
        keys.append(", signbit(%s)".formatted(column.getPhysicalName()));
      }
    }
    return keys.toString();
  }

  /** Returns each row of the relation {@code rows} once. */
  static String selectDistinct(List<Column> columns, String rows) {
    return "(SELECT %1$s FROM %2$s GROUP BY %1$s%3$s)"
        .formatted(SqlText.listPhysicalNames(columns), rows, renderExactKeys(columns));
  }

  /** A delete by value ignores the sign of a zero, except in a list, whose encoding it compares. */
  private static String renderDeleteEquality(List<Column> columns) {
    return SqlText.renderEquality(columns, "l", "r")
        + columns.stream()
            .filter(column -> column.type().isNested())
            .map(
                column ->
                    " AND l.%1$s::VARCHAR IS NOT DISTINCT FROM r.%1$s::VARCHAR"
                        .formatted(column.getPhysicalName()))
            .collect(joining());
  }

  /**
   * Returns the change of the rows that satisfy {@code filter} between two states of one table.
   *
   * @param columns those of both states, and any others, which are NULL
   */
  public static RowDeltas compareStates(
      InternalSession session,
      String name,
      List<Column> columns,
      Table before,
      Table after,
      Filter filter) {
    // Both directions must use one filter, or a moved row could pass only one of them.
    Filter commonFilter = filter.restrictTo(before.getSchema().getColumnIds());
    return subtractRows(
        session,
        name,
        columns,
        bindChangedRows(session, columns, after, before, commonFilter),
        bindChangedRows(session, columns, before, after, commonFilter));
  }

  private static String bindChangedRows(
      InternalSession session, List<Column> columns, Table table, Table other, Filter filter) {
    return "(%s FROM %s)"
        .formatted(
            SqlText.renderProjection(columns, table.getSchema().getColumnIds()),
            session.bindChangedRows(table, other, filter));
  }

  /** Returns the rows of {@code appends}, which are entries of a table without a primary key. */
  public static RowDeltas readAppends(
      InternalSession session, String name, List<Column> columns, List<FileEntry> appends) {
    session.execute(
        "CREATE TEMP TABLE %s AS SELECT %s, 1::BIGINT AS %s, 0 AS %s FROM %s"
            .formatted(
                name,
                SqlText.listPhysicalNames(columns),
                DELTA,
                MARKS,
                session.bindFiles(columns, appends)));
    return new RowDeltas(session, name, columns);
  }

  /** Returns a filter that each row satisfies which {@code content} adds, replaces or deletes. */
  public static Filter computeAffectedRows(TableSchema schema, EntryContent content) {
    return switch (content) {
      case EntryContent.PredicateDelete(RowPredicate predicate) -> predicate.filter();
      case EntryContent.Rows _, EntryContent.EqualityDelete _ -> {
        DataFile file = content.findFile().orElseThrow();
        yield file.bounds()
            .toFilter(schema.hasPrimaryKey() ? schema.primaryKey() : file.columnIds());
      }
    };
  }

  /** Gives the rows that match one of {@code predicates} the bit {@code mark}. */
  public void markMatches(int mark, List<RowPredicate> predicates) {
    for (List<RowPredicate> group :
        ConditionGroups.splitConditions(predicates, FilterSql::countJoins)) {
      markRows(mark, group.stream().map(session::renderPredicate).collect(joining(" OR ")));
    }
  }

  /**
   * Gives the bit {@code mark} to the rows that the files of {@code entries} replace or delete in a
   * table with {@code schema}.
   */
  public void markEqualRows(int mark, TableSchema schema, List<FileEntry> entries) {
    Multimaps.index(
            entries,
            entry ->
                schema.hasPrimaryKey()
                    ? schema.primaryKey()
                    : entry.content().findFile().orElseThrow().columnIds())
        .asMap()
        .forEach(
            (columnIds, files) -> {
              List<Column> compared = columnIds.stream().map(schema::getColumn).toList();
              markRows(
                  mark,
                  "rowid IN (SELECT l.rowid FROM %s AS l SEMI JOIN %s AS r ON %s)"
                      .formatted(
                          name,
                          session.bindFiles(compared, files),
                          renderDeleteEquality(compared)));
            });
  }

  void clearMarks() {
    session.execute("UPDATE %1$s SET %2$s = 0 WHERE %2$s <> 0".formatted(name, MARKS));
  }

  private void markRows(int mark, String condition) {
    session.execute(
        "UPDATE %s SET %2$s = %2$s | %3$d WHERE %4$s".formatted(name, MARKS, mark, condition));
  }

  /** The numbers of added and removed rows, by the bits that they have. */
  public record Counts(Map<Integer, Long> addedByMarks, Map<Integer, Long> removedByMarks) {
    /** Counts the added rows that have one of the bits of {@code marks}; for 0, all of them. */
    public long countAdded(int marks) {
      return sumCounts(addedByMarks, marks);
    }

    /** Like {@link #countAdded}. */
    public long countRemoved(int marks) {
      return sumCounts(removedByMarks, marks);
    }

    private static long sumCounts(Map<Integer, Long> countsByMarks, int marks) {
      return countsByMarks.entrySet().stream()
          .filter(count -> marks == 0 || (count.getKey() & marks) != 0)
          .mapToLong(Map.Entry::getValue)
          .sum();
    }
  }

  public Counts countRows() {
    Counts counts = new Counts(new HashMap<>(), new HashMap<>());
    String sql =
        "SELECT %1$s, sum(greatest(%2$s, 0))::BIGINT, sum(greatest(-%2$s, 0))::BIGINT FROM %3$s GROUP BY 1"
            .formatted(MARKS, DELTA, name);
    for (List<@Nullable Object> row : session.query(sql).readAllRows()) {
      int marks = ((Number) requireNonNull(row.get(0))).intValue();
      counts.addedByMarks.put(marks, (Long) requireNonNull(row.get(1)));
      counts.removedByMarks.put(marks, (Long) requireNonNull(row.get(2)));
    }
    return counts;
  }

  /** Returns a relation of the rows that {@link Counts#countAdded} counts. */
  public String bindAddedRows(int marks) {
    return bindRows(DELTA, marks);
  }

  public String bindRemovedRows() {
    return bindRows("-" + DELTA, /* marks= */ 0);
  }

  private String bindRows(String count, int marks) {
    return "(SELECT %1$s FROM (SELECT %1$s, unnest(range(%2$s)) FROM %3$s WHERE %2$s > 0%4$s))"
        .formatted(
            SqlText.listPhysicalNames(columns),
            count,
            name,
            marks == 0 ? "" : " AND (%s & %d) <> 0".formatted(MARKS, marks));
  }

  /** Returns a relation with each added or removed row at least once. */
  public String bindAllRows() {
    return "(SELECT %s FROM %s)".formatted(SqlText.listPhysicalNames(columns), name);
  }
}
