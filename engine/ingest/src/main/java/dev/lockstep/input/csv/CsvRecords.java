package dev.lockstep.input.csv;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.parquet.InvalidInputException;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.Iterator;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Splits a file into records of fields. An unquoted empty field is null. */
final class CsvRecords implements Closeable {
  /** Without a limit, an unclosed quote would pull the rest of the file into memory. */
  private static final int MAX_RECORD_CHARS = 16 << 20;

  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private static final int PREFIX_CHARS = 1 << 10;

  /** The parser's buffer doubles, and each field is copied from it. */
  private static final int HEAP_BYTES_PER_CHAR = 6;

  private static final int HEAP_BYTES_PER_FIELD = 56;

  /** The fields of a shorter record are not counted. */
  private static final int MIN_RESERVED_CHARS = 32 << 10;

  private final LoadMemory memory = LoadMemory.getCurrent();
  private final char delimiter;
  private final int skippedLineCount;
  private final boolean hasByteOrderMark;
  private final String prefix;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private long recordChars;
  private long recordHeapBytes;
  private long lineNumber = 1;

  /** With {@code trimsFields}, spaces around a field or its quotes are not part of it. */
  CsvRecords(InputFile file, InputOptions options, char delimiter, boolean trimsFields)
      throws IOException {
    this(file, options, delimiter, trimsFields, /* nullText= */ null);
  }

  /** With {@code nullText}, that text is null if it is unquoted, instead of the empty field. */
  CsvRecords(
      InputFile file,
      InputOptions options,
      char delimiter,
      boolean trimsFields,
      @Nullable String nullText)
      throws IOException {
    this.delimiter = delimiter;
    skippedLineCount = options.skipLines();
    BufferedReader text =
        new BufferedReader(
            new InputStreamReader(file.openStream(), options.encoding().newDecoder()));
    try {
      text.mark(1);
      hasByteOrderMark = text.read() == BYTE_ORDER_MARK;
      if (!hasByteOrderMark) {
        text.reset();
      }
      skipLines(text, skippedLineCount);
      CharBuffer start = CharBuffer.allocate(PREFIX_CHARS);
      text.mark(PREFIX_CHARS);
      text.read(start);
      text.reset();
      prefix = start.flip().toString();
    } catch (IOException e) {
      text.close();
      throw e;
    }
    parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(trimsFields)
            .setQuoteMode(QuoteMode.ALL_NON_NULL)
            .setNullString(nullText)
            .get()
            .parse(
                new RecordLimit(
                    options.escape() == null ? text : new QuoteUnescaper(text, options.escape())));
    records = parser.iterator();
  }

  /** Unlike {@link BufferedReader#readLine}, holds no line in memory. */
  private static void skipLines(BufferedReader text, int lineCount) throws IOException {
    int remainingCount = lineCount;
    for (int character; remainingCount > 0 && (character = text.read()) >= 0; ) {
      if (character == '\r') {
        text.mark(1);
        if (text.read() != '\n') {
          text.reset();
        }
      }
      if (character == '\r' || character == '\n') {
        remainingCount--;
      }
    }
  }

  /** Returns the fields of the next record, or null at the end. */
  @Nullable String @Nullable [] readRecord() throws IOException {
    recordChars = 0;
    recordHeapBytes = 0;
    lineNumber = skippedLineCount + parser.getCurrentLineNumber() + 1;
    try {
      return records.hasNext() ? records.next().values() : null;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException cause) {
        throw new InvalidInputException(
            "malformed CSV; close each quoted field and double the quotes inside it, or for Spark's CSV set the option escape to '\\': "
                + cause.getMessage(),
            cause);
      }
      throw requireNonNull(e.getCause());
    }
  }

  /** Returns the line on which the last record starts. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the start of the text, with its quotes. */
  String getPrefix() {
    return prefix;
  }

  boolean hasByteOrderMark() {
    return hasByteOrderMark;
  }

  /** Returns whether the first line ends with CRLF or CR. */
  boolean hasCarriageReturns() {
    return requireNonNullElse(parser.getFirstEndOfLine(), "").startsWith("\r");
  }

  static boolean isBlank(@Nullable String field) {
    return field == null || field.isBlank();
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private final class RecordLimit extends FilterReader {
    RecordLimit(Reader text) {
      super(text);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (recordChars > MAX_RECORD_CHARS) {
        throw new InvalidInputException(
            "the row exceeds the limit of %d characters; check for an unclosed quote"
                .formatted(MAX_RECORD_CHARS));
      }
      int readCount = super.read(buffer, offset, length);
      recordChars += readCount;
      if (readCount > 0 && recordChars > MIN_RESERVED_CHARS) {
        recordHeapBytes += (long) HEAP_BYTES_PER_CHAR * readCount;
        for (int index = offset; index < offset + readCount; index++) {
          // An empty field is no object.
          boolean endsField =
              buffer[index] == delimiter && (index == offset || buffer[index - 1] != delimiter);
          recordHeapBytes += endsField ? HEAP_BYTES_PER_FIELD : 0;
        }
        memory.reserveBytes(LoadMemory.Purpose.INPUT, recordHeapBytes);
      }
      return readCount;
    }
  }
}
