package dev.lockstep.input.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes a nested value as JSON text, and refuses what JSON cannot represent. */
final class NestedJson {
  private static final JsonFactory FACTORY = new JsonFactory();

  private NestedJson() {}

  static String formatValue(NestedValue value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      writeValue(value, generator);
    } catch (IOException e) {
      throw InputFailures.describeFailure(e);
    }
    return text.toString();
  }

  private static void writeValue(@Nullable Object value, JsonGenerator generator)
      throws IOException {
    switch (value) {
      case null -> generator.writeNull();
      case NestedValue.Struct struct -> writeObject(struct.names(), struct.values(), generator);
      case NestedValue.Entries map -> {
        List<String> keys = new ArrayList<>();
        for (Object key : map.keys()) {
          keys.add(formatKey(key));
        }
        writeObject(keys, map.values(), generator);
      }
      case NestedValue.Array array -> {
        generator.writeStartArray();
        for (Object element : array.elements()) {
          writeValue(element, generator);
        }
        generator.writeEndArray();
      }
      case NestedValue.Json json -> {
        JsonText.checkSyntax(json.text());
        generator.writeRawValue(json.text());
      }
      case String text -> generator.writeString(text);
      case Boolean flag -> generator.writeBoolean(flag);
      case Number number when !Double.isFinite(number.doubleValue()) ->
          throw new InvalidInputException(
              "JSON cannot represent %s; replace it with NULL or text".formatted(number));
      case Number number -> generator.writeNumber(number.toString());
      case byte[] bytes -> generator.writeBinary(bytes);
      case Temporal temporal -> generator.writeString(formatTemporal(temporal));
      case UUID _, ArrowUuid _ -> generator.writeString(value.toString());
      case UnsupportedValue unsupported -> throw unsupported.createError();
      case ExtensionNumber number -> throw ExtensionNumber.createError(number.extensionName());
      default ->
          throw new InvalidInputException(
              "JSON cannot represent the type " + value.getClass().getSimpleName());
    }
  }

  private static void writeObject(
      List<String> keys, List<@Nullable Object> values, JsonGenerator generator)
      throws IOException {
    Set<String> writtenKeys = new HashSet<>();
    generator.writeStartObject();
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      try {
        if (!writtenKeys.add(key)) {
          throw new InvalidInputException("it occurs twice");
        }
        generator.writeFieldName(key);
        writeValue(values.get(index), generator);
      } catch (InvalidInputException e) {
        throw e.withPosition(
            "key '%s'".formatted(Ascii.truncate(key, ValueConverter.MAX_QUOTED_LENGTH, "...")));
      }
    }
    generator.writeEndObject();
  }

  private static String formatKey(@Nullable Object key) {
    return switch (key) {
      case String _, Integer _, Long _, BigInteger _ -> String.valueOf(key);
      case BigDecimal number when number.scale() == 0 -> number.toString();
      case null, default ->
          throw new InvalidInputException(
              "a map key is neither text nor an integer; convert the keys to text");
    };
  }

  private static String formatTemporal(Temporal value) {
    TypeKind kind =
        value instanceof LocalDate
            ? TypeKind.DATE
            : value instanceof Instant ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP;
    if (value.equals(Temporals.getInfinity(/* isNegative= */ false, kind))) {
      return "infinity";
    }
    if (value.equals(Temporals.getInfinity(/* isNegative= */ true, kind))) {
      return "-infinity";
    }
    return switch (value) {
      case LocalDateTime timestamp -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(timestamp);
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      default -> value.toString();
    };
  }
}
