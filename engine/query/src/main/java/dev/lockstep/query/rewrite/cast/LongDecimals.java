package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Doubles;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.defect.ImpliedJoinKeys;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Compares any number with a decimal constant of many fractional digits. DuckDB casts both to a
 * DECIMAL of 38 digits, which a large number overflows. Such a number is far from the constant, so
 * its DOUBLE gives the same result.
 */
public final class LongDecimals implements Rewrite {
  /** With fewer fractional digits, every BIGINT fits. */
  private static final Pattern LONG_FRACTION = Pattern.compile("\\.\\d{20}");

  private static final Set<String> EXACT_TYPES = Set.of("BIGINT", "DECIMAL", "INTEGER", "SMALLINT");

  @Override
  public String classifyValue(String sql, Token literal) {
    return occursIn(sql) ? sql : "";
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    if (query.getArguments().listValues().stream().anyMatch(LongDecimals::occursIn)) {
      query.rewriteTree(LongDecimals::rewriteTree);
    }
  }

  private static boolean occursIn(String sql) {
    return LONG_FRACTION.matcher(sql).find();
  }

  private static void rewriteTree(JsonNode query) {
    Ast.listNodes(query).forEach(LongDecimals::splitBetween);
    for (ObjectNode node : Ast.listNodes(query)) {
      String type = Ast.getText(node, "type");
      if (Ast.hasClass(node, "COMPARISON")) {
        JsonNode left = node.path("left");
        JsonNode right = node.path("right");
        rewriteTest(node, left, List.of(right), value -> Ast.createComparison(type, value, right));
        rewriteTest(node, right, List.of(left), value -> Ast.createComparison(type, left, value));
      } else if (type.equals("COMPARE_IN")) {
        List<JsonNode> operands = node.path("children").valueStream().toList();
        rewriteTest(
            node,
            operands.getFirst(),
            operands.subList(1, operands.size()),
            value -> {
              ObjectNode test = node.deepCopy().put("alias", "");
              test.withArray("children").set(0, value);
              return test;
            });
      }
    }
  }

  /**
   * A string would take its type from both other operands. A floating-point bound gives all three
   * its type, in which nothing overflows, so the test then stays as it is.
   */
  private static void splitBetween(ObjectNode node) {
    JsonNode input = node.path("input");
    List<JsonNode> operands = List.of(input, node.path("lower"), node.path("upper"));
    if (Ast.hasType(node, "COMPARE_BETWEEN")
        && operands.stream().anyMatch(LongDecimals::isLongDecimal)
        && operands.stream().noneMatch(bound -> bound.at("/literal/kind").asText().equals("STRING"))
        && operands.stream().allMatch(operand -> isLongDecimal(operand) || isRepeatable(operand))) {
      JsonNode boundType =
          Ast.createCall(
              "typeof", List.of(Ast.createOperator("OPERATOR_COALESCE", operands.subList(1, 3))));
      JsonNode isFloatingPoint =
          Ast.createOperator(
              ImpliedJoinKeys.OR,
              Stream.of("FLOAT", "DOUBLE")
                  .map(name -> Ast.createLiteral("STRING", name))
                  .map(name -> Ast.createComparison(ImpliedJoinKeys.EQUAL, boundType, name))
                  .toList());
      List<JsonNode> tests =
          List.of(
              Ast.createComparison("COMPARE_GREATERTHANOREQUALTO", input, operands.get(1)),
              Ast.createComparison("COMPARE_LESSTHANOREQUALTO", input.deepCopy(), operands.get(2)));
      Ast.replaceExpression(
          node,
          Ast.createCase(
              isFloatingPoint,
              node.deepCopy().put("alias", ""),
              Ast.createOperator(ImpliedJoinKeys.AND, tests)));
    }
  }

  private static void rewriteTest(
      ObjectNode node,
      JsonNode value,
      List<JsonNode> constants,
      Function<JsonNode, JsonNode> createTest) {
    if (constants.stream().noneMatch(LongDecimals::isLongDecimal)
        || constants.stream().anyMatch(constant -> findNumber(constant).isEmpty())
        || !isRepeatable(value)) {
      return;
    }
    double maxMagnitude =
        constants.stream()
            .mapToDouble(constant -> Math.abs(findNumber(constant).orElseThrow()))
            .max()
            .orElseThrow();
    String limit = new BigDecimal(Math.ceil(2 * maxMagnitude + 1)).toPlainString();
    JsonNode approximation = Ast.createCast(value, "DOUBLE").put("try_cast", true);
    JsonNode isFar =
        Ast.createOperator(
            ImpliedJoinKeys.OR,
            List.of(
                Ast.createComparison(
                    "COMPARE_GREATERTHAN", approximation, Ast.createLiteral("INTEGER", limit)),
                Ast.createComparison(
                    "COMPARE_LESSTHAN", approximation, Ast.createLiteral("INTEGER", "-" + limit))));
    Ast.replaceExpression(
        node, Ast.createCase(isFar, createTest.apply(approximation), createTest.apply(value)));
  }

  /** Repeating a value that is itself rewritten could double the text at each level. */
  private static boolean isRepeatable(JsonNode value) {
    return !Ast.containsNode(value, node -> Functions.isVolatile(node) || isLongDecimal(node));
  }

  private static boolean isLongDecimal(JsonNode node) {
    return occursIn(getNumberText(node)) && findNumber(node).isPresent();
  }

  private static Optional<Double> findNumber(JsonNode node) {
    return Optional.ofNullable(Doubles.tryParse(getNumberText(node))).filter(Double::isFinite);
  }

  /** Returns the text of a numeric literal or of a parameter, and otherwise an empty string. */
  private static String getNumberText(JsonNode node) {
    if (EXACT_TYPES.contains(node.at("/type_expr/type_name").asText())) {
      return node.at("/child/literal/text").asText();
    }
    return Set.of("INTEGER", "NUMERIC").contains(node.at("/literal/kind").asText())
        ? node.at("/literal/text").asText()
        : "";
  }
}
