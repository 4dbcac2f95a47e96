package dev.lockstep.input.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the records above a header are neither rows nor the header of a concatenated file.
 */
final class CsvTitle {
  /** Followed by the delimiter, this line tells Excel the dialect. */
  private static final String DELIMITER_DIRECTIVE = "sep=";

  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('"'));

  private final CsvHeader header;
  private final ColumnMatcher matcher;
  private final Predicate<List<String>> canHoldRow;
  private boolean hasText;

  CsvTitle(CsvHeader header, ColumnMatcher matcher, Predicate<List<String>> canHoldRow) {
    this.header = header;
    this.matcher = matcher;
    this.canHoldRow = canHoldRow;
  }

  /** Takes the records in file order. Each has at most one field that is not blank. */
  void checkRecord(@Nullable String[] record) {
    List<String> fields = Arrays.stream(record).map(Strings::nullToEmpty).toList();
    String text = String.join("", fields);
    // Quoted empty fields are text values, unless they are between a title and the header.
    boolean mayHoldValues = !hasText && fields.size() > 1 && Arrays.asList(record).contains("");
    if ((text.isBlank() && !mayHoldValues) || text.equals(DELIMITER_DIRECTIVE)) {
      return;
    }
    hasText = !text.isBlank();
    Stream<List<String>> otherDialects =
        CsvHeader.DELIMITERS.stream()
            .filter(delimiter -> delimiter != header.delimiter())
            .map(delimiter -> Splitter.on(delimiter).trimResults(PADDING).splitToList(text));
    if (Stream.concat(Stream.of(fields), otherDialects)
        .anyMatch(canHoldRow.or(this::hasColumnName))) {
      throw new InvalidInputException(
          "the line is above the header of line %d, and may be a title, a row or another header; for a title, set the option skip_lines to %d, or load concatenated files one by one"
              .formatted(header.lineNumber(), header.lineNumber() - 1));
    }
  }

  private boolean hasColumnName(List<String> fields) {
    return fields.stream()
        .anyMatch(field -> matcher.hasColumn(field) || matcher.hasColumn(field.strip()));
  }
}
