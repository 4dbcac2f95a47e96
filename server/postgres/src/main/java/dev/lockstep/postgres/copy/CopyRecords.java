package dev.lockstep.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.postgres.wire.Message;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits COPY data into records and fields. Unlike the reader of CSV files it detects nothing,
 * because the statement specifies the format. Not thread-safe.
 */
final class CopyRecords {
  static final int MAX_RECORD_BYTES = 64 << 20;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int END_OF_INPUT = -1;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final InputStream input;
  private final CopyOptions options;
  private final byte[] nullBytes;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private byte[] field = new byte[256];
  private int fieldLength;
  private int recordLength;

  /** The last byte of the last record's terminator, or "" at the end of the input. */
  private String lineEnd = "";

  private @Nullable String firstLineEnd;

  /** Whether the field has quotes (CSV) or backslashes (text). */
  private boolean isEscaped;

  /** Whether the field has the escape {@code \.}, which PostgreSQL never reads as a period. */
  private boolean hasEscapedPeriod;

  CopyRecords(InputStream input, CopyOptions options) throws IOException {
    this.input = input;
    this.options = options;
    this.nullBytes = options.nullText().getBytes(UTF_8);
    int markLength = BYTE_ORDER_MARK.length;
    if (peekByte() != END_OF_INPUT
        && Arrays.equals(buffer, 0, markLength, BYTE_ORDER_MARK, 0, markLength)) {
      position = markLength;
    }
  }

  /** Returns the fields of the next record, or null at the end. Refuses more than the maximum. */
  @Nullable List<@Nullable String> readRecord(int maxFieldCount) throws IOException {
    if (peekByte() == END_OF_INPUT) {
      return null;
    }
    List<@Nullable String> fields = new ArrayList<>(maxFieldCount);
    recordLength = 0;
    boolean hasNextField = true;
    while (hasNextField) {
      if (fields.size() == maxFieldCount) {
        throw new InvalidInputException(
            "extra data after the last of %d columns".formatted(maxFieldCount));
      }
      hasNextField = readField();
      if (fields.isEmpty() && !hasNextField && isEndMarker()) {
        return null;
      }
      if (hasEscapedPeriod) {
        throw new InvalidInputException(
            "the end-of-data marker \\. is not alone on its line; write a backslash as \\\\");
      }
      fields.add(decodeField());
    }
    checkLineEnd();
    return fields;
  }

  /** As in PostgreSQL, the first line sets the terminator. Another one splits a value. */
  private void checkLineEnd() {
    if (firstLineEnd == null) {
      firstLineEnd = lineEnd;
    } else if (!lineEnd.isEmpty() && !lineEnd.equals(firstLineEnd)) {
      throw new InvalidInputException(
          "the line ends with %s, but the first line with %s; %s a line break in a value"
              .formatted(lineEnd, firstLineEnd, options.isCsv() ? "quote" : "escape"));
    }
  }

  /** Reads one field and its terminator. Returns whether that was the delimiter. */
  private boolean readField() throws IOException {
    fieldLength = 0;
    isEscaped = false;
    hasEscapedPeriod = false;
    while (true) {
      int current = readByte();
      if (current == options.delimiter()) {
        return true;
      } else if (current == '\n' || current == END_OF_INPUT) {
        lineEnd = current == '\n' ? "LF" : "";
        return false;
      } else if (current == '\r') {
        lineEnd = peekByte() == '\n' ? "LF" : "CR";
        position += peekByte() == '\n' ? 1 : 0;
        return false;
      } else if (options.isCsv() && current == options.quote()) {
        isEscaped = true;
        readQuotedText();
      } else if (!options.isCsv() && current == '\\' && peekByte() != END_OF_INPUT) {
        isEscaped = true;
        hasEscapedPeriod |= peekByte() == '.';
        appendByte(current);
        appendByte(readByte());
      } else {
        appendByte(current);
      }
    }
  }

  private void readQuotedText() throws IOException {
    while (true) {
      int current = readByte();
      if (current == END_OF_INPUT) {
        throw new InvalidInputException("a quoted field has no closing quote");
      } else if (current == options.escape()
          && (peekByte() == options.quote() || peekByte() == options.escape())) {
        appendByte(readByte());
      } else if (current == options.quote()) {
        return;
      } else {
        appendByte(current);
      }
    }
  }

  /** psql sends the line {@code \.} after inline data. Anywhere else it would drop rows. */
  private boolean isEndMarker() throws IOException {
    if (fieldLength != 2 || field[0] != '\\' || field[1] != '.' || (options.isCsv() && isEscaped)) {
      return false;
    }
    if (peekByte() != END_OF_INPUT) {
      throw new InvalidInputException("data follows the end-of-data marker \\.");
    }
    return true;
  }

  private @Nullable String decodeField() {
    if (!(options.isCsv() && isEscaped)
        && Arrays.equals(field, 0, fieldLength, nullBytes, 0, nullBytes.length)) {
      return null;
    }
    return isEscaped && !options.isCsv()
        ? BackslashEscapes.decode(field, 0, fieldLength)
        : Message.decodeText(field, 0, fieldLength);
  }

  private void appendByte(int value) {
    if (++recordLength > MAX_RECORD_BYTES) {
      throw new InvalidInputException(
          "the row exceeds MAX_RECORD_BYTES=%d; look for an unclosed quote"
              .formatted(MAX_RECORD_BYTES));
    }
    if (fieldLength == field.length) {
      field = Arrays.copyOf(field, 2 * fieldLength);
    }
    if (recordLength % BUFFER_BYTES == 0) {
      reserveRecord(recordLength);
    }
    field[fieldLength++] = (byte) value;
  }

  /** A field is held as bytes and as a value, and its buffer doubles. */
  static void reserveRecord(long recordLength) {
    LoadMemory.getCurrent().reserveBytes(LoadMemory.Purpose.INPUT, 3 * recordLength);
  }

  private int readByte() throws IOException {
    int value = peekByte();
    position += value == END_OF_INPUT ? 0 : 1;
    return value;
  }

  private int peekByte() throws IOException {
    if (position == limit) {
      position = 0;
      limit = input.readNBytes(buffer, 0, buffer.length);
    }
    return position < limit ? Byte.toUnsignedInt(buffer[position]) : END_OF_INPUT;
  }
}
