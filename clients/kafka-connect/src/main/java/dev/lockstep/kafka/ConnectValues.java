package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lockstep.client.NestedTypes;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Maps Connect's values and schemas to the JSON forms and the types of Lockstep. */
final class ConnectValues {
  /** The logical type of a string that holds JSON text. */
  private static final String DEBEZIUM_JSON = "io.debezium.data.Json";

  /** The greatest Time that Connect allows. */
  private static final Instant END_OF_DAY = Instant.EPOCH.plus(Duration.ofDays(1));

  static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final int MAX_EXACT_FLOAT = 1 << 24;

  /** An integer without an exponent, from the length of 2^53 to that of the greatest double. */
  private static final Pattern LARGE_INTEGER =
      Pattern.compile("\\s*+[+-]?0*+(\\d{16,309}+)(?:\\.0*+)?\\s*+");

  private static final Map<Class<?>, String> TYPES_BY_CLASS =
      Map.of(
          Boolean.class,
          "BOOLEAN",
          byte[].class,
          "BLOB",
          LocalDate.class,
          "DATE",
          Instant.class,
          "TIMESTAMPTZ");

  private ConnectValues() {}

  /** Replaces the classes whose meaning depends on the schema, or that have two forms. */
  static Object normalizeValue(@Nullable Schema schema, Object value) {
    if (value instanceof java.util.Date date) {
      // The subclasses in java.sql do not all support toInstant.
      @SuppressWarnings("JavaUtilDate")
      Instant instant = Instant.ofEpochMilli(date.getTime());
      return switch (getLogicalName(schema)) {
        case Date.LOGICAL_NAME -> LocalDate.ofInstant(instant, ZoneOffset.UTC);
        case Time.LOGICAL_NAME ->
            instant.equals(END_OF_DAY)
                ? "24:00:00"
                : DateTimeFormatter.ISO_LOCAL_TIME.format(instant.atOffset(ZoneOffset.UTC));
        default -> instant;
      };
    }
    return value instanceof ByteBuffer bytes ? copyBytes(bytes) : value;
  }

  static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    return bytes;
  }

  static String getLogicalName(@Nullable Schema schema) {
    return schema == null || schema.name() == null ? "" : schema.name();
  }

  /**
   * Writes the value of a column. The node validates it, so this refuses only what the node would
   * accept with another meaning.
   */
  static void writeColumn(
      TargetTable.Column column,
      @Nullable Schema schema,
      @Nullable Object connectValue,
      JsonGenerator output)
      throws IOException {
    output.writeFieldName(column.name());
    writeTypedValue(column, schema, connectValue, output);
  }

  private static void writeTypedValue(
      TargetTable.Column column,
      @Nullable Schema schema,
      @Nullable Object connectValue,
      JsonGenerator output)
      throws IOException {
    if (connectValue == null) {
      output.writeNull();
      return;
    }
    Object value =
        normalizeValue(schema, DebeziumValues.convertValue(column, schema, connectValue));
    String type = column.type();
    if (isNonFinite(value) && !type.equals("DOUBLE") && !type.equals("FLOAT")) {
      // JSON has only text for it, which the column would store or parse.
      throw new DataException(
          "column '%s': %s is not a valid %s".formatted(column.name(), value, type));
    } else if (NestedTypes.isNested(type)) {
      writeValue(column, schema, value, output);
    } else if (type.equals("JSON") && value instanceof JsonText json) {
      output.writeString(json.text());
    } else if (type.equals("JSON") && !getLogicalName(schema).equals(DEBEZIUM_JSON)) {
      // A node parses a string for this column, so the string "1" needs a second pair of quotes.
      CharArrayWriter text = new CharArrayWriter();
      try (JsonGenerator generator = JsonText.FACTORY.createGenerator(text)) {
        writeValue(column, schema, value, generator);
      }
      output.writeString(text.toString());
    } else if (value instanceof JsonText json && json.isStructure()) {
      throw new DataException(
          "column '%s': an array or object is not a valid %s".formatted(column.name(), type));
    } else if (value instanceof byte[] && !type.equals("BLOB")) {
      throw new DataException(
          "column '%s': bytes are not a valid %s".formatted(column.name(), type));
    } else if (type.equals("DOUBLE") && isRoundedByDouble(value)) {
      throw new DataException(
          "column '%s': a DOUBLE cannot hold the integer %s".formatted(column.name(), value));
    } else if (isLargeFloat(value) && (type.contains("INT") || type.startsWith("DECIMAL"))) {
      throw createLostDigitsError(column, value);
    } else if (value instanceof Float number && type.equals("DOUBLE")) {
      output.writeNumber(number.doubleValue()); // The shortest text of a float is another double.
    } else if (isNonFinite(value)) {
      output.writeString(value.toString());
    } else {
      writeValue(column, schema, value, output);
    }
  }

  private static boolean isNonFinite(Object value) {
    return (value instanceof Float || value instanceof Double)
        && !Double.isFinite(((Number) value).doubleValue());
  }

  /** Returns whether {@code value} is a float whose neighboring integers its type cannot hold. */
  static boolean isLargeFloat(Object value) {
    return value instanceof Float number
        ? Math.abs(number) >= MAX_EXACT_FLOAT
        : value instanceof Double wideNumber && Math.abs(wideNumber) >= MAX_EXACT_DOUBLE;
  }

  static DataException createLostDigitsError(TargetTable.Column column, Object value) {
    return new DataException(
        "column '%s': %s is not a valid %s: a floating-point number this large may have lost digits"
            .formatted(column.name(), value, column.type()));
  }

  /** Returns whether {@code value} is an integer that a DOUBLE cannot hold. */
  private static boolean isRoundedByDouble(Object value) {
    if (value instanceof JsonText || value instanceof String) {
      Matcher integer = LARGE_INTEGER.matcher(value.toString());
      return integer.matches()
          && isRoundedByDouble(new BigInteger(requireNonNull(integer.group(1))));
    }
    if (value instanceof BigDecimal decimal && decimal.stripTrailingZeros().scale() <= 0) {
      return isRoundedByDouble(decimal.toBigInteger());
    }
    if (value instanceof BigInteger integer) {
      double nearest = integer.doubleValue();
      return Double.isInfinite(nearest) || !new BigDecimal(nearest).toBigInteger().equals(integer);
    }
    return value instanceof Long number && !isExactDouble(number);
  }

  private static boolean isExactDouble(long number) {
    return Math.abs(number >> Long.numberOfTrailingZeros(number)) < MAX_EXACT_DOUBLE;
  }

  private static void writeValue(
      TargetTable.Column column,
      @Nullable Schema schema,
      @Nullable Object connectValue,
      JsonGenerator output)
      throws IOException {
    Object value = connectValue == null ? null : normalizeValue(schema, connectValue);
    if (value instanceof String text) {
      output.writeString(text);
    } else if (value instanceof Long number) {
      output.writeNumber(number);
    } else if (value instanceof JsonText json) {
      output.writeRawValue(json.text());
    } else if (value != null && isNonFinite(value)) {
      throw new DataException(
          "column '%s': JSON cannot represent %s".formatted(column.name(), value));
    } else if (value == null
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof byte[]) {
      output.writeObject(value);
    } else if (value instanceof Temporal || value instanceof UUID) {
      output.writeString(value.toString());
    } else if (value instanceof Collection<?> elements) {
      output.writeStartArray();
      for (Object element : elements) {
        writeChild(
            column, "element", schema == null ? null : schema.valueSchema(), element, output);
      }
      output.writeEndArray();
    } else if (value instanceof Map<?, ?> map
        && schema != null
        && schema.keySchema().type() != Schema.Type.STRING) {
      writePairs(column, schema, map, output);
    } else {
      output.writeStartObject();
      for (RecordField field : RecordField.listFields(schema, value)) {
        output.writeFieldName(field.name());
        writeChild(column, field.name(), field.schema(), field.value(), output);
      }
      output.writeEndObject();
    }
  }

  /** Writes a part of a value. In a nested column, it gets the checks of a column of its type. */
  private static void writeChild(
      TargetTable.Column parent,
      String name,
      @Nullable Schema schema,
      @Nullable Object value,
      JsonGenerator output)
      throws IOException {
    String type = NestedTypes.findChildType(parent.type(), name).orElse(null);
    if (type == null) {
      writeValue(new TargetTable.Column(parent.name(), "JSON", -1), schema, value, output);
    } else {
      writeTypedValue(
          new TargetTable.Column(parent.name() + "." + name, type, -1), schema, value, output);
    }
  }

  /** Connect's JsonConverter has the same form for keys that are no strings. */
  private static void writePairs(
      TargetTable.Column column, Schema schema, Map<?, ?> map, JsonGenerator output)
      throws IOException {
    output.writeStartArray();
    for (var entry : map.entrySet()) {
      output.writeStartArray();
      writeValue(column, schema.keySchema(), entry.getKey(), output);
      writeChild(column, "value", schema.valueSchema(), entry.getValue(), output);
      output.writeEndArray();
    }
    output.writeEndArray();
  }

  /** Returns the type of a new column. It is wide enough for a field whose schema widens later. */
  static String inferColumnType(@Nullable Schema schema, Object connectValue) {
    String debeziumType = DebeziumValues.findColumnType(schema);
    if (debeziumType != null) {
      return debeziumType;
    }
    Object value = normalizeValue(schema, connectValue);
    if (value instanceof BigDecimal decimal) {
      return "DECIMAL(38," + Math.max(0, decimal.scale()) + ")";
    }
    if (value instanceof Float
        || value instanceof Double
        || (value instanceof JsonText json && json.isFloatingPoint())) {
      return "DOUBLE";
    }
    if (value instanceof Number number) {
      // JSON writers print 21.0 as 21, and a BIGINT column would refuse the next value, 21.5.
      boolean fitsDouble =
          number.longValue() > -MAX_EXACT_DOUBLE && number.longValue() < MAX_EXACT_DOUBLE;
      return schema == null && fitsDouble ? "DOUBLE" : "BIGINT";
    }
    if (value instanceof String) {
      return getLogicalName(schema).equals(DEBEZIUM_JSON) ? "JSON" : "VARCHAR";
    }
    return TYPES_BY_CLASS.getOrDefault(value.getClass(), "JSON");
  }
}
