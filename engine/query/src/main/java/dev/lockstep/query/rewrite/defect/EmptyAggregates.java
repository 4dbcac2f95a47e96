package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.SetOperationKeys;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import dev.lockstep.query.sql.syntax.Functions;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the one row of a correlated aggregation without input. DuckDB omits it unless it sees an
 * expression that can turn NULL into a value, and it does not look at an outer aggregate, a window,
 * unnest, a join or a union. A filter with IS NOT NULL or coalesce is such an expression.
 */
public final class EmptyAggregates implements Rewrite {
  /** These are 0 without input rows. */
  private static final Set<String> COUNTS =
      Set.of("approx_count_distinct", "count", "count_star", "entropy", "regr_count");

  /** A macro takes no filter. The other aggregate macros expand to a CASE, which suffices. */
  private static final Set<String> MACROS =
      Set.of("geomean", "geometric_mean", "variant_group_array");

  @Override
  public Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return findCalls(query)::contains;
  }

  /** Only DuckDB's binder knows which subqueries are correlated, so this assumes that all are. */
  private static Set<JsonNode> findCalls(JsonNode query) {
    Set<JsonNode> calls = Sets.newIdentityHashSet();
    for (JsonNode node : Ast.listNodes(query)) {
      if (Ast.hasClass(node, "SUBQUERY")) {
        collectCalls(node.at("/subquery/node"), calls);
      } else if (Ast.hasType(node, "JOIN")) {
        Ast.listNodes(node.path("right"), child -> !child.has("cte_map"))
            .forEach(item -> collectCalls(item.at("/subquery/node"), calls));
      }
    }
    return calls;
  }

  private static void collectCalls(JsonNode subquery, Set<JsonNode> calls) {
    List<ObjectNode> parts = Ast.listNodes(subquery);
    for (int index = 0; index < parts.size(); index++) {
      JsonNode select = parts.get(index);
      if (Ast.hasType(select, "SELECT_NODE") && hasEmptyGroupingSet(select)) {
        List<ObjectNode> nodes = listOutputNodes(select);
        // The missing row of the outermost query reads as NULL, and a count always keeps its row.
        if ((index > 0 || nodes.stream().anyMatch(EmptyAggregates::ignoresNull))
            && nodes.stream().noneMatch(EmptyAggregates::isCount)) {
          nodes.stream()
              .filter(node -> Functions.isAggregate(node) || isMacro(node))
              .forEach(calls::add);
        }
      }
    }
  }

  /** Returns the expressions that {@code select} evaluates with or after its aggregation. */
  static List<ObjectNode> listOutputNodes(JsonNode select) {
    return ColumnUsage.listOwnNodes(
        Ast.copyNode((ObjectNode) select).retain("select_list", "having", "qualify", "modifiers"));
  }

  private static boolean isCount(JsonNode node) {
    return Ast.hasClass(node, "FUNCTION") && COUNTS.contains(Ast.getFunctionName(node));
  }

  private static boolean isMacro(JsonNode node) {
    return Ast.hasClass(node, "FUNCTION")
        && MACROS.contains(Ast.getFunctionName(node))
        && !node.path("arguments").isEmpty();
  }

  private static boolean hasEmptyGroupingSet(JsonNode select) {
    JsonNode sets = select.path("group_sets");
    return sets.isEmpty() || sets.valueStream().anyMatch(JsonNode::isEmpty);
  }

  private static boolean ignoresNull(JsonNode node) {
    return Ast.hasClass(node, "WINDOW")
        || Ast.getFunctionName(node).matches("unnest|unlist")
        || Ast.getText(node, "type").matches("COMPARE_(NOT_)?IN");
  }

  @Override
  public void rewriteCalls(ObjectNode query) {
    Set<JsonNode> calls = findCalls(query);
    if (calls.isEmpty()) {
      return;
    }
    // A key of a set operation would no longer equal the item that it repeats.
    Ast.listNodes(query).stream()
        .filter(node -> node.has("setop_type") && Ast.containsNode(node, calls::contains))
        .forEach(SetOperationKeys::replaceWithOrdinals);
    for (JsonNode call : calls) {
      if (isMacro(call)) {
        ObjectNode argument = (ObjectNode) call.at("/arguments/0");
        List<JsonNode> operands =
            List.of(argument.path("expression"), Ast.createLiteral("NULL_LITERAL", ""));
        argument.set("expression", Ast.createOperator("OPERATOR_COALESCE", operands));
        continue;
      }
      JsonNode test = Ast.createOperator("OPERATOR_IS_NOT_NULL", List.of(Ast.createBoolean(true)));
      JsonNode filter = call.path("filter");
      ((ObjectNode) call)
          .set(
              "filter",
              filter.isObject()
                  ? Ast.createOperator(
                      "OPERATOR_COALESCE", List.of(filter, Ast.createBoolean(false)))
                  : test);
    }
  }
}
