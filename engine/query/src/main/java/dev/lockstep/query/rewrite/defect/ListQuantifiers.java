package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;

/**
 * DuckDB parses {@code x = ANY(list)} as {@code x = ANY(SELECT unnest(list))}. A window or {@code
 * count(*)} in the list then sees the one row of that subquery, instead of the statement's rows.
 */
public final class ListQuantifiers implements Rewrite {

  @Override
  public void checkSyntax(String sql, JsonNode query) {
    if (Ast.containsNode(query, ListQuantifiers::readsOtherRows)) {
      throw Ast.createError(
          "a window function or count(*) in the list of ANY or ALL is not supported;"
              + " compute the list in a subquery, or use list_contains");
    }
  }

  private static boolean readsOtherRows(JsonNode node) {
    JsonNode list = node.at("/subquery/node/select_list/0");
    return Ast.getText(node, "subquery_type").equals("ANY")
        && Ast.hasType(node.at("/subquery/node/from_table"), "EMPTY")
        && Ast.getFunctionName(list).equals("unnest")
        && Ast.listNodes(list, child -> !child.has("cte_map")).stream()
            .anyMatch(
                child ->
                    Ast.hasClass(child, "WINDOW")
                        || Ast.getFunctionName(child).equals("count_star"));
  }
}
