package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lists the operands of which DuckDB converts one to the type of another, even a narrower one. */
final class ConvertedOperands {
  private ConvertedOperands() {}

  static List<JsonNode> listArguments(JsonNode call) {
    return call.path("arguments")
        .valueStream()
        .map(argument -> argument.path("expression"))
        .toList();
  }

  /** Returns the operands of {@code node} for {@link CommonTypeOperands.Rule#FIRST}. */
  static List<List<JsonNode>> listFirstTypeOperands(JsonNode node) {
    List<JsonNode> arguments = listArguments(node);
    if (Ast.getFunctionName(node).matches("lag|lead") && arguments.size() == 3) {
      return List.of(List.of(arguments.getFirst(), arguments.getLast()));
    }
    // DuckDB parses every union in a WITH RECURSIVE list as a recursion.
    return Ast.hasType(node, "RECURSIVE_CTE_NODE")
            && !Ast.containsNode(
                node.path("right"), table -> table.path("table_name").equals(node.path("cte_name")))
        ? List.of(List.of(node.path("left"), node.path("right")))
        : List.of();
  }

  /** Returns the operands of {@code node} for {@link CommonTypeOperands.Rule#EQUALITY}. */
  static List<List<JsonNode>> listEqualityOperands(JsonNode node) {
    return switch (Ast.getText(node, "type")) {
      case "COMPARE_EQUAL",
          "COMPARE_NOTEQUAL",
          "COMPARE_DISTINCT_FROM",
          "COMPARE_NOT_DISTINCT_FROM" ->
          // RoundedStrings handles a string literal.
          isString(node.path("left")) || isString(node.path("right"))
              ? List.of()
              : List.of(List.of(node.path("left"), node.path("right")));
      case "COMPARE_IN", "COMPARE_NOT_IN" -> List.of(removeRepeatedTypes(node.path("children")));
      default ->
          Ast.getFunctionName(node).equals("nullif") ? List.of(listArguments(node)) : List.of();
    };
  }

  private static boolean isString(JsonNode operand) {
    return operand.at("/literal/kind").asText().equals("STRING");
  }

  /** Turns {@code code.nullif(2)} into {@code nullif(code, 2)}, whose operands are both nodes. */
  static void expandMethodCall(ObjectNode node) {
    List<String> path = Ast.getTexts(node.at("/qualified_name/path"));
    List<JsonNode> arguments = listArguments(node);
    if (Ast.getFunctionName(node).equals("nullif") && path.size() > 1 && arguments.size() == 1) {
      ObjectNode receiver = node.objectNode().put("class", "COLUMN_REF").put("type", "COLUMN_REF");
      path.subList(0, path.size() - 1).forEach(receiver.putArray("column_names")::add);
      Ast.replaceExpression(
          node, Ast.createCall("nullif", List.of(receiver, arguments.getFirst())));
    }
  }

  /** One integer of each length is enough in a long list, since DuckDB widens the others. */
  private static List<JsonNode> removeRepeatedTypes(JsonNode operands) {
    Set<Integer> lengths = new HashSet<>();
    return operands
        .valueStream()
        .filter(
            operand ->
                !operand.at("/literal/kind").asText().equals("INTEGER")
                    || lengths.add(operand.at("/literal/text").asText().length()))
        .toList();
  }
}
