package dev.lockstep.transaction.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableProperties;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.transaction.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Two states of a table whose column ids or names agree. One may be absent, and then has no rows.
 */
record TablePair(@Nullable Table before, @Nullable Table after) {

  /** Relations of the rows that only one state has, on the columns of {@link #listColumns}. */
  record Difference(String addedRows, String removedRows) {}

  /** Returns whether both are one table, or one is a restored or rebuilt copy of the other. */
  static boolean areComparable(Table before, Table after) {
    return before.getId() == after.getId()
        || (omitIds(before.getSchema().declaredColumns())
                .equals(omitIds(after.getSchema().declaredColumns()))
            && omitIds(before.getSchema().getKeyColumns())
                .equals(omitIds(after.getSchema().getKeyColumns())));
  }

  private static List<Column> omitIds(List<Column> columns) {
    return Lists.transform(
        columns,
        column ->
            new Column(
                1,
                column.name(),
                column.type().removeIds(),
                column.nullable(),
                column.maxLength()));
  }

  /** Returns whether the states are two tables with equal columns under other ids. */
  private boolean isRenumbered() {
    return before != null
        && after != null
        && before.getId() != after.getId()
        && !before.getSchema().getColumnIds().equals(after.getSchema().getColumnIds());
  }

  /** Returns the id in the last state of a column of {@code before}. */
  private int mapColumnId(int id) {
    int index = requireNonNull(before).getSchema().getColumnIds().indexOf(id);
    return isRenumbered() && index >= 0 ? getSchema().columns().get(index).id() : id;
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
                    .filter(_ -> !isRenumbered())
                    .flatMap(table -> table.getSchema().findColumn(column.id()))
                    .filter(other -> column.type().canWidenTo(other.type()))
                    .map(other -> column.withType(other.type()))
                    .orElse(column))
        .toList();
  }

  /** Returns the declared columns of {@link #listColumns}. */
  List<Column> listDeclaredColumns() {
    return LeafColumns.listDeclaredColumns(listColumns());
  }

  /** Returns a sorted query of the declared columns of one side of a {@link Difference}. */
  String renderQuery(String rows) {
    return "SELECT %s FROM %s ORDER BY ALL"
        .formatted(SqlText.joinColumns(listDeclaredColumns(), NestedSql::renderValue), rows);
  }

  Difference bindDifference(InternalSession session) {
    String beforeRows = bindRows(session, before, after);
    String afterRows = bindRows(session, after, before);
    // Rows that were rewritten, or written again with equal values, cancel out.
    return new Difference(
        "(%s EXCEPT ALL %s)".formatted(afterRows, beforeRows),
        "(%s EXCEPT ALL %s)".formatted(beforeRows, afterRows));
  }

  private String bindRows(InternalSession session, @Nullable Table table, @Nullable Table other) {
    List<Column> columns = listColumns();
    if (table == null) {
      return "(%s WHERE FALSE)".formatted(SqlText.renderProjection(columns, List.of()));
    }
    if (isRenumbered()) {
      return "(FROM %s AS renumbered(%s))"
          .formatted(session.bindTable(table, Filter.all()), SqlText.listPhysicalNames(columns));
    }
    return "(%s FROM %s)"
        .formatted(
            SqlText.renderProjection(columns, table.getSchema().getColumnIds()),
            other == null || revertsDroppedColumn()
                ? session.bindTable(table, Filter.all())
                : session.bindChangedRows(table, other));
  }

  /** Returns whether one stored row can differ between the states. */
  private boolean revertsDroppedColumn() {
    return before != null
        && after != null
        && before.getContentVersion() > after.getContentVersion()
        && !before.getSchema().getColumnIds().containsAll(getSchema().getColumnIds());
  }

  List<String> describeSchemaChanges() {
    List<String> changes = new ArrayList<>();
    if (before == null || after == null) {
      return changes;
    }
    if (!isRenumbered()) {
      addColumnChanges(before.getSchema(), after.getSchema(), changes);
    }
    if (!Lists.transform(before.getSchema().clustering(), this::mapColumnId)
        .equals(after.getSchema().clustering())) {
      changes.add("changed the clustering columns");
    }
    TableProperties oldProperties = before.getSchema().properties();
    TableProperties newProperties = after.getSchema().properties();
    if (mapColumnId(oldProperties.latestByColumnId()) != newProperties.latestByColumnId()) {
      changes.add("changed the LATEST BY column");
    }
    if (isRenumbered()
        ? !Objects.equals(
            before.getSchema().describeProperties().get("ttl"),
            after.getSchema().describeProperties().get("ttl"))
        : !Objects.equals(oldProperties.ttl(), newProperties.ttl())) {
      changes.add("changed the TTL");
    }
    return changes;
  }

  private static void addColumnChanges(
      TableSchema oldSchema, TableSchema newSchema, List<String> changes) {
    Map<Integer, Column> successors = Maps.uniqueIndex(newSchema.declaredColumns(), Column::id);
    for (Column column : oldSchema.declaredColumns()) {
      Column successor = successors.get(column.id());
      if (successor == null) {
        changes.add("dropped column " + describeColumn(column));
      } else if (!successor.equals(column)) {
        changes.add(
            "changed column " + describeColumn(column) + " to " + describeColumn(successor));
      }
    }
    for (Column column : newSchema.declaredColumns()) {
      if (oldSchema.findColumn(column.id()).isEmpty()) {
        changes.add("added column " + describeColumn(column));
      }
    }
  }

  private static String describeColumn(Column column) {
    return column.name() + " " + column.type() + (column.nullable() ? "" : " NOT NULL");
  }
}
