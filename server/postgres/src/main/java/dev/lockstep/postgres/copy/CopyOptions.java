package dev.lockstep.postgres.copy;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.postgres.wire.SqlState;
import java.util.List;
import java.util.Map;

/**
 * The options of COPY.
 *
 * @param isUpsert lets a row replace the row with the same primary key
 */
public record CopyOptions(
    boolean isCsv,
    byte delimiter,
    byte quote,
    byte escape,
    String nullText,
    boolean hasHeader,
    boolean isUpsert) {
  private static final List<String> NAMES =
      List.of("format", "delimiter", "quote", "escape", "null", "header", "encoding", "upsert");

  public CopyOptions {
    if (isCsv ? delimiter == quote : (delimiter == '\\' || delimiter == '.')) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "the COPY delimiter cannot be %c", (char) delimiter);
    }
  }

  /** Validates {@code options}, whose names are in lower case, and fills in the defaults. */
  public static CopyOptions parse(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!NAMES.contains(name)) {
        throw SqlState.FEATURE_NOT_SUPPORTED.createError(
            "COPY option %s is not one of %s", name, NAMES);
      }
    }
    String format = Ascii.toLowerCase(options.getOrDefault("format", "text"));
    if (!List.of("text", "csv", "binary").contains(format)) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "COPY format %s is not supported; use text, csv or binary", format);
    }
    if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8")) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError("the only COPY encoding is UTF8");
    }
    boolean isCsv = format.equals("csv");
    byte quote = parseCharacter(options, "quote", '"');
    return new CopyOptions(
        isCsv,
        parseCharacter(options, "delimiter", isCsv ? ',' : '\t'),
        quote,
        parseCharacter(options, "escape", (char) quote),
        options.getOrDefault("null", isCsv ? "" : "\\N"),
        parseFlag(options, "header"),
        parseFlag(options, "upsert"));
  }

  private static byte parseCharacter(Map<String, String> options, String name, char defaultValue) {
    String value = options.getOrDefault(name, String.valueOf(defaultValue));
    if (!value.matches("[\\p{ASCII}&&[^\r\n]]")) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "COPY option %s must be one ASCII character, and not a line break", name);
    }
    return (byte) value.charAt(0);
  }

  private static boolean parseFlag(Map<String, String> options, String name) {
    return (Boolean)
        TextValues.DEFAULT.parseValue(
            options.getOrDefault(name, "false"), ColumnType.of(TypeKind.BOOLEAN));
  }
}
