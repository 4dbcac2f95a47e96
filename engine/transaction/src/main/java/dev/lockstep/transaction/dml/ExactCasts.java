package dev.lockstep.transaction.dml;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.SqlLiterals;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Renders casts that fail where DuckDB's would discard a part of the value, as loading a file does.
 * They inspect the value's text, because its type is unknown before binding.
 */
final class ExactCasts {
  private static final String ERROR_MARKER = "inexact assignment: ";

  /** A literal, or a parameter as {@link SqlLiterals} renders it. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\(?(CAST\\()?'?(?<digits>-?\\d+(\\.(?<fraction>\\d*))?)'?( AS (BIGINT|INTEGER|DOUBLE)\\))?\\)?");

  private static final Pattern UTC_TIMESTAMP =
      Pattern.compile(
          "(\\(|DATE |TIMESTAMP )?'\\d{4}-\\d\\d-\\d\\d(?<time>[ T][\\d:.]+(Z|\\+00:00)?)?'\\)?");
  private static final Pattern KEYWORD = Pattern.compile("(?i)\\(?(NULL|TRUE|FALSE)\\)?");
  private static final Pattern INTEGER_TYPE = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?");

  /** {@code condition} is a format whose argument is the text of a value. */
  private record Loss(String condition, String reason) {}

  private ExactCasts() {}

  /** Like {@link #renderCast(String, Column)}, for a value of DuckDB's {@code sourceType}. */
  static String renderCast(String value, String sourceType, Column column) {
    ColumnType type = column.type();
    boolean isExact =
        sourceType.equals(type.toString())
            || (INTEGER_TYPE.matcher(sourceType).matches() && type.kind() != TypeKind.BOOLEAN);
    return isExact ? value : renderCast(value, column);
  }

  /** Returns an expression that an ordinary cast to the type of {@code column} converts exactly. */
  static String renderCast(String value, Column column) {
    ColumnType type = column.type();
    Optional<Loss> loss = findLoss(type);
    if (loss.isEmpty() || (value.startsWith("CAST(") && value.endsWith(" AS " + type + ")"))) {
      return value;
    }
    Optional<String> constant = findExactConstant(value, type);
    if (constant.isPresent()) {
      return constant.get();
    }
    // The lambda evaluates a subquery once. Cast as text, 0.1 gains no digits of its binary form.
    return """
                list_transform([(%s)], lambda v: CASE WHEN %s THEN error(%s || left(v::VARCHAR, 100) || %s) \
                ELSE coalesce(TRY_CAST(v::VARCHAR AS %s), v::%5$s) END)[1]\
                """
        .formatted(
            value,
            loss.get().condition().formatted("v::VARCHAR"),
            SqlLiterals.quote(ERROR_MARKER + "column '" + column.name() + "': '"),
            SqlLiterals.quote("' is not a valid " + type + ": " + loss.get().reason()),
            type);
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
              .filter(match -> match.end("fraction") - match.start("fraction") <= type.scale())
              .map(
                  match ->
                      SqlLiterals.quote(
                          value.substring(match.start("digits"), match.end("digits"))));
    };
  }

  private static Optional<Loss> findLoss(ColumnType type) {
    return Optional.ofNullable(
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT, DECIMAL ->
              new Loss(
                  "length(regexp_extract(%1$s, '[.]([0-9]*[1-9])', 1)) - coalesce(TRY_CAST("
                      + "regexp_extract(%1$s, '[1-9][0-9.]*[eE]([-+]?[0-9]+)', 1) AS BIGINT), 0) > "
                      + type.scale(),
                  type.scale() == 0
                      ? "it has a fractional part; round or cast it"
                      : "it has more than %d decimal places; round or cast it"
                          .formatted(type.scale()));
          case BOOLEAN ->
              new Loss("TRY_CAST(%s AS DOUBLE) NOT IN (0, 1)", "it is neither 0 nor 1; cast it");
          case DATE ->
              new Loss(
                  "TRY_CAST(%1$s AS TIMESTAMP) <> TRY_CAST(TRY_CAST(%1$s AS DATE) AS TIMESTAMP)",
                  "it has a time of day; cast it to DATE");
          case TIMESTAMP ->
              new Loss(
                  "regexp_matches(%s, ':[0-9.]+ *[-+][0:]*[1-9]')",
                  "it has a UTC offset; cast it to TIMESTAMPTZ to store the time in UTC, or to"
                      + " TIMESTAMP to ignore the offset");
          default -> null;
        });
  }
}
