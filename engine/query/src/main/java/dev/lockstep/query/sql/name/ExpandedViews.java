package dev.lockstep.query.sql.name;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.postgres.ViewTemplate;
import java.util.List;

/**
 * Moves the views that the PostgreSQL port has expanded to CTEs at the top of the statement. As for
 * the views that the binder expands, an outer column would otherwise capture an alias in QUALIFY.
 */
public final class ExpandedViews {
  private ExpandedViews() {}

  public static void hoistAll(ObjectNode query) {
    List<ObjectNode> views =
        Ast.listNodes(query).stream().filter(ExpandedViews::needsHoisting).toList();
    // A view precedes those in it, whose CTEs must come first.
    for (int index = 0; index < views.size(); index++) {
      ObjectNode view = views.get(index);
      String name = ErrorTranslator.INTERNAL_PREFIX + "expanded_" + index;
      ArrayNode ctes = query.withObject("cte_map").withArray("map");
      ctes.insertObject(0)
          .put("key", name)
          .putObject("value")
          .put("materialized", "CTE_MATERIALIZE_NEVER")
          .set("query_node", view.at("/subquery/node"));
      Ast.replaceWithTable(view, List.of(name));
    }
  }

  private static boolean needsHoisting(JsonNode node) {
    return Ast.isRelation(node)
        && node.at("/subquery/node/from_table/alias").asText().equals(ViewTemplate.EXPANSION_ALIAS)
        && Ast.containsNode(node, select -> select.hasNonNull("qualify"));
  }
}
