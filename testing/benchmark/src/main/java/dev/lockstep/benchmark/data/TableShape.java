package dev.lockstep.benchmark.data;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The base name and the columns that all tables of one kind have in a workload.
 *
 * @param keyColumns the primary key of those tables that have one
 * @param latestBy the column whose greatest value wins an upsert; null if the last write wins
 */
public record TableShape(
    TableKind kind,
    String baseName,
    List<Column> columns,
    List<Column> keyColumns,
    @Nullable Column latestBy) {
  public TableShape {
    columns = List.copyOf(columns);
    keyColumns = List.copyOf(keyColumns);
  }

  /** Creates a shape whose key is the tenant and the member. */
  public TableShape(TableKind kind, String baseName, List<Column> columns) {
    this(
        kind,
        baseName,
        columns,
        Stream.of(Row.Field.TENANT, Row.Field.MEMBER)
            .flatMap(field -> streamColumns(columns, field).limit(1))
            .toList(),
        null);
  }

  /** Returns the first column derived from {@code field}, which has a distinct value for each. */
  public Column getColumn(Row.Field field) {
    return streamColumns(columns, field).findFirst().orElseThrow();
  }

  /** Returns the column definitions of a CREATE TABLE statement. */
  public String formatColumnDefinitions() {
    return columns.stream()
        .map(column -> column.name() + " " + column.sqlType())
        .collect(Collectors.joining(", "));
  }

  private static Stream<Column> streamColumns(List<Column> columns, Row.Field field) {
    return columns.stream().filter(column -> column.field() == field);
  }
}
