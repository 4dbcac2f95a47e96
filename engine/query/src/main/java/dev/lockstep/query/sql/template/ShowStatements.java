package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Set;

/** Answers SHOW from {@code information_schema}, since DuckDB's catalog holds no user table. */
public final class ShowStatements {
  private static final String DEFINITION_FIELD = "shows_definition";

  private ShowStatements() {}

  /** Like {@link Ast#parse}. DuckDB lacks SHOW CREATE TABLE, which becomes a marked DESCRIBE. */
  static ObjectNode parseQuery(Execution execution, String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    if (tokens.size() < 4 || !tokens.get(0).matches("SHOW") || !tokens.get(1).matches("CREATE")) {
      return Ast.parse(execution, sql);
    }
    Token kind = tokens.get(tokens.get(2).matches("MATERIALIZED") ? 3 : 2);
    if (kind.matches("TABLE") || kind.matches("VIEW")) {
      int nameOffset = kind.getEndOffset();
      // The padding keeps the positions in error messages.
      ObjectNode query =
          Ast.parse(execution, Strings.padEnd("DESC", nameOffset, ' ') + sql.substring(nameOffset));
      if (query.path("from_table") instanceof ObjectNode show && isTableDescription(show)) {
        show.put(DEFINITION_FIELD, true);
        return query;
      }
    }
    throw Ast.createError("expected SHOW CREATE TABLE or SHOW CREATE VIEW, and one name");
  }

  /** Returns the subject of a statement for which {@link #isTableDescription} holds. */
  public static Scan.Subject getSubject(JsonNode show) {
    return show.has(DEFINITION_FIELD) ? Scan.Subject.DEFINITION : Scan.Subject.COLUMNS;
  }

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
              "SHOW %s is not supported; use SHOW SCHEMAS, SHOW TABLES, SHOW CREATE TABLE or DESCRIBE"
                  .formatted(subject));
    };
  }
}
