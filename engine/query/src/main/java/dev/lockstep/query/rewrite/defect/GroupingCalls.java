package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.function.Predicate;

/**
 * Gives {@code GROUPING()} a value in the total row that DuckDB adds to a correlated subquery
 * without input rows. That row belongs to the empty grouping set, so all bits are set.
 */
public final class GroupingCalls implements Rewrite {
  @Override
  public Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return GroupingCalls::appliesTo;
  }

  @Override
  public void rewriteCalls(ObjectNode query) {
    Ast.listNodes(query).stream()
        .filter(GroupingCalls::appliesTo)
        .forEach(GroupingCalls::rewriteCall);
  }

  private static boolean appliesTo(JsonNode node) {
    return Ast.hasType(node, "GROUPING_FUNCTION") && !node.path("children").isEmpty();
  }

  private static void rewriteCall(ObjectNode call) {
    ObjectNode original = call.objectNode().<ObjectNode>setAll(call).put("alias", "");
    ObjectNode bits =
        Ast.createLiteral("INTEGER", Long.toString(~(-1L << original.path("children").size())));
    call.put("type", "OPERATOR_COALESCE").putArray("children").add(original).add(bits);
  }
}
