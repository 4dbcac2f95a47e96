package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adds to a condition the equalities and ranges that all branches of an OR imply, as in {@code a =
 * b OR (a IS NULL AND b IS NULL)}. DuckDB runs without its expression rewriter, and would compare
 * all pairs of rows in such a join.
 */
public final class ImpliedJoinKeys implements Rewrite {
  public static final String AND = "CONJUNCTION_AND";
  public static final String OR = "CONJUNCTION_OR";
  public static final String EQUAL = "COMPARE_EQUAL";
  static final String NOT_DISTINCT = "COMPARE_NOT_DISTINCT_FROM";

  /** Bounds the comparisons of subtrees for one OR. */
  private static final int MAX_CANDIDATE_COUNT = 32;

  @Override
  public Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return node -> !findKeys(node).isEmpty();
  }

  @Override
  public void rewriteClauses(ObjectNode query) {
    Ast.listNodes(query).forEach(ImpliedJoinKeys::addKeys);
  }

  public static int countKeys(JsonNode query) {
    return Ast.listNodes(query).stream().mapToInt(node -> findKeys(node).size()).sum();
  }

  /** Extends the WHERE or ON condition of {@code node}, if it has one. */
  static void addKeys(ObjectNode node) {
    addConjuncts(node, findKeys(node));
  }

  static void addConjuncts(ObjectNode node, List<JsonNode> keys) {
    if (!keys.isEmpty()) {
      String field = getConditionField(node);
      ObjectNode conjunction = node.objectNode().put("class", "CONJUNCTION").put("type", AND);
      conjunction.putArray("children").addAll(listOperands(node.path(field), AND)).addAll(keys);
      node.set(field, conjunction);
    }
  }

  /** In an ASOF join, a further comparison could change which row is the nearest. */
  static String getConditionField(JsonNode node) {
    return Ast.getText(node, "ref_type").equals("REGULAR") ? "condition" : "where_clause";
  }

  static List<JsonNode> findKeys(JsonNode node) {
    List<JsonNode> keys = new ArrayList<>();
    for (JsonNode conjunct : listOperands(node.path(getConditionField(node)), AND)) {
      List<JsonNode> branches = listOperands(conjunct, OR);
      if (branches.size() > 1) {
        branches.stream()
            .limit(2)
            .flatMap(branch -> listOperands(branch, AND).stream())
            .filter(ImpliedJoinKeys::isKeyComparison)
            .limit(MAX_CANDIDATE_COUNT)
            .filter(test -> branches.stream().allMatch(branch -> impliesKey(branch, test)))
            .<ObjectNode>map(JsonNode::deepCopy)
            .forEach(
                key -> {
                  if (keys.stream().noneMatch(earlier -> impliesKey(earlier, key))) {
                    // Matching NULL with NULL would pair all rows that have no key.
                    boolean rejectsNull =
                        branches.stream().allMatch(branch -> hasEquality(branch, key));
                    keys.add(key.put("type", rejectsNull ? EQUAL : NOT_DISTINCT));
                  }
                });
        keys.addAll(findSharedRanges(branches));
      }
    }
    return keys;
  }

  private static List<JsonNode> findSharedRanges(List<JsonNode> branches) {
    return listOperands(branches.getFirst(), AND).stream()
        .filter(ImpliedJoinKeys::isRangeComparison)
        .limit(MAX_CANDIDATE_COUNT)
        .filter(range -> branches.stream().allMatch(branch -> hasOperand(branch, range)))
        .<JsonNode>map(JsonNode::deepCopy)
        .toList();
  }

  private static boolean isRangeComparison(JsonNode node) {
    return Ast.getText(node, "type").matches("COMPARE_(LESSTHAN|GREATERTHAN|BETWEEN).*")
        && isKey(node)
        && node.valueStream().filter(ImpliedJoinKeys::isKey).count() > 1;
  }

  private static boolean hasOperand(JsonNode branch, JsonNode test) {
    List<String> description = describeOperand(test);
    return listOperands(branch, AND).stream()
        .anyMatch(operand -> describeOperand(operand).equals(description));
  }

  static List<JsonNode> listOperands(JsonNode node, String type) {
    return Ast.hasType(node, type) ? node.path("children").valueStream().toList() : List.of(node);
  }

  private static boolean isKeyComparison(JsonNode node) {
    return (Ast.hasType(node, EQUAL) || Ast.hasType(node, NOT_DISTINCT))
        && isKey(node.path("left"))
        && isKey(node.path("right"));
  }

  static boolean isKey(JsonNode node) {
    return Ast.containsNode(node, child -> Ast.hasClass(child, "COLUMN_REF"))
        && !Ast.containsNode(
            node,
            child ->
                Functions.isVolatile(child)
                    || Ast.hasClass(child, "SUBQUERY")
                    || Ast.hasClass(child, "STAR"));
  }

  /**
   * Returns whether the operands of {@code comparison} are not distinct if {@code branch} holds.
   */
  private static boolean impliesKey(JsonNode branch, JsonNode comparison) {
    List<List<String>> operands = describeOperands(comparison);
    List<List<String>> nullOperands = new ArrayList<>();
    for (JsonNode test : listOperands(branch, AND)) {
      if (Ast.hasType(test, "OPERATOR_IS_NULL")) {
        nullOperands.add(describeOperand(test.path("children")));
      } else if (isKeyComparison(test) && describeOperands(test).containsAll(operands)) {
        return true;
      }
    }
    return nullOperands.containsAll(operands);
  }

  private static boolean hasEquality(JsonNode branch, JsonNode comparison) {
    return listOperands(branch, AND).stream()
        .anyMatch(test -> Ast.hasType(test, EQUAL) && impliesKey(test, comparison));
  }

  private static List<List<String>> describeOperands(JsonNode comparison) {
    return List.of(
        describeOperand(comparison.path("left")), describeOperand(comparison.path("right")));
  }

  private static List<String> describeOperand(JsonNode operand) {
    return Ast.listScalars(operand).stream()
        .map(scalar -> scalar.startsWith("column_names=") ? Identifiers.normalize(scalar) : scalar)
        .toList();
  }
}
