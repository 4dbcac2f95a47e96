package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.parquet.write.EncodingProfile;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetRoundTripTest extends StagingTestBase {
  private static final TableSchema SCHEMA = TestRows.createSchema(TestRows.ALL_TYPES);

  @ParameterizedTest
  @CsvSource({
    "1,1",
    "7,2",
    "8,3",
    "9,9",
    "500,2",
    "500,400",
    "3000,1",
    "3000,40",
    "45000,300",
    "25000,25000"
  })
  void duckDbReadsEveryTypeAsWritten(int rowCount, int distinctCount) throws Exception {
    for (int seed = 0; seed < (rowCount < 1_000 ? 10 : 1); seed++) {
      List<Object[]> rows =
          TestRows.generateRows(
              TestRows.ALL_TYPES, rowCount, distinctCount, new Random(seed + rowCount));

      StagedFile staged = Iterables.getOnlyElement(stageRows(SCHEMA, rows));

      Path file = downloadFile(staged);
      assertSameRows(duckDb.readRows(file, SCHEMA), rows);
      assertBoundsCoverRows(staged.file().bounds(), SCHEMA, rows);
      assertBoundsCoverRows(adoptFile(SCHEMA, file).file().bounds(), SCHEMA, rows);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 129, 130, 1_000, 50_000})
  void deltaEncodesPackedIntegersOfEveryWidth(int rowCount) throws Exception {
    TableSchema schema = TestRows.createSchema(List.of(BIGINT, ColumnType.of(TypeKind.INTEGER)));
    Random random = new Random(rowCount);
    for (int bitCount = 0; bitCount <= 55; bitCount += rowCount > 200 ? 11 : 5) {
      List<Object[]> rows = new ArrayList<>();
      for (int index = 0; index < rowCount; index++) {
        // The second page has only NULLs.
        boolean isNull = index / 20_480 == 1 || (rowCount == 1_000 && random.nextBoolean());
        rows.add(
            isNull
                ? new Object[2]
                : new Object[] {
                  Long.MIN_VALUE + random.nextLong(1L << bitCount),
                  Integer.MAX_VALUE - random.nextInt(1 << (bitCount / 2))
                });
      }
      Path file = downloadFile(stageRows(schema, rows).getFirst());

      assertThat(
              duckDb.queryStrings("SELECT encodings FROM parquet_metadata('%s')".formatted(file)))
          .allMatch(encodings -> encodings.contains("DELTA_BINARY_PACKED"));
      assertSameRows(duckDb.readRows(file, schema), rows);
      assertVectorsMatchRows(Files.readAllBytes(file), rows);
    }
  }

  private static void assertVectorsMatchRows(byte[] content, List<Object[]> rows)
      throws IOException {
    ParquetFooter footer = ParquetFooter.read(content);
    for (ParquetColumn column : footer.getColumns()) {
      ChunkLocation chunk = ChunkLocation.of(footer.getRowGroups().getFirst(), column);
      var vector =
          VectorDecoder.decodeRows(
              ByteSource.ofRange(content, 0), column, chunk, 0, 0, new long[rows.size()]);
      assertThat(
              IntStream.range(0, rows.size())
                  .mapToObj(
                      index ->
                          vector.nulls().get(index)
                              ? "null"
                              : Long.toString(vector.values()[index]))
                  .toList())
          .isEqualTo(rows.stream().map(row -> String.valueOf(row[column.getIndex()])).toList());
    }
  }

  @Test
  void declaresTypesAndFieldIds() throws Exception {
    Path file =
        downloadFile(
            stageRows(SCHEMA, List.<Object[]>of(new Object[TestRows.ALL_TYPES.size()])).getFirst());

    assertThat(duckDb.queryStrings("SELECT column_type FROM (DESCRIBE FROM '%s')".formatted(file)))
        .map(type -> type.replace("TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ"))
        .isEqualTo(TestRows.ALL_TYPES.stream().map(ColumnType::toString).toList());
    assertThat(
            duckDb.queryStrings(
                "SELECT name = 'c' || field_id FROM parquet_schema('%s') OFFSET 1".formatted(file)))
        .containsOnly("true");
  }

  @Test
  void statisticsNeverHideRowsFromDuckDb() throws Exception {
    for (int seed = 0; seed < 8; seed++) {
      List<Object[]> rows = TestRows.generateRows(TestRows.ALL_TYPES, 6, 4, new Random(seed));
      Path file = downloadFile(stageRows(SCHEMA, rows).getFirst());
      for (Column column : SCHEMA.columns()) {
        String name = column.getPhysicalName();
        for (String literal :
            duckDb.queryStrings(
                "SELECT DISTINCT replace(%1$s::VARCHAR, '''', '''''') FROM '%2$s' WHERE %1$s IS NOT NULL"
                    .formatted(name, file))) {
          assertThat(
                  duckDb.queryStrings(
                      "SELECT 1 FROM '%s' WHERE %s = '%s'::%s"
                          .formatted(file, name, literal, column.type())))
              .as("%s = %s", column, literal)
              .isNotEmpty();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1", "v2, DICTIONARY_SIZE_LIMIT 0"})
  void damagedPagesAreDecodedOrRefused(String options) throws Exception {
    Path source =
        downloadFile(
            stageRows(SCHEMA, TestRows.generateRows(TestRows.ALL_TYPES, 100, 5, new Random(1)))
                .getFirst());
    Path file =
        duckDb.writeParquet(
            directory.resolve("copy.parquet"),
            "FROM '" + source + "'",
            "COMPRESSION uncompressed, PARQUET_VERSION " + options);
    byte[] original = Files.readAllBytes(file);
    int refusedCount = 0;
    for (int seed = 0; seed < 3_000; seed++) {
      Random random = new Random(seed);
      byte[] damaged = original.clone();
      int offset = random.nextInt(damaged.length - Integer.BYTES);
      Arrays.fill(
          damaged, offset, offset + 1 + random.nextInt(Integer.BYTES), (byte) random.nextInt());
      try {
        decodeRows(Files.write(file, damaged));
      } catch (IOException | InvalidInputException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isStrictlyBetween(0, 3_000);
  }

  private static List<Object[]> decodeRows(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ParquetFooter footer = ParquetFooter.read(channel);
      ParquetDecoder decoder = new ParquetDecoder(channel, footer, footer.getColumns());
      List<Object[]> rows = new ArrayList<>();
      for (Object[] row = decoder.readRow(); row != null; row = decoder.readRow()) {
        rows.add(row);
      }
      return rows;
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy",
        "COMPRESSION gzip, ROW_GROUP_SIZE 2048",
        "COMPRESSION lz4_raw, PARQUET_VERSION v2",
        "COMPRESSION zstd, PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0",
        "COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0"
      })
  void decodesAndBoundsWhatDuckDbWrites(String options) throws Exception {
    List<Object[]> rows =
        TestRows.generateRows(TestRows.ALL_TYPES, 5_000, 60, new Random(options.hashCode()));
    Path source = downloadFile(stageRows(SCHEMA, rows).getFirst());
    Path file =
        duckDb.writeParquet(directory.resolve("copy.parquet"), "FROM '" + source + "'", options);
    List<Object[]> expected = duckDb.readRows(file, SCHEMA);

    List<Object[]> decoded = decodeRows(file);

    decoded.forEach(
        row -> row[1] = row[1] instanceof Integer smallInt ? smallInt.shortValue() : null);
    assertSameRows(decoded, expected);
    assertBoundsCoverRows(adoptFile(SCHEMA, file).file().bounds(), SCHEMA, expected);
  }

  @Test
  void writesTheFooterAndPageHeadersAsThriftDoes() throws IOException {
    TableSchema schema = TestRows.createSchema(TestRows.ALL_TYPES);
    for (EncodingProfile profile : EncodingProfile.values()) {
      ParquetEncoder encoder = new ParquetEncoder(schema.columns(), profile);
      for (int rowCount = 1; rowCount < 3_200; rowCount += 200) {
        encoder.writeRowGroup(
            TestRows.generateRows(TestRows.ALL_TYPES, rowCount, 9, new Random(rowCount)));
      }
      byte[] file = encoder.finish();
      int footerOffset = file.length - ParquetFooter.getTailLength(file, file.length);
      ByteArrayInputStream input = new ByteArrayInputStream(file);
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      expected.write(input.readNBytes(4));
      while (expected.size() < footerOffset) {
        PageHeader header = Util.readPageHeader(input);
        Util.writePageHeader(header, expected);
        expected.write(input.readNBytes(header.getCompressed_page_size()));
      }
      FileMetaData footer = Util.readFileMetaData(input);
      Util.writeFileMetaData(footer, expected);
      expected.write(input.readNBytes(8));

      assertThat(file).isEqualTo(expected.toByteArray());
      assertThat(footer.getRow_groups()).hasSize(16);
      assertThat(footer.getColumn_orders()).allMatch(ColumnOrder::isSetTYPE_ORDER);
    }
  }
}
