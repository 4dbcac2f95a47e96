package dev.lockstep.transaction.dml;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.HexLiterals;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Renders casts that fail where DuckDB's would discard a part of the value, as loading a file does.
 * They inspect the value's text, because its type is unknown before binding.
 */
final class ExactCasts {
  private static final String ERROR_MARKER = "inexact assignment: ";
  private static final int MAX_EXACT_DOUBLE_DIGITS = 15;

  /** A literal, or a parameter as {@link SqlLiterals} renders it. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\(?(CAST\\()?'?(?<digits>-?\\d+(\\.(?<fraction>\\d*))?)'?( AS (?<type>BIGINT|INTEGER|DOUBLE)\\))?\\)?");

  private static final Pattern UTC_TIMESTAMP =
      Pattern.compile(
          "(\\(|DATE |TIMESTAMP )?'\\d{4}-\\d\\d-\\d\\d(?<time>[ T][\\d:.]+(Z|\\+00:00)?)?'\\)?");
  private static final Pattern KEYWORD = Pattern.compile("(?i)\\(?(NULL|TRUE|FALSE)\\)?");
  private static final Pattern INTEGER_TYPE = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?");

  /** The binder decodes a string literal once it sees the cast to BLOB. */
  private static final Pattern BLOB_CONSTANT = Pattern.compile("\\(?(unhex\\()?'[^']*'\\)*");

  /** Beyond its integers' range, a float's shortest text is another number than its value. */
  private static final Loss FLOAT_DIGITS =
      new Loss(
          "abs(TRY_CAST(%1$s AS DOUBLE)) > CASE typeof(v) WHEN 'FLOAT' THEN 2 ** 24 WHEN 'DOUBLE' THEN 2 ** 53 END"
              + " AND TRY_CAST(%1$s AS HUGEINT) <> TRY_CAST(v AS HUGEINT)",
          "its floating-point type does not hold all of these digits; cast it");

  /** {@code condition} is a format whose argument is the text of the value {@code v}. */
  private record Loss(String condition, String reason) {}

  private ExactCasts() {}

  /** Like {@link #renderCast(String, Column)}, for a value of DuckDB's {@code sourceType}. */
  static String renderColumn(String value, String sourceType, boolean isComputed, Column column) {
    ColumnType type = column.type();
    if (type.kind() == TypeKind.BLOB && sourceType.equals("VARCHAR")) {
      return HexLiterals.renderEscaping(value);
    }
    boolean isExact =
        (isComputed && canRound(column))
            || sourceType.equals(type.toString())
            || (INTEGER_TYPE.matcher(sourceType).matches() && type.kind() != TypeKind.BOOLEAN);
    return isExact ? value : renderCast(value, column);
  }

  /** Returns whether a computed value may be rounded to fit. Storing 5 as true is no rounding. */
  static boolean canRound(Column column) {
    return column.type().kind() != TypeKind.BOOLEAN;
  }

  /** Decodes {@code value} as a file's BLOB if it is text. Its type is unknown before binding. */
  static String renderBlob(String value) {
    return KEYWORD.matcher(value).matches()
            || BLOB_CONSTANT.matcher(value).matches()
            || isCastTo(value, "BLOB")
        ? value
        : "list_transform([(%s)], lambda v: if(typeof(v) = 'VARCHAR', %s::BLOB, v::BLOB))[1]"
            .formatted(value, HexLiterals.renderEscaping("(v::VARCHAR)"));
  }

  private static boolean isCastTo(String value, String type) {
    return value.startsWith("CAST(") && value.endsWith(" AS " + type + ")");
  }

  /** Returns an expression that an ordinary cast to the type of {@code column} converts exactly. */
  static String renderCast(String value, Column column) {
    ColumnType type = column.type();
    List<Loss> losses = listLosses(type);
    if (losses.isEmpty() || isCastTo(value, type.toString())) {
      return value;
    }
    Optional<String> constant = findExactConstant(value, type);
    if (constant.isPresent()) {
      return constant.get();
    }
    String refusals =
        losses.stream()
            .map(
                loss ->
                    "WHEN %s THEN error(%s || left(v::VARCHAR, 100) || %s)"
                        .formatted(
                            loss.condition().formatted("v::VARCHAR"),
                            SqlLiterals.quote(ERROR_MARKER + "column '" + column.name() + "': '"),
                            SqlLiterals.quote("' is not a valid " + type + ": " + loss.reason())))
            .collect(Collectors.joining(" "));
    // The lambda evaluates a subquery once. Cast as text, 0.1 gains no digits of its binary form.
    return "list_transform([(%s)], lambda v: CASE %s ELSE coalesce(TRY_CAST(v::VARCHAR AS %s), v::%3$s) END)[1]"
        .formatted(value, refusals, type);
  }

  /** Gives the failure of an exact cast the code and form of the same failure in a file. */
  static LockstepException translateError(LockstepException error, Object table) {
    String prefix = "Invalid Input Error: " + ERROR_MARKER;
    String message = String.valueOf(error.getMessage());
    return message.startsWith(prefix)
        ? new LockstepException(
            ErrorCode.INVALID_DATA,
            "table %s: %s".formatted(table, message.substring(prefix.length())),
            error)
        : error;
  }

  /** Decides the common constants here, so that a long VALUES list stays cheap to bind. */
  private static Optional<String> findExactConstant(String value, ColumnType type) {
    if (KEYWORD.matcher(value).matches()) {
      return Optional.of(value);
    }
    return switch (type.kind()) {
      case BOOLEAN -> Optional.empty();
      case DATE, TIMESTAMP ->
          Optional.of(UTC_TIMESTAMP.matcher(value))
              .filter(Matcher::matches)
              .filter(match -> type.kind() == TypeKind.TIMESTAMP || match.group("time") == null)
              .map(_ -> value);
      default ->
          Optional.of(NUMBER.matcher(value))
              .filter(Matcher::matches)
              .filter(ExactCasts::keepsDigits)
              .filter(match -> match.end("fraction") - match.start("fraction") <= type.scale())
              .map(
                  match ->
                      SqlLiterals.quote(
                          value.substring(match.start("digits"), match.end("digits"))));
    };
  }

  /** Returns whether the cast in a match of {@link #NUMBER}, if any, leaves the number as it is. */
  private static boolean keepsDigits(Matcher match) {
    String digits = Objects.requireNonNull(match.group("digits"));
    return switch (Objects.toString(match.group("type"), "")) {
      case "INTEGER" -> Ints.tryParse(digits) != null;
      case "BIGINT" -> Longs.tryParse(digits) != null;
      case "DOUBLE" -> digits.length() <= MAX_EXACT_DOUBLE_DIGITS;
      default -> true;
    };
  }

  private static List<Loss> listLosses(ColumnType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL ->
          List.of(
              new Loss(
                  "length(regexp_extract(%1$s, '[.]([0-9]*[1-9])', 1)) - coalesce(TRY_CAST("
                      + "regexp_extract(%1$s, '[1-9][0-9.]*[eE]([-+]?[0-9]+)', 1) AS BIGINT), 0) > "
                      + type.scale(),
                  type.scale() == 0
                      ? "it has a fractional part; round or cast it"
                      : "it has more than %d decimal places; round or cast it"
                          .formatted(type.scale())),
              FLOAT_DIGITS);
      case BOOLEAN ->
          List.of(
              new Loss("TRY_CAST(%s AS DOUBLE) NOT IN (0, 1)", "it is neither 0 nor 1; cast it"));
      case DATE ->
          List.of(
              new Loss(
                  "TRY_CAST(%1$s AS TIMESTAMP) <> TRY_CAST(TRY_CAST(%1$s AS DATE) AS TIMESTAMP)",
                  "it has a time of day; cast it to DATE"));
      case TIMESTAMP ->
          List.of(
              new Loss(
                  "NOT regexp_full_match(regexp_extract(%s, ':[0-9.]+ *([-+A-Za-z].*)', 1),"
                      + " '(?i)(Z|(Etc/)?(UTC|GMT))?([-+][0:]+)? *')",
                  "it has a UTC offset or a time zone; cast it to TIMESTAMPTZ to store the time in UTC, or to"
                      + " TIMESTAMP to ignore the offset"));
      default -> List.of();
    };
  }
}
