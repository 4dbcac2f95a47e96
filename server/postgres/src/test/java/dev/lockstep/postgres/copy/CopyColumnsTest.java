package dev.lockstep.postgres.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the column reader of COPY accepts, the row reader must load with the same values. */
class CopyColumnsTest {
  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.of(TypeKind.INTEGER),
          ColumnType.of(TypeKind.BOOLEAN),
          ColumnType.of(TypeKind.DOUBLE),
          ColumnType.ofDecimal(12, 2),
          ColumnType.of(TypeKind.DATE),
          ColumnType.of(TypeKind.TIMESTAMP),
          ColumnType.of(TypeKind.TIMESTAMPTZ),
          ColumnType.of(TypeKind.VARCHAR));

  private static final List<List<String>> FIELDS =
      List.of(
          List.of("7", "-0", "007", "2147483647", " 5", "+5"),
          List.of("true", "False", "t", "0", "1", "of"),
          List.of("1.5", "-0", "-0.0", "0.30000000000000004", "1e3", "NaN"),
          List.of("1.25", "-0.5", "9999999999.99", "1.235", "7"),
          List.of("2028-02-29", "0001-01-01", "2027-01-07 12:00:00", "infinity"),
          List.of("2027-01-07 12:30:00", "2027-01-07T12:30:00.1234567Z", "2027-01-07 12:30:00+01"),
          List.of(
              "2027-01-07 12:30:00.5+01",
              "2027-01-07T12:30:00-03:30",
              "2027-01-07T12:30:00Z",
              "2027-01-07 12:30:00",
              "2027-01-07"),
          List.of("a", "", "\"\"", " a ", "\"a\"\"b\"", "a\\tb", "Zoë", "\\\\N", "\\x41"));

  private static final TableSchema SCHEMA =
      TableSchema.create(
          IntStream.range(0, TYPES.size())
              .mapToObj(index -> new Column(index + 1, "c" + index, TYPES.get(index), true))
              .toList(),
          List.of(),
          List.of());

  private static final String DAMAGE = ",\t\"\\\r\n\0 .-+:09ZN\uFEFF";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv"})
  void loadsIntactDataAndLoadsOrDeclinesDamagedData(String format) throws IOException {
    int seedCount = 4_000;
    int acceptedCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed);
      CopyOptions options =
          CopyOptions.parse(Map.of("format", format, "header", "" + (seed % 3 == 0)));
      StringBuilder text = generateText(random, seed == 0 ? 2_000 : 3, options);
      if (seed < 10) {
        assertThat(compareReaders(text.toString(), options)).as("seed=" + seed).isTrue();
      }
      int offset = random.nextInt(text.length());
      char character = DAMAGE.charAt(random.nextInt(DAMAGE.length()));
      text.replace(
          offset, offset + random.nextInt(2), random.nextInt(4) == 0 ? "" : "" + character);
      acceptedCount += compareReaders(text.toString(), options) ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(seedCount / 10, 2 * seedCount / 3);
  }

  private static StringBuilder generateText(Random random, int rowCount, CopyOptions options) {
    String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      text.append(row == 0 ? "" : lineEnd)
          .append(
              FIELDS.stream()
                  .map(fields -> fields.get(random.nextInt(fields.size())))
                  .map(field -> random.nextInt(8) == 0 ? options.nullText() : field)
                  .collect(Collectors.joining(Character.toString(options.delimiter()))));
    }
    return text.append(random.nextBoolean() ? lineEnd : "");
  }

  /** Returns whether the column reader has accepted {@code text}. */
  private boolean compareReaders(String text, CopyOptions options) throws IOException {
    Path file = Files.writeString(directory.resolve("copy"), text);
    CopyRows columnSource = openRows(file, options);
    ColumnBatch batch;
    try {
      batch = columnSource.readBatch(SCHEMA).orElseThrow();
    } catch (InvalidInputException _) {
      return false;
    }
    CopyRows rowSource = openRows(file, options);
    List<Object[]> rows = new ArrayList<>();
    try (RowReader reader = rowSource.openReader(SCHEMA)) {
      for (Object[] row = reader.readRow(); row != null; row = reader.readRow()) {
        rows.add(row);
      }
    }
    ParquetEncoder byRow = new ParquetEncoder(SCHEMA.columns());
    ParquetEncoder byColumn = new ParquetEncoder(SCHEMA.columns());
    byRow.writeRowGroup(rows);
    byColumn.writeColumns(batch.getBuffers());
    assertThat(byColumn.finish()).as(text).isEqualTo(byRow.finish());
    assertThat(columnSource.getRowCount()).as(text).isEqualTo(rows.size());
    assertThat(columnSource.needsSessionZone()).as(text).isEqualTo(rowSource.needsSessionZone());
    return true;
  }

  private static CopyRows openRows(Path file, CopyOptions options) {
    List<String> names = SCHEMA.columns().stream().map(Column::name).toList();
    return new CopyRows(file, names, options, /* isBinary= */ false, ZoneId.of("Asia/Tokyo"));
  }
}
