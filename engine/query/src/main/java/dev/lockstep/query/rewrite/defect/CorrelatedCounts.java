package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import java.util.List;
import java.util.Set;

/**
 * Replaces the aggregates that are 0 without input rows with ones that are NULL then. DuckDB cannot
 * plan the former in a correlated subquery that also selects another correlated subquery.
 */
public final class CorrelatedCounts implements Rewrite {
  private static final Set<String> FUNCTIONS =
      Set.of("approx_count_distinct", "count", "count_star", "entropy", "regr_count");

  /** Only DuckDB's binder knows whether the subqueries are correlated. */
  @Override
  public boolean mayApplyTo(JsonNode query) {
    return !listCalls(query).isEmpty();
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    if (!canPlan(query)) {
      query.getContext().requireDuckDb("correlated count beside a subquery");
      query.rewriteTree(tree -> listCalls(tree).forEach(CorrelatedCounts::rewriteCall));
    }
  }

  private static boolean canPlan(QueryDraft query) {
    try {
      var _ = query.getContext().findError(query.render());
      return true;
    } catch (LockstepException e) {
      query.getExecution().checkActive();
      if (e.getCode() != ErrorCode.INTERNAL) {
        throw e;
      }
      return false;
    }
  }

  private static List<ObjectNode> listCalls(JsonNode query) {
    return Ast.listNodes(query).stream()
        .skip(1)
        .filter(node -> Ast.hasType(node, "SELECT_NODE"))
        .map(CorrelatedCounts::listOutputNodes)
        .filter(nodes -> nodes.stream().anyMatch(node -> Ast.hasClass(node, "SUBQUERY")))
        .flatMap(List::stream)
        .filter(CorrelatedCounts::isCount)
        .filter(call -> !Ast.containsNode(call, node -> Ast.hasClass(node, "STAR")))
        .toList();
  }

  static boolean isCount(JsonNode node) {
    return Ast.hasClass(node, "FUNCTION") && FUNCTIONS.contains(Ast.getFunctionName(node));
  }

  /** Returns the expressions that {@code select} evaluates with or after its aggregation. */
  static List<ObjectNode> listOutputNodes(JsonNode select) {
    return ColumnUsage.listOwnNodes(
        ((ObjectNode) select)
            .objectNode()
            .<ObjectNode>setAll((ObjectNode) select)
            .retain("select_list", "having", "qualify", "modifiers"));
  }

  private static void rewriteCall(ObjectNode call) {
    String name = Ast.getFunctionName(call);
    List<JsonNode> arguments =
        call.path("arguments").valueStream().map(argument -> argument.path("expression")).toList();
    boolean isEntropy = name.equals("entropy");
    JsonNode value =
        isEntropy || name.equals("approx_count_distinct") || call.path("distinct").asBoolean()
            ? Ast.createCall(
                "list_aggregate",
                List.of(
                    createAggregate("list", arguments, call), Ast.createLiteral("STRING", name)))
            : createAggregate("sum", List.of(createIndicator(arguments)), call);
    Ast.replaceExpression(
        call,
        Ast.createCast(
            Ast.createOperator(
                "OPERATOR_COALESCE", List.of(value, Ast.createLiteral("INTEGER", "0"))),
            isEntropy ? "DOUBLE" : name.equals("regr_count") ? "UINTEGER" : "BIGINT"));
  }

  private static JsonNode createAggregate(
      String name, List<JsonNode> arguments, JsonNode original) {
    return Ast.createCall(name, arguments)
        .put("distinct", original.path("distinct").asBoolean())
        .set("filter", original.get("filter"));
  }

  /** Returns 1 if no argument is NULL, and else 0. */
  private static JsonNode createIndicator(List<JsonNode> arguments) {
    JsonNode indicator = Ast.createLiteral("INTEGER", "1");
    for (JsonNode argument : arguments) {
      indicator =
          Ast.createCase(
              Ast.createOperator("OPERATOR_IS_NULL", List.of(argument)),
              Ast.createLiteral("INTEGER", "0"),
              indicator);
    }
    return indicator;
  }
}
