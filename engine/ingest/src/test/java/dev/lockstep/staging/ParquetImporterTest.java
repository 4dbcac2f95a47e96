package dev.lockstep.staging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetFooter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.GeographyType;
import org.apache.parquet.format.GeometryType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetImporterTest extends StagingTestBase {
  private static final String URI = "s3://archive/a.parquet";
  private static final TableSchema SCHEMA =
      TestRows.createSchema(
          List.of(
              BIGINT,
              VARCHAR,
              DOUBLE,
              ColumnType.ofDecimal(10, 3),
              ColumnType.of(TypeKind.TIMESTAMPTZ)));

  private byte[] writeParquet(String query) throws Exception {
    return Files.readAllBytes(duckDb.writeParquet(directory.resolve("foreign.parquet"), query, ""));
  }

  private DataFile describeFile(byte[] content) {
    store.overwriteObject(URI, content);
    return importFile(URI, SCHEMA);
  }

  private DataFile importFile(String uri, TableSchema schema) {
    return Iterables.getOnlyElement(new ParquetImporter(store, stager).importFile(uri, schema));
  }

  private static byte[] editColumns(byte[] content, Consumer<ColumnMetaData> edit)
      throws IOException {
    return editFooter(
        content,
        footer -> {
          footer.unsetColumn_orders();
          footer
              .getRow_groups()
              .getFirst()
              .getColumns()
              .forEach(chunk -> edit.accept(chunk.getMeta_data()));
        });
  }

  private static byte[] editFooter(byte[] content, Consumer<FileMetaData> edit) throws IOException {
    int bodyLength = content.length - ParquetFooter.getTailLength(content, content.length);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(content, bodyLength, content.length));
    edit.accept(footer);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, bodyLength);
    Util.writeFileMetaData(footer, output);
    output.writeBytes(
        ByteBuffer.allocate(8)
            .putInt(Integer.reverseBytes(output.size() - bodyLength))
            .put("PAR1".getBytes(UTF_8))
            .array());
    return output.toByteArray();
  }

  @Test
  void matchesNamesAndConvertsBoundsToTheTableTypes() throws Exception {
    byte[] content =
        writeParquet(
            "SELECT 1.5::DECIMAL(4,1) AS N4, 4000000000::UINTEGER AS n1, '1970-01-01 00:00:00.001'::TIMESTAMP_MS AS n5");

    DataFile file = describeFile(content);

    assertThat(file.columnIds()).containsExactly(4, 1, 5);
    assertThat(file.importedNames()).containsExactly("N4", "n1", "n5");
    assertThat(file.bounds().columns())
        .containsEntry(4, ColumnBounds.of(Value.ofLong(1_500), Value.ofLong(1_500), false))
        .containsEntry(
            1, ColumnBounds.of(Value.ofLong(4_000_000_000L), Value.ofLong(4_000_000_000L), false))
        .containsEntry(5, ColumnBounds.of(Value.ofLong(1_000), Value.ofLong(1_000), false));
    byte[] tail =
        Arrays.copyOfRange(
            content, content.length - file.location().tail().length(), content.length);
    assertThat(ParquetTail.parse(file.location(), tail).getBodyLength())
        .isEqualTo(content.length - tail.length);
  }

  /** Other readers may not understand such a file, so the import must copy it. */
  private void assertCopiedWithValue(byte[] content, TypeKind kind, Object expected) {
    ColumnType type = ColumnType.of(kind);
    store.overwriteObject(URI, content);
    DataFile file = importFile(URI, TestRows.createSchema(List.of(type)));

    Value value = Value.of(type, expected);
    assertThat(file.location().isImported()).isFalse();
    assertThat(file.bounds().columns()).containsEntry(1, ColumnBounds.of(value, value, false));
  }

  /** Writes Thrift that the generated classes cannot represent. */
  private static byte[] replaceBytes(byte[] content, String oldHex, String newHex) {
    HexFormat format = HexFormat.ofDelimiter(" ");
    assertThat(format.formatHex(content)).containsOnlyOnce(oldHex);
    return format.parseHex(format.formatHex(content).replace(oldHex, newHex));
  }

  @Test
  void readsRawBlocksOfTheDeprecatedLz4Codec() throws Exception {
    byte[] content =
        Files.readAllBytes(
            duckDb.writeParquet(
                directory.resolve("lz4.parquet"),
                "SELECT 7 AS n1 FROM range(99)",
                "COMPRESSION lz4_raw"));

    assertCopiedWithValue(
        editColumns(content, chunk -> chunk.setCodec(CompressionCodec.LZ4)), TypeKind.BIGINT, 7L);
  }

  @Test
  void readsChunksWhoseSizeOmitsTheDictionaryHeader() throws Exception {
    byte[] content =
        editColumns(
            writeParquet("SELECT 'a' AS n1 FROM range(99)"),
            chunk -> chunk.setTotal_compressed_size(chunk.getTotal_compressed_size() - 13));

    assertCopiedWithValue(
        editFooter(content, footer -> footer.setCreated_by("parquet-mr")), TypeKind.VARCHAR, "a");
    byte[] damaged =
        editFooter(content, footer -> footer.setCreated_by("parquet-mr version 1.13.1"));
    assertThatThrownBy(() -> describeFile(damaged)).isInstanceOf(InvalidInputException.class);
  }

  private byte[] writeAnnotatedValue(String literal, LogicalType type) throws Exception {
    return editFooter(
        writeParquet("SELECT %s AS n1".formatted(literal)),
        footer -> footer.getSchema().get(1).setLogicalType(type));
  }

  private byte[] writeValueOfUnknownType(String literal) throws Exception {
    // Field 17 of the union, GEOMETRY, becomes field 63.
    return replaceBytes(
        writeAnnotatedValue(literal, LogicalType.GEOMETRY(new GeometryType())),
        "0c 22 00 00",
        "0c 7e 00 00");
  }

  @Test
  void readsGeospatialAndUnknownTypesAsBytes() throws Exception {
    TableSchema schema = TestRows.createSchema(List.of(ColumnType.of(TypeKind.BLOB)));
    for (byte[] content :
        List.of(
            writeAnnotatedValue("unhex('01ff')", LogicalType.GEOMETRY(new GeometryType())),
            writeAnnotatedValue("unhex('01ff')", LogicalType.GEOGRAPHY(new GeographyType())),
            writeValueOfUnknownType("unhex('01ff')"))) {
      store.overwriteObject(URI, content);
      assertThat(importFile(URI, schema).location().isImported()).isFalse();
      try (RowReader reader =
          InputFiles.open(Files.write(directory.resolve("upload.parquet"), content))
              .openReader(schema)) {
        assertThat(reader.readRow()).isEqualTo(new Object[] {new byte[] {1, -1}});
      }
    }
    assertThatThrownBy(() -> describeFile(writeValueOfUnknownType("7")))
        .hasMessageContaining("type of a newer format version; it is stored as INT32");
  }

  @Test
  void readsAnInt96ThatOverflowedInSpark() throws Exception {
    Instant expected = Instant.parse("+290000-12-30T23:00:00Z");
    long microsPerDay = 86_400_000_000L;
    long julianMicros = expected.toEpochMilli() * 1_000 + 2_440_588 * microsPerDay;
    ByteBuffer stored = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
    stored.putLong(julianMicros % microsPerDay * 1_000).putInt((int) (julianMicros / microsPerDay));
    // DuckDB writes no INT96, so the first 12 bytes of a UUID hold it.
    byte[] content =
        editFooter(
            writeParquet(
                "SELECT '%s'::UUID AS n1".formatted(HexFormat.of().formatHex(stored.array()))),
            footer -> footer.getSchema().get(1).setType(Type.INT96).unsetLogicalType());

    assertCopiedWithValue(
        editColumns(content, chunk -> chunk.setType(Type.INT96)), TypeKind.TIMESTAMPTZ, expected);
  }

  @Test
  void namesAnUnknownEncoding() throws Exception {
    byte[] content =
        editColumns(
            writeParquet("SELECT 7 AS n1"),
            chunk ->
                chunk.setEncoding_stats(
                    List.of(new PageEncodingStats(PageType.DATA_PAGE, Encoding.PLAIN, 63))));

    assertThatThrownBy(() -> describeFile(replaceBytes(content, "15 00 15 7e", "15 7e 15 7e")))
        .hasMessageContaining("unknown Parquet encoding");
  }

  @Test
  void computesBoundsWithoutStatistics() throws Exception {
    DataFile file =
        describeFile(
            editColumns(
                writeParquet("FROM (VALUES (1, 'a'), (NULL, NULL)) t(n1, n2)"),
                ColumnMetaData::unsetStatistics));

    assertThat(file.location().isImported()).isTrue();
    assertThat(file.bounds().columns())
        .containsEntry(1, ColumnBounds.of(Value.ofLong(1), Value.ofLong(1), true));
    assertThat(readFooterBounds(store.getObject(URI)))
        .containsOnly(ColumnBounds.of(null, null, true));
  }

  @Test
  void distrustsStringOrderAndFloatMaximumOfOldWriters() throws Exception {
    byte[] content = writeParquet("SELECT 1 AS n1, 'a' AS n2, 2.0::DOUBLE AS n3");

    assertThat(
            readFooterBounds(
                editColumns(content, column -> column.getStatistics().unsetNan_count())))
        .containsExactly(
            ColumnBounds.of(Value.ofLong(1), Value.ofLong(1), false),
            ColumnBounds.of(null, null, false),
            ColumnBounds.of(Value.ofDouble(2), null, false));
  }

  private static List<ColumnBounds> readFooterBounds(byte[] content) {
    ParquetFooter footer = ParquetFooter.read(content);
    return footer.getColumns().stream()
        .map(column -> footer.computeBounds(column, SCHEMA.columns().get(column.getIndex()).type()))
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 AS typo | has no column 'typo'",
        "SELECT 1.5::DOUBLE AS n1 | it has a fractional part",
        "SELECT 9223372036854775808::UBIGINT AS n1 | out of range",
        "SELECT 1.0001::DECIMAL(10,4) AS n4 | more than 3 decimal places",
        "SELECT [1] AS n1 | is nested",
        "SELECT INTERVAL 1 DAY AS n5 | unsupported Parquet type INTERVAL;"
      })
  void refusesColumnsThatDoNotFit(String query, String expectedMessage) throws Exception {
    byte[] content = writeParquet(query);

    assertThatThrownBy(() -> describeFile(content))
        .hasMessageStartingWith(URI)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesFilesThatCannotBeReferencedSafely() throws Exception {
    store.overwriteObject(URI, writeParquet("SELECT NULL::BIGINT AS n1"));
    TableSchema notNull =
        TableSchema.create(List.of(new Column(1, "n1", BIGINT, false)), List.of(), List.of());

    assertThatThrownBy(() -> importFile(URI, notNull)).hasMessageContaining("NOT NULL");
    assertThatThrownBy(() -> importFile(URI, TestRows.createSchema(List.of(BIGINT), 1)))
        .hasMessageContaining("upsert the file instead");
    assertThatThrownBy(() -> importFile(store.getLocation() + "data/a.parquet", SCHEMA))
        .hasMessageContaining("inside the warehouse");
    assertThatThrownBy(() -> importFile(URI + "2", SCHEMA)).hasMessageContaining("does not exist");
    assertThatThrownBy(() -> describeFile("n1\n1\n".getBytes(UTF_8)))
        .hasMessageContaining("not a valid Parquet file");
  }
}
