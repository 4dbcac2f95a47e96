package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps DuckDB from moving a filter with a random function below DISTINCT, a set operation or a
 * join. As {@code coalesce(filter IN (SELECT true), false)} it is the key of a mark join, which no
 * pass moves. The other operands of the condition's AND still become join conditions.
 */
public final class RandomFilters implements Rewrite {
  private static final List<String> FIELDS = List.of("where_clause", "having", "qualify");

  @Override
  public Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return RandomFilters::appliesTo;
  }

  @Override
  public void rewriteClauses(ObjectNode query) {
    Ast.listNodes(query).stream()
        .flatMap(node -> listFilters(node).stream())
        .forEach(RandomFilters::rewriteFilter);
  }

  @Override
  public boolean mayApplyTo(JsonNode query) {
    return needsUnoptimizedPlan(query);
  }

  @Override
  public void configureConnection(Execution execution) {
    execution.disableOptimizer();
  }

  static boolean needsUnoptimizedPlan(JsonNode query) {
    return Ast.containsNode(query, RandomFilters::hasRandomJoinCondition);
  }

  private static boolean appliesTo(JsonNode node) {
    return listFilters(node).stream().anyMatch(RandomFilters::isRandom);
  }

  private static List<JsonNode> listFilters(JsonNode node) {
    return isFilteringJoin(node)
        ? List.of(node.path("condition"))
        : FIELDS.stream().map(node::path).toList();
  }

  /** A lateral join, which a named right operand rules out, accepts no subquery in its ON. */
  private static boolean isFilteringJoin(JsonNode node) {
    return Ast.getText(node, "join_type").equals("INNER")
        && Ast.getText(node, "ref_type").equals("REGULAR")
        && Ast.hasType(node.path("right"), "BASE_TABLE")
        && !hasRandomKey(node.path("condition"));
  }

  /** A rewritten comparison is no join key, so its join would compare all pairs of rows. */
  private static boolean hasRandomKey(JsonNode condition) {
    if (Ast.hasType(condition, "CONJUNCTION_AND")) {
      return condition.path("children").valueStream().anyMatch(RandomFilters::hasRandomKey);
    }
    return Ast.hasClass(condition, "COMPARISON")
        && readsColumn(condition.path("left"))
        && readsColumn(condition.path("right"))
        && isRandom(condition);
  }

  private static boolean readsColumn(JsonNode operand) {
    return Ast.containsNode(operand, node -> Ast.hasClass(node, "COLUMN_REF"));
  }

  /** The ON of any other join cannot be rewritten, so its statement runs without the optimizer. */
  private static boolean hasRandomJoinCondition(JsonNode node) {
    return !isFilteringJoin(node) && isRandom(node.path("condition"));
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
