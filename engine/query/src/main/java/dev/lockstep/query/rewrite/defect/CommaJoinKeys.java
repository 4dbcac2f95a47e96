package dev.lockstep.query.rewrite.defect;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Copies the equalities of a WHERE clause into the comma joins whose operands they compare, for a
 * statement that runs without the optimizer. The order of the joins stays the same.
 */
public final class CommaJoinKeys implements Rewrite {
  @Override
  public void rewriteClauses(ObjectNode query) {
    if (RandomFilters.needsUnoptimizedPlan(query)) {
      Ast.listNodes(query).forEach(CommaJoinKeys::addKeys);
    }
  }

  private static void addKeys(JsonNode select) {
    addKeys(select.path("from_table"), streamConjuncts(select.path("where_clause")).toList());
  }

  private static void addKeys(JsonNode item, List<JsonNode> conjuncts) {
    // Below an outer join or a sample, a filter would change the result.
    if (!(item instanceof ObjectNode join)
        || !Ast.getText(join, "join_type").equals("INNER")
        || !Set.of("CROSS", "REGULAR").contains(Ast.getText(join, "ref_type"))
        || join.hasNonNull("sample")) {
      return;
    }
    addKeys(join.path("left"), conjuncts);
    addKeys(join.path("right"), conjuncts);
    Set<String> left = listAliases(join.path("left"));
    Set<String> right = listAliases(join.path("right"));
    List<JsonNode> keys =
        conjuncts.stream()
            .filter(test -> isEquality(test, left, right) || isEquality(test, right, left))
            .<JsonNode>map(JsonNode::deepCopy)
            .toList();
    if (Ast.getText(join, "ref_type").equals("CROSS") && !keys.isEmpty()) {
      join.put("ref_type", "REGULAR").put("is_implicit", false);
      join.set(
          "condition",
          keys.size() == 1 ? keys.getFirst() : Ast.createOperator(ImpliedJoinKeys.AND, keys));
    }
  }

  static Stream<JsonNode> streamConjuncts(JsonNode condition) {
    return Ast.hasType(condition, ImpliedJoinKeys.AND)
        ? condition.path("children").valueStream().flatMap(CommaJoinKeys::streamConjuncts)
        : Stream.of(condition);
  }

  static Set<String> listAliases(JsonNode item) {
    String alias = Identifiers.normalize(Ast.getText(item, "alias"));
    return Ast.hasType(item, "JOIN") && alias.isEmpty()
        ? Stream.of(item.path("left"), item.path("right"))
            .flatMap(operand -> listAliases(operand).stream())
            .collect(toSet())
        : Set.of(alias);
  }

  static boolean isEquality(JsonNode test, Set<String> first, Set<String> second) {
    return Ast.hasType(test, ImpliedJoinKeys.EQUAL)
        && isColumnOf(test.path("left"), first)
        && isColumnOf(test.path("right"), second);
  }

  static boolean isColumnOf(JsonNode operand, Set<String> aliases) {
    List<String> path = Ast.getTexts(operand.path("column_names"));
    return path.size() == 2 && aliases.contains(Identifiers.normalize(path.getFirst()));
  }
}
