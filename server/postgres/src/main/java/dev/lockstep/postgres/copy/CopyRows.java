package dev.lockstep.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.csv.DelimitedColumnReader;
import dev.lockstep.input.value.NestedConverter;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.postgres.type.BinaryCodec;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.ScalarType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.TimeZones;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows in a file of COPY data. */
public final class CopyRows implements RowSource {
  private final Path file;
  private final List<String> columnNames;
  private final CopyOptions options;
  private final boolean isBinary;
  private final ZoneId zone;
  private long rowCount;
  private boolean needsSessionZone;

  public CopyRows(
      Path file, List<String> columnNames, CopyOptions options, boolean isBinary, ZoneId zone) {
    this.isBinary = isBinary;
    this.file = file;
    this.columnNames = List.copyOf(columnNames);
    this.options = options;
    this.zone = zone;
  }

  /** Returns the number of rows that the last reader has returned. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns whether a value that has been read may depend on the session's time zone. */
  public boolean needsSessionZone() {
    return needsSessionZone;
  }

  /** Returns whether binary data has values for {@code columnName} that all fit {@code type}. */
  public boolean mayHaveBinaryType(String columnName, ScalarType type) {
    int index = columnNames.indexOf(columnName);
    boolean hasValue = false;
    try (InputStream input = Files.newInputStream(file)) {
      BinaryRecords records = new BinaryRecords(input);
      for (var fields = records.readRecord(columnNames.size());
          fields != null;
          fields = records.readRecord(columnNames.size())) {
        byte[] field = fields.get(index);
        if (field != null && !fitsType(field, type)) {
          return false;
        }
        hasValue |= field != null;
      }
      return hasValue;
    } catch (InvalidInputException _) {
      return false; // The reader reports it with its line.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only the length proves another type, since drivers do not validate the content of a value. */
  private static boolean fitsType(byte[] field, ScalarType type) {
    return type.getLength() < 0 || type.getLength() == field.length;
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
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    return canReadByColumn()
        ? ColumnBatch.readText(
            schema, () -> Files.newInputStream(file), '\n', () -> openColumnReader(schema))
        : Optional.empty();
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    if (!canReadByColumn() || schema.hasNestedColumns()) {
      return Optional.empty();
    }
    List<Column> columns = new ColumnMatcher(schema).getColumns(columnNames).values().asList();
    if (columns.size() != columnNames.size()) {
      return Optional.empty();
    }
    var dialect =
        new DelimitedColumnReader.Dialect(
            options.delimiter(),
            options.isCsv(),
            options.nullText(),
            options.hasHeader(),
            /* mayHavePadding= */ false,
            /* hasDefaultOffset= */ false);
    return Optional.of(
        new DelimitedColumnReader(
            Files.newInputStream(file),
            dialect,
            columns,
            new RareValues(),
            count -> rowCount = count));
  }

  private boolean canReadByColumn() {
    return !isBinary
        && columnNames.size() > 1
        && (options.delimiter() == '\t' || options.delimiter() >= ' ')
        && options.quote() == '"'
        && options.escape() == '"';
  }

  /** Leaves errors to {@link Reader}, which names the line. */
  private final class RareValues implements DelimitedColumnReader.FieldParser {
    private final IdentityHashMap<Column, PostgresType> types = new IdentityHashMap<>();

    @Override
    public String decodeEscapes(byte[] bytes, int start, int end) {
      try {
        return BackslashEscapes.decode(bytes, start, end);
      } catch (PostgresException e) {
        throw new InvalidInputException("a field has an invalid escape", e);
      }
    }

    @Override
    public Object parseField(String text, Column column) {
      try {
        return parseValue(text, column, types.computeIfAbsent(column, CopyRows::getType));
      } catch (PostgresException e) {
        throw new InvalidInputException("a field has an invalid value", e);
      }
    }
  }

  private static PostgresType getType(Column column) {
    return PostgresType.fromEngineName(column.type().toString());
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

  private Object parseValue(Object field, Column column, PostgresType type) {
    if (!needsSessionZone
        && type.scalar() == ScalarType.TIMESTAMPTZ
        && field instanceof String text) {
      needsSessionZone = TimeZones.needsSessionZone(text, SqlType.TIMESTAMPTZ);
    }
    try {
      Object value =
          field instanceof byte[] bytes
              ? BinaryCodec.decode(type, bytes)
              : TextDecoder.decode(type, (String) field, zone);
      // The decoders leave an infinite date or timestamp as text.
      if (value instanceof String infinity && type.scalar().getCategory() == 'D') {
        return TextValues.DEFAULT.parseValue(infinity, column.type());
      }
      if (value instanceof String string && column.maxLength() > 0) {
        return limitLength(string, column.maxLength());
      }
      return value instanceof BigDecimal number ? roundDecimal(number, column.type()) : value;
    } catch (PostgresException e) {
      throw e.getState().createError("column '%s': %s", column.name(), e.getMessage());
    }
  }

  private static String limitLength(String text, int maxLength) {
    if (text.codePointCount(0, text.length()) <= maxLength) {
      return text;
    }
    int end = text.offsetByCodePoints(0, maxLength);
    if (!CharMatcher.is(' ').matchesAllOf(text.substring(end))) {
      throw SqlState.STRING_DATA_RIGHT_TRUNCATION.createError(
          "value too long for type character varying(%d)", maxLength);
    }
    return text.substring(0, end);
  }

  private static BigDecimal roundDecimal(BigDecimal number, ColumnType type) {
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()
        || (rounded.compareTo(number) != 0
            && SqlType.fromEngineName(type.toString()).decodeStoredType().hasVariableScale())) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "value %s is out of range for type %s", number, type);
    }
    return rounded;
  }

  /** Returns the next record's fields as strings or as bytes, or null at the end. */
  private interface RecordSource {
    @Nullable List<? extends @Nullable Object> readRecord(int fieldCount) throws IOException;
  }

  private final class Reader implements RowReader {
    private final List<Column> columns;
    private final List<PostgresType> types;
    private final int[] columnIndexes;
    private final InputStream input;
    private final RecordSource records;
    private final Map<Integer, NestedConverter> nestedConverters;
    private long recordNumber;

    Reader(TableSchema schema) throws IOException {
      columns = schema.columns();
      ColumnMatcher matcher = new ColumnMatcher(schema);
      types =
          IntStream.range(0, columns.size())
              .mapToObj(matcher::getColumn)
              .map(CopyRows::getType)
              .toList();
      nestedConverters =
          NestedConverter.createAll(schema, new ValueConverter(schema, InputOptions.DEFAULT));
      columnIndexes = matcher.matchColumns(columnNames);
      input = Files.newInputStream(file);
      records =
          isBinary
              ? new BinaryRecords(input)::readRecord
              : new CopyRecords(input, options)::readRecord;
    }

    @Override
    public @Nullable Object @Nullable [] readRow() {
      try {
        if (recordNumber == 0 && options.hasHeader() && !isBinary) {
          readRecord();
        }
        List<? extends @Nullable Object> fields = readRecord();
        return fields == null ? null : convertFields(fields);
      } catch (PostgresException e) {
        throw e.getState().createError("%s: %s", describePosition(), e.getMessage());
      } catch (InvalidInputException e) {
        throw SqlState.BAD_COPY_FILE_FORMAT.createError(
            "%s: %s", describePosition(), e.getMessage());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private @Nullable List<? extends @Nullable Object> readRecord() throws IOException {
      recordNumber++;
      return records.readRecord(columnIndexes.length);
    }

    private @Nullable Object[] convertFields(List<? extends @Nullable Object> fields) {
      if (fields.size() < columnIndexes.length) {
        throw new InvalidInputException(
            "missing data for column '%s'".formatted(columnNames.get(fields.size())));
      }
      @Nullable Object[] row = new Object[columns.size()];
      for (int index = 0; index < columnIndexes.length; index++) {
        Object field = fields.get(index);
        if (field != null) {
          int columnIndex = columnIndexes[index];
          Column column = columns.get(columnIndex);
          Object value = parseValue(field, column, types.get(columnIndex));
          if (column.isNested()) {
            requireNonNull(nestedConverters.get(columnIndex)).convertValue(value, row, columnIndex);
          } else {
            row[columnIndex] = value;
          }
        }
      }
      rowCount++;
      return row;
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
