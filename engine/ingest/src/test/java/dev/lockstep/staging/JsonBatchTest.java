package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.JsonRows;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.input.json.ScanningJsonFactory;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.parquet.write.ColumnReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON that is loaded by column gives the same result as its values loaded by row. */
class JsonBatchTest extends StagingTestBase {
  private static final List<ColumnType> TYPES =
      List.of(
          BIGINT,
          VARCHAR,
          DOUBLE,
          ColumnType.of(TypeKind.INTEGER),
          ColumnType.of(TypeKind.BOOLEAN),
          ColumnType.of(TypeKind.TIMESTAMP),
          ColumnType.ofDecimal(38, 2),
          ColumnType.of(TypeKind.JSON),
          ColumnType.ofDecimal(9, 3),
          ColumnType.of(TypeKind.DATE),
          ColumnType.of(TypeKind.SMALLINT));

  /** The values of each column after the first. */
  private static final List<List<Object>> VALUES =
      List.of(
          Arrays.asList("", "plain", "é😀", "Ā", "x".repeat(900), null),
          Arrays.asList(
              new JsonText("-1.50"),
              new JsonText("-0.0"),
              new JsonText("0.30000000000000004"),
              new JsonText("1e3"),
              7L,
              "NaN",
              null),
          Arrays.asList(-2_147_483_648L, 5L, "12", new JsonText("3.0"), null),
          Arrays.asList(true, false, 1L, null),
          Arrays.asList("2027-01-07T12:30:00.123456789Z", "2027-01-07 01:00:00+02:00", null),
          Arrays.asList(new JsonText("123456789012345678901"), new JsonText("0.25"), 3L, null),
          Arrays.asList(new JsonText("{\"n1\":[1,2.0]}"), 4L, "[]", null),
          Arrays.asList(
              "1.234", "-999999.999", "0000007", "1.2300", ".5", new JsonText("-0.5"), null),
          Arrays.asList("2028-02-29", "1969-12-31", "0001-01-01", "2027-01-07T00:00:00.000Z", null),
          Arrays.asList(-32_768L, 32_767L, null));

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "12, true", "3000, false", "3000, true"})
  void matchesRowPathInFingerprintFileAndKeyHashes(int rowCount, boolean isKeyed)
      throws IOException {
    TableSchema schema = isKeyed ? TestRows.createSchema(TYPES, 1) : TestRows.createSchema(TYPES);
    List<Map<String, Object>> rows = generateRows(rowCount);
    RowSource json = parseRows(rows);
    RowSource objects = MemoryRows.of(rows);

    StagedFile actual = stager.stageRows(schema, json).getFirst();
    StagedFile expected = stager.stageRows(schema, objects).getFirst();

    assertThat(json.readBatch(schema).orElseThrow().finishBuffers()).hasSameSizeAs(TYPES);
    assertThat(computeFingerprint(json)).isEqualTo(computeFingerprint(objects));
    assertThat(downloadFile(actual)).hasSameBinaryContentAs(downloadFile(expected));
    assertThat(actual.file().withLocation(expected.file().location())).isEqualTo(expected.file());
    assertThat(actual.keyHashes()).isEqualTo(expected.keyHashes());
  }

  @ParameterizedTest
  @CsvSource({"1, true, true", "3000, true, true", "130000, true, false", "130000, false, false"})
  void loadsFilesAndLargeBatchesByColumn(int rowCount, boolean isFile, boolean isOneBatch)
      throws IOException {
    TableSchema schema = TestRows.createSchema(TYPES);
    List<Map<String, Object>> rows = generateRows(rowCount);
    byte[] lines =
        rows.stream()
            .map(JsonBatchTest::formatRow)
            .collect(Collectors.joining("\r\n"))
            .getBytes(StandardCharsets.UTF_8);
    RowSource json =
        isFile
            ? InputFiles.open(lines, InputFormat.NDJSON, "input", InputOptions.DEFAULT)
            : parseRows(rows);
    RowSource withoutRowPath =
        new RowSource() {
          @Override
          public RowReader openReader(TableSchema target) {
            throw new AssertionError("the columnar path failed");
          }

          @Override
          public Optional<ColumnReader> openColumnReader(TableSchema target) throws IOException {
            return json.openColumnReader(target);
          }

          @Override
          public Optional<ColumnBatch> readBatch(TableSchema target) throws IOException {
            return isOneBatch ? json.readBatch(target) : Optional.empty();
          }

          @Override
          public void updateFingerprint(Hasher hasher) {}
        };

    List<Object[]> actual = new ArrayList<>();
    for (StagedFile file : stager.stageRows(schema, withoutRowPath)) {
      actual.addAll(decodeFile(file));
    }
    List<Object[]> expected = new ArrayList<>();
    for (StagedFile file : stager.stageRows(schema, MemoryRows.of(rows))) {
      expected.addAll(decodeFile(file));
    }

    assertThat(expected).hasSize(rowCount);
    assertSameRows(actual, expected);
  }

  private List<Object[]> decodeFile(StagedFile file) throws IOException {
    try (FileChannel channel = FileChannel.open(downloadFile(file))) {
      ParquetFooter footer = ParquetFooter.read(channel);
      ParquetDecoder decoder = new ParquetDecoder(channel, footer, footer.getColumns());
      List<Object[]> rows = new ArrayList<>();
      for (Object[] row = decoder.readRow(); row != null; row = decoder.readRow()) {
        rows.add(row.clone());
      }
      return rows;
    }
  }

  /** Returns runs of rows with equal names, so that expected names both match and mismatch. */
  private static List<Map<String, Object>> generateRows(int rowCount) {
    Random random = new Random(rowCount);
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, VALUES.size()).boxed().toList());
    int fieldCount = indexes.size();
    List<Map<String, Object>> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      switch (random.nextInt(8)) {
        case 0 -> Collections.shuffle(indexes, random);
        case 1 -> fieldCount = random.nextInt(indexes.size() + 1);
        default -> {}
      }
      Map<String, Object> row = new LinkedHashMap<>();
      row.put("n1", random.nextLong(2_000));
      for (int index : indexes.subList(0, fieldCount)) {
        List<Object> values = VALUES.get(index);
        row.put("n" + (index + 2), values.get(random.nextInt(values.size())));
      }
      rows.add(row);
    }
    return rows;
  }

  private static RowSource parseRows(List<Map<String, Object>> rows) throws IOException {
    String text =
        rows.stream().map(JsonBatchTest::formatRow).collect(Collectors.joining(",", "[", "]"));
    try (JsonParser parser =
        new ScanningJsonFactory(new JsonFactoryBuilder())
            .createParser(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)))) {
      assertThat(parser.nextToken()).isEqualTo(JsonToken.START_ARRAY);
      return JsonRows.read(parser);
    }
  }

  private static String formatRow(Map<String, Object> row) {
    List<String> fields = new ArrayList<>();
    row.forEach(
        (name, value) ->
            fields.add(
                "\"" + name + "\":" + (value instanceof String ? "\"" + value + "\"" : value)));
    return "{" + String.join(",", fields) + "}";
  }

  private static HashCode computeFingerprint(RowSource source) {
    Hasher hasher = Hashing.sha256().newHasher();
    source.updateFingerprint(hasher);
    return hasher.hash();
  }
}
