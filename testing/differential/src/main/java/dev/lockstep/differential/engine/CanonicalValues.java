package dev.lockstep.differential.engine;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the values of both sides to Java objects that are equal if the SQL values are. */
final class CanonicalValues {
  private static final Pattern DUCKDB_TIMESTAMP =
      Pattern.compile("(\\d+)-(\\d+)-(\\d+)( \\(BC\\))?(?: ([\\d:.]+))?(?:\\+00)?");
  private static final Pattern BLOB_BYTE = Pattern.compile("\\\\x(..)|.");

  private enum Null {
    NULL
  }

  private CanonicalValues() {}

  /** Converts a value of the HTTP API. */
  static Object parseJson(String type, JsonNode value) {
    if (value.isNull()) {
      return Null.NULL;
    }
    String text = value.asText();
    boolean isInfinite = text.endsWith("infinity");
    return switch (type) {
      case "FLOAT" -> (double) Float.parseFloat(text);
      case "DOUBLE" -> Double.parseDouble(text);
      case "DATE" -> isInfinite ? text : LocalDate.parse(text).atStartOfDay();
      case "TIMESTAMP" -> isInfinite ? text : LocalDateTime.parse(text);
      case "TIMESTAMPTZ" ->
          isInfinite ? text : LocalDateTime.ofInstant(Instant.parse(text), ZoneOffset.UTC);
      case "BLOB" -> HexFormat.of().withUpperCase().formatHex(Base64.getDecoder().decode(text));
      case "VARCHAR" -> "'" + text + "'";
      default -> text;
    };
  }

  /** Converts a value that DuckDB has cast to VARCHAR. */
  static Object parseText(String type, @Nullable String text) {
    if (text == null) {
      return Null.NULL;
    }
    return switch (type) {
      case "FLOAT", "DOUBLE" ->
          parseJson(type, TextNode.valueOf(text.replace("inf", "Infinity").replace("nan", "NaN")));
      case "DATE", "TIMESTAMP", "TIMESTAMPTZ" -> parseTimestamp(text);
      case "BLOB" ->
          BLOB_BYTE
              .matcher(text)
              .replaceAll(
                  match ->
                      match.group(1) != null
                          ? "$1"
                          : "%02X".formatted((int) match.group().charAt(0)));
      default -> parseJson(type, TextNode.valueOf(text));
    };
  }

  private static Object parseTimestamp(String text) {
    Matcher match = DUCKDB_TIMESTAMP.matcher(text);
    if (!match.matches()) {
      return text;
    }
    int year = Integer.parseInt(requireNonNull(match.group(1)));
    String time = match.group(5);
    return LocalDate.of(
            match.group(4) == null ? year : 1 - year,
            Integer.parseInt(requireNonNull(match.group(2))),
            Integer.parseInt(requireNonNull(match.group(3))))
        .atTime(time == null ? LocalTime.MIDNIGHT : LocalTime.parse(time));
  }
}
