package dev.lockstep.query.rewrite.defect;

import static dev.lockstep.query.rewrite.SerializedPlans.getName;
import static dev.lockstep.query.rewrite.SerializedPlans.getType;
import static dev.lockstep.query.rewrite.SerializedPlans.listNodes;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses the operators that DuckDB binds correctly, but runs wrongly. See
 * journal/bugs/rare-duckdb-wrong-results.md.
 */
public final class DefectivePlans implements Rewrite {

  @Override
  public void rewriteStatement(StatementDraft statement) {
    for (JsonNode node : listNodes(statement.getPlans())) {
      if (getName(node).equals("LOGICAL_ASOF_JOIN")) {
        checkAsOfJoin(node);
      } else if (node.path("distinct_type").asText().equals("DISTINCT")) {
        checkDistinct(node);
      } else if (getName(node).equals("LOGICAL_PROJECTION")) {
        JsonNode input = node.at("/children/0");
        while (!input.isMissingNode() && !getName(input).matches("LOGICAL_(PROJECTION|AGGR.*)")) {
          input = input.at("/children/0");
        }
        if (input.path("grouping_sets").size() > 1) {
          checkGroupingSets(input, node);
        }
      }
    }
  }

  private static void checkAsOfJoin(JsonNode join) {
    List<JsonNode> keys =
        join.path("conditions")
            .valueStream()
            .filter(key -> key.path("comparison").asText().matches(".*_(EQUAL|NOT_DISTINCT_FROM)"))
            .toList();
    if (join.path("join_type").asText().matches("RIGHT|FULL")) {
      throw createError(
          "ASOF RIGHT JOIN and ASOF FULL JOIN are not supported; use ASOF JOIN or ASOF LEFT JOIN, and add the unmatched right rows with UNION ALL");
    }
    if (keys.stream()
        .skip(1)
        .anyMatch(key -> !SerializedPlans.listElementTypes(getType(key.path("left"))).isEmpty())) {
      throw createError(
          "only the first equality of an ASOF join can compare lists or structs; put it first, or compare their elements");
    }
  }

  /** DISTINCT gets its keys before the unnest of a struct becomes one extraction for each field. */
  private static void checkDistinct(JsonNode distinct) {
    JsonNode columns = distinct.at("/children/0/expressions");
    if (columns.size() > distinct.path("distinct_targets").size()
        && columns
            .valueStream()
            .anyMatch(
                column ->
                    getName(column).startsWith("struct_extract")
                        && !column.has("query_location"))) {
      throw createError(
          "SELECT DISTINCT cannot unnest a struct; write SELECT DISTINCT * FROM (SELECT unnest(...) ...)");
    }
  }

  private static void checkGroupingSets(JsonNode aggregate, JsonNode projection) {
    JsonNode keys = aggregate.path("groups");
    if (keys.isEmpty()
        && aggregate
            .path("expressions")
            .valueStream()
            .anyMatch(call -> call.path("aggregate_type").asText().equals("DISTINCT"))) {
      throw createError(
          "a DISTINCT aggregate is not supported if all of several grouping sets are empty");
    }
    Map<JsonNode, Integer> indexesByKey = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      JsonNode key = keys.get(index);
      boolean isRepeated;
      if (getName(key).equals("VALUE_CONSTANT")) {
        // The binder replaces the second reference to an item of the select list with this.
        isRepeated = key.at("/value/value").asInt() == 42 && !key.has("query_location");
      } else {
        Integer earlierIndex = indexesByKey.putIfAbsent(removeSpelling(key), index);
        isRepeated =
            earlierIndex != null
                && !occurTogether(aggregate, earlierIndex, index)
                && !(selectsColumn(projection, earlierIndex) && selectsColumn(projection, index));
      }
      if (isRepeated) {
        throw createError(
            "GROUPING SETS, ROLLUP or CUBE has one key in two spellings, such as its position and its alias; spell it the same way each time");
      }
    }
  }

  /** Two items of a select list are two keys, even if their expressions are equal. */
  private static boolean selectsColumn(JsonNode projection, int columnIndex) {
    return projection
        .path("expressions")
        .valueStream()
        .anyMatch(
            item -> getName(item).equals("BOUND_REF") && item.path("index").asInt() == columnIndex);
  }

  private static JsonNode removeSpelling(JsonNode expression) {
    JsonNode copy = expression.deepCopy();
    for (JsonNode node : listNodes(copy)) {
      node.withObject("").remove(List.of("alias", "query_location", "query_location_length"));
    }
    return copy;
  }

  private static boolean occurTogether(JsonNode aggregate, int firstIndex, int secondIndex) {
    return aggregate
        .path("grouping_sets")
        .valueStream()
        .map(set -> set.valueStream().map(JsonNode::asInt).toList())
        .allMatch(indexes -> indexes.contains(firstIndex) == indexes.contains(secondIndex));
  }

  private static LockstepException createError(String message) {
    return new LockstepException(ErrorCode.INVALID_SQL, message);
  }
}
