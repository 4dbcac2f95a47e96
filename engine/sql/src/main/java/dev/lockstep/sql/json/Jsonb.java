package dev.lockstep.sql.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.primitives.UnsignedBytes;
import dev.lockstep.sql.numeric.NumericFunction;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The operations of {@code jsonb}, which has each key of an object once, and decimal numbers. */
final class Jsonb {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
          .build();

  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(
          key -> key.getBytes(UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(UnsignedBytes.lexicographicalComparator()));

  private Jsonb() {}

  static JsonNode parse(String text) throws IOException {
    return MAPPER.readValue(text, JsonNode.class);
  }

  static String format(JsonNode value) {
    StringBuilder text = new StringBuilder();
    appendValue(text, value);
    return text.toString();
  }

  private static void appendValue(StringBuilder text, JsonNode value) {
    String separator = "";
    if (value.isObject()) {
      text.append('{');
      for (String key : value.propertyStream().map(Map.Entry::getKey).sorted(KEY_ORDER).toList()) {
        appendValue(
            text.append(separator).append(JsonText.quote(key)).append(": "), value.get(key));
        separator = ", ";
      }
      text.append('}');
    } else if (value.isArray()) {
      text.append('[');
      for (JsonNode element : value) {
        appendValue(text.append(separator), element);
        separator = ", ";
      }
      text.append(']');
    } else if (value.isTextual()) {
      text.append(JsonText.quote(value.textValue()));
    } else {
      text.append(
          value.isNumber() ? NumericFunction.PARSE.applyToText(value.asText()) : value.asText());
    }
  }

  /** Numbers are equal whatever their scales. */
  static boolean isEqual(JsonNode left, JsonNode right) {
    return left.equals(
        (first, second) ->
            first.isNumber() && second.isNumber()
                ? first.decimalValue().compareTo(second.decimalValue())
                : first.toString().compareTo(second.toString()),
        right);
  }

  /** Only at the top level does an array contain a bare scalar. */
  static boolean containsDocument(JsonNode document, JsonNode pattern) {
    return containsValue(
        document, document.isArray() && pattern.isValueNode() ? toArray(pattern) : pattern);
  }

  private static boolean containsValue(JsonNode value, JsonNode pattern) {
    if (value.getNodeType() != pattern.getNodeType() || pattern.isValueNode()) {
      return isEqual(value, pattern);
    }
    return pattern.isArray()
        ? Iterables.all(
            pattern, expected -> Iterables.any(value, element -> containsValue(element, expected)))
        : Iterables.all(
            pattern.properties(),
            member -> containsValue(value.path(member.getKey()), member.getValue()));
  }

  static JsonNode concatenate(JsonNode left, JsonNode right) {
    return left instanceof ObjectNode first && right instanceof ObjectNode second
        ? first.setAll(second)
        : toArray(left).addAll(toArray(right));
  }

  private static ArrayNode toArray(JsonNode value) {
    return value instanceof ArrayNode array ? array : MAPPER.createArrayNode().add(value);
  }

  static JsonNode deleteKeys(JsonNode document, JsonNode keys) {
    List<String> names =
        keys.valueStream().filter(JsonNode::isTextual).map(JsonNode::textValue).toList();
    return switch (document) {
      case ObjectNode object -> object.remove(names);
      case ArrayNode array ->
          array.removeIf(element -> element.isTextual() && names.contains(element.textValue()));
      default -> throw new ArithmeticException("22023: cannot delete from scalar");
    };
  }

  static JsonNode deleteElement(JsonNode document, int index) {
    if (!(document instanceof ArrayNode array)) {
      throw new ArithmeticException(
          "22023: cannot delete from an object or a scalar using an integer index");
    }
    array.remove(index < 0 ? array.size() + index : index);
    return array;
  }
}
