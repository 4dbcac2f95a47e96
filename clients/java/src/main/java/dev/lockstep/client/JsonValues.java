package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts between Java values and their JSON forms in the HTTP API. */
final class JsonValues {
  private JsonValues() {}

  static JsonNode encodeParameter(@Nullable Object value) {
    Object encoded =
        switch (value) {
          case null -> null;
          case Boolean _, String _, Number _, byte[] _ -> value;
          case LocalDateTime timestamp -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(timestamp);
          case OffsetDateTime timestamp -> timestamp.toInstant().toString();
          case LocalDate _, Instant _, UUID _ -> value.toString();
          case Collection<?> values -> values.stream().map(JsonValues::encodeParameter).toList();
          default ->
              throw new IllegalArgumentException("a parameter cannot be of " + value.getClass());
        };
    return value instanceof BigDecimal decimal
        ? Json.MAPPER.getNodeFactory().textNode(decimal.toPlainString())
        : Json.MAPPER.valueToTree(encoded);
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
