package dev.lockstep.transaction.dml;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.query.rewrite.cast.HexLiterals;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.workspace.BoundTable;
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
  static final String ERROR_MARKER = "inexact assignment: ";
  private static final int MAX_EXACT_DOUBLE_DIGITS = 15;

  private static final Pattern DISTANT_DATE =
      Pattern.compile("^(?:\\d{5,}|\\d{4}(?=.{6} \\(BC\\)))(-\\d\\d-\\d\\d)(?: \\(BC\\))?");

  /** A literal, or a parameter as {@link SqlLiterals} renders it. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\(?(CAST\\()?'?(?<digits>-?\\d+(\\.(?<fraction>\\d*))?)'?( AS (?<type>BIGINT|INTEGER|DOUBLE)\\))?\\)?");

  private static final Pattern UTC_TIMESTAMP =
      Pattern.compile(
          "(\\(|DATE |TIMESTAMP )?'\\d{4}-\\d\\d-\\d\\d(?<time>[ T][\\d:.]+(Z|\\+00:00)?)?'\\)?");
  static final Pattern KEYWORD = Pattern.compile("(?i)\\(?(NULL|TRUE|FALSE)\\)?");
  private static final Pattern INTEGER_TYPE = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?");

  /** The binder decodes a string literal once it sees the cast to BLOB. */
  private static final Pattern BLOB_CONSTANT = Pattern.compile("\\(?(unhex\\()?'[^']*'\\)*");

  /** Other values are not checked where only text can lose something, to keep them cheap. */
  private static final Pattern COLUMN_NAME =
      Pattern.compile("(?:(?:[A-Za-z_]\\w*+|\"[^\"]*+\")\\s*+\\.?\\s*+){1,4}");

  private ExactCasts() {}

  /** Like {@link #renderCast}, for a value of DuckDB's {@code sourceType}. */
  static String renderColumn(
      String value, String sourceType, boolean isComputed, Column column, BoundTable table) {
    ColumnType type = column.type();
    if (type.isNested() && !sourceType.equals(type.toString())) {
      return NestedCasts.renderCast(value, isComputed, column, table);
    }
    boolean isText = sourceType.equals("VARCHAR");
    if (type.kind() == TypeKind.BLOB && isText) {
      return HexLiterals.renderEscaping(value);
    }
    boolean isExact =
        (isComputed && (canRound(column) || (type.kind() == TypeKind.TIMESTAMP && !isText)))
            || sourceType.equals(type.toString())
            || (INTEGER_TYPE.matcher(sourceType).matches() && type.kind() != TypeKind.BOOLEAN);
    return isExact ? value : renderCast(value, column, table);
  }

  /**
   * Returns whether a computed value may be rounded to fit. Storing 5 as true is no rounding, and
   * neither is dropping an offset.
   */
  static boolean canRound(Column column) {
    return column.type().kind() != TypeKind.BOOLEAN && column.type().kind() != TypeKind.TIMESTAMP;
  }

  /** Decodes {@code value} as a file's BLOB if it is text. Its type is unknown before binding. */
  static String renderBlob(String value) {
    return KEYWORD.matcher(value).matches()
            || BLOB_CONSTANT.matcher(value).matches()
            || isCastTo(value, "BLOB")
        ? value
        : "list_transform([(%s)], lambda _v: if(typeof(_v) = 'VARCHAR', %s::BLOB, _v::BLOB))[1]"
            .formatted(value, HexLiterals.renderEscaping("(_v::VARCHAR)"));
  }

  private static boolean isCastTo(String value, String type) {
    return value.startsWith("CAST(") && value.endsWith(" AS " + type + ")");
  }

  /** DuckDB writes a distant year in an unambiguous form that files lack. The rest is checked. */
  private static String replaceDistantYear(String text, ColumnType type) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DISTANT_DATE.matcher(text).replaceFirst("2000$1");
      default -> text;
    };
  }

  /** Returns an expression that an ordinary cast to the type of {@code column} converts exactly. */
  static String renderCast(String value, Column column, BoundTable table) {
    ColumnType type = column.type();
    if (type.kind() == TypeKind.VARCHAR
        || type.kind() == TypeKind.BLOB
        || isCastTo(value, type.toString())) {
      return value;
    }
    ValueConverter converter = new ValueConverter(table.schema(), InputOptions.DEFAULT);
    try {
      findText(value)
          .ifPresent(text -> converter.convertValue(replaceDistantYear(text, type), column));
    } catch (InvalidInputException e) {
      throw e.withPosition("table " + table.name());
    }
    List<ValueLoss> losses = ValueLoss.listLosses(type, converter.isTimestampKey(column));
    boolean isOnlyTextInexact =
        !ValueLoss.affectsTypedValues(type) && !converter.isTimestampKey(column);
    if (losses.isEmpty() || (isOnlyTextInexact && !COLUMN_NAME.matcher(value).matches())) {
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
                    "WHEN %s THEN error(%s || left(_v::VARCHAR, 100) || %s)"
                        .formatted(
                            loss.condition().formatted("_v::VARCHAR"),
                            SqlLiterals.quote(ERROR_MARKER + "column '" + column.name() + "': '"),
                            SqlLiterals.quote("' is not a valid " + type + ": " + loss.reason())))
            .collect(Collectors.joining(" "));
    // A parameter with the name of a table alias, such as v, would count as a whole row.
    // The lambda evaluates a subquery once. Cast as text, 0.1 gains no digits of its binary form.
    String cast =
        isOnlyTextInexact
            ? "_v::" + type
            : "coalesce(TRY_CAST(_v::VARCHAR AS %1$s), _v::%1$s)".formatted(type);
    return "list_transform([(%s)], lambda _v: CASE %s ELSE %s END)[1]"
        .formatted(value, refusals, cast);
  }

  /** Returns the text of a string literal or parameter. */
  static Optional<String> findText(String value) {
    if (!value.startsWith("'") && !value.startsWith("('")) {
      return Optional.empty();
    }
    List<Token> tokens =
        Lexer.tokenize(value).stream()
            .filter(token -> !token.matches("(") && !token.matches(")"))
            .toList();
    return tokens.size() == 1 ? Optional.of(tokens.getFirst().getUnquotedText()) : Optional.empty();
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
      case TIMESTAMPTZ -> findText(value).map(_ -> value);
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
}
