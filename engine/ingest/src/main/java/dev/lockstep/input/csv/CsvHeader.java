package dev.lockstep.input.csv;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The header of a CSV file, which also reveals its dialect.
 *
 * @param isPadded whether the writer puts spaces around delimiters
 * @param recordIndex the number of title and blank records above the header, or -1 if the names are
 *     not in the file
 * @param names the fields, trimmed unless a column has their spaces; an unnamed column has an empty
 *     one
 */
record CsvHeader(
    char delimiter, boolean isPadded, int recordIndex, long lineNumber, List<String> names) {
  static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_RECORD_COUNT = 50;
  private static final CharMatcher QUOTED_CHARACTERS = CharMatcher.anyOf(",\"\r\n");

  /** A line that is one value in needless quotes, which {@code lockstep sql} never writes. */
  private static final Pattern QUOTED_PLAIN_LINE = Pattern.compile("[\r\n]\"[^\",\r\n]+\"[\r\n]");

  /**
   * Returns the only candidate under which the file could load. Without one, returns the candidate
   * with the most columns of the table, so that matching it fails with the best message.
   */
  static CsvHeader find(InputFile file, InputOptions options, ColumnMatcher matcher)
      throws IOException {
    if (options.columns() != null) {
      return new CsvHeader(
          requireNonNullElse(options.delimiter(), ','),
          /* isPadded= */ false,
          /* recordIndex= */ -1,
          /* lineNumber= */ 1,
          options.columns());
    }
    List<CsvHeader> candidates = listCandidates(file, options, matcher);
    CsvHeader best =
        Collections.max(candidates, Comparator.comparingLong(item -> item.countMatches(matcher)));
    // A line with several columns is no title, so a candidate below it is one of its rows.
    long maxLineNumber =
        candidates.stream()
            .filter(item -> item.isLoadable(options, matcher) && item.countMatches(matcher) > 1)
            .mapToLong(CsvHeader::lineNumber)
            .min()
            .orElse(Long.MAX_VALUE);
    List<CsvHeader> loadable =
        candidates.stream()
            .filter(item -> item.isLoadable(options, matcher) && item.lineNumber() <= maxLineNumber)
            .toList();
    if (loadable.isEmpty()) {
      return best;
    }
    CsvHeader header = loadable.getFirst();
    for (CsvHeader other : loadable) {
      if (!other.names().equals(header.names())) {
        throw header.createAmbiguityError(other.delimiter());
      }
    }
    if (options.delimiter() == null) {
      header.checkIgnoredNames(matcher);
    }
    return header;
  }

  /** Returns at most one candidate for each delimiter, and at least one in all. */
  private static List<CsvHeader> listCandidates(
      InputFile file, InputOptions options, ColumnMatcher matcher) throws IOException {
    List<CsvHeader> candidates = new ArrayList<>();
    InvalidInputException firstFailure = null;
    for (char delimiter : options.delimiter() == null ? DELIMITERS : List.of(options.delimiter())) {
      try {
        CsvHeader header = findCandidate(file, options, delimiter, matcher);
        if (header != null) {
          candidates.add(header);
          // Several names that are all columns leave no part of the line to another delimiter.
          int nameCount = header.getColumnNames().size();
          if (nameCount > 1 && header.countMatches(matcher) == nameCount) {
            break;
          }
        }
      } catch (InvalidInputException e) {
        // Quoted fields are malformed under every delimiter except the right one.
        firstFailure = firstFailure == null ? e : firstFailure;
      }
    }
    if (candidates.isEmpty()) {
      throw firstFailure != null
          ? firstFailure
          : new InvalidInputException("the file is empty; it needs a header with the column names");
    }
    return candidates;
  }

  private boolean isLoadable(InputOptions options, ColumnMatcher matcher) {
    long matchCount = countMatches(matcher);
    return options.ignoresUnknownColumns() ? matchCount > 0 : matchCount == getColumnNames().size();
  }

  /** A comma is usual in a name, but another delimiter there may be that of the file. */
  private void checkIgnoredNames(ColumnMatcher matcher) {
    for (char other : DELIMITERS) {
      if (other != ','
          && other != delimiter
          && names.stream()
              .anyMatch(name -> name.indexOf(other) >= 0 && !matcher.hasColumn(name))) {
        throw createAmbiguityError(other);
      }
    }
  }

  private InvalidInputException createAmbiguityError(char otherDelimiter) {
    return new InvalidInputException(
        "the header can be read with the delimiter %s or %s; set the option delimiter, or skip_lines if a title is above the header"
            .formatted(describeDelimiter(delimiter), describeDelimiter(otherDelimiter)));
  }

  private static String describeDelimiter(char delimiter) {
    return delimiter == '\t' ? "tab" : "'" + delimiter + "'";
  }

  private static @Nullable CsvHeader findCandidate(
      InputFile file, InputOptions options, char delimiter, ColumnMatcher matcher)
      throws IOException {
    try (CsvRecords records = new CsvRecords(file, options, delimiter, /* trimsFields= */ false)) {
      CsvHeader first = null;
      for (int index = 0; index <= MAX_TITLE_RECORD_COUNT; index++) {
        @Nullable String[] fields = records.readRecord();
        if (fields == null) {
          break;
        }
        List<String> texts = Arrays.stream(fields).map(Strings::nullToEmpty).toList();
        // Leading spaces are padding unless they are quoted, or each belongs to a column's name.
        boolean isPadded =
            texts.stream().skip(1).allMatch(text -> text.startsWith(" "))
                && !texts.stream().skip(1).allMatch(matcher::hasColumn)
                && !hasQuotedSpaces(file, options, delimiter, index, texts);
        CsvHeader header =
            fromFields(delimiter, isPadded, index, records.getLineNumber(), texts, matcher);
        int nameCount = header.getColumnNames().size();
        // Only records with one field are skipped as titles. A longer one could be data.
        if (nameCount > 1) {
          return first == null || header.countMatches(matcher) > 0 ? header : first;
        }
        if (nameCount == 1 && first == null) {
          first = header;
        }
      }
      return first;
    }
  }

  /** A parser that trims fields leaves a leading space of {@code texts} only inside quotes. */
  private static boolean hasQuotedSpaces(
      InputFile file, InputOptions options, char delimiter, int recordIndex, List<String> texts)
      throws IOException {
    try (CsvRecords records = new CsvRecords(file, options, delimiter, /* trimsFields= */ true)) {
      for (int index = 0; index < recordIndex; index++) {
        records.readRecord();
      }
      @Nullable String[] trimmed = records.readRecord();
      return trimmed == null
          || IntStream.range(1, Math.min(trimmed.length, texts.size()))
              .anyMatch(index -> texts.get(index).equals(trimmed[index]));
    }
  }

  private static CsvHeader fromFields(
      char delimiter,
      boolean isPadded,
      int recordIndex,
      long lineNumber,
      List<String> texts,
      ColumnMatcher matcher) {
    // A quote after a space is not recognized until the dialect is known to be padded.
    CharMatcher padding =
        CharMatcher.whitespace().or(isPadded ? CharMatcher.is('"') : CharMatcher.none());
    return new CsvHeader(
        delimiter,
        isPadded,
        recordIndex,
        lineNumber,
        texts.stream()
            .map(
                text -> {
                  String name = padding.trimFrom(text);
                  boolean keepsSpaces =
                      matcher.hasColumn(text) && !(isPadded && matcher.hasColumn(name));
                  return keepsSpaces ? text : name;
                })
            .toList());
  }

  List<String> getColumnNames() {
    return names.stream().filter(name -> !name.isEmpty()).toList();
  }

  /**
   * Returns whether the file starts with this header, with needless quotes around only its first
   * name. That is how {@code lockstep sql} marks a result that has a row of NULLs. Many writers
   * quote a single name, so there the mark also needs a byte order mark and an LF. So it does if
   * the first or second name needs quotes, and then both have them.
   */
  boolean marksNullRows(CsvRecords records) {
    String text = records.getPrefix();
    String quotedName = '"' + names.getFirst() + '"';
    if (names.size() == 1) {
      return records.hasByteOrderMark()
          && text.startsWith(quoteName(0) + "\n")
          && !QUOTED_PLAIN_LINE.matcher(text).find();
    }
    if (recordIndex == 0 && names.stream().limit(2).anyMatch(QUOTED_CHARACTERS::matchesAnyOf)) {
      return records.hasByteOrderMark()
          && text.startsWith(quoteName(0) + "," + quoteName(1))
          && !records.hasCarriageReturns();
    }
    return recordIndex == 0
        && CharMatcher.anyOf(delimiter + "\r\n").matchesNoneOf(quotedName)
        && text.startsWith(quotedName)
        && !text.startsWith("\"", quotedName.length() + 1);
  }

  private String quoteName(int index) {
    return '"' + names.get(index).replace("\"", "\"\"") + '"';
  }

  private long countMatches(ColumnMatcher matcher) {
    return names.stream().filter(matcher::hasColumn).count();
  }
}
