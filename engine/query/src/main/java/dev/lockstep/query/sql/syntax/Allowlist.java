package dev.lockstep.query.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.format.schema.Identifiers;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses every syntax tree that could do more than read tables. DuckDB's own settings cannot tell
 * one dataset's cached files from another's, so this check is the boundary between datasets.
 */
public final class Allowlist {
  private static final Set<String> NODE_TYPES =
      Set.of(
          "SELECT_NODE",
          "SET_OPERATION_NODE",
          "RECURSIVE_CTE_NODE",
          "BASE_TABLE",
          "JOIN",
          "SUBQUERY",
          "EXPRESSION_LIST",
          "EMPTY",
          "TABLE_FUNCTION",
          "PIVOT",
          "SHOW_REF",
          "ORDER_MODIFIER",
          "LIMIT_MODIFIER",
          "LIMIT_PERCENT_MODIFIER",
          "DISTINCT_MODIFIER",
          "ORDER_DEFAULT",
          "ASCENDING",
          "DESCENDING");
  private static final Set<String> EXPRESSION_CLASSES =
      Set.of(
          "BETWEEN",
          "CASE",
          "CAST",
          "COLLATE",
          "COLUMN_REF",
          "COMPARISON",
          "CONJUNCTION",
          "CONSTANT",
          "FUNCTION",
          "LAMBDA",
          "OPERATOR",
          "PARAMETER",
          "POSITIONAL_REFERENCE",
          "STAR",
          "SUBQUERY",
          "TYPE",
          "WINDOW");
  private static final Set<String> TABLE_FUNCTIONS =
      Set.of("generate_series", "json_each", "json_tree", "range", "unnest");

  private Allowlist() {}

  public static void check(JsonNode query) {
    for (JsonNode node : Ast.listNodes(query)) {
      String type = Ast.getText(node, "type");
      String expressionClass = Ast.getText(node, "class");
      if (expressionClass.isEmpty()
          ? !type.isEmpty() && !NODE_TYPES.contains(type)
          : !EXPRESSION_CLASSES.contains(expressionClass)) {
        throw Ast.createError(
            "%s is not allowed in a query".formatted(type.replaceAll("(_QUERY)?_NODE$", "")));
      }
      if (Functions.isForbidden(Ast.getFunctionName(node))) {
        throw Ast.createError("function %s is not allowed".formatted(Ast.getFunctionName(node)));
      }
      String tableFunction = Ast.getFunctionName(node.path("function"));
      if (type.equals("TABLE_FUNCTION") && !TABLE_FUNCTIONS.contains(tableFunction)) {
        throw Ast.createError(
            "table function %s is not allowed; a query can read tables and %s"
                .formatted(tableFunction, new TreeSet<>(TABLE_FUNCTIONS)));
      }
      if (node.hasNonNull("at_clause")) {
        throw Ast.createError("AT is not supported; select the version in the request");
      }
    }
  }

  /** Refuses identifiers that could name something that the engine generates. */
  public static void checkIdentifiers(JsonNode query) {
    for (String scalar : Ast.listScalars(query)) {
      if (!scalar.startsWith("text=")
          && Identifiers.normalize(scalar).contains(ErrorTranslator.INTERNAL_PREFIX)) {
        throw Ast.createError(
            "identifiers that contain %s are reserved".formatted(ErrorTranslator.INTERNAL_PREFIX));
      }
    }
  }
}
