package dev.lockstep.postgres.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.UnsignedBytes;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.sql.postgres.IntervalValue;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the text of literals, parameters and COPY fields as PostgreSQL does, or refuses it. */
public final class TextDecoder {
  /** PostgreSQL's set. Clients do not quote the other control characters in an array. */
  private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\u000b\f");

  private static final String HEX_PREFIX = "\\x";
  private static final int MAX_NUMBER_LENGTH = 1000;
  private static final int OCTAL_ESCAPE_LENGTH = 4;
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d+)(?:[eE][+-]?\\d{1,4})?");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[+-]?inf(?:inity)?");

  private TextDecoder() {}

  /**
   * Returns the value of {@code text} as a parameter for the engine.
   *
   * @param zone the session's time zone, for a TIMESTAMPTZ that names none
   */
  public static Object decode(PostgresType type, String text, ZoneId zone) {
    try {
      return type.isArray()
          ? parseArray(type.scalar(), text.trim(), zone)
          : parseScalar(type.scalar(), text, zone);
    } catch (IllegalArgumentException | InvalidInputException e) {
      boolean isTemporal =
          type.scalar().getCategory() == 'D' || type.scalar() == ScalarType.INTERVAL;
      throw (isTemporal ? SqlState.INVALID_DATETIME_FORMAT : SqlState.INVALID_TEXT_REPRESENTATION)
          .createError(
              "invalid input syntax for type %s: \"%s\"; %s",
              type.getSqlName(), Ascii.truncate(text, 100, "..."), e.getMessage());
    } catch (ArithmeticException | DateTimeException e) {
      throw (type.scalar().getCategory() == 'N'
              ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE
              : SqlState.DATETIME_FIELD_OVERFLOW)
          .createError(
              "value \"%s\" is out of range for type %s",
              Ascii.truncate(text, 100, "..."), type.getSqlName());
    }
  }

  /** Returns the fields of {@code text}, which {@link #decode} has accepted as an interval. */
  public static IntervalValue parseInterval(String text) {
    Interval interval = IntervalParser.parseInterval(text);
    return new IntervalValue(interval.months(), interval.days(), interval.micros());
  }

  /** Returns whether a value of {@code type} stays a string, which only a cast can type. */
  public static boolean needsCast(PostgresType type) {
    return switch (type.scalar()) {
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, JSON, JSONB -> true;
      default -> false;
    };
  }

  private static Object parseScalar(ScalarType type, String text, ZoneId zone) {
    return switch (type) {
      case NAME, TEXT, BPCHAR, VARCHAR -> text;
      case JSON, JSONB -> TextValues.DEFAULT.parseValue(text, ColumnType.of(TypeKind.JSON));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parseTimestamp(type, text, zone);
      case TIME -> DateTimeParser.parseTime(text);
      case INTERVAL -> IntervalParser.parseInterval(text).toEngineText();
      case BOOL -> parseBoolean(text.trim());
      case UUID -> TextValues.DEFAULT.parseValue(text, ColumnType.of(TypeKind.UUID));
      case FLOAT4 -> Float.valueOf((float) parseFloat(text.trim(), Float::parseFloat));
      case FLOAT8 -> Double.valueOf(parseFloat(text.trim(), Double::parseDouble));
      case INT2 -> Short.valueOf(parseNumber(text.trim(), INTEGER).shortValueExact());
      case INT4 -> Integer.valueOf(parseNumber(text.trim(), INTEGER).intValueExact());
      case INT8, OID -> Long.valueOf(parseNumber(text.trim(), INTEGER).longValueExact());
      case NUMERIC -> parseNumber(text.trim(), DECIMAL);
      case BYTEA -> parseBytea(text);
    };
  }

  private static boolean parseBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private static BigDecimal parseNumber(String text, Pattern syntax) {
    if (text.length() > MAX_NUMBER_LENGTH || !syntax.matcher(text).matches()) {
      throw new NumberFormatException(
          syntax.equals(INTEGER) ? "expected an integer" : "expected a finite decimal number");
    }
    return new BigDecimal(text);
  }

  private static double parseFloat(String text, ToDoubleFunction<String> parser) {
    if (NON_FINITE.matcher(text).matches()) {
      double infinity = text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      return Ascii.equalsIgnoreCase(text, "nan") ? Double.NaN : infinity;
    }
    boolean isZero = parseNumber(text, DECIMAL).signum() == 0;
    double value = parser.applyAsDouble(text);
    if (Double.isInfinite(value) || (value == 0 && !isZero)) {
      throw new ArithmeticException("overflow or underflow");
    }
    return value;
  }

  /** Parses the hex format, or the escape format in which a backslash starts three octal digits. */
  private static byte[] parseBytea(String text) {
    if (text.startsWith(HEX_PREFIX)) {
      return HexFormat.of()
          .parseHex(CharMatcher.anyOf(" \t\r\n").removeFrom(text.substring(HEX_PREFIX.length())));
    }
    byte[] source = text.getBytes(UTF_8);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int index = 0;
    while (index < source.length) {
      if (source[index] != '\\') {
        bytes.write(source[index++]);
      } else if (index + 1 < source.length && source[index + 1] == '\\') {
        bytes.write('\\');
        index += 2;
      } else if (index + OCTAL_ESCAPE_LENGTH <= source.length) {
        bytes.write(
            UnsignedBytes.parseUnsignedByte(
                new String(source, index + 1, OCTAL_ESCAPE_LENGTH - 1, UTF_8), 8));
        index += OCTAL_ESCAPE_LENGTH;
      } else {
        throw new IllegalArgumentException("a backslash is not followed by three octal digits");
      }
    }
    return bytes.toByteArray();
  }

  private static List<@Nullable Object> parseArray(ScalarType type, String text, ZoneId zone) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw new IllegalArgumentException("an array is not enclosed in braces");
    }
    List<@Nullable Object> elements = new ArrayList<>();
    String body = text.substring(1, text.length() - 1);
    StringBuilder element = new StringBuilder();
    // The length of the element without its trailing unquoted whitespace, or -1 before it starts.
    int length = -1;
    boolean isInQuotes = false;
    boolean isQuoted = false;
    boolean isClosed = false;
    int lastIndex = WHITESPACE.matchesAllOf(body) ? -1 : body.length();
    for (int index = 0; index <= lastIndex; index++) {
      char current = index < body.length() ? body.charAt(index) : ',';
      boolean isWhitespace = WHITESPACE.matches(current);
      if (isClosed
          ? current != ',' && !isWhitespace
          : current == '"' && !isInQuotes && length >= 0) {
        throw new IllegalArgumentException("quotes must enclose a whole array element");
      } else if (current == '\\' && index + 1 < body.length()) {
        length = element.append(body.charAt(++index)).length();
        isQuoted = true;
      } else if (current == '"') {
        length = element.length();
        isClosed = isInQuotes;
        isInQuotes = !isInQuotes;
        isQuoted = true;
      } else if (isInQuotes) {
        element.append(current);
      } else if (current == ',' && length >= 0) {
        String value = element.substring(0, length);
        elements.add(
            !isQuoted && Ascii.equalsIgnoreCase(value, "NULL")
                ? null
                : parseScalar(type, value, zone));
        element.setLength(0);
        length = -1;
        isQuoted = false;
        isClosed = false;
      } else if (current == '{' || current == '}' || current == ',') {
        throw new IllegalArgumentException("expected one dimension and no empty element");
      } else if (!isWhitespace) {
        length = element.append(current).length();
      } else if (length >= 0) {
        element.append(current);
      }
    }
    if (isInQuotes) {
      throw new IllegalArgumentException("an array element has no closing quote");
    }
    return elements;
  }
}
