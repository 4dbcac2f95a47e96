package dev.lockstep.client;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Restores the FLOAT values of a result, whose shortest text parses as another double. */
final class FloatValues {
  private FloatValues() {}

  /** Returns a function that gives each FLOAT within a value of {@code type} its exact double. */
  static UnaryOperator<JsonNode> createWidener(String type) {
    if (!type.contains("FLOAT")) {
      return UnaryOperator.identity();
    }
    if (type.endsWith("]")) {
      return createContainerWidener(List.of(type.substring(0, type.lastIndexOf('['))));
    }
    if (type.startsWith("MAP(")) {
      return createContainerWidener(List.of(listMemberTypes(type).get(1)));
    }
    if (type.startsWith("STRUCT(")) {
      return createContainerWidener(listMemberTypes(type));
    }
    return type.equals("FLOAT") ? FloatValues::widenFloat : UnaryOperator.identity();
  }

  /** Narrowing the parsed double would round twice, so this parses its shortest text again. */
  private static JsonNode widenFloat(JsonNode value) {
    return value.isNumber()
        ? DoubleNode.valueOf(
            Float.parseFloat(NumberOutput.toString(value.doubleValue(), /* useFastWriter= */ true)))
        : value;
  }

  /** {@code memberTypes} has one type for all members, or the type of each in order. */
  private static UnaryOperator<JsonNode> createContainerWidener(List<String> memberTypes) {
    List<UnaryOperator<JsonNode>> wideners =
        memberTypes.stream().map(FloatValues::createWidener).toList();
    return container -> {
      if (container instanceof ArrayNode array) {
        for (int index = 0; index < array.size(); index++) {
          array.set(index, wideners.get(index % wideners.size()).apply(array.required(index)));
        }
      } else if (container instanceof ObjectNode object) {
        int index = 0;
        for (Map.Entry<String, JsonNode> field : object.properties()) {
          field.setValue(wideners.get(index++ % wideners.size()).apply(field.getValue()));
        }
      }
      return container;
    };
  }

  /**
   * Returns the last word of each member in the parentheses of {@code type}, which omits the name
   * of a field. A type of several words is no FLOAT, so its last word suffices.
   */
  private static List<String> listMemberTypes(String type) {
    List<String> memberTypes = new ArrayList<>();
    int wordStart = type.indexOf('(') + 1;
    int depth = 0;
    char openQuote = 0;
    for (int index = wordStart; index < type.length(); index++) {
      char character = type.charAt(index);
      if (openQuote != 0) {
        openQuote = character == openQuote ? 0 : openQuote;
      } else if (character == '"' || character == '\'') {
        openQuote = character;
      } else if (depth == 0 && (character == ',' || character == ')')) {
        memberTypes.add(type.substring(wordStart, index));
      } else if (depth == 0 && character == ' ') {
        wordStart = index + 1;
      } else if (character == '(') {
        depth++;
      } else if (character == ')') {
        depth--;
      }
    }
    return memberTypes;
  }
}
