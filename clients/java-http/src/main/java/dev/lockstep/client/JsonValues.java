package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts between Java values and their JSON forms in the HTTP API. */
final class JsonValues {
  private static final Map<Class<?>, String> TYPES_BY_CLASS =
      Map.of(
          BigDecimal.class, "DECIMAL",
          Float.class, "FLOAT",
          LocalDate.class, "DATE",
          LocalDateTime.class, "TIMESTAMP",
          Instant.class, "TIMESTAMPTZ",
          OffsetDateTime.class, "TIMESTAMPTZ",
          UUID.class, "UUID");

  private JsonValues() {}

  /** A string would take the type of its context, through a cast that can round it. */
  static JsonNode encodeParameter(@Nullable Object value) {
    if (value == null) {
      return NullNode.getInstance();
    }
    String type =
        TYPES_BY_CLASS.get(value instanceof BigDecimal ? BigDecimal.class : value.getClass());
    if (type != null) {
      return encodeTyped(type, value);
    }
    if (value instanceof Double number && !Double.isFinite(number)) {
      return encodeTyped("DOUBLE", value);
    }
    if (value instanceof Boolean || value instanceof String || value instanceof Number) {
      return Json.MAPPER.valueToTree(value);
    }
    if (value instanceof byte[] bytes) {
      return encodeTyped("BLOB", Base64.getEncoder().encodeToString(bytes));
    }
    if (value instanceof Collection<?> values) {
      return Json.MAPPER
          .createArrayNode()
          .addAll(values.stream().map(JsonValues::encodeParameter).toList());
    }
    throw new IllegalArgumentException("a parameter cannot be of " + value.getClass());
  }

  private static JsonNode encodeTyped(String type, Object value) {
    return Json.createObject().put("type", type).put("value", value.toString());
  }

  /**
   * Decodes a value of the SQL {@code type}. Types without a Java counterpart keep their JSON form.
   */
  static @Nullable Object decodeValue(JsonNode value, String type) {
    if (value.isNull()) {
      return null;
    }
    String text = value.asText();
    if (type.startsWith("DECIMAL") && value.isValueNode()) {
      return new BigDecimal(text);
    }
    return switch (type) {
      case "FLOAT", "DOUBLE" -> value.isNumber() ? value.doubleValue() : Double.parseDouble(text);
      case "BLOB" -> Base64.getDecoder().decode(text);
      case "UUID" -> UUID.fromString(text);
      case "DATE" -> parseTemporal(text, LocalDate::parse, LocalDate.MIN, LocalDate.MAX);
      case "TIMESTAMP" ->
          parseTemporal(text, LocalDateTime::parse, LocalDateTime.MIN, LocalDateTime.MAX);
      case "TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE" ->
          parseTemporal(text, Instant::parse, Instant.MIN, Instant.MAX);
      default ->
          value.isIntegralNumber() && value.canConvertToLong()
              ? value.longValue()
              : Json.MAPPER.convertValue(value, Object.class);
    };
  }

  private static <T> T parseTemporal(String text, Function<String, T> parser, T min, T max) {
    return switch (text) {
      case "-infinity" -> min;
      case "infinity" -> max;
      default -> parser.apply(text);
    };
  }
}
