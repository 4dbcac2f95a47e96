package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets each reader of a CTE that is a cross product apply its own join condition. DuckDB would
 * store every pair. The operands are stored instead, so that each is still evaluated once, also if
 * it is a view with {@code random()} or a LIMIT.
 */
public final class SharedCrossProducts implements Rewrite {
  @Override
  public boolean mayApplyTo(JsonNode query) {
    return Ast.containsNode(query, SharedCrossProducts::isCrossProduct);
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    query.rewriteTree(tree -> rewriteTree(query.getExecution(), tree));
  }

  /** Returns whether {@code cte} only pairs rows, so that two evaluations give the same rows. */
  private static boolean isCrossProduct(JsonNode cte) {
    JsonNode select = cte.path("query_node");
    return Ast.getText(cte, "materialized").equals("CTE_MATERIALIZE_DEFAULT")
        && Ast.hasType(select.path("from_table"), "JOIN")
        && Ast.getText(select, "aggregate_handling").equals("STANDARD_HANDLING")
        && Stream.of("modifiers", "group_sets", "having", "qualify", "sample")
            .allMatch(field -> select.path(field).isEmpty())
        && select.at("/cte_map/map").isEmpty()
        && Ast.listNodes(select).stream().allMatch(SharedCrossProducts::isPlain)
        && !Ast.containsNode(select.path("where_clause"), SharedCrossProducts::isJoinKey);
  }

  /** A named function can be an aggregate or volatile. */
  private static boolean isPlain(JsonNode node) {
    if (Ast.isRelation(node)) {
      return node.path("sample").isEmpty()
          && (Ast.hasType(node, "BASE_TABLE") || Ast.getText(node, "ref_type").equals("CROSS"));
    }
    return !Ast.hasClass(node, "SUBQUERY")
        && !Ast.hasClass(node, "WINDOW")
        && (!Ast.hasClass(node, "FUNCTION") || node.path("is_operator").asBoolean());
  }

  private static boolean isJoinKey(JsonNode node) {
    return Ast.hasType(node, ImpliedJoinKeys.EQUAL)
        && Stream.of(node.path("left"), node.path("right"))
            .allMatch(side -> Ast.containsNode(side, child -> Ast.hasClass(child, "COLUMN_REF")));
  }

  /** The CTEs of {@code query} must have unique names, as those of a template do. */
  private static void rewriteTree(Execution execution, JsonNode query) {
    List<ObjectNode> nodes = Ast.listNodes(query);
    for (ObjectNode node : nodes) {
      if (node.at("/cte_map/map") instanceof ArrayNode entries) {
        for (int index = entries.size() - 1; index >= 0; index--) {
          String name = Ast.getText(entries.get(index), "key");
          if (isCrossProduct(entries.get(index).path("value"))
              && nodes.stream()
                      .filter(table -> Ast.getText(table, "table_name").equals(name))
                      .count()
                  > 1) {
            storeOperands(execution, entries, index);
          }
        }
      }
    }
  }

  private static void storeOperands(Execution execution, ArrayNode entries, int index) {
    ObjectNode cte = (ObjectNode) entries.get(index).path("value");
    String prefix = Ast.getText(entries.get(index), "key") + ErrorTranslator.INTERNAL_PREFIX;
    List<ObjectNode> tables =
        Ast.listNodes(cte).stream().filter(node -> Ast.hasType(node, "BASE_TABLE")).toList();
    if (tables.stream().anyMatch(table -> Ast.getText(table, "alias").isEmpty())) {
      return;
    }
    JsonNode template =
        Ast.parse(execution, "WITH a AS MATERIALIZED (FROM b) FROM a").at("/cte_map/map/0");
    for (ObjectNode table : tables) {
      String name = prefix + entries.size();
      ObjectNode entry = template.deepCopy();
      Ast.replaceWithTable(
          entry.put("key", name).withObject("/value/query_node/from_table"),
          List.of(Ast.getText(table, "table_name")));
      entries.insert(index, entry);
      Ast.replaceWithTable(table, List.of(name));
    }
    cte.put("materialized", "CTE_MATERIALIZE_NEVER");
  }
}
