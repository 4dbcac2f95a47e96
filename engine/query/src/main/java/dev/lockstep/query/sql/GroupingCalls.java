package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * Gives {@code GROUPING()} a value in the total row that DuckDB adds to a correlated subquery
 * without input rows. That row belongs to the empty grouping set, so all bits are set.
 */
final class GroupingCalls {
  private GroupingCalls() {}

  static boolean appliesTo(JsonNode node) {
    return Ast.hasType(node, "GROUPING_FUNCTION") && !node.path("children").isEmpty();
  }

  static void rewriteCall(ObjectNode call) {
    ObjectNode original = call.objectNode().<ObjectNode>setAll(call).put("alias", "");
    ObjectNode bits =
        Ast.createLiteral("INTEGER", Long.toString(~(-1L << original.path("children").size())));
    call.put("type", "OPERATOR_COALESCE").putArray("children").add(original).add(bits);
  }
}
