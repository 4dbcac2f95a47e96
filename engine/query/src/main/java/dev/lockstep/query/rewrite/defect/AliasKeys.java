package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Moves the aliases in a GROUP BY before its positions. In {@code GROUP BY 1, x}, DuckDB replaces
 * the second key of one item with the constant 42, which then becomes the value of the alias.
 */
public final class AliasKeys implements Rewrite {
  @Override
  public void rewriteClauses(ObjectNode query) {
    Ast.listNodes(query).forEach(AliasKeys::reorderKeys);
  }

  private static void reorderKeys(ObjectNode select) {
    List<JsonNode> keys = new ArrayList<>(select.path("group_expressions").valueStream().toList());
    // A single grouping set has all keys, so its indexes stay valid.
    if (select.path("group_sets").size() == 1
        && keys.stream().dropWhile(key -> !isPosition(key)).anyMatch(key -> isAlias(key, select))) {
      keys.sort(Comparator.comparing(key -> !isAlias(key, select)));
      select.putArray("group_expressions").addAll(keys);
    }
  }

  private static boolean isPosition(JsonNode key) {
    return Ast.hasClass(key, "CONSTANT")
        || Ast.hasClass(key, "PARAMETER")
        || Ast.hasClass(key, "POSITIONAL_REFERENCE");
  }

  private static boolean isAlias(JsonNode key, JsonNode select) {
    List<String> names = Ast.getTexts(key.path("column_names"));
    return names.size() == 1
        && select
            .path("select_list")
            .valueStream()
            .anyMatch(item -> Ast.getText(item, "alias").equalsIgnoreCase(names.getFirst()));
  }
}
