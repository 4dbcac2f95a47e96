package dev.lockstep.benchmark.data;

import java.util.List;
import java.util.stream.Collectors;

/** The base name and the columns that all tables of one kind have in a workload. */
public record TableShape(TableKind kind, String baseName, List<Column> columns) {
  public TableShape {
    columns = List.copyOf(columns);
  }

  /** Returns the first column derived from {@code field}, which preserves its value and order. */
  public Column getColumn(Row.Field field) {
    return columns.stream().filter(column -> column.field() == field).findFirst().orElseThrow();
  }

  public List<Column> getKeyColumns() {
    return List.of(getColumn(Row.Field.TENANT), getColumn(Row.Field.MEMBER));
  }

  /** Returns the column definitions of a CREATE TABLE statement. */
  public String formatColumnDefinitions() {
    return columns.stream()
        .map(column -> column.name() + " " + column.sqlType())
        .collect(Collectors.joining(", "));
  }
}
