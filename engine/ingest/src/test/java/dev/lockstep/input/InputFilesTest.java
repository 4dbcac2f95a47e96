package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.LocalParquet;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class InputFilesTest {
  @TempDir Path directory;

  private RowSource openContent(byte[] content, InputFormat format) throws IOException {
    Path file = Files.write(Files.createTempFile(directory, "upload", ""), content);
    return InputFiles.open(file, format, "part", InputOptions.DEFAULT);
  }

  @ParameterizedTest
  @EnumSource
  void readsTheSameRowsWithAndWithoutGzip(InputFormat format) throws Exception {
    byte[] content = TestInput.encodeTable(format, directory);
    RowSource plain = openContent(content, format);
    RowSource compressed = openContent(TestInput.compress(content), format);

    assertThat(TestInput.readRows(plain, TestInput.SCHEMA)).isEqualTo(TestInput.ROWS);
    assertThat(TestInput.readRows(compressed, TestInput.SCHEMA)).isEqualTo(TestInput.ROWS);
    assertThat(TestInput.computeFingerprint(compressed))
        .isEqualTo(TestInput.computeFingerprint(plain));
  }

  @ParameterizedTest
  @EnumSource
  void refusesEveryTruncationOfGzip(InputFormat format) throws Exception {
    byte[] content = TestInput.compress(TestInput.encodeTable(format, directory));
    for (int length = 2; length < content.length - Long.BYTES - 4; length += 3) {
      RowSource source = openContent(Arrays.copyOf(content, length), format);

      assertThatThrownBy(() -> TestInput.readRows(source, TestInput.SCHEMA))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesEveryOtherFormat(InputFormat format) throws Exception {
    for (InputFormat other : EnumSet.complementOf(EnumSet.of(format))) {
      RowSource source = openContent(TestInput.encodeTable(other, directory), format);

      assertThatThrownBy(() -> TestInput.readRows(source, TestInput.SCHEMA))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageStartingWith("part");
    }
  }

  @Test
  void refusesPartitionValueOfUnknownTimeZone() {
    assertThatThrownBy(() -> readPartitionValue("2027-01-07 12%3A00%3A00", "TIMESTAMPTZ", Map.of()))
        .hasMessageContainingAll("hour", "partition_time_zone");
    assertThatThrownBy(
            () ->
                readPartitionValue(
                    "2027-10-31 02%3A30%3A00",
                    "TIMESTAMPTZ", Map.of("partition_time_zone", "Europe/Berlin")))
        .hasMessageContaining("skips or repeats");
  }

  @Test
  void readsPartitionValueOfKnownTimeZone() {
    Instant noon = Instant.parse("2027-01-07T12:00:00Z");
    Map<String, String> berlin = Map.of("partition_time_zone", "Europe/Berlin");

    assertThat(readPartitionValue("2027-01-07 13%3A00%3A00", "TIMESTAMPTZ", berlin))
        .isEqualTo(noon);
    assertThat(readPartitionValue("2027-01-07 12%3A00%3A00Z", "TIMESTAMPTZ", berlin))
        .isEqualTo(noon);
    assertThat(readPartitionValue("2027-01-07 14%3A00%3A00+02%3A00", "TIMESTAMPTZ", Map.of()))
        .isEqualTo(noon);
    assertThat(readPartitionValue("2027-01-07 12%3A00%3A00", "TIMESTAMP", Map.of()))
        .isEqualTo(LocalDateTime.of(2027, 1, 7, 12, 0));
    assertThat(readPartitionValue("2027-01-07", "TIMESTAMP", berlin))
        .isEqualTo(LocalDateTime.of(2027, 1, 7, 0, 0));
    assertThat(
            readPartitionValue(
                "2027-01-07 12%3A00%3A00", "TIMESTAMP", Map.of("partition_time_zone", "UTC")))
        .isEqualTo(LocalDateTime.of(2027, 1, 7, 12, 0));
    assertThatThrownBy(() -> readPartitionValue("2027-01-07 12%3A00%3A00", "TIMESTAMP", berlin))
        .hasMessageContainingAll("partition_time_zone", "TIMESTAMPTZ");
  }

  private static Object readPartitionValue(String text, String type, Map<String, String> options) {
    RowSource source =
        InputFiles.open(
            "id\n1\n".getBytes(UTF_8),
            InputFormat.CSV,
            "hour=" + text + "/part-0.csv",
            InputOptions.parse(options));
    return TestInput.readRows(source, TestInput.createSchema("id BIGINT", "hour " + type))
        .getFirst()
        .getLast();
  }

  @Test
  void readsJsonArrayAndNamesLineOfBadValue() throws Exception {
    String array = "\uFEFF[\r\n" + TestInput.NDJSON.replace("}\n{", "},\n{") + "]";
    assertThat(
            TestInput.readRows(
                openContent(array.getBytes(UTF_8), InputFormat.NDJSON), TestInput.SCHEMA))
        .isEqualTo(TestInput.ROWS);

    RowSource bad =
        openContent("{\"id\":1}\n\n{\"id\":\"x\"}\n".getBytes(UTF_8), InputFormat.NDJSON);
    assertThatThrownBy(() -> TestInput.readRows(bad, TestInput.SCHEMA))
        .hasMessageStartingWith("part, line 3: column 'id'");
  }

  @Test
  void readsUnquotedNonFiniteNumbersOfPython() throws Exception {
    RowSource source =
        openContent("{\"x\": NaN}\n{\"x\": -Infinity}".getBytes(UTF_8), InputFormat.NDJSON);

    assertThat(TestInput.readRows(source, TestInput.createSchema("x DOUBLE")))
        .containsExactly(List.of(Double.NaN), List.of(Double.NEGATIVE_INFINITY));
    assertThatThrownBy(() -> TestInput.readRows(source, TestInput.createSchema("x JSON")))
        .hasMessageContaining("line 1");
  }

  @Test
  void arrowFingerprintIgnoresBatchBoundaries() throws Exception {
    RowSource split = openContent(TestInput.encodeArrow(1), InputFormat.ARROW);

    assertThat(TestInput.readRows(split, TestInput.SCHEMA)).isEqualTo(TestInput.ROWS);
    assertThat(TestInput.computeFingerprint(split))
        .isEqualTo(
            TestInput.computeFingerprint(openContent(TestInput.encodeArrow(2), InputFormat.ARROW)));
  }

  @Test
  void offersBulkPathOnlyForLosslessCasts() throws Exception {
    Path file = TestInput.writeParquet(directory, "SELECT range::INTEGER AS ID FROM range(130000)");
    RowSource source = InputFiles.open(file);
    TableSchema narrow = TestInput.createSchema("id SMALLINT");

    assertThat(source.findLocalParquet(TestInput.SCHEMA))
        .get()
        .extracting(LocalParquet::path, LocalParquet::rowCount, LocalParquet::columnNames)
        .containsExactly(file, 130_000L, Map.of(1, "ID"));
    assertThat(source.findLocalParquet(narrow)).isEmpty();
    assertThatThrownBy(() -> TestInput.readRows(source, narrow))
        .hasMessageStartingWith("written.parquet, row 32769: column 'id'");
  }

  @Test
  void choosesFormatByContentTypeOrFileName() {
    assertThat(InputFormat.fromContentType("Text/CSV; charset=utf-8")).isEqualTo(InputFormat.CSV);
    assertThat(InputFormat.fromFileName("a.b.JSONL.gz")).isEqualTo(InputFormat.NDJSON);
    assertThatThrownBy(() -> InputFormat.fromFileName("a.xlsx")).hasMessageContaining("csv");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    '' | the file is empty
    {"id": {"0": 1, "1": 2}} | orient='records'
    [{"day": 1767312000000}] | date_format='iso'
    """)
  void namesCauseOfUnloadableJson(String text, String expectedMessage) throws IOException {
    RowSource source = openContent(text.getBytes(UTF_8), InputFormat.NDJSON);

    assertThatThrownBy(() -> TestInput.readRows(source, TestInput.SCHEMA))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @EnumSource
  void fingerprintsOnlyPartitionDirectoriesOfPath(InputFormat format) throws Exception {
    Path file = Files.write(directory.resolve("upload"), TestInput.encodeTable(format, directory));
    Function<String, HashCode> fingerprint =
        path ->
            TestInput.computeFingerprint(InputFiles.open(file, format, path, InputOptions.DEFAULT));

    assertThat(fingerprint.apply("a/shift=1/b"))
        .isEqualTo(fingerprint.apply("shift=1/c"))
        .isNotEqualTo(fingerprint.apply("shift=2/c"));
  }

  @Test
  void keepsFingerprintOfOptionsStable() {
    assertThat(InputOptions.parse(Map.of("date_order", "DMY")).toFingerprintText())
        .isEqualTo(
            "InputOptions[delimiter=null, decimalSeparator=null, dateOrder=DMY, nullValue=null, encoding=UTF-8]");
  }
}
