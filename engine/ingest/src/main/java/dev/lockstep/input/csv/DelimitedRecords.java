package dev.lockstep.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Finds the fields of regular delimited records in bytes, without an object. It declines every
 * record on whose meaning the readers of CSV and COPY could differ. Not thread-safe.
 */
final class DelimitedRecords {
  private static final int MIN_BUFFER_BYTES = 16 << 10;
  private static final int MAX_RECORD_BYTES = 1 << 20;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** The offset of a field whose end has not been read yet. */
  private static final int INCOMPLETE = -1;

  private final InputStream input;
  private final DelimitedColumnReader.Dialect dialect;

  /** By unsigned value, whether a byte ends the plain part of an unquoted field. */
  private final boolean[] isSpecial = new boolean[1 << Byte.SIZE];

  private final int[] starts;
  private final int[] ends;
  private final boolean[] isQuoted;
  private final boolean[] isEscaped;
  private byte[] buffer = new byte[MIN_BUFFER_BYTES];
  private int position;
  private int limit;
  private boolean isAtEnd;

  DelimitedRecords(InputStream input, DelimitedColumnReader.Dialect dialect, int fieldCount) {
    this.input = input;
    this.dialect = dialect;
    this.starts = new int[fieldCount];
    this.ends = new int[fieldCount];
    this.isQuoted = new boolean[fieldCount];
    this.isEscaped = new boolean[fieldCount];
    for (int value : new int[] {0, '\n', '\r', dialect.delimiter(), dialect.isCsv() ? '"' : '\\'}) {
      isSpecial[value] = true;
    }
  }

  static InvalidInputException createDeclineError() {
    return new InvalidInputException("the input must be read row by row");
  }

  /** Moves to the next record, and returns false at the end. */
  boolean readRecord() throws IOException {
    if (limit == 0 && !isAtEnd) {
      fillBuffer();
      int length = BYTE_ORDER_MARK.length;
      position = Arrays.equals(buffer, 0, length, BYTE_ORDER_MARK, 0, length) ? length : 0;
    }
    while (position < limit || !isAtEnd) {
      int end = position < limit ? scanRecord() : INCOMPLETE;
      if (end == INCOMPLETE) {
        fillBuffer();
      } else {
        position = end;
        if (ends[ends.length - 1] != INCOMPLETE) {
          return true;
        }
      }
    }
    return false;
  }

  /** Afterwards the last record of the input ends with a line feed too. */
  private void fillBuffer() throws IOException {
    int keptCount = limit - position;
    if (isAtEnd || keptCount >= MAX_RECORD_BYTES) {
      throw createDeclineError();
    }
    byte[] previous = buffer;
    if (2 * keptCount > buffer.length) {
      LoadMemory.getCurrent().reserveBytes(LoadMemory.Purpose.INPUT, 8L * buffer.length);
      buffer = new byte[2 * buffer.length];
    }
    System.arraycopy(previous, position, buffer, 0, keptCount);
    position = 0;
    limit = keptCount + input.readNBytes(buffer, keptCount, buffer.length - keptCount);
    isAtEnd = limit < buffer.length;
    if (isAtEnd && limit > 0 && buffer[limit - 1] != '\n') {
      if (buffer[limit - 1] == '\r') {
        throw createDeclineError();
      }
      buffer[limit++] = '\n';
    }
  }

  /** Returns the offset after the record. The last field of a skipped line has no end. */
  private int scanRecord() {
    int lastIndex = ends.length - 1;
    int offset = position;
    for (int index = 0; ; index++) {
      offset = scanField(index, offset);
      if (offset == INCOMPLETE || (buffer[offset] == '\r' && offset + 1 == limit)) {
        return INCOMPLETE;
      }
      if (buffer[offset] == dialect.delimiter() && index < lastIndex) {
        offset++;
        continue;
      }
      boolean isEmptyLine = offset == position && dialect.mayHavePadding();
      offset += buffer[offset] == '\r' ? 1 : 0;
      if (buffer[offset] != '\n' || (index < lastIndex && !isEmptyLine)) {
        throw createDeclineError();
      }
      ends[lastIndex] = isEmptyLine ? INCOMPLETE : ends[lastIndex];
      return offset + 1;
    }
  }

  /** Returns the offset of the byte after the field. */
  private int scanField(int index, int start) {
    isQuoted[index] = dialect.isCsv() && start < limit && buffer[start] == '"';
    isEscaped[index] = false;
    if (isQuoted[index]) {
      return scanQuotedField(index, start + 1);
    }
    byte[] bytes = buffer;
    for (int offset = start; offset < limit; offset++) {
      if (isSpecial[Byte.toUnsignedInt(bytes[offset])]) {
        if (bytes[offset] != '\\' || dialect.isCsv()) {
          starts[index] = start;
          ends[index] = offset;
          return offset;
        }
        isEscaped[index] = true;
        // The first is the end-of-data marker of COPY.
        if (++offset < limit && (bytes[offset] == '.' || bytes[offset] < ' ')) {
          throw createDeclineError();
        }
      }
    }
    return INCOMPLETE;
  }

  private int scanQuotedField(int index, int start) {
    for (int offset = start; offset + 1 < limit; offset++) {
      if (buffer[offset] == 0) {
        throw createDeclineError();
      }
      if (buffer[offset] == '"') {
        if (buffer[++offset] != '"') {
          starts[index] = start;
          ends[index] = offset - 1;
          return offset;
        }
        isEscaped[index] = true;
      }
    }
    return INCOMPLETE;
  }

  /** Returns the bytes of the current record, in which the other methods locate its fields. */
  byte[] getBytes() {
    return buffer;
  }

  int getStart(int fieldIndex) {
    return starts[fieldIndex];
  }

  int getEnd(int fieldIndex) {
    return ends[fieldIndex];
  }

  boolean isQuoted(int fieldIndex) {
    return isQuoted[fieldIndex];
  }

  /** Returns whether the field has a doubled quote or a backslash sequence. */
  boolean isEscaped(int fieldIndex) {
    return isEscaped[fieldIndex];
  }
}
