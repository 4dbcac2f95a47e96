package dev.lockstep.query.rewrite.defect;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps DuckDB from copying a filter that casts a join key to the other table, where the cast can
 * fail on a key without a match. It copies only comparisons, so not {@code coalesce(filter,
 * false)}.
 */
public final class CastKeyFilters implements Rewrite {
  /** A simplified condition can have new conjuncts. */
  @Override
  public boolean mayApplyTo(JsonNode query) {
    return !listFilters(query).isEmpty() || ConditionSimplifier.occursIn(query);
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    query.rewriteTree(CastKeyFilters::rewriteTree);
  }

  private static void rewriteTree(JsonNode query) {
    for (ObjectNode filter : listFilters(query)) {
      Ast.replaceExpression(
          filter,
          Ast.createOperator(
              "OPERATOR_COALESCE", List.of(filter.deepCopy(), Ast.createBoolean(false))));
    }
  }

  private static List<ObjectNode> listFilters(JsonNode query) {
    List<ObjectNode> nodes = Ast.listNodes(query);
    Set<String> keyNames =
        nodes.stream()
            .flatMap(CastKeyFilters::streamKeyNames)
            .map(Identifiers::normalize)
            .collect(toSet());
    return nodes.stream()
        .flatMap(node -> Stream.of(node.path("where_clause"), node.path("condition")))
        .filter(JsonNode::isObject)
        .flatMap(condition -> ImpliedJoinKeys.listOperands(condition, ImpliedJoinKeys.AND).stream())
        .filter(filter -> castsKey(filter, keyNames))
        .map(ObjectNode.class::cast)
        .toList();
  }

  private static Stream<String> streamKeyNames(JsonNode node) {
    List<JsonNode> sides = List.of(node.path("left"), node.path("right"));
    return Ast.hasClass(node, "COMPARISON") && sides.stream().allMatch(CastKeyFilters::isColumn)
        ? sides.stream().map(CastKeyFilters::getColumnName)
        : Ast.getTexts(node.path("using_columns")).stream();
  }

  /** A comparison of two columns can be a join's key, and must stay one. */
  private static boolean castsKey(JsonNode filter, Set<String> keyNames) {
    if (!Ast.hasClass(filter, "COMPARISON") && !Ast.hasClass(filter, "BETWEEN")) {
      return false;
    }
    List<ObjectNode> columns =
        Ast.listNodes(filter).stream().filter(CastKeyFilters::isColumn).toList();
    return columns.stream().map(column -> column.path("column_names")).distinct().count() == 1
        && keyNames.contains(Identifiers.normalize(getColumnName(columns.getFirst())))
        && !Ast.containsNode(filter, node -> Ast.hasClass(node, "SUBQUERY"))
        && Ast.containsNode(
            filter,
            node ->
                Ast.hasClass(node, "CAST")
                    && !node.path("try_cast").asBoolean()
                    && Ast.containsNode(node, CastKeyFilters::isColumn));
  }

  private static boolean isColumn(JsonNode node) {
    return Ast.hasClass(node, "COLUMN_REF");
  }

  private static String getColumnName(JsonNode column) {
    return Ast.getTexts(column.path("column_names")).getLast();
  }
}
