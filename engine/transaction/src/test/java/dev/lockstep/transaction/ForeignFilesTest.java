package dev.lockstep.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.InputOptions;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.sql.SqlLiterals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Uploads and imports of files from other writers. testing/scripts/write_file_fixtures.py writes
 * the fixtures.
 */
class ForeignFilesTest extends WarehouseTestBase {
  private static final TableName IMPORTED = TableName.parse("fleet.imported");
  private static final TableName UPLOADED = TableName.parse("fleet.uploaded");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      range-index.parquet; id INT NOT NULL, name TEXT; 10|a,20|b,30|c
      unnamed-index.parquet; id BIGINT, name TEXT; 10|a,20|b,30|c
      polars.parquet; id BIGINT, name TEXT; 10|a,20|b,30|c
      nanoseconds.parquet; time TIMESTAMP; 1969-12-31T23:59:59.999999,2025-12-31T23:59:59.999999
      brotli.parquet; id BIGINT; 1,5,9
          spark-lz4.parquet; time TIMESTAMPTZ; 1969-12-31T23:59:59.999999Z
          spark-legacy.parquet; day DATE, time TIMESTAMPTZ; 1582-10-04|1000-01-01T00:00:00Z
      byte-stream-split.parquet; price DECIMAL(20,2); -1.25
      unusual-types.parquet; count DECIMAL(20,0), ratio FLOAT, time TEXT; 18446744073709551615|1.5|12:30:00
      """)
  void uploadAndImportGiveSameValues(String name, String columns, String expectedRows)
      throws IOException {
    createTables(columns);

    uploadAndImport(name, readFixture(name));

    assertBothTables("FROM %s ORDER BY ALL", expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "range-index.feather",
        "unnamed-index.feather",
        "unnamed-index.csv",
        "polars.arrow",
        "polars.json"
      })
  void uploadsDefaultOutputOfDataFrames(String name) throws IOException {
    createTables("id BIGINT, name TEXT, day DATE");

    uploadFile("day=2026-01-02/" + name, readFixture(name));

    assertThat(readTable(UPLOADED.toString()))
        .containsExactly("10|a|2026-01-02", "20|b|2026-01-02", "30|c|2026-01-02");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      flipped-bit.parquet; id BIGINT; a page fails its checksum
      invalid-utf8.parquet; name TEXT; UTF-8
      malformed-json.parquet; document JSON; not a valid JSON
      stale-index.parquet; id BIGINT, name TEXT; has 3 values, but the file has 2 rows
      unnamed-index.parquet; id BIGINT, name TEXT, rank INT; may hold the values of the omitted column
      """)
  void uploadAndImportRefuseSameFiles(String name, String columns, String expectedMessage)
      throws IOException {
    createTables(columns);
    byte[] content = readFixture(name);

    warehouse
        .assertRefused(ErrorCode.INVALID_DATA, () -> uploadFile(name, content))
        .contains(name, expectedMessage);
    warehouse
        .assertRefused(ErrorCode.INVALID_DATA, () -> importFile(name, content))
        .contains(name, expectedMessage);
  }

  @Test
  void findsValueOutsideDeclaredStatistics() throws IOException {
    createTables("id BIGINT");

    uploadAndImport("a.parquet", readFixture("wrong-statistics.parquet"));

    assertBothTables("FROM %s WHERE id > 2222", "2223");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30_000})
  void readsPartitionValuesFromPath(int rowCount) throws Exception {
    createTables("id BIGINT, day DATE NOT NULL, depot TEXT, shift INT");

    uploadAndImport(
        "job=7/id=-1/DAY=2026-01-02/depot=a%2Fb+ü 5%/shift=__HIVE_DEFAULT_PARTITION__/part-0.parquet",
        writeParquet("SELECT range AS id FROM range(%d)".formatted(rowCount), ""));

    assertBothTables(
        "SELECT depot, shift, min(id), count(*) FROM %s WHERE day = '2026-01-02' GROUP BY ALL",
        "a/b+ü 5%|null|0|" + rowCount);
  }

  @Test
  void importsKeysWithAdjacentSlashesFromADirectory() throws Exception {
    createTables("id BIGINT");
    putObjects("year/a.parquet", "year//b.parquet", "year/month//c.parquet");
    warehouse.putExternalObject(TestWarehouse.IMPORT_PREFIX + "year/month/", new byte[0]);

    warehouse.commit(BaseVersion.OMITTED, createImport("year/"));

    assertThat(readTable(IMPORTED.toString())).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "orders/_delta_log/0.json, orders/day=1/",
    "orders/.hoodie/hoodie.properties, orders/2027/01/",
    "orders/metadata/v1.metadata.json, orders/data/"
  })
  void refusesFilesBelowATransactionLog(String log, String directory) throws Exception {
    createTables("id BIGINT");
    putObjects(log, directory + "a.parquet");

    assertImportRefused(directory, "transaction log");
    assertImportRefused(directory + "a.parquet", "transaction log");
  }

  @Test
  void refusesToImportAFileAgainAfterAConversionOfItsColumn() throws Exception {
    createTables("id BIGINT");
    putObjects("a.parquet");
    warehouse.commit(BaseVersion.OMITTED, createImport("a.parquet"));
    warehouse.execute(
        "INSERT INTO fleet.imported VALUES (2)", "ALTER TABLE fleet.imported ALTER id TYPE DOUBLE");

    for (int round = 0; round < 2; round++) {
      warehouse
          .assertRefused(
              ErrorCode.INVALID_REQUEST,
              () -> warehouse.commit(BaseVersion.OMITTED, createImport("a.parquet")))
          .contains("already has rows");
      warehouse.execute("INSERT INTO fleet.imported VALUES (3)");
      warehouse.compactUntilIdle(
          warehouse.createCompactor(), IMPORTED.toString(), warehouse.getLatestVersion());
    }
    warehouse.execute("DELETE FROM fleet.imported WHERE id = 1");
    warehouse.commit(BaseVersion.OMITTED, createImport("a.parquet"));

    assertThat(readTable(IMPORTED.toString())).containsExactly("1.0", "2.0", "3.0", "3.0");
  }

  @Test
  void importsListedFilesOfASparkStream() throws Exception {
    createTables("id BIGINT");
    putObjects("stream/_spark_metadata/0", "stream/day/a.parquet");

    assertImportRefused("stream/day/", "transaction log");
    warehouse.commit(BaseVersion.OMITTED, createImport("stream/day/a.parquet"));

    assertThat(readTable(IMPORTED.toString())).containsExactly("1");
  }

  @Test
  void refusesIcebergFilesWithoutTheirMetadata() throws Exception {
    createTables("id BIGINT");
    byte[] withIds = writeParquet("SELECT 1 AS id", ", FIELD_IDS {id: 1}");
    warehouse.putExternalObject(TestWarehouse.IMPORT_PREFIX + "t/data/a.parquet", withIds);
    warehouse.putExternalObject(TestWarehouse.IMPORT_PREFIX + "export/a.parquet", withIds);
    warehouse.putExternalObject(
        TestWarehouse.IMPORT_PREFIX + "0110/a.parquet",
        writeParquet("SELECT 1 AS id", ", KV_METADATA {'iceberg.schema': '{}'}"));
    putObjects("plain/data/a.parquet");

    assertImportRefused("t/data/a.parquet", "Iceberg");
    assertImportRefused("0110/", "Iceberg");
    warehouse.commit(BaseVersion.OMITTED, createImport("export/a.parquet"));
    warehouse.commit(BaseVersion.OMITTED, createImport("plain/data/a.parquet"));

    assertThat(readTable(IMPORTED.toString())).containsExactly("1", "1");
  }

  private void assertImportRefused(String path, String expectedCause) {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA, () -> warehouse.commit(BaseVersion.OMITTED, createImport(path)))
        .contains(expectedCause, "plain Parquet files");
  }

  @Test
  void refusesUnknownPartitionColumnOnlyBelowTheImportedDirectory() throws Exception {
    createTables("id BIGINT, region_name TEXT");
    putObjects("run=5/region=EU/a.parquet");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.commit(BaseVersion.OMITTED, createImport("run=5/")))
        .contains("no column 'region'");
    warehouse.commit(BaseVersion.OMITTED, createImport("run=5/region=EU/"));
    assertThat(readTable(IMPORTED.toString())).containsExactly("1|null");
  }

  @Test
  void importsTimestampPartitionOnlyWithItsTimeZone() throws Exception {
    createTables("id BIGINT, start_time TIMESTAMPTZ");
    putObjects("run/start_time=2027-01-07 13%3A00%3A00/a.parquet");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.commit(BaseVersion.OMITTED, createImport("run/")))
        .contains("partition_time_zone");
    warehouse.commit(
        BaseVersion.OMITTED,
        new Operation.Import(
            IMPORTED,
            List.of(TestWarehouse.IMPORT_PREFIX + "run/"),
            InputOptions.parse(Map.of("partition_time_zone", "Europe/Berlin"))));
    assertThat(readTable(IMPORTED + " WHERE start_time = '2027-01-07 12:00:00Z'")).hasSize(1);
  }

  private void putObjects(String... paths) throws Exception {
    byte[] content = writeParquet("SELECT 1 AS id", "");
    for (String path : paths) {
      warehouse.putExternalObject(TestWarehouse.IMPORT_PREFIX + path, content);
    }
  }

  @Test
  void rebasesLegacyCalendarOfSpark() throws Exception {
    createTables("day DATE, time TIMESTAMPTZ");
    // The Julian 0001-01-01 is 719,164 days before the epoch.
    String query =
        "SELECT DATE '1970-01-01' - 719164 AS day, to_timestamp(-719164 * 86400.0) AS time";
    String metadata = ", KV_METADATA {'org.apache.spark.legacyDateTime': ''";

    uploadAndImport(
        "a.parquet", writeParquet(query, metadata + ", 'org.apache.spark.timeZone': 'UTC'}"));

    assertBothTables("FROM %s", "0001-01-01|0001-01-01T00:00:00Z");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> importFile("b.parquet", writeParquet(query, metadata + "}")))
        .contains("legacy calendar");
  }

  @Test
  void readsCorrectedFileThatHasTheSameFooter() throws IOException {
    createTables("id BIGINT");
    importFile("a.parquet", readFixture("original.parquet"));
    assertThat(warehouse.query("SELECT sum(id) FROM " + IMPORTED)).containsExactly("15");

    createTables("id BIGINT");
    importFile("a.parquet", readFixture("corrected.parquet"));

    assertThat(warehouse.query("SELECT sum(id) FROM " + IMPORTED)).containsExactly("16");
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_200_000})
  void reportsImportedFileThatChanged(int rowCount) throws Exception {
    createTables("id BIGINT");
    byte[] content =
        writeParquet(
            "SELECT range AS id FROM range(%d)".formatted(rowCount), ", COMPRESSION uncompressed");
    importFile("a.parquet", content);
    String uri = TestWarehouse.IMPORT_PREFIX + "a.parquet";
    String query = "SELECT sum(id) FROM " + IMPORTED;
    byte[] changed = content.clone();
    changed[content.length / 2] ^= 1;

    warehouse.putExternalObject(uri, changed);
    warehouse.assertRefused(ErrorCode.DATA_CORRUPTED, () -> warehouse.query(query)).contains(uri);
    assertThat(listProblems()).singleElement().asString().contains(uri);

    warehouse.putExternalObject(uri, Arrays.copyOf(content, content.length + 1));
    assertThat(listProblems()).singleElement().asString().contains("when it was imported");

    warehouse.putExternalObject(uri, content);
    assertThat(listProblems()).isEmpty();
    assertThat(warehouse.query(query))
        .containsExactly(String.valueOf(rowCount * (rowCount - 1L) / 2));
  }

  @ParameterizedTest
  @CsvSource({"original.parquet, true", "brotli.parquet, false"})
  void refusesFileWhileTableHasItsRows(String name, boolean isInPlace) throws IOException {
    createTables("id BIGINT");
    byte[] content = readFixture(name);
    importFile(name, content);
    assertThat(isImportedInPlace()).isEqualTo(isInPlace);
    warehouse.execute("DELETE FROM fleet.imported WHERE id = 5");

    warehouse
        .assertRefused(ErrorCode.INVALID_REQUEST, () -> importFile(name, content))
        .contains("already has rows");

    warehouse.commit(
        BaseVersion.LATEST, new Operation.Delete(IMPORTED, "id > 0"), createImport(name));
    assertThat(readTable(IMPORTED.toString())).containsExactly("1", "5", "9");
  }

  /** The larger files are merged by DuckDB, and the smaller ones in memory. */
  @ParameterizedTest
  @ValueSource(ints = {10, 200_000})
  void refusesFileWhoseRowsCompactionHasMoved(int rowCount) throws Exception {
    createTables("id BIGINT, shift INT");
    String query = "SELECT 3 * range + %d AS id FROM range(" + rowCount + ")";
    importFile("a.parquet", writeParquet(query.formatted(0), ""));
    importFile("shift=1/b.parquet", writeParquet(query.formatted(1), ""));
    warehouse.execute(
        "INSERT INTO fleet.imported VALUES (2, 0)", "DELETE FROM fleet.imported WHERE id < 2");

    for (int round = 0; round < 2; round++) {
      rewriteImportedTable();
      assertImportIsRefused("a.parquet");
      assertImportIsRefused("shift=1/b.parquet");
    }

    // The rows of one file are deleted, with and without a rewrite, and the others remain.
    for (boolean rewrites : List.of(false, true)) {
      warehouse.execute("DELETE FROM fleet.imported WHERE shift IS NULL");
      if (rewrites) {
        rewriteImportedTable();
      }
      assertImportIsRefused("shift=1/b.parquet");
      warehouse.commit(BaseVersion.OMITTED, createImport("a.parquet"));
      rewriteImportedTable();
      assertImportIsRefused("a.parquet");
    }
    assertThat(warehouse.query("SELECT count(*), count(DISTINCT id) FROM fleet.imported"))
        .containsExactly(2 * rowCount + "|" + 2 * rowCount);
    assertThat(warehouse.query("FROM fleet.imported WHERE id = 4")).containsExactly("4|1");
    assertThat(listProblems()).isEmpty();
  }

  private void assertImportIsRefused(String path) {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_REQUEST,
            () -> warehouse.commit(BaseVersion.OMITTED, createImport(path)))
        .contains("already has rows of '" + TestWarehouse.IMPORT_PREFIX + path);
  }

  private void rewriteImportedTable() {
    warehouse.execute("ALTER TABLE fleet.imported CLUSTER BY (id)");
    DatasetCompactor compactor = warehouse.createCompactor();
    for (long version = 0; version != warehouse.getLatestVersion(); ) {
      version = warehouse.getLatestVersion();
      Snapshot snapshot = warehouse.getSnapshot(version);
      Table table = snapshot.getTable(IMPORTED);
      if (!compactor.compactLargeFiles(snapshot, table, version, () -> {})) {
        compactor.compactTables(snapshot, List.of(table), version);
      }
    }
    assertThat(
            warehouse
                .getSnapshot(warehouse.getLatestVersion())
                .getTable(IMPORTED)
                .listEntries(Filter.all()))
        .allMatch(entry -> entry.isCompacted() && !entry.isDelete())
        .noneMatch(
            entry -> entry.content().findFile().flatMap(DataFile::findImportUri).isPresent());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.parquet", "shift=1/a.parquet"})
  void refusesConcurrentImportOnlyOfTheSameFile(String path) throws Exception {
    createTables("id BIGINT, shift INT");
    BaseVersion base = BaseVersion.of(warehouse.getLatestVersion());
    byte[] content = writeParquet("SELECT 1::BIGINT AS id", "");
    warehouse.putExternalObject(TestWarehouse.IMPORT_PREFIX + "other.parquet", content);
    importFile(path, content);

    warehouse
        .assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(base, createImport(path)))
        .contains("imported '" + TestWarehouse.IMPORT_PREFIX + path);

    warehouse.commit(base, createImport("other.parquet"));
    assertThat(warehouse.query("SELECT count(*) FROM " + IMPORTED)).containsExactly("2");
  }

  @Test
  void importsDataFilesOfDirectory() throws IOException {
    createTables("id BIGINT, shift INT");
    for (String name :
        List.of(
            "shift=1/a.parquet",
            "shift=2/000000_0",
            "_SUCCESS",
            "_temporary/a.parquet",
            ".a.crc")) {
      warehouse.putExternalObject(
          TestWarehouse.IMPORT_PREFIX + "job/" + name, readFixture("original.parquet"));
    }

    warehouse.commit(BaseVersion.OMITTED, createImport("job/"));

    assertThat(warehouse.query("SELECT shift, sum(id) FROM fleet.imported GROUP BY 1 ORDER BY 1"))
        .containsExactly("1|15", "2|15");
    warehouse.putExternalObject(
        TestWarehouse.IMPORT_PREFIX + "delta/_delta_log/0.json", new byte[1]);
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.commit(BaseVersion.OMITTED, createImport("delta/")))
        .contains("transaction log");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.commit(BaseVersion.OMITTED, createImport("missing/")))
        .contains("no data file");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void loadsExtremeValuesThatQueriesReturn(int rowCount) throws Exception {
    createTables("a DATE, b DATE, c TIMESTAMP, d TIMESTAMPTZ, e TIMESTAMP");
    String row =
        "SELECT DATE 'infinity' a, DATE '5000000-01-01' b, TIMESTAMP '-infinity' c, TIMESTAMPTZ 'infinity' d, TIMESTAMP '294000-01-01' e";

    uploadAndImport("a.parquet", writeParquet(row + " FROM range(" + rowCount + ")", ""));
    uploadFile(
        "a.csv",
        "a,b,c,d,e\ninfinity,+5000000-01-01,-infinity,infinity,+294000-01-01T00:00:00"
            .getBytes(UTF_8));

    assertBothTables(
        "SELECT DISTINCT * FROM %s WHERE d > '9999-01-01'", warehouse.query(row).getFirst());
  }

  @Test
  void convertsFileWhoseStatisticsOmitNan() throws IOException {
    createTables("ratio DOUBLE");

    uploadAndImport("a.parquet", readFixture("nan.parquet"));

    assertBothTables("FROM %s WHERE ratio > 5", "NaN");
    assertThat(isImportedInPlace()).isFalse();
  }

  private boolean isImportedInPlace() {
    Table table = warehouse.getSnapshot(warehouse.getLatestVersion()).getTable(IMPORTED);
    return Iterables.getOnlyElement(table.listEntries(Filter.all()))
        .content()
        .findFile()
        .orElseThrow()
        .location()
        .isImported();
  }

  private List<String> listProblems() {
    return Verifier.verifyWarehouse(warehouse.createMaintenanceContext(), _ -> {}).problems();
  }

  private void createTables(String columns) {
    warehouse.execute(
        "CREATE OR REPLACE TABLE %s (%s)".formatted(IMPORTED, columns),
        "CREATE OR REPLACE TABLE %s (%s)".formatted(UPLOADED, columns));
  }

  private void assertBothTables(String query, String expectedRows) {
    for (TableName table : List.of(IMPORTED, UPLOADED)) {
      assertThat(String.join(",", warehouse.query(query.formatted(table))))
          .as("%s", table)
          .isEqualTo(expectedRows);
    }
  }

  private void uploadAndImport(String path, byte[] content) throws IOException {
    uploadFile(path, content);
    importFile(path, content);
  }

  private void uploadFile(String path, byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("upload"), content);
    warehouse.commit(
        BaseVersion.OMITTED,
        new Operation.Append(
            UPLOADED,
            RowInput.of(
                InputFiles.open(
                    file, InputFormat.fromFileName(path), path, InputOptions.DEFAULT))));
  }

  private void importFile(String path, byte[] content) {
    warehouse.putExternalObject(TestWarehouse.IMPORT_PREFIX + path, content);
    warehouse.commit(BaseVersion.OMITTED, createImport(path));
  }

  private static Operation createImport(String path) {
    return new Operation.Import(IMPORTED, List.of(TestWarehouse.IMPORT_PREFIX + path));
  }

  private static byte[] readFixture(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource("files/" + name));
  }

  private byte[] writeParquet(String query, String options) throws Exception {
    Path file = directory.resolve("written.parquet");
    try (Connection connection = PlainDuckDb.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (%s) TO %s (FORMAT parquet%s)"
              .formatted(query, SqlLiterals.quote(file.toString()), options));
    }
    return Files.readAllBytes(file);
  }
}
