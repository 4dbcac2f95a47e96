package dev.lockstep.input.csv;

import static java.util.Objects.requireNonNull;

import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.parquet.InvalidInputException;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Applies the option {@code null_value}. Commons CSV tells quoted from unquoted text for only one
 * null string, so a second parser follows the one that does so for the empty field.
 */
final class NullValues implements Closeable {
  private final String text;

  /** Whether quoted text matches too, as for a writer that quotes every field. */
  private final boolean includesQuoted;

  private final CsvRecords records;
  private @Nullable String[] fields = {};
  private boolean hasUnquotedMatch;
  private long firstQuotedLineNumber;

  NullValues(InputFile file, InputOptions options, CsvHeader header) throws IOException {
    String option = requireNonNull(options.nullValue());
    boolean isQuoted = option.length() > 1 && option.startsWith("\"") && option.endsWith("\"");
    text = isQuoted ? option.substring(1, option.length() - 1) : option;
    // The unquoted empty field is NULL without any option.
    includesQuoted = isQuoted || text.isEmpty();
    records = new CsvRecords(file, options, header.delimiter(), header.isPadded(), text);
  }

  /** Moves to the record that starts on {@code lineNumber}. */
  void seekLine(long lineNumber) throws IOException {
    do {
      fields = requireNonNull(records.readRecord());
    } while (records.getLineNumber() < lineNumber);
  }

  /** Quotes make the null value a string, in a column that can hold it. */
  boolean isNull(int fieldIndex, boolean holdsText) {
    String field = fields[fieldIndex];
    if (field == null) {
      hasUnquotedMatch = true;
      return true;
    }
    if (!field.equals(text) || includesQuoted || !holdsText) {
      return field.equals(text);
    }
    if (firstQuotedLineNumber == 0) {
      firstQuotedLineNumber = records.getLineNumber();
    }
    return false;
  }

  /** Returns the first line with a quoted match if the file has no unquoted one, or else 0. */
  long getAmbiguousLineNumber() {
    return hasUnquotedMatch ? 0 : firstQuotedLineNumber;
  }

  InvalidInputException createAmbiguityError() {
    return new InvalidInputException(
        "%1$s occurs only in quotes, so it may be text or NULL; omit the option null_value for text, or set it to '\"%1$s\"', with the double quotes, for NULL"
            .formatted(text));
  }

  @Override
  public void close() throws IOException {
    records.close();
  }
}
