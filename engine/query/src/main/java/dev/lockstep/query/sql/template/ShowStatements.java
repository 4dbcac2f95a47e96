package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.SqlLiterals;
import java.util.Set;

/** Answers SHOW from {@code information_schema}, since DuckDB's catalog holds no user table. */
public final class ShowStatements {
  private ShowStatements() {}

  /**
   * Returns whether {@code show} is {@code DESCRIBE table}, as opposed to {@code DESCRIBE query}.
   */
  public static boolean isTableDescription(JsonNode show) {
    JsonNode table = show.path("query").path("from_table");
    // The parser expands a name to SELECT * FROM name, in which the table has no location.
    return Set.of("DESCRIBE", "SHOW").contains(Ast.getText(show, "show_type"))
        && Ast.hasType(table, "BASE_TABLE")
        && !table.path("query_location").canConvertToLong();
  }

  static void rewrite(Execution execution, JsonNode query) {
    for (ObjectNode node : Ast.listNodes(query)) {
      if (!Ast.hasType(node, "SHOW_REF")) {
        continue;
      }
      if (!node.hasNonNull("query")) {
        ObjectNode replacement = Ast.parse(execution, createQuery(node));
        node.retain("alias", "sample")
            .put("type", "SUBQUERY")
            .putObject("subquery")
            .set("node", replacement);
      } else if (Ast.getText(node, "show_type").equals("SHOW") && !isTableDescription(node)) {
        node.put("show_type", "DESCRIBE");
      }
    }
  }

  private static String createQuery(JsonNode show) {
    String listTables =
        "SELECT table_name AS name FROM information_schema.tables WHERE lower(table_schema) = lower(%s) ORDER BY 1";
    if (Ast.getText(show, "show_type").equals("SHOW_FROM")) {
      return listTables.formatted(SqlLiterals.quote(Ast.getText(show, "schema_name")));
    }
    String subject = Identifiers.normalize(Ast.getText(show, "table_name")).replace("\"", "");
    return switch (subject) {
      case "tables" -> listTables.formatted("coalesce(current_schema(), table_schema)");
      case "__show_tables_expanded" ->
          "SELECT table_schema AS schema, table_name AS name, table_type AS type FROM information_schema.tables ORDER BY 1, 2";
      case "schemas" -> "SELECT schema_name FROM information_schema.schemata ORDER BY 1";
      case "databases" -> "SELECT current_database() AS database_name";
      default ->
          throw Ast.createError(
              "SHOW %s is not supported; use SHOW SCHEMAS, SHOW TABLES or DESCRIBE"
                  .formatted(subject));
    };
  }
}
