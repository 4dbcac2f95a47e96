package dev.lockstep.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.CharMatcher;
import dev.lockstep.server.service.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The JSON forms of SQL values. */
public final class JsonValues {
  private static final String POSITIVE_INFINITY = "infinity";
  private static final String NEGATIVE_INFINITY = "-infinity";

  private JsonValues() {}

  /** Reads the parameters of a statement. A number keeps all of its digits. */
  public static List<@Nullable Object> readParameters(JsonReader reader) throws IOException {
    return reader.<@Nullable Object>readList(Limits.MAX_LIST_LENGTH, JsonValues::readParameter);
  }

  private static @Nullable Object readParameter(JsonReader reader) throws IOException {
    JsonParser parser = reader.getParser();
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? parser.getBigIntegerValue()
              : (Object) parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> parseFraction(parser.getText());
      case START_ARRAY -> readParameters(reader);
      default -> TypedParameter.readValue(reader);
    };
  }

  /** Writes a result value. The generator quotes non-finite floating-point numbers. */
  public static void writeValue(JsonGenerator json, @Nullable Object value) throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Long number -> json.writeNumber(number);
      case String text -> json.writeString(text);
      case Double number -> json.writeNumber(number);
      case Float number -> json.writeNumber(number);
      case BigInteger number -> json.writeNumber(number);
      case BigDecimal number -> json.writeString(number.toPlainString());
      case Number number -> json.writeNumber(number.intValue());
      case Boolean flag -> json.writeBoolean(flag);
      case byte[] bytes -> json.writeBinary(bytes);
      case List<?> list -> writeArray(json, list);
      case Map<?, ?> map -> {
        json.writeStartObject();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          json.writeFieldName(formatText(entry.getKey()));
          writeValue(json, entry.getValue());
        }
        json.writeEndObject();
      }
      default -> json.writeString(formatText(value));
    }
  }

  /** Returns {@code value} in a form that a JSON tree can hold. */
  public static RawValue encodeValue(Object value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      writeValue(json, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RawValue(text.toString());
  }

  public static void writeArray(JsonGenerator json, List<?> values) throws IOException {
    json.writeStartArray();
    for (Object value : values) {
      writeValue(json, value);
    }
    json.writeEndArray();
  }

  /**
   * A number is a DOUBLE if that loses none of its digits, and otherwise a DECIMAL. Clients that
   * print a double get the same double back; those that send more digits keep them.
   */
  private static Object parseFraction(String text) {
    double approximation = Double.parseDouble(text);
    if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0 || !Double.isFinite(approximation)) {
      return approximation;
    }
    BigDecimal exact = new BigDecimal(text);
    return BigDecimal.valueOf(approximation).compareTo(exact) == 0 ? approximation : exact;
  }

  private static String formatText(@Nullable Object value) {
    return switch (value) {
      case LocalDate date ->
          formatTemporal(date, LocalDate.MIN, LocalDate.MAX, LocalDate::toString);
      case LocalDateTime time ->
          formatTemporal(time, LocalDateTime.MIN, LocalDateTime.MAX, JsonValues::formatTimestamp);
      case Instant instant ->
          formatTemporal(instant, Instant.MIN, Instant.MAX, JsonValues::formatInstant);
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      case null, default -> String.valueOf(value);
    };
  }

  /** Equals {@code ISO_LOCAL_DATE_TIME}, at a fraction of a formatter's cost. */
  private static String formatTimestamp(LocalDateTime time) {
    String text = formatWithSeconds(time);
    return text.indexOf('.') < 0 ? text : CharMatcher.is('0').trimTrailingFrom(text);
  }

  /** Equals {@link Instant#toString}, which uses a formatter. */
  private static String formatInstant(Instant instant) {
    return formatWithSeconds(
            LocalDateTime.ofEpochSecond(
                instant.getEpochSecond(), instant.getNano(), ZoneOffset.UTC))
        + "Z";
  }

  private static String formatWithSeconds(LocalDateTime time) {
    return time.getSecond() == 0 && time.getNano() == 0 ? time + ":00" : time.toString();
  }

  private static <T> String formatTemporal(T value, T min, T max, Function<T, String> formatter) {
    if (value.equals(min)) {
      return NEGATIVE_INFINITY;
    }
    return value.equals(max) ? POSITIVE_INFINITY : formatter.apply(value);
  }
}
