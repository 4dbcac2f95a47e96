package dev.lockstep.benchmark.targets;

import static java.util.stream.Collectors.joining;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The physical design of a workload's tables in PostgreSQL, and the statements that change them.
 */
record PostgresTables(boolean isAppendOnly, boolean readsWholeDatasets) {
  String formatDefinition(TableSpec table) {
    String name = table.getQualifiedName();
    TableShape shape = table.shape();
    String columns =
        shape.columns().stream()
            .map(column -> column.name() + " " + formatType(column))
            .collect(joining(", "));
    String key = formatNames(listKeyColumns(shape));
    if (shape.kind() != TableKind.FACT && !isAppendOnly) {
      // With free space in its page, an update does not write to the index.
      return "CREATE TABLE %s (%s, PRIMARY KEY (%s)) WITH (fillfactor = 50)"
          .formatted(name, columns, key);
    }
    String sql =
        "CREATE TABLE %1$s (%2$s); CREATE INDEX ON %1$s (%3$s) INCLUDE (%4$s)"
            .formatted(
                name,
                columns,
                key,
                formatNames(
                    List.of(shape.getColumn(Row.Field.MEMBER), shape.getColumn(Row.Field.AMOUNT))));
    // Queries read only the first fact table.
    return readsWholeDatasets && table.index() == 0
        ? sql + ";" + formatAnalyticIndexes(table)
        : sql;
  }

  /** Without statistics on time buckets, the planner expects one group per row, and sorts. */
  private static String formatAnalyticIndexes(TableSpec table) {
    TableShape shape = table.shape();
    return """
  CREATE INDEX ON %1$s (%2$s);
  CREATE INDEX ON %1$s (%3$s, %2$s);
  CREATE STATISTICS %1$s_buckets (ndistinct) ON (%2$s::DATE), (date_trunc('minute', %2$s)),
    (date_trunc('week', %2$s)::DATE), (extract(isodow FROM %2$s)),
    (floor(extract(epoch FROM %2$s) / 60) * 60) FROM %1$s
  """
        .formatted(
            table.getQualifiedName(),
            shape.getColumn(Row.Field.TIME).name(),
            formatNames(shape.keyColumns()));
  }

  /**
   * Returns an upsert of one array per column. An overwrite also deletes the other keys in its
   * scope.
   */
  static Statement createChange(Operation operation) {
    String name = operation.table().getQualifiedName();
    TableShape shape = operation.table().shape();
    if (operation instanceof Operation.Overwrite overwrite && operation.rows().isEmpty()) {
      return Statement.of(
          "DELETE FROM %s WHERE %s".formatted(name, overwrite.scope().formatPredicate(shape)));
    }
    List<Column> keyColumns = listKeyColumns(shape);
    String key = formatNames(keyColumns);
    List<Object> parameters = new ArrayList<>();
    List<String> arrays = new ArrayList<>();
    for (Column column : shape.columns()) {
      arrays.add(bindArray(parameters, column, operation.rows().stream().map(column::getValue)));
    }
    String sql =
        "WITH batch (%s) AS (SELECT * FROM unnest(%s))"
            .formatted(formatNames(shape.columns()), String.join(", ", arrays));
    if (operation instanceof Operation.Overwrite(_, Scope scope, _)) {
      Column tenant = shape.getColumn(Row.Field.TENANT);
      String time = shape.getColumn(Row.Field.TIME).name();
      String tenants =
          bindArray(parameters, tenant, scope.tenants().stream().map(tenant.encoder()::apply));
      String fromTime = bindValue(parameters, Timeline.toDateTime(scope.fromTime()));
      String toTime = bindValue(parameters, Timeline.toDateTime(scope.toTime()));
      sql +=
          ", stale AS (DELETE FROM %s WHERE %s = ANY (%s) AND %s >= %s AND %s < %s AND (%s) NOT IN (SELECT %s FROM batch))"
              .formatted(name, tenant.name(), tenants, time, fromTime, time, toTime, key, key);
    }
    String assignments =
        shape.columns().stream()
            .filter(column -> !keyColumns.contains(column))
            .map(column -> column.name() + " = excluded." + column.name())
            .collect(joining(", "));
    return new Statement(
        "%s INSERT INTO %s SELECT * FROM batch ON CONFLICT (%s) DO UPDATE SET %s"
            .formatted(sql, name, key, assignments),
        parameters,
        List.of());
  }

  /** Returns an array literal. Encoders produce no text that needs quotes. */
  static String formatArray(Stream<?> values) {
    return values.map(Object::toString).collect(joining(",", "{", "}"));
  }

  private static String bindArray(List<Object> parameters, Column column, Stream<?> values) {
    return "%s::%s[]".formatted(bindValue(parameters, formatArray(values)), formatType(column));
  }

  private static String bindValue(List<Object> parameters, Object value) {
    parameters.add(value);
    return "$" + parameters.size();
  }

  private static List<Column> listKeyColumns(TableShape shape) {
    return switch (shape.kind()) {
      case FACT -> Stream.of(Row.Field.TENANT, Row.Field.TIME).map(shape::getColumn).toList();
      case ROLLUP ->
          Stream.of(Row.Field.TENANT, Row.Field.TIME, Row.Field.MEMBER)
              .map(shape::getColumn)
              .toList();
      case SESSION, DIMENSION -> shape.keyColumns();
    };
  }

  private static String formatNames(List<Column> columns) {
    return columns.stream().map(Column::name).collect(joining(", "));
  }

  private static String formatType(Column column) {
    return column.sqlType().equals("DOUBLE") ? "FLOAT8" : column.sqlType();
  }
}
