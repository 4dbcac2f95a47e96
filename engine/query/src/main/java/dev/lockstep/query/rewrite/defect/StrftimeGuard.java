package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;
import java.util.function.Predicate;

/**
 * Makes {@code strftime} refuse {@code %n}, for which DuckDB reserves nine bytes, writes six and
 * returns the others uninitialized. The format can be any constant expression, so the check is SQL.
 */
public final class StrftimeGuard implements Rewrite {
  @Override
  public Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return StrftimeGuard::appliesTo;
  }

  @Override
  public void rewriteCalls(ObjectNode query) {
    Ast.listNodes(query).stream()
        .filter(StrftimeGuard::appliesTo)
        .forEach(StrftimeGuard::rewriteCall);
  }

  private static boolean appliesTo(JsonNode node) {
    return Ast.getFunctionName(node).equals("strftime") && !node.path("arguments").isEmpty();
  }

  private static void rewriteCall(JsonNode call) {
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
    return Ast.createCall(
        "replace",
        List.of(
            input, Ast.createLiteral("STRING", target), Ast.createLiteral("STRING", replacement)));
  }
}
