package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;

/**
 * DuckDB joins the outer rows twice if a correlated subquery inside another starts with WITH. A
 * {@code SELECT *} around it avoids that; see journal/bugs/nested-cte-multiplies-rows.md.
 */
public final class NestedCtes implements Rewrite {

  @Override
  public void rewriteClauses(ObjectNode query) {
    for (JsonNode outer : listCorrelatableSubqueries(query)) {
      for (JsonNode inner : listCorrelatableSubqueries(outer.path("subquery"))) {
        if (inner.path("subquery") instanceof ObjectNode statement
            && !statement.at("/node/cte_map/map").isEmpty()) {
          statement.set("node", createSelectAll(statement.path("node")));
        }
      }
    }
  }

  /** The right side of any join is lateral if it reads the left side. */
  private static List<JsonNode> listCorrelatableSubqueries(JsonNode root) {
    return Ast.listNodes(root).stream()
        .filter(node -> Ast.hasClass(node, "SUBQUERY") || Ast.hasType(node, "JOIN"))
        .map(node -> Ast.hasType(node, "JOIN") ? node.path("right") : node)
        .filter(node -> Ast.hasType(node, "SUBQUERY"))
        .toList();
  }

  private static ObjectNode createSelectAll(JsonNode query) {
    ObjectNode star = ((ObjectNode) query).objectNode();
    ObjectNode select =
        Ast.createSelect(star.put("class", "STAR").put("type", "STAR").put("columns", false));
    select
        .putObject("from_table")
        .put("type", "SUBQUERY")
        .putNull("sample")
        .putObject("subquery")
        .set("node", query);
    return select;
  }
}
