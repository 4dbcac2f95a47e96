package dev.lockstep.input.value;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.parquet.InvalidInputException;
import java.time.ZoneId;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the text form of values, for files, JSON strings, parameters and COPY. Thread-safe. */
public final class TextValues {
  public static final TextValues DEFAULT = new TextValues(InputOptions.DEFAULT);

  private static final Set<String> TRUE_WORDS = Set.of("true", "t", "yes", "y", "on", "1");
  private static final Set<String> FALSE_WORDS = Set.of("false", "f", "no", "n", "off", "0");
  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\{?\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}}?");
  private static final CharMatcher UUID_PUNCTUATION = CharMatcher.anyOf("{-}");

  /** PostgreSQL's prefix for bytes in hexadecimal. Base64 never contains a backslash. */
  private static final String HEX_PREFIX = "\\x";

  private final NumberParser numbers;
  private final TemporalParser temporals;
  private final @Nullable ZoneId partitionTimeZone;

  public TextValues(InputOptions options) {
    this.numbers = new NumberParser(options);
    this.temporals = new TemporalParser(options.dateOrder(), options.times());
    this.partitionTimeZone = options.partitionTimeZone();
  }

  /**
   * Returns {@code text} as the Java class of {@code type}.
   *
   * @throws InvalidInputException naming the value and the cause, if it is invalid or ambiguous
   */
  public Object parseValue(String text, ColumnType type) {
    try {
      return parseText(text, type);
    } catch (InvalidInputException e) {
      throw ValueConverter.describeFailure(text, type, e);
    }
  }

  /** Like {@link #parseValue}, but the message of a failure is only its cause. */
  Object parseText(String text, ColumnType type) {
    TypeKind kind = type.kind();
    return switch (kind) {
      case VARCHAR -> checkWellFormed(text);
      case JSON -> {
        JsonText.checkSyntax(text);
        yield checkWellFormed(text);
      }
      case BOOLEAN -> parseBoolean(trim(text));
      case SMALLINT, INTEGER, BIGINT -> numbers.parseInteger(trim(text), kind);
      case FLOAT, DOUBLE -> numbers.parseFloatingPoint(trim(text), kind);
      case DECIMAL -> numbers.parseDecimal(trim(text), type);
      case BLOB -> parseBytes(trim(text));
      case UUID -> parseUuid(trim(text));
      case LIST, STRUCT, MAP -> throw new InvalidInputException("expected a scalar value");
      case DATE, TIMESTAMP, TIMESTAMPTZ -> temporals.parseTemporal(trim(text), kind);
    };
  }

  /** Like {@link #parseText}, but a TIMESTAMPTZ without an offset is in the writer's time zone. */
  Object parsePartitionText(String text, ColumnType type) {
    TypeKind kind = type.kind();
    if (kind == TypeKind.TIMESTAMPTZ) {
      return temporals.parseInZone(trim(text), kind, partitionTimeZone);
    }
    Object value = parseText(text, type);
    if (kind == TypeKind.TIMESTAMP
        && partitionTimeZone != null
        && text.contains(":")
        && !value.equals(temporals.parseInZone(trim(text), kind, partitionTimeZone))) {
      throw new InvalidInputException(
          "it can be a local time, or an instant in partition_time_zone=%s; omit that option to keep it as written, or use a TIMESTAMPTZ column"
              .formatted(partitionTimeZone));
    }
    return value;
  }

  private static String trim(String text) {
    return CharMatcher.whitespace().trimFrom(text);
  }

  /** UTF-8 cannot encode half of a surrogate pair, and Java would store '?' instead. */
  static String checkWellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        throw new InvalidInputException("it has an unpaired surrogate");
      }
    }
    return text;
  }

  private static boolean parseBoolean(String text) {
    String word = Ascii.toLowerCase(text);
    if (!TRUE_WORDS.contains(word) && !FALSE_WORDS.contains(word)) {
      throw new InvalidInputException("expected true or false");
    }
    return TRUE_WORDS.contains(word);
  }

  private static byte[] parseBytes(String text) {
    try {
      return text.startsWith(HEX_PREFIX)
          ? HexFormat.of().parseHex(text, HEX_PREFIX.length(), text.length())
          : Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("expected base64, or \\x and hexadecimal digits", e);
    }
  }

  private static UUID parseUuid(String text) {
    if (!UUID_PATTERN.matcher(text).matches()) {
      throw new InvalidInputException("expected 32 hexadecimal digits");
    }
    String digits = UUID_PUNCTUATION.removeFrom(text);
    return new UUID(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }
}
