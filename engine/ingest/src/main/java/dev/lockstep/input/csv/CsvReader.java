package dev.lockstep.input.csv;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.InputOptions.EmptyRows;
import dev.lockstep.input.reader.ConvertingReader;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows below the header of a CSV file. */
final class CsvReader extends ConvertingReader {
  private final InputFile file;
  private final InputOptions options;
  private @Nullable CsvRecords records;
  private @Nullable NullValues nullValues;
  private @Nullable LaterHeaders laterHeaders;
  private List<String> names = List.of();
  private int columnCount;
  private long lineNumber = 1;
  private boolean hasRows;
  private boolean marksNullRows;

  /** In a file of one column: the NULLs, and the record after them, that are not yet returned. */
  private long pendingNullCount;

  private @Nullable String @Nullable [] pendingFields;

  CsvReader(InputFile file, TableSchema schema, InputOptions options) {
    super(schema, options);
    this.file = file;
    this.options = options;
    addImpliedColumns(file.getPartitionColumns());
  }

  @Override
  protected @Nullable Object @Nullable [] readNextRow() throws IOException {
    if (records == null) {
      records = openRecords();
    }
    if (pendingFields == null && pendingNullCount == 0) {
      pendingFields = readNextRecord(records);
    }
    lineNumber = records.getLineNumber() - pendingNullCount;
    if (pendingFields == null && pendingNullCount == 0) {
      // A failed export leaves an empty file, with which an overwrite would empty the table.
      if (options.columns() != null && !hasRows) {
        throw new InvalidInputException("the file is empty");
      }
      if (nullValues != null && nullValues.getAmbiguousLineNumber() > 0) {
        lineNumber = nullValues.getAmbiguousLineNumber();
        throw nullValues.createAmbiguityError();
      }
      return null;
    }
    hasRows = true;
    if (pendingFields == null || pendingNullCount > 0) {
      pendingNullCount--;
      return convertRow(new Object[1]);
    }
    @Nullable String[] fields = pendingFields;
    pendingFields = null;
    if (nullValues != null) {
      nullValues.seekLine(lineNumber);
    }
    return convertRow(selectValues(fields));
  }

  private CsvRecords openRecords() throws IOException {
    CsvHeader header = CsvHeader.find(file, options, getMatcher());
    lineNumber = header.lineNumber();
    names = header.names();
    try {
      matchHeader();
    } catch (InvalidInputException e) {
      throw names.stream().anyMatch(getMatcher()::hasColumn)
          ? e
          : new InvalidInputException(
              e.getMessage()
                  + "; if the file has no header, name its columns with the option columns; if the header is on a later line, set the option skip_lines",
              e);
    }
    setOptions(options.withDelimiter(header.delimiter()));
    CsvRecords opened =
        register(new CsvRecords(file, options, header.delimiter(), header.isPadded()));
    if (header.recordIndex() >= 0) {
      skipTitle(opened, header);
      opened.readRecord();
    }
    marksNullRows = header.marksNullRows(opened);
    if (!options.loadsHeaderLikeRows()) {
      laterHeaders = new LaterHeaders(header, options, getMatcher());
    }
    if (options.nullValue() != null) {
      nullValues = register(new NullValues(file, options, header));
    }
    return opened;
  }

  /** Skips the records above the header, and refuses one that has a reading as table content. */
  private void skipTitle(CsvRecords source, CsvHeader header) throws IOException {
    CsvTitle title = new CsvTitle(header, getMatcher(), this::canHoldRow);
    for (int index = 0; index < header.recordIndex(); index++) {
      @Nullable String[] fields = requireNonNull(source.readRecord());
      lineNumber = source.getLineNumber();
      title.checkRecord(fields);
    }
  }

  private boolean canHoldRow(List<String> fields) {
    @Nullable Object[] values = new Object[columnCount];
    int valueCount = 0;
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      if (index < names.size() && !names.get(index).isEmpty()) {
        if (field.isBlank() && isRequired(valueCount)) {
          return false;
        }
        boolean isNull =
            field.isBlank()
                || (field.strip().equals(options.nullValue()) && !isRequired(valueCount));
        values[valueCount++] = isNull ? null : field;
      } else if (!field.isBlank()) {
        return false;
      }
    }
    if (valueCount < columnCount) {
      return false;
    }
    try {
      var _ = convertRow(values);
      return options.emptyRows() != EmptyRows.SKIP || !fields.stream().allMatch(String::isBlank);
    } catch (InvalidInputException _) {
      return false;
    }
  }

  private void matchHeader() {
    List<String> columnNames = names.stream().filter(name -> !name.isEmpty()).toList();
    columnCount = columnNames.size();
    setColumnNames(columnNames);
  }

  /** Returns the next row, or null at the end. Counts the NULLs of a single column before it. */
  private @Nullable String @Nullable [] readNextRecord(CsvRecords source) throws IOException {
    long undecidedLineNumber = 0;
    while (true) {
      @Nullable String[] fields;
      try {
        fields = source.readRecord();
      } finally {
        lineNumber = source.getLineNumber();
      }
      if (fields == null || !isBlankRecord(fields)) {
        if (undecidedLineNumber > 0 && (fields == null || names.size() > 1)) {
          lineNumber = undecidedLineNumber;
          throw new InvalidInputException(
              "the row has no value, so it may be a row of NULLs or padding; set the option empty_rows to null or skip");
        }
        if (fields == null && findEmptyRowMeaning() != EmptyRows.NULL) {
          pendingNullCount = 0;
        }
        return fields;
      }
      if (fields.length == 1 && names.size() > 1) {
        continue;
      }
      EmptyRows meaning = findEmptyRowMeaning();
      if (meaning == null && undecidedLineNumber == 0) {
        undecidedLineNumber = lineNumber;
      }
      if (names.size() == 1) {
        pendingNullCount += options.emptyRows() == EmptyRows.SKIP ? 0 : 1;
      } else if (meaning == EmptyRows.NULL) {
        return fields;
      }
    }
  }

  /**
   * Programs write a row of NULLs exactly as spreadsheets write an unused row. Returns null if
   * neither the options, the header nor the table tell them apart.
   */
  private @Nullable EmptyRows findEmptyRowMeaning() {
    if (options.emptyRows() != null) {
      return options.emptyRows();
    }
    if (marksNullRows) {
      return EmptyRows.NULL;
    }
    return IntStream.range(0, columnCount).anyMatch(this::isRequired) ? EmptyRows.SKIP : null;
  }

  private boolean isRequired(int valueIndex) {
    Column column = findColumn(valueIndex);
    return column != null && !column.nullable();
  }

  private boolean isBlankRecord(@Nullable String[] fields) {
    if (fields.length == 1 && names.size() > 1) {
      return CsvRecords.isBlank(fields[0]);
    }
    for (String field : fields) {
      if (field != null) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Object[] selectValues(@Nullable String[] fields) {
    // pandas writes its index as a first column without a name.
    if (names.getFirst().isEmpty() && !CsvRecords.isBlank(fields[0])) {
      names = new ArrayList<>(names);
      names.set(0, ColumnMatcher.UNNAMED_INDEX);
      matchHeader();
    }
    @Nullable Object[] values = new Object[columnCount];
    int valueCount = 0;
    for (int i = 0; i < fields.length; i++) {
      String field = fields[i];
      if (i < names.size() && !names.get(i).isEmpty()) {
        Column column = findColumn(valueCount);
        if (column != null) {
          values[valueCount] = isNull(field, i, column) ? null : field;
        }
        valueCount++;
      } else if (!CsvRecords.isBlank(field)) {
        throw new InvalidInputException(
            "field %d has no column name in the header; quote values that contain the delimiter"
                .formatted(i + 1));
      }
    }
    if (valueCount < values.length) {
      throw new InvalidInputException(
          "the row has %d fields, but the header has %d".formatted(fields.length, names.size()));
    }
    if (laterHeaders != null) {
      laterHeaders.checkRow(fields);
    }
    return values;
  }

  private boolean isNull(@Nullable String field, int fieldIndex, Column column) {
    return field == null
        || (nullValues != null && nullValues.isNull(fieldIndex, holdsText(column)))
        || isEmptyValue(field, column);
  }

  /** Writers that quote every field write NULL as "", which only text and bytes can hold. */
  static boolean isEmptyValue(String field, Column column) {
    return !holdsText(column) && field.isBlank();
  }

  private static boolean holdsText(Column column) {
    return column.type().kind() == TypeKind.VARCHAR || column.type().kind() == TypeKind.BLOB;
  }

  @Override
  public String describePosition() {
    return "%s, line %d".formatted(file.displayName(), lineNumber);
  }
}
