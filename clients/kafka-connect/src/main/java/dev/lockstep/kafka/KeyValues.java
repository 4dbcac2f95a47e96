package dev.lockstep.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Base64;
import java.util.UUID;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of a primary key to one Java class for each type. A tombstone with the key
 * {@code "7"} must match an earlier row of its batch with the value {@code 7}.
 */
final class KeyValues {
  private static final int MAX_QUOTED_LENGTH = 100;
  private static final int MAX_NUMBER_LENGTH = 100;
  private static final int MAX_DECIMAL_PRECISION = 38;
  private static final int NANOS_PER_MICRO = 1_000;

  private KeyValues() {}

  /** Throws {@link DataException} unless {@code column} holds the value exactly. */
  static Object convertValue(
      TargetTable.Column column, @Nullable Schema schema, Object connectValue) {
    Object value =
        ConnectValues.normalizeValue(
            schema, DebeziumValues.convertValue(column, schema, connectValue));
    try {
      return switch (column.type()) {
        case "SMALLINT", "INTEGER", "BIGINT" ->
            value instanceof Long ? value : parseNumber(column, value).longValueExact();
        case "VARCHAR" -> checkText(value);
        case "BOOLEAN" -> parseBoolean(value.toString());
        case "UUID" -> parseUuid(value.toString());
        case "BLOB" ->
            ByteBuffer.wrap(
                value instanceof byte[] bytes
                    ? bytes
                    : Base64.getDecoder().decode(checkText(value)));
        case "DATE" -> LocalDate.parse(value.toString());
        case "TIMESTAMP" ->
            LocalDateTime.ofInstant(parseTimestamp(value.toString()), ZoneOffset.UTC);
        case "TIMESTAMPTZ" -> parseTimestamp(value.toString());
        default -> convertDecimal(column, value);
      };
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      String text =
          value instanceof byte[]
              ? "bytes"
              : Ascii.truncate(value.toString(), MAX_QUOTED_LENGTH, "...");
      throw new DataException(
          "key column '%s': '%s' is not a valid %s".formatted(column.name(), text, column.type()),
          e);
    }
  }

  private static BigDecimal convertDecimal(TargetTable.Column column, Object value) {
    if (!column.type().startsWith("DECIMAL")) {
      throw new ConnectException(
          "the sink does not support key column '%s' of type %s"
              .formatted(column.name(), column.type()));
    }
    return parseNumber(column, value);
  }

  private static BigDecimal parseNumber(TargetTable.Column column, Object value) {
    String text = value.toString();
    checkArgument(text.length() <= MAX_NUMBER_LENGTH);
    BigDecimal number = new BigDecimal(text).stripTrailingZeros();
    long integerDigitCount = Math.max(0, (long) number.precision() - number.scale());
    checkArgument(integerDigitCount + Math.max(0, number.scale()) <= MAX_DECIMAL_PRECISION);
    // A node gets the converted key, so it cannot see that the input was a float.
    boolean isFloatText =
        !(value instanceof Number)
            && (text.contains("e")
                || text.contains("E")
                || (text.endsWith(".0") && column.type().equals("BIGINT")));
    if (ConnectValues.isLargeFloat(value)
        || (isFloatText && Math.abs(number.doubleValue()) >= ConnectValues.MAX_EXACT_DOUBLE)) {
      throw ConnectValues.createLostDigitsError(column, value);
    }
    return number;
  }

  private static String checkText(Object value) {
    checkArgument(value instanceof String text && UTF_8.newEncoder().canEncode(text));
    return (String) value;
  }

  private static boolean parseBoolean(String text) {
    checkArgument(text.equals("true") || text.equals("false"));
    return text.equals("true");
  }

  private static UUID parseUuid(String text) {
    UUID uuid = UUID.fromString(text);
    // The JDK also accepts groups of other lengths, and drops their excess digits.
    checkArgument(Ascii.equalsIgnoreCase(uuid.toString(), text));
    return uuid;
  }

  private static Instant parseTimestamp(String text) {
    TemporalAccessor parsed = DateTimeFormatter.ISO_DATE_TIME.parse(text.replace(' ', 'T'));
    checkArgument(parsed.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO == 0);
    return parsed.isSupported(ChronoField.INSTANT_SECONDS)
        ? Instant.from(parsed)
        : LocalDateTime.from(parsed).toInstant(ZoneOffset.UTC);
  }
}
