package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Follows a flag of values through the operators of one serialized plan. */
abstract class ColumnTracer {
  private final Map<Integer, ColumnFlags> columnsByCte = new HashMap<>();

  /** Returns whether {@code expression} has the flag, given those of its operator's input. */
  abstract boolean isFlagged(JsonNode expression, ColumnFlags scope);

  /** Returns whether one of {@code expressions} can have the flag even if no input has it. */
  abstract boolean createsFlag(JsonNode expressions);

  /** Decides for the columns that come from elsewhere in the plan, as in a recursive CTE. */
  abstract boolean hasExternalFlag();

  /** {@code consumer} is the nearest expression or operator above {@code node}. */
  abstract void visitNode(JsonNode node, JsonNode consumer, ColumnFlags scope);

  /** Visits {@code operator} and its inputs, and returns its columns. */
  ColumnFlags visitOperator(JsonNode operator) {
    String type = operator.path("type").asText().replace("LOGICAL_", "");
    List<ColumnFlags> inputs = visitInputs(operator, type);
    ColumnFlags scope = inputs.stream().reduce(ColumnFlags::appendColumns).orElse(ColumnFlags.NONE);
    boolean createsFlag = false;
    for (Map.Entry<String, JsonNode> field : operator.properties()) {
      if (field.getKey().equals("conditions") && inputs.size() == 2) {
        field.getValue().forEach(condition -> visitCondition(condition, operator, inputs));
      } else if (!field.getKey().equals("children")) {
        visitNode(field.getValue(), operator, scope);
        createsFlag |= createsFlag(field.getValue());
      }
    }
    ColumnFlags computed = traceExpressions(operator.path("expressions"), scope);
    ColumnFlags unknown = ColumnFlags.ofUnknown(scope.hasFlag() || createsFlag);
    return switch (type) {
      case "PROJECTION" -> computed;
      case "FILTER", "LIMIT", "DISTINCT", "SAMPLE" ->
          scope.selectColumns(operator.path("projection_map"));
      case "ORDER_BY" -> scope.selectColumns(operator.path("projections"));
      case "CROSS_PRODUCT" -> scope;
      case "WINDOW", "UNNEST" -> scope.appendColumns(computed);
      case "AGGREGATE_AND_GROUP_BY" ->
          traceExpressions(operator.path("groups"), scope)
              .appendColumns(computed)
              .appendColumns(ColumnFlags.ofPlain(operator.path("grouping_functions").size()));
      case "UNION", "EXCEPT", "INTERSECT" ->
          inputs.stream().reduce(ColumnFlags::mergeColumns).orElse(unknown);
      case "COMPARISON_JOIN", "ANY_JOIN", "ASOF_JOIN" ->
          traceJoin(operator, inputs).orElse(unknown);
      case "MATERIALIZED_CTE" -> inputs.getLast();
      case "CTE_REF" ->
          columnsByCte.getOrDefault(
              operator.path("cte_index").asInt(), ColumnFlags.ofUnknown(hasExternalFlag()));
      case "DUMMY_SCAN" -> ColumnFlags.ofPlain(1);
      case "DELIM_GET" -> ColumnFlags.ofUnknown(hasExternalFlag());
      default -> unknown;
    };
  }

  private List<ColumnFlags> visitInputs(JsonNode operator, String type) {
    List<ColumnFlags> inputs = new ArrayList<>();
    for (JsonNode child : operator.path("children")) {
      inputs.add(visitOperator(child));
      if (inputs.size() == 1 && type.equals("MATERIALIZED_CTE")) {
        columnsByCte.put(operator.path("table_index").asInt(), inputs.getFirst());
      }
    }
    return inputs;
  }

  /** Each side of a join's comparison numbers the columns of its own input. */
  void visitCondition(JsonNode condition, JsonNode join, List<ColumnFlags> inputs) {
    String comparison = condition.path("comparison").asText();
    ColumnFlags left = inputs.getFirst();
    ColumnFlags right = inputs.getLast();
    visitNode(
        condition.path("left"),
        join,
        comparison.equals("INVALID") ? left.appendColumns(right) : left);
    visitNode(condition.path("right"), join, right);
  }

  private static Optional<ColumnFlags> traceJoin(JsonNode join, List<ColumnFlags> inputs) {
    ColumnFlags left = inputs.getFirst().selectColumns(join.path("left_projection_map"));
    return switch (join.path("join_type").asText()) {
      case "SEMI", "ANTI" -> Optional.of(left);
      case "MARK" -> Optional.of(left.appendColumns(ColumnFlags.ofPlain(1)));
      case "INNER", "LEFT", "RIGHT", "FULL", "SINGLE" ->
          Optional.of(
              left.appendColumns(
                  inputs.getLast().selectColumns(join.path("right_projection_map"))));
      default -> Optional.empty();
    };
  }

  private ColumnFlags traceExpressions(JsonNode expressions, ColumnFlags scope) {
    return ColumnFlags.of(
        expressions.valueStream().map(expression -> isFlagged(expression, scope)).toList());
  }
}
