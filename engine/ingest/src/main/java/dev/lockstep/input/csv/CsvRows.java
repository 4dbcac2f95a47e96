package dev.lockstep.input.csv;

import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV file with a header. */
public record CsvRows(InputFile file, InputOptions options) implements RowSource {
  @Override
  public RowReader openReader(TableSchema schema) {
    return new CsvReader(file, schema, options);
  }

  @Override
  public Optional<ColumnBatch> readBatch(TableSchema schema) throws IOException {
    return hasPlainOptions()
        ? ColumnBatch.readText(schema, file::openStream, '\n', () -> openColumnReader(schema))
        : Optional.empty();
  }

  @Override
  public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
    if (!hasPlainOptions() || schema.hasNestedColumns()) {
      return Optional.empty();
    }
    ColumnMatcher matcher = new ColumnMatcher(schema);
    CsvHeader header = CsvHeader.find(file, options, matcher);
    List<String> names = header.names();
    // With semicolons, a point in a number may separate thousands.
    if (header.recordIndex() != 0
        || header.isPadded()
        || header.delimiter() == ';'
        || names.size() < 2
        || !names.stream().allMatch(matcher::hasColumn)) {
      return Optional.empty();
    }
    List<Column> columns = matcher.getColumns(names).values().asList();
    ValueConverter converter = new ValueConverter(schema, options);
    if (IntStream.range(0, names.size())
        .noneMatch(index -> refusesHeader(converter, columns.get(index), names.get(index)))) {
      return Optional.empty();
    }
    var dialect =
        new DelimitedColumnReader.Dialect(
            (byte) header.delimiter(),
            /* isCsv= */ true,
            /* nullText= */ "",
            /* hasHeader= */ true,
            /* mayHavePadding= */ true,
            /* hasDefaultOffset= */ true);
    return Optional.of(
        new DelimitedColumnReader(
            file.openStream(),
            dialect,
            columns,
            (text, column) -> parseField(converter, text, column),
            _ -> {}));
  }

  private boolean hasPlainOptions() {
    return options.equals(InputOptions.DEFAULT) && file.getPartitionColumns().isEmpty();
  }

  /** Without such a column, every row needs the checks of {@link LaterHeaders}. */
  private static boolean refusesHeader(ValueConverter converter, Column column, String name) {
    TypeKind kind = column.type().kind();
    if (kind == TypeKind.JSON || kind == TypeKind.BLOB) {
      return false; // Their syntax depends on the letter case, and a repeated header does not.
    }
    try {
      var _ = parseField(converter, name, column);
      return false;
    } catch (InvalidInputException _) {
      return true;
    }
  }

  private static @Nullable Object parseField(ValueConverter converter, String text, Column column) {
    return CsvReader.isEmptyValue(text, column) ? null : converter.convertValue(text, column);
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    file.updateFingerprint(hasher, options);
  }
}
