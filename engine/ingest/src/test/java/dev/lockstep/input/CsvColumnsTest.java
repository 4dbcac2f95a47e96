package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever the column reader of CSV accepts, the row reader must load with the same values. */
class CsvColumnsTest {
  private static final TableSchema SCHEMA =
      TestInput.createSchema(
          "id SMALLINT",
          "name VARCHAR",
          "flag BOOLEAN",
          "speed DOUBLE",
          "price DECIMAL(12,2)",
          "day DATE",
          "time TIMESTAMP",
          "instant TIMESTAMPTZ");

  private static final List<List<String>> FIELDS =
      List.of(
          List.of("7", "-0", "007", "32767", "-32768", "\"5\"", " 5", "", "1.0"),
          List.of("a", "", "\"\"", " a ", "\"a,\"\"b\"\"\"", "\"a\r\nb\"", "Zoë", "\\N", "name"),
          List.of("true", "False", "t", "0", "1", "YES", "", "\"\""),
          List.of("1.5", "-0", "-0.0", "1.234", "0.30000000000000004", "1e3", "NaN", "5.", ""),
          List.of("1.25", "-0.5", "9999999999.99", "1.230", "7", ".5", ""),
          List.of("2028-02-29", "0000-01-01", "1969-12-31", "2027-01-07 00:00:00", ""),
          List.of("2027-01-07 12:30:00", "2027-01-07T12:30:00.123456789Z", "2027-01-07", ""),
          List.of(
              "2027-01-07 12:30:00.5+01",
              "2027-01-07T12:30:00-03:30",
              "2027-01-07T12:30:00.123456Z",
              "2027-01-07 12:30:00",
              ""));

  private static final String DAMAGE = ",\t\"\r\n\0 .-+:09Z\uFEFF";

  @Test
  void readsRegularFilesByColumn() throws IOException {
    for (String delimiter : List.of(",", "\t", "|")) {
      String text = generateText(new Random(1), 2_000, delimiter);

      assertThat(compareReaders(text)).isTrue();
      assertThat(compareReaders("\uFEFF" + text + "\n\n")).isTrue();
    }
  }

  @Test
  void loadsOrDeclinesDamagedFiles() throws IOException {
    int seedCount = 10_000;
    int acceptedCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed);
      StringBuilder text = new StringBuilder(generateText(random, 3, ","));
      int offset = random.nextInt(text.length());
      char character = DAMAGE.charAt(random.nextInt(DAMAGE.length()));
      text.replace(
          offset, offset + random.nextInt(2), random.nextInt(4) == 0 ? "" : "" + character);
      acceptedCount += compareReaders(text.toString()) ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(seedCount / 10, seedCount / 2);
  }

  @Test
  void declinesWhatTheRowReaderRefuses() throws IOException {
    String header = "id,name\n";

    assertThat(compareReaders(header + "1,a\n,\n")).isFalse();
    assertThat(compareReaders(header + "1,a\n" + header)).isFalse();
    assertThat(compareReaders(header + "1,\"a")).isFalse();
    assertThat(compareReaders(header + "32768,a")).isFalse();
    assertThat(compareReaders("id;speed\n1;1.234\n")).isFalse();
  }

  private static String generateText(Random random, int rowCount, String delimiter) {
    String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
    StringBuilder text =
        new StringBuilder("id,name,flag,speed,price,day,time,instant".replace(",", delimiter));
    for (int row = 0; row < rowCount; row++) {
      text.append(lineEnd)
          .append(
              FIELDS.stream()
                  .map(fields -> fields.get(random.nextInt(fields.size())))
                  .collect(Collectors.joining(delimiter)));
    }
    return text + (random.nextBoolean() ? lineEnd : "");
  }

  /** Returns whether the column reader has accepted {@code text}. */
  private static boolean compareReaders(String text) throws IOException {
    RowSource source =
        InputFiles.open(text.getBytes(UTF_8), InputFormat.CSV, "input", InputOptions.DEFAULT);
    Optional<ColumnBatch> batch;
    try {
      batch = source.readBatch(SCHEMA);
    } catch (InvalidInputException _) {
      return false;
    }
    if (batch.isEmpty()) {
      return false;
    }
    List<Object[]> rows = TestInput.readRows(source, SCHEMA).stream().map(List::toArray).toList();
    List<ColumnBuffer> buffers = batch.get().getBuffers();
    assertThat(IntStream.range(0, buffers.size()).map(i -> buffers.get(i).getRowCount()).max())
        .as(text)
        .hasValue(rows.size());
    buffers.forEach(buffer -> buffer.padWithNulls(rows.size()));
    ParquetEncoder byRow = new ParquetEncoder(SCHEMA.columns());
    ParquetEncoder byColumn = new ParquetEncoder(SCHEMA.columns());
    byRow.writeRowGroup(rows);
    byColumn.writeColumns(buffers);
    assertThat(byColumn.finish()).as(text).isEqualTo(byRow.finish());
    return true;
  }
}
