package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.StarPositions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ORDER BY of a set operation can repeat an item of an operand. As an ordinal, such a key stays
 * valid if the operand becomes a subquery.
 */
public final class SetOperationKeys {
  private SetOperationKeys() {}

  /** Replaces each key of {@code query} that can refer to only one position. */
  public static void replaceWithOrdinals(JsonNode query) {
    if (!Ast.hasType(query, "SET_OPERATION_NODE")
        || StarPositions.selectsStar(query)
        || streamQueries(query)
            .anyMatch(each -> Ast.getText(each, "setop_type").equals("UNION_BY_NAME"))) {
      return;
    }
    for (JsonNode modifier : query.path("modifiers")) {
      for (JsonNode order : modifier.path("orders")) {
        JsonNode key = order.path("expression");
        int[] indexes =
            streamQueries(query)
                .map(each -> each.path("select_list"))
                .flatMapToInt(
                    items ->
                        IntStream.range(0, items.size())
                            .filter(index -> mayReferTo(key, items.get(index))))
                .distinct()
                .toArray();
        if (indexes.length == 1
            && !Ast.hasClass(key, "CONSTANT")
            && !Ast.hasClass(key, "POSITIONAL_REFERENCE")
            && !Ast.hasClass(key, "COLLATE")) {
          ((ObjectNode) order)
              .set("expression", Ast.createLiteral("INTEGER", Integer.toString(indexes[0] + 1)));
        }
      }
    }
  }

  private static Stream<JsonNode> streamQueries(JsonNode query) {
    return Stream.concat(
        Stream.of(query),
        query.path("children").valueStream().flatMap(SetOperationKeys::streamQueries));
  }

  private static boolean mayReferTo(JsonNode key, JsonNode item) {
    List<String> keyNames = Ast.getTexts(key.path("column_names"));
    List<String> itemNames = Ast.getTexts(item.path("column_names"));
    String alias = Ast.getText(item, "alias");
    String name = alias.isEmpty() && !itemNames.isEmpty() ? itemNames.getLast() : alias;
    return (keyNames.size() == 1 && keyNames.getFirst().equalsIgnoreCase(name))
        || Ast.listScalars(key)
            .equals(Ast.listScalars(Ast.copyNode((ObjectNode) item).put("alias", "")));
  }
}
