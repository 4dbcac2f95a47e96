package dev.lockstep.query.bind;

import static dev.lockstep.format.schema.Identifiers.quote;
import static java.util.stream.Collectors.joining;

import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Renders definitions as DDL in DuckDB's dialect. Each statement ends with a semicolon. */
final class CreateStatements {
  private CreateStatements() {}

  static String renderDataset(String dataset, Relation.Policies policies) {
    List<String> statements = new ArrayList<>(List.of("CREATE SCHEMA " + quote(dataset)));
    statements.addAll(renderPolicies("ALL TABLES IN SCHEMA " + quote(dataset), policies));
    return joinStatements(statements);
  }

  static String renderTable(TableName name, TableSchema schema, Relation.Policies policies) {
    List<String> elements = new ArrayList<>();
    schema.declaredColumns().forEach(column -> elements.add(renderColumn(column)));
    if (schema.hasPrimaryKey()) {
      elements.add("PRIMARY KEY " + renderNames(schema, schema.primaryKey()));
    }
    StringBuilder create =
        new StringBuilder(
            "CREATE TABLE %s (\n  %s\n)".formatted(name.toSql(), String.join(",\n  ", elements)));
    schema
        .findLatestByColumn()
        .ifPresent(column -> create.append(" LATEST BY (" + quote(column.name()) + ")"));
    if (!schema.clustering().isEmpty()) {
      create.append(" CLUSTER BY ").append(renderNames(schema, schema.clustering()));
    }

    List<String> statements = new ArrayList<>(List.of(create.toString()));
    String alter = "ALTER TABLE " + name.toSql();
    schema
        .findMaxFuture()
        .ifPresent(limit -> statements.add(alter + " SET MAX FUTURE " + limit.toSql()));
    schema.findTtl().ifPresent(ttl -> statements.add(alter + " SET TTL " + ttl.toSql(schema)));
    statements.addAll(renderPolicies(name.toSql(), policies));
    return joinStatements(statements);
  }

  /** The POSTGRESQL clauses keep the meaning of a view that was created on that port. */
  static String renderView(TableName name, Relation.View view, Optional<String> ttl) {
    StringBuilder create =
        new StringBuilder(view.isMaterialized() ? "CREATE MATERIALIZED VIEW " : "CREATE VIEW ");
    create.append(name.toSql());
    ttl.ifPresent(expression -> create.append(" TTL ").append(expression));
    if (!view.maxLengths().isEmpty()) {
      create.append(
          view.maxLengths().stream()
              .map(String::valueOf)
              .collect(joining(", ", " POSTGRESQL LENGTHS (", ")")));
    }
    if (!view.postgresTemplate().isEmpty()) {
      create.append(" POSTGRESQL TEMPLATE ").append(quote(view.postgresTemplate()));
    }
    if (view.signature() != null && view.signature().hasFixedTypes()) {
      create.append(" POSTGRESQL TYPES");
    }
    return create + " AS\n" + view.sql().strip() + ";";
  }

  private static String renderColumn(Column column) {
    return quote(column.name())
        + " "
        + column.type()
        + (column.maxLength() > 0 ? " POSTGRESQL LENGTH " + column.maxLength() : "")
        + (column.nullable() ? "" : " NOT NULL");
  }

  private static String renderNames(TableSchema schema, List<Integer> columnIds) {
    return columnIds.stream()
        .map(id -> quote(schema.getColumn(id).name()))
        .collect(joining(", ", "(", ")"));
  }

  private static List<String> renderPolicies(String scope, Relation.Policies policies) {
    return policies.conditionsByName().entrySet().stream()
        .map(
            policy ->
                "CREATE POLICY %s ON %s USING (%s)"
                    .formatted(quote(policy.getKey()), scope, policy.getValue()))
        .toList();
  }

  private static String joinStatements(List<String> statements) {
    return String.join(";\n", statements) + ";";
  }
}
