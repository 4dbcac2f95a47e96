package dev.lockstep.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Settings for input that would otherwise be ambiguous. Null means that the user has not chosen.
 *
 * @param delimiter the CSV field delimiter; by default the one that makes the header match
 * @param decimalSeparator '.' or ','; if set, the other one may group thousands
 * @param nullValue unquoted CSV text that stands for NULL, in addition to the empty field; in
 *     double quotes, it also matches quoted text
 * @param encoding the character set of CSV input
 * @param escape the character that precedes a quote or itself in a quoted CSV field
 * @param columns the column names of a CSV file that has no header
 * @param emptyRows the meaning of a CSV row without any value
 * @param skipLines the number of lines at the start of a CSV file that are not read
 * @param unknownColumns what happens to columns and struct fields that the table lacks
 * @param loadsHeaderLikeRows whether a CSV row that may be another header is a row
 * @param partitionTimeZone the zone of timestamps without an offset in partition directories
 */
public record InputOptions(
    @Nullable Character delimiter,
    @Nullable Character decimalSeparator,
    @Nullable DateOrder dateOrder,
    @Nullable String nullValue,
    Charset encoding,
    @Nullable Character escape,
    @Nullable List<String> columns,
    @Nullable EmptyRows emptyRows,
    int skipLines,
    UnknownColumns unknownColumns,
    boolean loadsHeaderLikeRows,
    @Nullable ZoneId partitionTimeZone,
    TimeOptions times) {
  public static final InputOptions DEFAULT = fromTimes(TimeOptions.DEFAULT);

  private static final List<String> NAMES =
      Stream.concat(
              Stream.of(
                  "delimiter",
                  "decimal_separator",
                  "date_order",
                  "null_value",
                  "encoding",
                  "escape",
                  "columns",
                  "empty_rows",
                  "skip_lines",
                  "unknown_columns",
                  "header_like_rows",
                  "partition_time_zone"),
              TimeOptions.NAMES.stream())
          .toList();

  /** The order of day and month in a date that ends with the year. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** Whether a CSV row without any value is a row of NULLs. */
  public enum EmptyRows {
    NULL,
    SKIP
  }

  /** With {@code ADD}, a reader skips only NULLs, and its caller adds the other columns first. */
  public enum UnknownColumns {
    ERROR,
    IGNORE,
    ADD
  }

  public InputOptions {
    checkArgument(
        escape == null || escape != '"', "omit escape for a file that doubles its quotes");
    checkArgument(columns == null || !columns.contains(""), "columns must not have an empty name");
    checkArgument(
        delimiter == null || "\"\r\n".indexOf(delimiter) < 0,
        "delimiter must not be a quote or a line break");
    checkArgument(
        decimalSeparator == null || decimalSeparator == '.' || decimalSeparator == ',',
        "decimal_separator must be '.' or ','");
  }

  /** Returns the default options, but for {@code times}. */
  public static InputOptions fromTimes(TimeOptions times) {
    return new InputOptions(
        null,
        null,
        null,
        null,
        UTF_8,
        null,
        null,
        null,
        0,
        UnknownColumns.ERROR,
        false,
        null,
        times);
  }

  /** Parses options under the names that the HTTP API and the CLI use. */
  public static InputOptions parse(Map<String, String> options) {
    try {
      checkArgument(NAMES.containsAll(options.keySet()), "the known options are %s", NAMES);
      return new InputOptions(
          parseCharacter(options, "delimiter"),
          parseCharacter(options, "decimal_separator"),
          parseDateOrder(options.get("date_order")),
          options.get("null_value"),
          parseEncoding(options.getOrDefault("encoding", UTF_8.name())),
          parseCharacter(options, "escape"),
          parseNames(options.get("columns")),
          parseEmptyRows(options.get("empty_rows")),
          parseSkipLines(options.getOrDefault("skip_lines", "0")),
          parseUnknownColumns(options.getOrDefault("unknown_columns", "error")),
          parseHeaderLikeRows(options.getOrDefault("header_like_rows", "error")),
          parseTimeZone(options.get("partition_time_zone")),
          TimeOptions.parse(options));
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "invalid input options %s: %s".formatted(options, e.getMessage()),
          e);
    }
  }

  private static @Nullable Character parseCharacter(Map<String, String> options, String name) {
    String text = options.get(name);
    if (text == null) {
      return null;
    }
    checkArgument(text.length() == 1, "%s must be one character", name);
    return text.charAt(0);
  }

  private static @Nullable DateOrder parseDateOrder(@Nullable String text) {
    if (text == null) {
      return null;
    }
    checkArgument(text.matches("(?i)DMY|MDY"), "date_order must be DMY or MDY");
    return DateOrder.valueOf(Ascii.toUpperCase(text));
  }

  private static @Nullable EmptyRows parseEmptyRows(@Nullable String text) {
    if (text == null) {
      return null;
    }
    checkArgument(text.matches("(?i)null|skip"), "empty_rows must be null or skip");
    return EmptyRows.valueOf(Ascii.toUpperCase(text));
  }

  private static UnknownColumns parseUnknownColumns(String text) {
    checkArgument(
        text.matches("(?i)error|ignore|add"), "unknown_columns must be error, ignore or add");
    return UnknownColumns.valueOf(Ascii.toUpperCase(text));
  }

  private static boolean parseHeaderLikeRows(String text) {
    checkArgument(text.matches("(?i)error|load"), "header_like_rows must be error or load");
    return text.equalsIgnoreCase("load");
  }

  private static @Nullable ZoneId parseTimeZone(@Nullable String text) {
    return text == null ? null : ZoneId.of(text);
  }

  private static int parseSkipLines(String text) {
    checkArgument(text.matches("[0-9]{1,9}"), "skip_lines must be a number of lines");
    return Integer.parseInt(text);
  }

  private static @Nullable List<String> parseNames(@Nullable String text) {
    return text == null ? null : Splitter.on(',').trimResults().splitToList(text);
  }

  private static Charset parseEncoding(String name) {
    checkArgument(Charset.isSupported(name), "encoding '%s' is unknown", name);
    return Charset.forName(name);
  }

  /** Returns whether all options other than {@link #times} have their defaults. */
  public boolean setsOnlyTimes() {
    return equals(fromTimes(times));
  }

  public boolean ignoresUnknownColumns() {
    return unknownColumns == UnknownColumns.IGNORE;
  }

  public boolean addsUnknownColumns() {
    return unknownColumns == UnknownColumns.ADD;
  }

  public InputOptions withDelimiter(char newDelimiter) {
    return new InputOptions(
        newDelimiter,
        decimalSeparator,
        dateOrder,
        nullValue,
        encoding,
        escape,
        columns,
        emptyRows,
        skipLines,
        unknownColumns,
        loadsHeaderLikeRows,
        partitionTimeZone,
        times);
  }

  /**
   * Returns the text that idempotency fingerprints hash, which must never change for given options.
   */
  public String toFingerprintText() {
    if (equals(DEFAULT)) {
      return "";
    }
    return "InputOptions[delimiter=%s, decimalSeparator=%s, dateOrder=%s, nullValue=%s, encoding=%s]"
            .formatted(delimiter, decimalSeparator, dateOrder, nullValue, encoding)
        + (escape == null ? "" : "escape=" + escape)
        + (columns == null ? "" : "columns=" + columns)
        + (emptyRows == null ? "" : "emptyRows=" + emptyRows)
        + (skipLines == 0 ? "" : "skipLines=" + skipLines)
        + (unknownColumns == UnknownColumns.ERROR ? "" : "unknownColumns=" + unknownColumns)
        + (loadsHeaderLikeRows ? "loadsHeaderLikeRows" : "")
        + (partitionTimeZone == null ? "" : "partitionTimeZone=" + partitionTimeZone)
        + times.toFingerprintText();
  }
}
