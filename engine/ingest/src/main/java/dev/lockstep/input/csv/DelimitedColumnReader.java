package dev.lockstep.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.Column;
import dev.lockstep.input.value.AsciiValues;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the CSV and COPY text that programs write, without an object for a common value. It throws
 * on anything irregular, which the row readers then load or refuse. See journal/row-cost.md.
 */
public final class DelimitedColumnReader implements ColumnReader {
  /**
   * How fields are written.
   *
   * @param isCsv whether fields have double quotes, instead of backslash sequences
   * @param nullText the unquoted text of a NULL
   * @param mayHavePadding whether an empty line is skipped, and a row of NULLs is ambiguous
   * @param hasDefaultOffset whether a TIMESTAMPTZ without an offset is in UTC
   */
  public record Dialect(
      byte delimiter,
      boolean isCsv,
      String nullText,
      boolean hasHeader,
      boolean mayHavePadding,
      boolean hasDefaultOffset) {}

  /** Converts the values that have no common form, as the row reader does. */
  public interface FieldParser {
    /** Returns the text of a well-formed field that has backslash sequences. */
    default String decodeEscapes(byte[] bytes, int start, int end) {
      throw new UnsupportedOperationException("the dialect has no backslash sequences");
    }

    @Nullable Object parseField(String text, Column column);
  }

  private final InputStream input;
  private final Dialect dialect;
  private final List<Column> columns;
  private final FieldParser parser;
  private final LongConsumer rowCountListener;
  private final DelimitedRecords records;
  private final byte[] nullBytes;
  private boolean isStarted;
  private long rowCount;

  /**
   * Takes ownership of {@code input}.
   *
   * @param columns the column of each field, of which there are at least two
   * @param rowCountListener gets the number of all rows that have been read
   */
  public DelimitedColumnReader(
      InputStream input,
      Dialect dialect,
      List<Column> columns,
      FieldParser parser,
      LongConsumer rowCountListener) {
    this.input = input;
    this.dialect = dialect;
    this.columns = List.copyOf(columns);
    this.parser = parser;
    this.rowCountListener = rowCountListener;
    this.records = new DelimitedRecords(input, dialect, columns.size());
    this.nullBytes = dialect.nullText().getBytes(UTF_8);
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public void fillBuffers(List<ColumnBuffer> buffers) throws IOException {
    LoadMemory.getCurrent().checkActive();
    if (!isStarted && dialect.hasHeader() && records.readRecord()) {
      for (int index = 0; index < columns.size(); index++) {
        var _ = decodeField(index);
      }
    }
    isStarted = true;
    ColumnBuffer[] targets = buffers.toArray(ColumnBuffer[]::new);
    boolean hasRoom = true;
    for (; hasRoom && records.readRecord(); rowCount++) {
      boolean hasValue = false;
      for (int index = 0; index < targets.length; index++) {
        hasValue |= addField(index, targets[index]);
        hasRoom &= targets[index].getWritableRowCount() > 0;
      }
      if (!hasValue && dialect.mayHavePadding()) {
        throw DelimitedRecords.createDeclineError();
      }
    }
    rowCountListener.accept(rowCount);
  }

  /** Returns false for the text of a NULL. */
  private boolean addField(int index, ColumnBuffer target) {
    byte[] bytes = records.getBytes();
    int start = records.getStart(index);
    int end = records.getEnd(index);
    if (end - start == nullBytes.length
        && !records.isQuoted(index)
        && Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length)) {
      target.addNulls(1);
      return false;
    }
    if (records.isEscaped(index) || !tryAddValue(bytes, start, end, target)) {
      target.addObject(parser.parseField(decodeField(index), target.getColumn()));
    }
    return true;
  }

  private boolean tryAddValue(byte[] bytes, int start, int end, ColumnBuffer target) {
    Column column = target.getColumn();
    return switch (column.type().kind()) {
      case BOOLEAN -> AsciiValues.tryAddBoolean(bytes, start, end, target);
      case SMALLINT, INTEGER, BIGINT -> AsciiValues.tryAddInteger(bytes, start, end, target);
      case DOUBLE, DECIMAL -> AsciiValues.tryAddNumber(bytes, start, end, target);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          AsciiValues.tryAddExactTemporal(bytes, start, end, dialect.hasDefaultOffset(), target);
      case VARCHAR -> {
        boolean fits = column.maxLength() <= 0 || end - start <= column.maxLength();
        if (fits) {
          Utf8.checkWellFormed(bytes, start, end - start);
          target.addBytes(bytes, start, end - start);
        }
        yield fits;
      }
      case FLOAT, JSON, BLOB, UUID, LIST, STRUCT, MAP -> false;
    };
  }

  private String decodeField(int index) {
    byte[] bytes = records.getBytes();
    int start = records.getStart(index);
    int end = records.getEnd(index);
    Utf8.checkWellFormed(bytes, start, end - start);
    if (records.isEscaped(index) && !dialect.isCsv()) {
      return parser.decodeEscapes(bytes, start, end);
    }
    String text = new String(bytes, start, end - start, UTF_8);
    return records.isEscaped(index) ? text.replace("\"\"", "\"") : text;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
