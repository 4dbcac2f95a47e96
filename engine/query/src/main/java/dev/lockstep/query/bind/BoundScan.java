package dev.lockstep.query.bind;

import static java.util.stream.Collectors.joining;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.TableScan;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;

/** A scan of a base table, and the declared columns that the statement may read from it. */
public record BoundScan(AuthorizedTable source, List<Column> columns, Filter filter) {
  public Table table() {
    return source.table();
  }

  public TableScan toTableScan() {
    return new TableScan(table().getName(), table(), filter);
  }

  public BoundScan restrictTo(Filter other) {
    return new BoundScan(source, columns, Filter.and(List.of(filter, other)));
  }

  /** Returns a subquery that gives the physical columns of {@code from} their user names. */
  public String render(String from) {
    return "(SELECT " + NestedSql.renderColumns(listLeaves()) + " FROM " + from + ")";
  }

  /** Like {@link #render}, if {@code from} has each nested column whole. */
  String renderStub(String from) {
    return columns.stream()
        .map(column -> column.getPhysicalName() + " AS " + Identifiers.quote(column.name()))
        .collect(joining(", ", "(SELECT ", " FROM " + from + ")"));
  }

  public String renderEmpty() {
    return renderStub(
        columns.stream()
            .map(
                column ->
                    SqlLiterals.cast("NULL", column.type()) + " AS " + column.getPhysicalName())
            .collect(joining(", ", "(SELECT ", " LIMIT 0)")));
  }

  /** Returns the stored columns. */
  public List<Column> listLeaves() {
    return LeafColumns.listLeaves(columns);
  }
}
