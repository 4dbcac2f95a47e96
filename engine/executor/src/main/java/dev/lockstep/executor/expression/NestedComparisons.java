package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.Expression.createPredicate;
import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads comparisons of tuples, and searches in lists, as comparisons of their elements. Within a
 * tuple, NULL equals NULL and is the greatest value.
 */
final class NestedComparisons {
  private static final Constant FALSE = new Constant(0L, ValueType.BOOLEAN);

  private NestedComparisons() {}

  static boolean hasNestedOperand(JsonNode node) {
    String type = getType(node.path("children").path(0)).path("id").asText();
    return type.equals("TUPLE")
        || (type.equals("LIST")
            && ExpressionReader.getFunctionName(node).endsWith("contains")
            && isListOfValues(node.path("children").path(0)));
  }

  private static boolean isListOfValues(JsonNode node) {
    String type = node.path("type").asText();
    return type.equals("OPERATOR_CAST")
        ? isListOfValues(node.path("children").path(0))
        : type.equals("VALUE_CONSTANT")
            || ExpressionReader.getFunctionName(node).equals("list_value");
  }

  static Expression readComparison(JsonNode node) {
    JsonNode children = node.path("children");
    List<Expression> first = readElements(children.path(0));
    if (getType(children.path(0)).path("id").asText().equals("LIST")) {
      checkSupported(
          first.stream()
              .allMatch(
                  element -> element instanceof Constant constant && constant.value() != null),
          "type LIST");
      return ExpressionReader.createCall(
          "in",
          Lists.asList(ExpressionReader.read(children.path(1)), first.toArray(Expression[]::new)),
          ValueType.BOOLEAN);
    }
    String type = node.path("type").asText();
    checkSupported(type.startsWith("COMPARE_"), "type TUPLE");
    List<Expression> second = readElements(children.path(1));
    return switch (type) {
      case "COMPARE_EQUAL", "COMPARE_IN" -> matchAnyTuple(first, children);
      case "COMPARE_NOTEQUAL", "COMPARE_NOT_IN" ->
          createPredicate("not", matchAnyTuple(first, children));
      case "COMPARE_LESSTHAN" -> createLessThan(first, second);
      case "COMPARE_GREATERTHAN" -> createLessThan(/* left= */ second, /* right= */ first);
      case "COMPARE_GREATERTHANOREQUALTO" -> createPredicate("not", createLessThan(first, second));
      case "COMPARE_LESSTHANOREQUALTO" ->
          createPredicate("not", createLessThan(/* left= */ second, /* right= */ first));
      default -> throw new UnsupportedPlanException("type TUPLE");
    };
  }

  private static Expression matchAnyTuple(List<Expression> fields, JsonNode children) {
    List<Expression> alternatives =
        children
            .valueStream()
            .skip(1)
            .map(
                candidate ->
                    Expression.combineConjuncts(
                        Streams.zip(
                                fields.stream(),
                                readElements(candidate).stream(),
                                (left, right) -> createPredicate("is_not_distinct", left, right))
                            .toList()))
            .toList();
    return new Call("or", alternatives, ValueType.BOOLEAN);
  }

  private static Expression createLessThan(List<Expression> left, List<Expression> right) {
    Expression result = FALSE;
    for (int i = left.size() - 1; i >= 0; i--) {
      Expression isLess =
          createPredicate(
              "and",
              createPredicate("is_not_null", left.get(i)),
              createPredicate(
                  "or",
                  createPredicate("is_null", right.get(i)),
                  createPredicate("<", left.get(i), right.get(i))));
      result =
          createPredicate(
              "or",
              isLess,
              createPredicate(
                  "and", createPredicate("is_not_distinct", left.get(i), right.get(i)), result));
    }
    return result;
  }

  private static List<Expression> readElements(JsonNode node) {
    List<Expression> elements = new ArrayList<>();
    switch (node.path("type").asText()) {
      case "VALUE_CONSTANT" -> {
        for (JsonNode value : node.at("/value/value/children")) {
          elements.add(ExpressionReader.readConstant(value, getElementType(node, elements.size())));
        }
      }
      case "OPERATOR_CAST" -> {
        checkSupported(!node.at("/function_data/try_cast").asBoolean(), "nested type");
        for (Expression element : readElements(node.path("children").path(0))) {
          elements.add(
              ExpressionReader.createCall(
                  "cast", List.of(element), getElementType(node, elements.size())));
        }
      }
      default -> {
        checkSupported(
            ExpressionReader.getFunctionName(node).matches("row|list_value"), "nested type");
        node.path("children").forEach(child -> elements.add(ExpressionReader.read(child)));
      }
    }
    checkSupported(
        !elements.isEmpty()
            && elements.stream()
                .noneMatch(element -> element.type().kind() == ValueType.Kind.INTERVAL),
        "nested type");
    return elements;
  }

  private static JsonNode getType(JsonNode node) {
    return node.has("return_type") ? node.path("return_type") : node.path("value").path("type");
  }

  private static ValueType getElementType(JsonNode node, int index) {
    JsonNode info = getType(node).path("type_info");
    return ValueType.fromJson(
        info.has("child_type")
            ? info.path("child_type")
            : info.path("child_types").path(index).path("second"));
  }
}
