package dev.lockstep.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows in a file of COPY data. Values are parsed like those of any other input. */
public final class CopyRows implements RowSource {
  private final Path file;
  private final List<String> columnNames;
  private final CopyOptions options;
  private long rowCount;

  public CopyRows(Path file, List<String> columnNames, CopyOptions options) {
    this.file = file;
    this.columnNames = List.copyOf(columnNames);
    this.options = options;
  }

  /** Returns the number of rows that the last reader has returned. */
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    rowCount = 0;
    try {
      return new Reader(schema);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    try {
      Files.copy(
          file, Funnels.asOutputStream(hasher.putString(columnNames + " " + options, UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Reader implements RowReader {
    private final List<Column> columns;
    private final int[] columnIndexes;
    private final InputStream input;
    private final CopyRecords records;
    private long recordNumber;

    Reader(TableSchema schema) throws IOException {
      columns = schema.columns();
      columnIndexes = new ColumnMatcher(schema).matchColumns(columnNames);
      input = Files.newInputStream(file);
      records = new CopyRecords(input, options);
    }

    @Override
    public @Nullable Object @Nullable [] readRow() {
      try {
        if (recordNumber == 0 && options.hasHeader()) {
          readRecord();
        }
        List<@Nullable String> fields = readRecord();
        return fields == null ? null : convertFields(fields);
      } catch (InvalidInputException | PostgresException e) {
        throw new InvalidInputException(describePosition() + ": " + e.getMessage(), e);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private @Nullable List<@Nullable String> readRecord() throws IOException {
      recordNumber++;
      return records.readRecord(columnIndexes.length);
    }

    private @Nullable Object[] convertFields(List<@Nullable String> fields) {
      if (fields.size() < columnIndexes.length) {
        throw new InvalidInputException(
            "missing data for column '%s'".formatted(columnNames.get(fields.size())));
      }
      @Nullable Object[] row = new Object[columns.size()];
      for (int index = 0; index < columnIndexes.length; index++) {
        String text = fields.get(index);
        if (text != null) {
          row[columnIndexes[index]] = parseValue(text, columns.get(columnIndexes[index]));
        }
      }
      rowCount++;
      return row;
    }

    private static Object parseValue(String text, Column column) {
      try {
        // In other input, bytes without the hexadecimal prefix are base64.
        return column.type().kind() == TypeKind.BLOB
            ? TextDecoder.parseBytea(text)
            : TextValues.DEFAULT.parseValue(text, column.type());
      } catch (InvalidInputException | IllegalArgumentException e) {
        throw new InvalidInputException(
            "column '%s': %s".formatted(column.name(), e.getMessage()), e);
      }
    }

    @Override
    public String describePosition() {
      return "COPY line " + recordNumber;
    }

    @Override
    public void close() {
      try {
        input.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
