package dev.lockstep.transaction.history;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.sql.FilterSql;
import dev.lockstep.transaction.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Two states of a table whose column ids agree. One may be absent, and then has no rows. */
record TablePair(@Nullable Table before, @Nullable Table after) {
  private record Entry(long sequence, EntryContent content) {}

  /** Relations of the rows that only one state has, on the columns of {@link #listColumns}. */
  record Difference(String addedRows, String removedRows) {}

  /** Returns whether both are one table, or one is a restored or rebuilt copy of the other. */
  static boolean areComparable(Table before, Table after) {
    return before.getId() == after.getId()
        || (before.getSchema().columns().equals(after.getSchema().columns())
            && before.getSchema().primaryKey().equals(after.getSchema().primaryKey()));
  }

  Table getLastState() {
    return after != null ? after : requireNonNull(before);
  }

  private TableSchema getSchema() {
    return getLastState().getSchema();
  }

  /**
   * Returns the last state's columns, each with the wider type, since {@code before} can be newer.
   */
  List<Column> listColumns() {
    return getSchema().columns().stream()
        .map(
            column ->
                Optional.ofNullable(before)
                    .flatMap(table -> table.getSchema().findColumn(column.id()))
                    .filter(other -> column.type().canWidenTo(other.type()))
                    .map(
                        other ->
                            new Column(column.id(), column.name(), other.type(), column.nullable()))
                    .orElse(column))
        .toList();
  }

  Difference bindDifference(InternalSession session) {
    RowPredicate scope = FilterSql.createCoveringPredicate(computeScope(), getSchema());
    String beforeRows = bindRows(session, before, scope);
    String afterRows = bindRows(session, after, scope);
    return new Difference(
        "(%s EXCEPT ALL %s)".formatted(afterRows, beforeRows),
        "(%s EXCEPT ALL %s)".formatted(beforeRows, afterRows));
  }

  /** Returns a filter outside which both states have the same rows, as they share those entries. */
  private Filter computeScope() {
    if (before == null || after == null || !listColumns().equals(getSchema().columns())) {
      return Filter.all();
    }
    TableSchema schema = getSchema();
    // The shared entries have values of a column that the newer state has dropped.
    if (before.getContentVersion() > after.getContentVersion()
        && !before.getSchema().getColumnIds().containsAll(schema.getColumnIds())) {
      return Filter.all();
    }
    // A change of a key's row also removes its earlier row, whose other values can be any.
    List<Integer> columnIds =
        (schema.hasPrimaryKey() ? schema.primaryKey() : schema.getColumnIds())
            .stream().filter(before.getSchema().getColumnIds()::contains).toList();
    return Sets.symmetricDifference(listEntries(before), listEntries(after)).stream()
        .map(entry -> entry.content().getBounds())
        .reduce(Bounds::union)
        .map(bounds -> bounds.toFilter(columnIds))
        .orElse(Filter.none());
  }

  private static Set<Entry> listEntries(Table table) {
    return table.listEntries(Filter.all()).stream()
        .map(entry -> new Entry(entry.sequence(), entry.content()))
        .collect(toSet());
  }

  private String bindRows(InternalSession session, @Nullable Table table, RowPredicate scope) {
    List<Column> columns = listColumns();
    if (table == null) {
      return "(%s WHERE FALSE)".formatted(SqlText.renderProjection(columns, List.of()));
    }
    return "(FROM (%s FROM %s) WHERE %s)"
        .formatted(
            SqlText.renderProjection(columns, table.getSchema().getColumnIds()),
            session.bindTable(table, scope.filter()),
            session.renderPredicate(scope));
  }

  List<String> describeSchemaChanges() {
    List<String> changes = new ArrayList<>();
    if (before == null || after == null) {
      return changes;
    }
    for (Column column : before.getSchema().columns()) {
      Column successor = after.getSchema().findColumn(column.id()).orElse(null);
      if (successor == null) {
        changes.add("dropped column " + describeColumn(column));
      } else if (!successor.equals(column)) {
        changes.add(
            "changed column " + describeColumn(column) + " to " + describeColumn(successor));
      }
    }
    for (Column column : after.getSchema().columns()) {
      if (before.getSchema().findColumn(column.id()).isEmpty()) {
        changes.add("added column " + describeColumn(column));
      }
    }
    if (!before.getSchema().clustering().equals(after.getSchema().clustering())) {
      changes.add("changed the clustering columns");
    }
    return changes;
  }

  private static String describeColumn(Column column) {
    return column.name() + " " + column.type() + (column.nullable() ? "" : " NOT NULL");
  }
}
