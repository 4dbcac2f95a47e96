package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.cast.JsonComparisons;
import dev.lockstep.query.rewrite.defect.CorrelatedSubqueries.Defects;
import dev.lockstep.sql.lexer.Lexer;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the wrong joins among those into which DuckDB's binder turns correlated subqueries. */
final class CorrelatedJoins {
  private CorrelatedJoins() {}

  /** Returns empty if {@code sql} does not bind. */
  static Optional<Defects> findDefects(RewriteContext context, String sql) {
    if (SerializedPlans.hasParameter(Lexer.tokenize(sql))) {
      return Optional.of(Defects.NONE);
    }
    JsonNode plans = context.readPlans(sql);
    if (plans.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Defects(
            countNodes(plans, CorrelatedJoins::mergesValues),
            countNodes(plans, CorrelatedJoins::sharesNulls)));
  }

  private static int countNodes(JsonNode node, Predicate<JsonNode> predicate) {
    return (int) SerializedPlans.listNodes(node).stream().filter(predicate).count();
  }

  /**
   * A subquery runs once for each distinct outer key. {@code mark_types} lists its outer values.
   */
  private static boolean mergesValues(JsonNode join) {
    return !join.path("mark_types").isEmpty()
        && join.path("conditions")
            .valueStream()
            .filter(CorrelatedJoins::isOuterKey)
            // Unnamed keys belong to the enclosing subquery, whose own join counts.
            .filter(key -> key.path("left").has("alias") || !isMarkJoin(join))
            .anyMatch(key -> hasInterval(key.at("/left/return_type")))
        && (mayReturnInterval(join)
            || computesWithInterval(join.path("conditions"), false)
            || computesWithInterval(join.at("/children/1"), false));
  }

  /** {@code right_projection_map} lists the columns that the subquery returns. */
  private static boolean mayReturnInterval(JsonNode join) {
    JsonNode subquery = join.at("/children/1");
    JsonNode indexes = join.path("right_projection_map");
    return !isMarkJoin(join)
        && (indexes.isEmpty()
            || !SerializedPlans.getName(subquery).equals("LOGICAL_PROJECTION")
            || indexes
                .valueStream()
                .map(index -> subquery.path("expressions").path(index.asInt()))
                .anyMatch(column -> hasInterval(SerializedPlans.getType(column))));
  }

  /** Returns whether an interval column is the operand of anything but a comparison. */
  private static boolean computesWithInterval(JsonNode node, boolean isOperand) {
    if (isColumn(node)) {
      return isOperand && hasInterval(node.path("return_type"));
    }
    // The binder applies this function to the operands of a comparison.
    if (SerializedPlans.getName(node).equals("normalized_interval")
        && isColumn(node.at("/children/0"))) {
      return false;
    }
    boolean hasOperands = isOperand || node.has("expression_class");
    for (JsonNode child : node) {
      if (computesWithInterval(child, hasOperands)) {
        return true;
      }
    }
    return node.path("input_table_types").valueStream().anyMatch(CorrelatedJoins::hasInterval);
  }

  private static boolean isColumn(JsonNode node) {
    return node.path("expression_class").asText().endsWith("_REF");
  }

  /**
   * A mark join tracks NULLs for each outer key only if it has one condition more than {@code
   * mark_types}. For a volatile subquery, one row number replaces all keys, but the types stay.
   */
  private static boolean sharesNulls(JsonNode join) {
    JsonNode conditions = join.path("conditions");
    return isMarkJoin(join)
        && conditions.size() <= join.path("mark_types").size()
        && conditions.valueStream().anyMatch(CorrelatedJoins::canBeNull);
  }

  /** The join of EXISTS has no such condition, but can have IS DISTINCT FROM. */
  private static boolean canBeNull(JsonNode condition) {
    return !condition.path("comparison").asText().endsWith("DISTINCT_FROM");
  }

  private static boolean isMarkJoin(JsonNode node) {
    return node.path("join_type").asText().equals("MARK");
  }

  private static boolean isOuterKey(JsonNode condition) {
    return condition.path("comparison").asText().equals("COMPARE_NOT_DISTINCT_FROM");
  }

  private static boolean hasInterval(JsonNode type) {
    return JsonComparisons.containsType(part -> part.path("id").asText().equals("INTERVAL"), type);
  }
}
