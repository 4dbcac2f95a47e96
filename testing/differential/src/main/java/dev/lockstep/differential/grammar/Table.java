package dev.lockstep.differential.grammar;

import dev.lockstep.differential.history.Step;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The definition of a table.
 *
 * @param isLarge whether it has several row groups, so that queries must bound their results
 */
record Table(String name, List<Column> columns, List<String> primaryKey, boolean isLarge) {
  record Column(String name, ColumnType type, boolean isRequired) {
    String toDefinition() {
      return name + " " + type.getSql() + (isRequired ? " NOT NULL" : "");
    }
  }

  String getQualifiedName() {
    return Step.DATASET + "." + name;
  }

  boolean hasKey() {
    return !primaryKey.isEmpty();
  }

  List<String> listColumnNames() {
    return columns.stream().map(Column::name).toList();
  }

  List<Column> listNonKeyColumns() {
    return columns.stream().filter(column -> !primaryKey.contains(column.name())).toList();
  }

  Table withColumns(List<Column> newColumns) {
    return new Table(name, List.copyOf(newColumns), primaryKey, isLarge);
  }

  String toCreateStatement() {
    return "CREATE OR REPLACE TABLE %s (%s%s)"
        .formatted(
            getQualifiedName(),
            columns.stream().map(Column::toDefinition).collect(Collectors.joining(", ")),
            hasKey() ? ", PRIMARY KEY (" + String.join(", ", primaryKey) + ")" : "");
  }

  Relation toRelation() {
    return new Relation(
        getQualifiedName(),
        columns.stream()
            .map(
                column ->
                    new Field(
                        column.name(),
                        column.name(),
                        column.type().getFamily(),
                        getQualifiedName()))
            .toList());
  }
}
