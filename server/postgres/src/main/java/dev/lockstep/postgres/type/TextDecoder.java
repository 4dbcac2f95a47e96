package dev.lockstep.postgres.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.UnsignedBytes;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.postgres.wire.SqlState;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Parses parameters in the text format. */
public final class TextDecoder {
  private static final String HEX_PREFIX = "\\x";
  private static final int MAX_NUMBER_LENGTH = 1000;
  private static final int OCTAL_ESCAPE_LENGTH = 4;

  private TextDecoder() {}

  /** Returns the value of {@code text} as a parameter for the engine. */
  public static Object decode(PostgresType type, String text) {
    try {
      return type.isArray()
          ? parseArray(type.scalar(), text.strip())
          : parseScalar(type.scalar(), text);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
          "invalid input syntax for type %s: \"%s\"",
          type.getEngineName(), Ascii.truncate(text, 100, "..."));
    }
  }

  /** Returns whether a value of {@code type} stays a string, which only a cast can type. */
  public static boolean needsCast(PostgresType type) {
    return switch (type.scalar()) {
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, JSON, JSONB -> true;
      default -> false;
    };
  }

  private static Object parseScalar(ScalarType type, String text) {
    return switch (type) {
      case NAME, TEXT, BPCHAR, VARCHAR -> text;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, JSON, JSONB -> text;
      case BOOL -> TextValues.DEFAULT.parseValue(text, ColumnType.of(TypeKind.BOOLEAN));
      case UUID -> TextValues.DEFAULT.parseValue(text, ColumnType.of(TypeKind.UUID));
      case FLOAT4 -> TextValues.DEFAULT.parseValue(text, ColumnType.of(TypeKind.FLOAT));
      case FLOAT8 -> TextValues.DEFAULT.parseValue(text, ColumnType.of(TypeKind.DOUBLE));
      case INT2 -> Short.valueOf(text.strip());
      case INT4 -> Integer.valueOf(text.strip());
      case INT8, OID -> Long.valueOf(text.strip());
      case NUMERIC -> parseNumeric(text.strip());
      case BYTEA -> parseBytea(text);
    };
  }

  private static BigDecimal parseNumeric(String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw new NumberFormatException();
    }
    return new BigDecimal(text);
  }

  /** Parses the hex format, or the escape format in which a backslash starts three octal digits. */
  public static byte[] parseBytea(String text) {
    if (text.startsWith(HEX_PREFIX)) {
      return HexFormat.of().parseHex(text, HEX_PREFIX.length(), text.length());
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

  private static List<@Nullable Object> parseArray(ScalarType type, String text) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw new IllegalArgumentException("an array is not enclosed in braces");
    }
    List<@Nullable Object> elements = new ArrayList<>();
    String body = text.substring(1, text.length() - 1).strip();
    StringBuilder element = new StringBuilder();
    boolean isInQuotes = false;
    boolean isQuoted = false;
    for (int index = 0; !body.isEmpty() && index <= body.length(); index++) {
      char current = index < body.length() ? body.charAt(index) : ',';
      if (current == '\\' && index + 1 < body.length()) {
        element.append(body.charAt(++index));
      } else if (current == '"') {
        isInQuotes = !isInQuotes;
        isQuoted = true;
      } else if (isInQuotes) {
        element.append(current);
      } else if (current == ',') {
        String value = isQuoted ? element.toString() : element.toString().strip();
        elements.add(
            !isQuoted && Ascii.equalsIgnoreCase(value, "NULL") ? null : parseScalar(type, value));
        element.setLength(0);
        isQuoted = false;
      } else if (current == '{' || current == '}') {
        throw new IllegalArgumentException("an array has more than one dimension");
      } else if (!Character.isWhitespace(current) || !(isQuoted || element.isEmpty())) {
        element.append(current);
      }
    }
    if (isInQuotes) {
      throw new IllegalArgumentException("an array element has no closing quote");
    }
    return elements;
  }
}
