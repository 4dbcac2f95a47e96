package dev.lockstep.server.json;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A parameter of a type that JSON lacks, such as {@code {"type": "DECIMAL", "value": "9.99"}}. */
final class TypedParameter {
  /** Parsing a number takes quadratic time. */
  private static final int MAX_DECIMAL_LENGTH = 1000;

  private @Nullable String type;
  private @Nullable String value;

  private TypedParameter() {}

  static Object readValue(JsonReader reader) throws IOException {
    TypedParameter fields = new TypedParameter();
    reader.readObject(
        name -> {
          switch (name) {
            case "type" -> fields.type = reader.readString();
            case "value" -> fields.value = reader.readString();
            default -> throw reader.createUnknownFieldError();
          }
        });
    String type = reader.requireField(fields.type, "type");
    String text = reader.requireField(fields.value, "value");
    try {
      return parseValue(type, text, reader);
    } catch (IllegalArgumentException | DateTimeException _) {
      throw reader.createError("has a \"value\" that is not a valid " + type);
    }
  }

  private static Object parseValue(String type, String text, JsonReader reader) {
    return switch (type) {
      case "DECIMAL" -> {
        if (text.length() > MAX_DECIMAL_LENGTH) {
          throw reader.createError(
              "has a \"value\" of more than %d characters".formatted(MAX_DECIMAL_LENGTH));
        }
        yield new BigDecimal(text);
      }
      case "FLOAT" -> Float.valueOf(text);
      case "DOUBLE" -> Double.valueOf(text);
      case "DATE" -> LocalDate.parse(text);
      case "TIMESTAMP" -> LocalDateTime.parse(text);
      case "TIMESTAMPTZ" ->
          OffsetDateTime.parse(text).withOffsetSameInstant(ZoneOffset.UTC).toInstant();
      case "UUID" -> UUID.fromString(text);
      case "BLOB" -> Base64.getDecoder().decode(text);
      default ->
          throw reader.createError(
              "must have the \"type\" DECIMAL, FLOAT, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, UUID or BLOB");
    };
  }
}
