package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.input.arrow.ArrowStream;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.reader.RowFingerprint;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.duckdb.DuckDBResultSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what the columnar path stages from large files with what DuckDB reads from them. */
class ColumnarLoadTest {
  private static final String ARROW = "arrow";
  private static final String JSON = "FORMAT json";
  private static final TableSchema SCHEMA =
      TestInput.createSchema(
          "id BIGINT",
          "flag BOOLEAN",
          "small SMALLINT",
          "widened BIGINT",
          "narrow FLOAT",
          "wide DOUBLE",
          "price DECIMAL",
          "kind VARCHAR",
          "note VARCHAR",
          "content BLOB",
          "device UUID",
          "day DATE",
          "time TIMESTAMP",
          "millis TIMESTAMP",
          "omitted INTEGER");

  /** More rows than one row group, with single NULLs and long runs of them. */
  private static final String ROWS =
      """
      SELECT i AS id, if(i % 7 > 0, i % 3 = 0, NULL) AS flag, (i % 100 - 50)::SMALLINT AS small,
        if(i < 30000, NULL, -i)::INTEGER AS widened, (i / 4 - 99)::FLOAT AS narrow,
        ['-0.0', 'nan', '1.5', NULL][i % 4 + 1]::DOUBLE AS wide,
        (i - 500.25)::DECIMAL(20, 2) AS price, ['', 'Zoë', NULL, chr(0), 'a longer text', 'a longer next'][i % 6 + 1] AS kind,
        if(i % 5 > 0, md5(i::VARCHAR), NULL) AS note, unhex(md5(i::VARCHAR)) AS content,
        md5(i::VARCHAR)::UUID AS device, DATE '1969-12-01' + i::INTEGER AS day,
        make_timestamp(i * 1001 - 9999) AS time, epoch_ms(i - 9)::TIMESTAMP_MS AS millis
      FROM range(130000) t(i)
      """;

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  @TempDir Path directory;
  private Stager stager;
  private Connection connection;
  private Statement duckDb;

  @BeforeEach
  void openDuckDb() throws SQLException {
    stager = new Stager(store, new StagingPrefix("01234567"), directory, new Random(1));
    connection = DriverManager.getConnection("jdbc:duckdb:");
    duckDb = connection.createStatement();
    duckDb.execute("SET autoinstall_known_extensions = false");
  }

  @AfterEach
  void closeDuckDb() throws SQLException {
    connection.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ARROW,
        "COMPRESSION snappy, ROW_GROUP_SIZE 200000",
        "COMPRESSION zstd, ROW_GROUP_SIZE 5000, DICTIONARY_SIZE_LIMIT 10000",
        "COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0",
        "COMPRESSION lz4_raw, PARQUET_VERSION v2"
      })
  void stagesSameRowsAndBoundsAsRowPath(String format) throws Exception {
    RowSource source = InputFiles.open(writeFile(ROWS, format));

    List<StagedFile> files = stager.stageRows(SCHEMA, new ColumnsOnly(source));

    assertStagedRows(files, "SELECT *, NULL FROM (%s)".formatted(ROWS));
    assertThat(files)
        .singleElement()
        .extracting(staged -> staged.file().bounds())
        .isEqualTo(stager.stageRows(SCHEMA, new RowsOnly(source)).getFirst().file().bounds());
  }

  @ParameterizedTest
  @CsvSource({
    ARROW + ", 3000",
    ARROW + ", 130000",
    "COMPRESSION zstd, 3000",
    "COMPRESSION zstd, 130000",
    JSON + ", 3000",
    JSON + ", 130000"
  })
  void appliesTimeOptionsOnEveryPath(String format, int rowCount) throws Exception {
    String times =
        "(SELECT if(i % 9 > 0, TIMESTAMP '2027-01-07' + to_seconds(i), NULL) AS t FROM range("
            + rowCount
            + ") r(i))";
    Path file =
        writeFile(
            "SELECT t AS local, t AS plain, t AT TIME ZONE 'UTC' AS zoned, epoch_ms(t) AS counted FROM "
                + times,
            format);
    TableSchema schema =
        TestInput.createSchema(
            "local TIMESTAMPTZ", "plain TIMESTAMP", "zoned TIMESTAMPTZ", "counted TIMESTAMP");
    RowSource source =
        InputFiles.open(
            file,
            InputFormat.fromFileName(file.toString()),
            "part",
            InputOptions.parse(Map.of("time_zone", "America/Chicago", "epoch_unit", "ms")));

    assertStagedRows(
        stager.stageRows(schema, source),
        "SELECT t AT TIME ZONE 'America/Chicago', t, t AT TIME ZONE 'UTC', t FROM " + times);
  }

  @Test
  void readsASmallParquetFileAsOneBatch() throws Exception {
    String rows = ROWS + "LIMIT 3000";
    RowSource source = InputFiles.open(writeFile(rows, "COMPRESSION snappy"));

    assertThat(source.readBatch(SCHEMA)).isPresent();
    assertStagedRows(stager.stageRows(SCHEMA, source), "SELECT *, NULL FROM (%s)".formatted(rows));
  }

  @Test
  void readsASmallParquetFileByRowIfItsDictionaryExpands() throws Exception {
    String rows = "SELECT i AS id, repeat('a', 5000) AS note FROM range(3000) t(i)";
    TableSchema schema = TestInput.createSchema("id BIGINT", "note VARCHAR");
    RowSource source = InputFiles.open(writeFile(rows, "COMPRESSION snappy"));

    assertThat(source.readBatch(schema)).isEmpty();
    assertStagedRows(stager.stageRows(schema, source), rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {ARROW, "COMPRESSION zstd"})
  void longValuesEndRowGroupsEarly(String format) throws Exception {
    String rows =
        """
        SELECT nullif(i, 9000) AS id, repeat('a', 3000 - i // 10) AS kind,
          if(i % 3 > 0, repeat('b', i // 5), NULL) AS note FROM range(25000) t(i)
        """;
    TableSchema schema = TestInput.createSchema("id BIGINT", "kind VARCHAR", "note VARCHAR");

    List<StagedFile> files =
        stager.stageRows(schema, new ColumnsOnly(InputFiles.open(writeFile(rows, format))));

    assertStagedRows(files, rows);
    assertThat(ParquetFooter.read(readContent(files.getFirst())).getRowGroups())
        .hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {ARROW, "COMPRESSION snappy"})
  void namesRowOfBadValue(String format) throws Exception {
    RowSource source =
        InputFiles.open(writeFile("SELECT nullif(range, 150000) AS id FROM range(200000)", format));
    Column required = new Column(1, "id", ColumnType.of(TypeKind.BIGINT), false);

    assertThatThrownBy(() -> stager.stageRows(TestInput.createSchema("id SMALLINT"), source))
        .hasMessageContaining("row 32769: column 'id'");
    assertThatThrownBy(
            () ->
                stager.stageRows(
                    TableSchema.create(List.of(required), List.of(), List.of()), source))
        .hasMessageContaining("row 150001: column 'id' is NOT NULL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10000000000", "-10000000000", "184467440737095516.17"})
  void copiesArrowDecimalsUpToThePrecisionOfTheColumn(String excess) throws Exception {
    TableSchema schema = TestInput.createSchema("price DECIMAL(12,2)");
    String rows =
        "SELECT unnest([9999999999.99, -9999999999.99, -0.01, NULL])::DECIMAL(38, 2) AS price";
    assertStagedRows(stager.stageRows(schema, InputFiles.open(writeFile(rows, ARROW))), rows);

    RowSource invalid =
        InputFiles.open(writeFile("SELECT '%s'::DECIMAL(38, 2) AS price".formatted(excess), ARROW));
    assertThatThrownBy(() -> stager.stageRows(schema, invalid))
        .hasMessageContaining("out of range");
  }

  @ParameterizedTest
  @ValueSource(strings = {ROWS, "SELECT repeat('a', range) AS note FROM range(5000)"})
  void format3ArrowFingerprintIsThatOfTheRows(String rows) throws Exception {
    Path file = writeFile(rows, ARROW);
    Hasher hasher = Hashing.sha256().newHasher();
    RowFingerprint serial = new RowFingerprint(hasher);
    try (ArrowStream stream = new ArrowStream(new InputFile(file, "input"))) {
      for (NamedRow row = stream.readRow(); row != null; row = stream.readRow()) {
        serial.addRow(row);
      }
    }
    serial.finish();

    RowSource source = InputFiles.open(file).findFormat3Source().orElseThrow();
    assertThat(TestInput.computeFingerprint(source)).isEqualTo(hasher.hash());
  }

  @Test
  void arrowFingerprintNamesRowOfUndecodableValue() throws Exception {
    Path file =
        writeFile(
            "SELECT if(range = 53000, 'marker', NULL)::ENUM('marker') t FROM range(60000)", ARROW);
    byte[] content = Files.readAllBytes(file);
    content[Bytes.indexOf(content, "marker".getBytes(UTF_8))] = (byte) 0xff;
    Files.write(file, content);

    assertThatThrownBy(() -> TestInput.computeFingerprint(InputFiles.open(file)))
        .hasMessageStartingWith("input.arrows, row 53001: column 't'");
  }

  @Test
  void arrowLoadNamesRowOfUnsupportedValue() throws Exception {
    Path file =
        writeFile("SELECT if(range = 53000, INTERVAL 1 DAY, NULL) t FROM range(60000)", ARROW);

    assertThatThrownBy(
            () -> TestInput.readRows(InputFiles.open(file), TestInput.createSchema("t VARCHAR")))
        .hasMessageStartingWith("input.arrows, row 53001: column 't'");
  }

  @Test
  void damagedPagesAreStagedOrRefused() throws Exception {
    Path file =
        writeFile(
            """
            SELECT if(i < 40, i, NULL) AS id, if(i < 40, i % 3 = 0, NULL) AS flag,
              if(i < 400, 'ë' || i % 3, NULL) AS kind, if(i < 40, 'ë' || i, NULL) AS note
            FROM range(20000) t(i)
            """,
            "COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 5");
    byte[] original = Files.readAllBytes(file);
    int seedCount = Integer.getInteger("fuzz.seeds", 500);
    int refusedCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed);
      byte[] damaged = original.clone();
      int offset = random.nextInt(damaged.length - Integer.BYTES);
      Arrays.fill(damaged, offset, offset + 1 + random.nextInt(4), (byte) random.nextInt());
      try {
        stager.stageRows(SCHEMA, InputFiles.open(Files.write(file, damaged)));
      } catch (InvalidInputException _) {
        refusedCount++;
      } catch (RuntimeException | OutOfMemoryError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(refusedCount).isStrictlyBetween(0, seedCount);
  }

  private Path writeFile(String query, String format) throws SQLException, IOException {
    if (!format.equals(ARROW)) {
      Path file = directory.resolve(format.equals(JSON) ? "input.ndjson" : "input.parquet");
      duckDb.execute("COPY (%s) TO '%s' (%s)".formatted(query, file, format));
      return file;
    }
    Path file = directory.resolve("input.arrows");
    try (BufferAllocator allocator = new RootAllocator();
        var rows = (DuckDBResultSet) duckDb.executeQuery(query);
        var reader = (ArrowReader) rows.arrowExportStream(allocator, 50_000);
        OutputStream output = Files.newOutputStream(file);
        var writer = new ArrowStreamWriter(reader.getVectorSchemaRoot(), reader, output)) {
      while (reader.loadNextBatch()) {
        writer.writeBatch();
      }
    }
    return file;
  }

  private byte[] readContent(StagedFile staged) {
    FileLocation location = staged.file().location();
    return location.isPacked()
        ? stager.getPackedFiles().get(location)
        : store.getObject(location.objectKey());
  }

  /** Compares the text of the rows, which tells -0.0 from 0.0, in their order. */
  private void assertStagedRows(List<StagedFile> files, String expectedRows) throws Exception {
    List<String> paths = new ArrayList<>();
    for (StagedFile staged : files) {
      Path file = directory.resolve("staged-%d.parquet".formatted(paths.size()));
      paths.add("'" + Files.write(file, readContent(staged)) + "'");
    }
    assertThat(hashRows("FROM read_parquet(%s)".formatted(paths)))
        .isEqualTo(hashRows(expectedRows));
  }

  private String hashRows(String query) throws SQLException {
    try (ResultSet result =
        duckDb.executeQuery(
            """
            SELECT count(*) || ':' || sum(hash(position, text)) FROM (
              SELECT row_number() OVER () AS position, [UNPACK(COLUMNS(*)::VARCHAR)] AS text FROM (%s))
            """
                .formatted(query))) {
      result.next();
      return result.getString(1);
    }
  }

  private record ColumnsOnly(RowSource source) implements RowSource {
    @Override
    public RowReader openReader(TableSchema schema) {
      throw new AssertionError("the columnar path was not used");
    }

    @Override
    public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
      return source.openColumnReader(schema);
    }

    @Override
    public void updateFingerprint(Hasher hasher) {
      source.updateFingerprint(hasher);
    }
  }

  private record RowsOnly(RowSource source) implements RowSource {
    @Override
    public RowReader openReader(TableSchema schema) {
      return source.openReader(schema);
    }

    @Override
    public void updateFingerprint(Hasher hasher) {
      source.updateFingerprint(hasher);
    }
  }
}
