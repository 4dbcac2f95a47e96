package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.Set;

/** Rewrites {@code ago(x)} and {@code age(x)}, which read DuckDB's clock, over session values. */
final class ClockFunctions {
  private static final Set<String> NAMES = Set.of("age", "ago");

  private ClockFunctions() {}

  static boolean appliesTo(JsonNode node) {
    return NAMES.contains(Ast.getFunctionName(node))
        && node.path("arguments").size() == 1
        // In x.age(y), the qualifier is the first argument.
        && Set.of("", "main", "pg_catalog").contains(Ast.getText(node, "schema"));
  }

  static void rewriteCall(ObjectNode call, Slots slots) {
    boolean isAge = Ast.getFunctionName(call).equals("age");
    ArrayNode arguments = call.withArray("arguments");
    if (!isAge) {
      ObjectNode argument = (ObjectNode) arguments.path(0);
      argument
          .put("name", "")
          .set("expression", Ast.createCast(argument.path("expression"), "INTERVAL"));
      call.put("function_name", "-").put("schema", "").put("catalog", "").put("is_operator", true);
      call.putObject("qualified_name").putArray("path").add("-");
    }
    SessionValue value = isAge ? SessionValue.DATE : SessionValue.TIMESTAMP;
    Ast.replaceWithColumn(
        arguments.insertObject(0).put("name", "").putObject("expression"),
        slots.addIdentifier(value.toVariable()));
  }
}
