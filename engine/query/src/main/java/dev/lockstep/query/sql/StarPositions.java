package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.ViewSignature.Usage;
import java.util.List;
import java.util.stream.Stream;

/**
 * Overestimates how a query depends on the order of the columns of the tables that it reads whole.
 */
public final class StarPositions {
  private StarPositions() {}

  public static Usage findUsage(Execution execution, String sql) {
    List<ObjectNode> nodes = Ast.listNodes(Ast.parse(execution, sql));
    if (nodes.stream().anyMatch(node -> Ast.hasClass(node, "POSITIONAL_REFERENCE"))) {
      return Usage.ALL_POSITIONS;
    }
    if (nodes.stream().anyMatch(node -> renamesStar(node) || hasOrdinalOfStar(node))) {
      return nodes.stream().anyMatch(StarPositions::hasColumnsAfterStar)
          ? Usage.ALL_POSITIONS
          : Usage.LEADING_POSITIONS;
    }
    // The operands must have equal widths, so they can gain a column only together.
    return nodes.stream().anyMatch(StarPositions::combinesStarByPosition)
        ? Usage.LEADING_POSITIONS
        : Usage.STAR;
  }

  private static boolean renamesStar(JsonNode node) {
    if (!node.path("aliases").isEmpty()) {
      return selectsStar(node.path("query_node"));
    }
    return !node.path("column_name_alias").isEmpty()
        && (Ast.hasType(node, "BASE_TABLE")
            || Ast.hasType(node, "PIVOT")
            || selectsStar(node.at("/subquery/node")));
  }

  private static boolean hasOrdinalOfStar(JsonNode query) {
    return selectsStar(query)
        && Stream.concat(
                query.path("group_expressions").valueStream(),
                query.path("modifiers").valueStream().flatMap(StarPositions::streamKeys))
            .map(key -> Ast.hasClass(key, "COLLATE") ? key.path("child") : key)
            .anyMatch(key -> Ast.hasClass(key, "CONSTANT") || Ast.hasClass(key, "STAR"));
  }

  private static Stream<JsonNode> streamKeys(JsonNode modifier) {
    return Stream.concat(
        modifier.path("distinct_on_targets").valueStream(),
        modifier.path("orders").valueStream().map(order -> order.path("expression")));
  }

  private static boolean combinesStarByPosition(JsonNode query) {
    return !query.has("select_list")
        && !Ast.getText(query, "setop_type").equals("UNION_BY_NAME")
        && selectsStar(query);
  }

  private static boolean selectsStar(JsonNode query) {
    return query.has("cte_map")
        && (query.path("select_list").valueStream().anyMatch(StarPositions::isStar)
            || Stream.concat(
                    query.path("children").valueStream(),
                    Stream.of(query.path("left"), query.path("right")))
                .anyMatch(StarPositions::selectsStar));
  }

  private static boolean hasColumnsAfterStar(JsonNode select) {
    List<JsonNode> items = select.path("select_list").valueStream().toList();
    return Ast.hasType(select, "PIVOT")
        || items.stream().limit(Math.max(0, items.size() - 1)).anyMatch(StarPositions::isStar)
        || (Ast.hasType(select.path("from_table"), "JOIN")
            && items.stream().anyMatch(StarPositions::isStar));
  }

  private static boolean isStar(JsonNode item) {
    return Ast.listNodes(item, node -> !node.has("cte_map")).stream()
        .anyMatch(node -> Ast.hasClass(node, "STAR") || Ast.getFunctionName(node).equals("unnest"));
  }
}
