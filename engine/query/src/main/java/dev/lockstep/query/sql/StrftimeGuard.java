package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * Makes {@code strftime} refuse {@code %n}, for which DuckDB reserves nine bytes, writes six and
 * returns the others uninitialized. The format can be any constant expression, so the check is SQL.
 */
final class StrftimeGuard {
  private StrftimeGuard() {}

  static boolean appliesTo(JsonNode node) {
    return Ast.getFunctionName(node).equals("strftime") && !node.path("arguments").isEmpty();
  }

  static void rewriteCall(JsonNode call) {
    JsonNode first = call.path("arguments").path(0);
    JsonNode last = call.path("arguments").path(call.path("arguments").size() - 1);
    // The format may come first. Guarding the wrong argument gives a type error, never a leak.
    ObjectNode argument = (ObjectNode) (isLiteral(first) && !isLiteral(last) ? first : last);
    ObjectNode format = createReplace((ObjectNode) argument.path("expression"), "%%", "%%_");
    format = createReplace(format, "%n", "%(n is not supported; write %f)");
    argument.set("expression", createReplace(format, "%%_", "%%"));
  }

  private static boolean isLiteral(JsonNode argument) {
    return Ast.hasClass(argument.path("expression"), "CONSTANT")
        || Ast.hasClass(argument.path("expression"), "PARAMETER");
  }

  private static ObjectNode createReplace(ObjectNode input, String target, String replacement) {
    ObjectNode call = input.objectNode().put("class", "FUNCTION").put("type", "FUNCTION");
    call.put("function_name", "replace")
        .putObject("qualified_name")
        .putArray("path")
        .add("replace");
    call.putObject("order_bys").put("type", "ORDER_MODIFIER");
    ArrayNode arguments = call.putArray("arguments");
    arguments.addObject().put("name", "").set("expression", input);
    for (String text : List.of(target, replacement)) {
      ObjectNode constant = arguments.addObject().put("name", "").putObject("expression");
      constant.put("class", "CONSTANT").put("type", "VALUE_CONSTANT");
      constant.putObject("literal").put("kind", "STRING").put("text", text);
    }
    return call;
  }
}
