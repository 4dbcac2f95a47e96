package dev.lockstep.query.bind;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.CorrelatedSubqueries.Defects;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the wrong joins among those into which DuckDB's binder turns correlated subqueries. */
final class CorrelatedJoins {
  private static final Set<String> SIGN_FUNCTIONS =
      Set.of("/", "//", "^", "**", "atan2", "cot", "pow", "power", "signbit");

  private CorrelatedJoins() {}

  /** Returns empty if {@code sql}, which must read no table, does not bind. */
  static Optional<Defects> findDefects(Execution execution, String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    if (SerializedPlans.hasParameter(tokens)) {
      return Optional.of(Defects.NONE);
    }
    JsonNode plans = SerializedPlans.readPlans(execution, tokens);
    if (plans.isEmpty()) {
      return Optional.empty();
    }
    Predicate<JsonNode> isAmbiguous =
        countNodes(plans, CorrelatedJoins::revealsSignOfZero) > 0
            ? type -> isInterval(type) || isFloat(type)
            : CorrelatedJoins::isInterval;
    return Optional.of(
        new Defects(
            countNodes(plans, node -> mergesValues(node, isAmbiguous)),
            countNodes(plans, CorrelatedJoins::sharesNulls)));
  }

  private static int countNodes(JsonNode node, Predicate<JsonNode> predicate) {
    int count = node.isObject() && predicate.test(node) ? 1 : 0;
    for (JsonNode child : node) {
      count += countNodes(child, predicate);
    }
    return count;
  }

  /**
   * A subquery runs once for each distinct outer key. {@code mark_types} lists its outer values.
   */
  private static boolean mergesValues(JsonNode join, Predicate<JsonNode> isAmbiguous) {
    return !join.path("mark_types").isEmpty()
        && join.path("conditions")
            .valueStream()
            .filter(CorrelatedJoins::isOuterKey)
            // Unnamed keys belong to the enclosing subquery, whose own join counts.
            .filter(key -> key.path("left").has("alias") || !isMarkJoin(join))
            .anyMatch(
                key -> JsonComparisons.containsType(isAmbiguous, key.at("/left/return_type")));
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

  /** Returns whether {@code node} is a call whose results for 0.0 and -0.0 can be unequal. */
  private static boolean revealsSignOfZero(JsonNode node) {
    return (SIGN_FUNCTIONS.contains(SerializedPlans.getName(node))
            || JsonComparisons.isText(node.path("return_type")))
        && node.path("children")
            .valueStream()
            .anyMatch(
                argument ->
                    JsonComparisons.containsType(
                        CorrelatedJoins::isFloat, argument.path("return_type")));
  }

  private static boolean isInterval(JsonNode type) {
    return type.path("id").asText().equals("INTERVAL");
  }

  private static boolean isFloat(JsonNode type) {
    return Set.of("FLOAT", "DOUBLE").contains(type.path("id").asText());
  }
}
