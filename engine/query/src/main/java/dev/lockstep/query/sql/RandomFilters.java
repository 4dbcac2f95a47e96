package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * Keeps DuckDB from moving a filter with a random function below DISTINCT, a set operation or a
 * join. As {@code coalesce(filter IN (SELECT true), false)} it is the key of a mark join, which no
 * pass moves. The other operands of the condition's AND still become join conditions.
 */
final class RandomFilters {
  private static final List<String> FIELDS = List.of("where_clause", "having", "qualify");

  private RandomFilters() {}

  static boolean appliesTo(JsonNode node) {
    return FIELDS.stream().anyMatch(field -> isRandom(node.path(field)));
  }

  static void rewriteFilters(ObjectNode node) {
    FIELDS.forEach(field -> rewriteFilter(node.path(field)));
  }

  /** The ON of an outer join cannot be rewritten, so its statement runs without the optimizer. */
  static boolean hasRandomJoinCondition(JsonNode node) {
    return isRandom(node.path("condition"));
  }

  private static boolean isRandom(JsonNode condition) {
    return Ast.listNodes(condition, child -> !child.has("cte_map")).stream()
        .anyMatch(child -> Functions.isRandom(Ast.getFunctionName(child)));
  }

  private static void rewriteFilter(JsonNode condition) {
    if (Ast.hasType(condition, "CONJUNCTION_AND")) {
      condition.path("children").forEach(RandomFilters::rewriteFilter);
    } else if (condition instanceof ObjectNode filter && isRandom(filter)) {
      ObjectNode test = filter.objectNode().put("class", "SUBQUERY").put("type", "SUBQUERY");
      test.put("subquery_type", "ANY").put("comparison_type", "COMPARE_EQUAL");
      test.set("child", Ast.createCast(filter.objectNode().setAll(filter), "BOOLEAN"));
      test.putObject("subquery").set("node", Ast.createSelect(Ast.createBoolean(true)));
      filter.removeAll().put("class", "OPERATOR").put("type", "OPERATOR_COALESCE");
      filter.putArray("children").add(test).add(Ast.createBoolean(false));
    }
  }
}
