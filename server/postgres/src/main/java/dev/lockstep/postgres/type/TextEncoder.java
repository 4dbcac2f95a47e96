package dev.lockstep.postgres.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.server.json.JsonValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Formats result values as PostgreSQL does with DateStyle ISO. */
public final class TextEncoder {
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int FLOAT4_DIGITS = 6;
  private static final int FLOAT8_DIGITS = 15;
  private static final int NANOS_PER_MICRO = 1000;
  private static final int TIMESTAMP_CAPACITY = 32;
  private static final CharMatcher ARRAY_SYNTAX = CharMatcher.anyOf("{},\"\\ \t\n\r\f\013");

  private TextEncoder() {}

  public static byte[] encode(PostgresType type, Object value, ZoneId zone) {
    return formatValue(type, value, zone).getBytes(UTF_8);
  }

  public static String formatValue(PostgresType type, Object value, ZoneId zone) {
    return type.isArray()
        ? formatArray(type.scalar(), (List<?>) value, zone)
        : formatScalar(type.scalar(), value, zone);
  }

  static String formatScalar(ScalarType type, Object value, ZoneId zone) {
    return switch (value) {
      case String text ->
          type == ScalarType.INTERVAL ? IntervalParser.parseInterval(text).toPostgresText() : text;
      case Long number -> number.toString();
      case Integer number -> number.toString();
      case Double number ->
          formatFloat(
              formatShortest(number, Double.MIN_NORMAL, BigDecimal::doubleValue), FLOAT8_DIGITS);
      case Instant instant -> formatInstant(instant, zone);
      case BigDecimal number -> number.toPlainString();
      case Boolean flag -> flag ? "t" : "f";
      case Float number ->
          formatFloat(
              formatShortest(number, Float.MIN_NORMAL, BigDecimal::floatValue), FLOAT4_DIGITS);
      case LocalDateTime timestamp -> formatTimestamp(timestamp, "");
      case LocalDate date -> formatDate(date);
      case LocalTime time -> appendTime(new StringBuilder(), time).toString();
      case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
      case List<?> _, Map<?, ?> _ -> String.valueOf(JsonValues.encodeValue(value).rawValue());
      default -> value.toString();
    };
  }

  /** Maps the infinite instants, which are outside the range of LocalDateTime, to its bounds. */
  static LocalDateTime toUtc(Instant instant) {
    if (instant.equals(Instant.MAX) || instant.equals(Instant.MIN)) {
      return instant.equals(Instant.MAX) ? LocalDateTime.MAX : LocalDateTime.MIN;
    }
    return LocalDateTime.ofEpochSecond(instant.getEpochSecond(), instant.getNano(), ZoneOffset.UTC);
  }

  private static String formatInstant(Instant instant, ZoneId zone) {
    if (instant.equals(Instant.MAX) || instant.equals(Instant.MIN)) {
      return formatTimestamp(toUtc(instant), "");
    }
    ZoneOffset offset = zone.getRules().getOffset(instant);
    String id = offset.equals(ZoneOffset.UTC) ? "+00" : offset.getId();
    return formatTimestamp(
        LocalDateTime.ofEpochSecond(instant.getEpochSecond(), instant.getNano(), offset),
        id.endsWith(":00") ? id.substring(0, id.lastIndexOf(':')) : id);
  }

  private static String formatArray(ScalarType type, List<?> elements, ZoneId zone) {
    return elements.stream()
        .map(element -> element == null ? "NULL" : quoteElement(formatScalar(type, element, zone)))
        .collect(joining(",", "{", "}"));
  }

  private static String quoteElement(String text) {
    return text.isEmpty() || Ascii.equalsIgnoreCase(text, "NULL") || ARRAY_SYNTAX.matchesAnyOf(text)
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : text;
  }

  /** Java prints at least two digits, although one can identify a subnormal number. */
  private static String formatShortest(
      Number number, double minNormal, ToDoubleFunction<BigDecimal> converter) {
    double value = number.doubleValue();
    if (value != 0 && Math.abs(value) < minNormal) {
      BigDecimal rounded = new BigDecimal(value, new MathContext(1));
      if (converter.applyAsDouble(rounded) == value) {
        return rounded.toString();
      }
    }
    return number.toString();
  }

  /** Keeps Java's shortest digits, but uses an exponent only where PostgreSQL does. */
  private static String formatFloat(String javaText, int maxPlainDigits) {
    int integerDigits = javaText.indexOf('.') - (javaText.startsWith("-") ? 1 : 0);
    if (javaText.indexOf('E') < 0 && integerDigits <= maxPlainDigits) {
      return javaText.endsWith(".0") ? javaText.substring(0, javaText.length() - 2) : javaText;
    }
    BigDecimal number = new BigDecimal(javaText).stripTrailingZeros();
    int exponent = number.precision() - number.scale() - 1;
    if (exponent >= MIN_PLAIN_EXPONENT && exponent < maxPlainDigits) {
      return number.toPlainString();
    }
    StringBuilder text = new StringBuilder(number.scaleByPowerOfTen(-exponent).toPlainString());
    return appendPadded(text.append(exponent < 0 ? "e-" : "e+"), Math.abs(exponent), 10).toString();
  }

  private static String formatDate(LocalDate date) {
    if (date.equals(LocalDate.MAX) || date.equals(LocalDate.MIN)) {
      return date.equals(LocalDate.MAX) ? "infinity" : "-infinity";
    }
    return appendDate(new StringBuilder(), date).append(formatEra(date)).toString();
  }

  private static String formatTimestamp(LocalDateTime timestamp, String offset) {
    LocalDate date = timestamp.toLocalDate();
    if (date.equals(LocalDate.MAX) || date.equals(LocalDate.MIN)) {
      return formatDate(date);
    }
    StringBuilder text = appendDate(new StringBuilder(TIMESTAMP_CAPACITY), date).append(' ');
    return appendTime(text, timestamp.toLocalTime())
        .append(offset)
        .append(formatEra(date))
        .toString();
  }

  private static String formatEra(LocalDate date) {
    return date.getYear() > 0 ? "" : " BC";
  }

  private static StringBuilder appendDate(StringBuilder text, LocalDate date) {
    appendPadded(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 1000).append('-');
    appendPadded(text, date.getMonthValue(), 10).append('-');
    return appendPadded(text, date.getDayOfMonth(), 10);
  }

  private static StringBuilder appendTime(StringBuilder text, LocalTime time) {
    appendPadded(text, time.getHour(), 10).append(':');
    appendPadded(text, time.getMinute(), 10).append(':');
    appendPadded(text, time.getSecond(), 10);
    int micros = time.getNano() / NANOS_PER_MICRO;
    if (micros != 0) {
      appendPadded(text.append('.'), micros, 100_000);
      while (text.charAt(text.length() - 1) == '0') {
        text.setLength(text.length() - 1);
      }
    }
    return text;
  }

  /** Appends {@code value} with leading zeros, to the width of {@code powerOfTen}. */
  private static StringBuilder appendPadded(StringBuilder text, int value, int powerOfTen) {
    for (int power = powerOfTen; power > value && power > 1; power /= 10) {
      text.append('0');
    }
    return text.append(value);
  }
}
