package dev.lockstep.iceberg;

import static org.apache.iceberg.expressions.Expressions.equal;
import static org.apache.iceberg.expressions.Expressions.greaterThan;
import static org.apache.iceberg.expressions.Expressions.isNull;
import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import dev.lockstep.common.Futures;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.data.ImportCopy;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.RequestType;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans scans with Iceberg's Java client, and reads the planned files with plain DuckDB. */
final class TableExportTest {
  /** Enough rows with an MD5 each for a file too large for a pack. */
  private static final int STANDALONE_ROW_COUNT = 80_000;

  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  @TempDir static Path directory;
  private static TestWarehouse warehouse;
  private static Connection duckDb;

  @BeforeAll
  static void startWarehouse() throws Exception {
    warehouse = new TestWarehouse(directory);
    warehouse.commitSql("CREATE SCHEMA fleet");
    duckDb = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
  }

  @AfterAll
  static void stopWarehouse() throws Exception {
    duckDb.close();
    warehouse.close();
  }

  @Test
  void appliesPendingUpsertsAndDeletes() throws Exception {
    String name = createTable("id BIGINT PRIMARY KEY, note VARCHAR");
    warehouse.commitSql(
        "INSERT INTO %s VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')".formatted(name));
    warehouse.commitSql("UPDATE %s SET note = 'x' WHERE id IN (1, 2)".formatted(name));
    warehouse.commitSql("DELETE FROM %s WHERE note = 'c' OR id = 2".formatted(name));

    assertThat(queryFiles(loadTable(name), "SELECT c1 || c2 FROM %s ORDER BY 1"))
        .containsExactly("1x", "4d");

    warehouse.commitSql("DELETE FROM %s WHERE id > 0".formatted(name));
    assertThat(planFiles(loadTable(name), Expressions.alwaysTrue())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "PRIMARY KEY | UPDATE %s SET note = 'x' WHERE id = 5 | 160000",
        "PRIMARY KEY | DELETE FROM %s WHERE id = 5 | 159999",
        "NOT NULL | DELETE FROM %s WHERE id = 5 | 159999",
        "NOT NULL | DELETE FROM %s WHERE id IN (SELECT 5) | 159999"
      })
  void givesADeleteFileOnlyToAffectedStandaloneFiles(
      String constraint, String change, String expectedRowCount) throws Exception {
    String name = createTable("id BIGINT %s, note VARCHAR".formatted(constraint));
    for (int firstId : List.of(0, STANDALONE_ROW_COUNT)) {
      warehouse.commitSql(
          "INSERT INTO %s SELECT i, md5(i::VARCHAR) FROM range(%d, %d) t(i)"
              .formatted(name, firstId, firstId + STANDALONE_ROW_COUNT));
    }
    List<String> cleanFiles = planFiles(loadTable(name), Expressions.alwaysTrue());
    assertThat(cleanFiles).hasSize(2).allMatch(file -> file.contains(StagingPrefix.ROOT));

    warehouse.commitSql(change.formatted(name));

    Table table = loadTable(name);
    assertThat(planFiles(table, Expressions.alwaysTrue())).containsAll(cleanFiles);
    assertThat(table.newScan().filter(equal("id", 6)).planFiles())
        .singleElement()
        .satisfies(
            task ->
                assertThat(task.deletes()).singleElement().returns(1L, DeleteFile::recordCount));
    assertThat(table.newScan().filter(greaterThan("id", STANDALONE_ROW_COUNT)).planFiles())
        .singleElement()
        .satisfies(task -> assertThat(task.deletes()).isEmpty());
    assertThat(queryFiles(table, "SELECT count(*) FROM %s")).containsExactly(expectedRowCount);
    assertThat(queryFiles(table, "SELECT c1 FROM %s WHERE c2 = md5('5')")).isEmpty();
  }

  @Test
  void exportsEveryVersionOfALatestByTable() throws Exception {
    String name = "fleet.positions";
    warehouse.commitSql(
        "CREATE TABLE fleet.positions (id BIGINT PRIMARY KEY, t BIGINT NOT NULL, note VARCHAR) LATEST BY (t)");
    Map<Integer, Integer> timesById = new HashMap<>();
    Random random = new Random(1);
    for (int step = 0; step < 15; step++) {
      int offset = random.nextInt(10);
      if (step % 3 == 2) {
        warehouse.commitSql("DELETE FROM fleet.positions WHERE id > 0 AND t > " + offset);
        timesById.entrySet().removeIf(row -> row.getKey() > 0 && row.getValue() > offset);
      } else {
        int rowCount = step < 2 || random.nextBoolean() ? STANDALONE_ROW_COUNT : 20;
        warehouse.commitSql(
            "INSERT OR REPLACE INTO %s SELECT i, (i + %d) %% 10, md5(i::VARCHAR) FROM range(%d) r(i)"
                .formatted(name, offset, rowCount));
        IntStream.range(0, rowCount)
            .forEach(id -> timesById.merge(id, (id + offset) % 10, Math::max));
      }

      long checksum =
          timesById.entrySet().stream()
              .mapToLong(row -> (row.getKey() + 1L) * row.getValue())
              .sum();
      assertThat(
              queryFiles(loadTable(name), "SELECT count(*) || ' ' || sum((c1 + 1) * c2) FROM %s"))
          .containsExactly(timesById.size() + " " + checksum);
    }
  }

  @Test
  void exportsNoColumnThatACloneHasDropped() throws Exception {
    String source = createTable("id BIGINT, secret VARCHAR");
    warehouse.commitSql(
        "INSERT INTO %s SELECT i, md5(i::VARCHAR) FROM range(%d) t(i)"
            .formatted(source, STANDALONE_ROW_COUNT));

    warehouse.commitSql("CREATE TABLE fleet.redacted CLONE " + source);
    warehouse.commitSql("ALTER TABLE fleet.redacted DROP COLUMN secret");

    assertThat(
            queryFiles(loadTable("fleet.redacted"), "SELECT column_name FROM (DESCRIBE FROM %s)"))
        .containsExactly("c1");
  }

  @Test
  void mapsEveryTypeAndKeepsColumnIds() throws Exception {
    String name =
        createTable(
            """
            dropped INTEGER, a BOOLEAN NOT NULL, b SMALLINT, c INTEGER, d BIGINT, e FLOAT, f DOUBLE,
            g DECIMAL(20,2), h VARCHAR, i BLOB, j UUID, k JSON, l DATE, m TIMESTAMP, n TIMESTAMPTZ""");
    warehouse.commitSql("ALTER TABLE %s DROP COLUMN dropped".formatted(name));

    assertThat(loadTable(name).schema().columns())
        .map(Object::toString)
        .containsExactly(
            "2: a: required boolean",
            "3: b: optional int",
            "4: c: optional int",
            "5: d: optional long",
            "6: e: optional float",
            "7: f: optional double",
            "8: g: optional decimal(20, 2)",
            "9: h: optional string",
            "10: i: optional binary",
            "11: j: optional string",
            "12: k: optional string",
            "13: l: optional date",
            "14: m: optional timestamp",
            "15: n: optional timestamptz");
  }

  @ParameterizedTest
  @CsvSource({"0.0, false, false", "-0.0, false, true", "0.0, true, false", "-0.0, true, true"})
  void rewritesOnlyFilesWithNegativeZeroInDictionary(
      String zero, boolean isImported, boolean isRewritten) throws Exception {
    String name = createTable("speed DOUBLE, note VARCHAR");
    String rows =
        "(SELECT ['%s', '7'][i %% 2 + 1]::DOUBLE AS speed, md5(i::VARCHAR) AS note FROM range(%d) t(i))"
            .formatted(zero, STANDALONE_ROW_COUNT);
    if (isImported) {
      importQuery(name, rows, "");
    } else {
      warehouse.commitSql("INSERT INTO %s FROM %s".formatted(name, rows));
    }

    Table table = loadTable(name);

    String file = Iterables.getOnlyElement(planFiles(table, Expressions.alwaysTrue()));
    assertThat(file.contains(ExportPrefix.ROOT)).isEqualTo(isRewritten || isImported);
    assertThat(queryFiles(table, "SELECT min(#1)::VARCHAR FROM %s")).containsExactly(zero);
    assertThat(
            queryFiles(
                table,
                """
                SELECT dictionary_page_offset IS NULL AND bloom_filter_offset IS NULL
                FROM parquet_metadata(%s) WHERE column_id = 0"""))
        .containsOnly(Boolean.toString(isRewritten));
  }

  @Test
  void rewritesUuidsAsText() throws Exception {
    String name = createTable("device UUID");
    warehouse.commitSql(
        "INSERT INTO %s SELECT md5(i::VARCHAR)::UUID FROM range(%d) t(i)"
            .formatted(name, 2 * STANDALONE_ROW_COUNT));
    Table table = loadTable(name);

    String device = "c4ca4238-a0b9-2382-0dcc-509a6f75849b";
    assertThat(planFiles(table, equal("device", device)))
        .singleElement()
        .asString()
        .contains(ExportPrefix.ROOT);
    assertThat(queryFiles(table, "SELECT typeof(c1) FROM %%s WHERE c1 = '%s'".formatted(device)))
        .containsExactly("VARCHAR");
  }

  @Test
  void boundsPruneOnlyFilesWithoutMatches() throws Exception {
    String name = createTable("price DECIMAL(20,2), day DATE, note VARCHAR, speed DOUBLE");
    // Its bounds are truncated inside a code point.
    String note = "\u20ac".repeat(30);
    warehouse.commitSql(
        "INSERT INTO %s VALUES (-1.5, '1969-12-31', '%s', 'NaN')".formatted(name, note));
    Table table = loadTable(name);

    for (Expression filter :
        List.of(
            equal("price", new BigDecimal("-1.50")),
            equal("day", "1969-12-31"),
            equal("note", note),
            Expressions.isNaN("speed"))) {
      assertThat(planFiles(table, filter)).as("%s", filter).hasSize(1);
    }
    for (Expression filter :
        List.of(
            lessThan("price", new BigDecimal("-1.50")),
            greaterThan("day", "1969-12-31"),
            isNull("note"))) {
      assertThat(planFiles(table, filter)).as("%s", filter).isEmpty();
    }
  }

  @Test
  void sharesManifestsAndRewritesOfManyFilesBetweenVersionsAndNodes() throws Exception {
    String name = createTable("id BIGINT");
    byte[] content = warehouse.store.getObject(importQuery(name, "(FROM range(3) t(id))", ""));
    String prefix = TestWarehouse.IMPORT_PREFIX + "many/";
    for (int index = 0; index < 1_999; index++) {
      warehouse.store.overwriteObject(prefix + index + ".parquet", content);
    }
    warehouse.importFile(name, prefix);
    Table first = loadTable(name);
    assertThat(queryFiles(first, "SELECT count(*) FROM %s")).containsExactly("6000");

    warehouse.commitSql("INSERT INTO %s VALUES (10)".formatted(name));
    Table second =
        warehouse
            .openCatalog(1, "latest", TestWarehouse.ADMIN_TOKEN)
            .loadTable(TableIdentifier.parse(name));
    assertThat(queryFiles(second, "SELECT count(*) FROM %s")).containsExactly("6001");
    assertThat(listSharedManifests(second))
        .isNotEmpty()
        .hasSameElementsAs(listSharedManifests(first));
    assertThat(planFiles(second, Expressions.alwaysTrue())).hasSizeLessThan(50);

    warehouse.commitSql(
        "INSERT INTO %s SELECT 100 + hash(i) %% 100000000000 FROM range(400000) t(i)"
            .formatted(name),
        "INSERT INTO %s SELECT 99".formatted(name));
    warehouse.commitSql(
        "DELETE FROM %s WHERE id = (100 + hash(7::BIGINT) %% 100000000000)::BIGINT"
            .formatted(name));
    Table third = loadTable(name);
    assertThat(third.snapshots()).hasSize(1);
    assertThat(third.currentSnapshot().deleteManifests(third.io())).isNotEmpty();
    assertThat(listSharedManifests(third)).containsAll(listSharedManifests(first));
    assertThat(queryFiles(third, "SELECT count(*) FROM %s")).containsExactly("406001");

    warehouse.commitSql("DELETE FROM %s WHERE id = 1".formatted(name));
    assertThat(queryFiles(loadTable(name), "SELECT count(*) FROM %s")).containsExactly("404001");
  }

  private static List<String> listSharedManifests(Table table) {
    return table.currentSnapshot().dataManifests(table.io()).stream()
        .map(ManifestFile::path)
        .filter(path -> path.contains(ImportCopy.ROOT))
        .toList();
  }

  @Test
  void referencesAFileThatLacksAnAddedColumn() throws Exception {
    String name = createTable("id BIGINT, note VARCHAR");
    warehouse.commitSql(
        "INSERT INTO %s SELECT i, md5(i::VARCHAR) FROM range(%d) t(i)"
            .formatted(name, STANDALONE_ROW_COUNT));
    warehouse.commitSql("ALTER TABLE %s ADD COLUMN status VARCHAR".formatted(name));

    assertThat(planFiles(loadTable(name), Expressions.alwaysTrue()))
        .singleElement()
        .asString()
        .contains(StagingPrefix.ROOT);
  }

  @Test
  void sharesCopyOfImportedFileBetweenVersionsAndNodes() throws Exception {
    String name = createTable("id BIGINT");
    String uri = importQuery(name, "(FROM range(3) t(id))", "");
    String copy = Iterables.getOnlyElement(planFiles(loadTable(name), Expressions.alwaysTrue()));
    assertThat(copy).contains(ImportCopy.ROOT);
    warehouse.commitSql("INSERT INTO %s VALUES (10)".formatted(name));
    warehouse.store.overwriteObject(uri, new byte[1]);
    warehouse.storeCounter.resetCounts();

    Table table =
        warehouse
            .openCatalog(1, "latest", TestWarehouse.ADMIN_TOKEN)
            .loadTable(TableIdentifier.parse(name));

    // It stores the new row and three metadata files, and reads the metadata file and one footer.
    assertThat(warehouse.storeCounter.getRequestCount(RequestType.PUT, ExportPrefix.ROOT))
        .isEqualTo(4);
    assertThat(warehouse.storeCounter.getRequestCount(RequestType.GET, ExportPrefix.ROOT))
        .isEqualTo(2);
    assertThat(planFiles(table, lessThan("id", 3))).containsExactly(copy);
    assertThat(planFiles(table, greaterThan("id", 3))).doesNotContain(copy);
    assertThat(queryFiles(table, "SELECT sum(c1) FROM %s")).containsExactly("13");
  }

  @Test
  void appliesDeleteToImportedFileThatHasACopy() throws Exception {
    String name = createTable("id BIGINT");
    importQuery(name, "(FROM range(3) t(id))", "");
    Table earlierTable = loadTable(name);

    warehouse.commitSql("DELETE FROM %s WHERE id = 2".formatted(name));

    assertThat(queryFiles(loadTable(name), "SELECT sum(c1) FROM %s")).containsExactly("1");
    assertThat(queryFiles(earlierTable, "SELECT sum(c1) FROM %s")).containsExactly("3");
  }

  @Test
  void keepsTableUuidAcrossVersions() throws Exception {
    String name = createTable("id BIGINT");
    Table earlierTable = loadTable(name);

    assertThat(loadTable(createTable("id BIGINT")).uuid()).isNotEqualTo(earlierTable.uuid());
    assertThat(loadTable(name).uuid()).isEqualTo(earlierTable.uuid());
  }

  @Test
  void keepsValuesOfImportedColumnsThatSwapNames() throws Exception {
    String name = createTable("a BIGINT, b BIGINT");
    importQuery(name, "(SELECT 1::BIGINT AS a, 2::BIGINT AS b)", "");

    for (String rename : List.of("a TO c", "b TO a", "c TO b")) {
      warehouse.commitSql("ALTER TABLE %s RENAME %s".formatted(name, rename));
    }

    assertThat(queryFiles(loadTable(name), "SELECT c1 || ',' || c2 FROM %s"))
        .containsExactly("1,2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "7::BIGINT AS \"ID\" |",
        "7::UINTEGER AS id |",
        "7::BIGINT AS id | , FIELD_IDS {id: 9}"
      })
  void rewritesImportedFileThatIcebergWouldMisread(String column, String options) throws Exception {
    String name = createTable("id BIGINT");
    importQuery(name, "(SELECT " + column + ")", options == null ? "" : options);

    assertThat(queryFiles(loadTable(name), "SELECT c1 FROM %s")).containsExactly("7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FLOAT | DOUBLE | 0.1 | true",
        "DECIMAL(9,2) | DECIMAL(18,2) | i | true",
        "INTEGER | BIGINT | nullif(i, 7) | true",
        "INTEGER | BIGINT | 2147483647 - i | true",
        "INTEGER | BIGINT | i - 2147483648 | true",
        "INTEGER | BIGINT | i | false",
        "SMALLINT | INTEGER | nullif(i % 9, 7) | false"
      })
  void rewritesFileWhoseNarrowerTypeWouldChangeAFilter(
      String oldType, String newType, String value, boolean isRewritten) throws Exception {
    String name = createTable("reading %s, note VARCHAR".formatted(oldType));
    warehouse.commitSql(
        "INSERT INTO %s SELECT %s, md5(i::VARCHAR) FROM range(%d) t(i)"
            .formatted(name, value, STANDALONE_ROW_COUNT));
    assertThat(planFiles(loadTable(name), Expressions.alwaysTrue()))
        .singleElement()
        .asString()
        .contains(StagingPrefix.ROOT);

    warehouse.commitSql("ALTER TABLE %s ALTER reading TYPE %s".formatted(name, newType));

    assertThat(
            queryFiles(
                loadTable(name), "SELECT typeof(c1) || count(*) FROM %s GROUP BY typeof(c1)"))
        .containsExactly((isRewritten ? newType : oldType) + STANDALONE_ROW_COUNT);
  }

  @Test
  void failsOnReplacedImportedFileAndRetriesLater() throws Exception {
    String name = createTable("id BIGINT");
    String uri = importQuery(name, "(SELECT 7::BIGINT AS id)", "");
    Catalog catalog = warehouse.openCatalog("latest");
    byte[] content = warehouse.store.getObject(uri);

    // The footer stays intact.
    byte[] changedContent = content.clone();
    changedContent[Bytes.indexOf(content, (byte) 7)] = 8;
    warehouse.store.overwriteObject(uri, changedContent);
    assertThatThrownBy(() -> catalog.loadTable(TableIdentifier.parse(name)))
        .hasMessageContaining("checksum");

    warehouse.store.overwriteObject(uri, content);
    assertThat(queryFiles(catalog.loadTable(TableIdentifier.parse(name)), "SELECT c1 FROM %s"))
        .containsExactly("7");
  }

  @Test
  void reusesExportAcrossRequestsAndNodes() throws Exception {
    String name = createTable("id BIGINT");
    warehouse.commitSql("INSERT INTO %s VALUES (1)".formatted(name));
    warehouse.storeCounter.resetCounts();

    loadTable(name);
    loadTable(name);
    warehouse
        .openCatalog(1, "latest", TestWarehouse.ADMIN_TOKEN)
        .loadTable(TableIdentifier.parse(name));

    // One data file, one manifest, the manifest list and the metadata file; one lookup per node.
    assertThat(warehouse.storeCounter.getRequestCount(RequestType.PUT, ExportPrefix.ROOT))
        .isEqualTo(4);
    assertThat(warehouse.storeCounter.getRequestCount(RequestType.GET, ExportPrefix.ROOT))
        .isEqualTo(2);
  }

  @Test
  void concurrentLoadsOnTwoNodesReturnOneSnapshot() throws Exception {
    String name = createTable("id BIGINT");
    warehouse.commitSql("INSERT INTO %s VALUES (1)".formatted(name));
    List<Catalog> catalogs =
        Stream.of(0, 1, 0, 1)
            .map(index -> warehouse.openCatalog(index, "latest", TestWarehouse.ADMIN_TOKEN))
            .toList();

    List<Table> tables =
        Futures.mapConcurrently(
            catalogs,
            catalog -> catalog.loadTable(TableIdentifier.parse(name)),
            Futures.VIRTUAL_THREADS);

    assertThat(tables.stream().map(table -> table.currentSnapshot().snapshotId()).distinct())
        .hasSize(1);
    assertThat(queryFiles(tables.getLast(), "SELECT c1 FROM %s")).containsExactly("1");
  }

  private static String createTable(String columns) throws Exception {
    String name = "fleet.t" + TABLE_COUNT.incrementAndGet();
    warehouse.commitSql("CREATE TABLE %s (%s)".formatted(name, columns));
    return name;
  }

  private static String importQuery(String table, String query, String options) throws Exception {
    Path file = directory.resolve(table + ".parquet");
    try (Statement statement = duckDb.createStatement()) {
      statement.execute("COPY %s TO '%s' (FORMAT parquet %s)".formatted(query, file, options));
    }
    String uri = TestWarehouse.IMPORT_PREFIX + file.getFileName();
    warehouse.store.overwriteObject(uri, Files.readAllBytes(file));
    warehouse.importFile(table, uri);
    return uri;
  }

  private static Table loadTable(String name) {
    return warehouse.openCatalog("latest").loadTable(TableIdentifier.parse(name));
  }

  private static List<String> planFiles(Table table, Expression filter) {
    return Streams.stream(table.newScan().filter(filter).planFiles())
        .map(task -> task.file().location())
        .toList();
  }

  /** Runs {@code sql}, in which {@code %s} stands for the live rows of all data files. */
  private static List<String> queryFiles(Table table, String sql) throws Exception {
    Path fileDirectory = Files.createTempDirectory(directory, "files");
    for (FileScanTask task : table.newScan().planFiles()) {
      Path file = downloadFile(task.file().location());
      Path target = fileDirectory.resolve(file.getFileName());
      if (task.deletes().isEmpty()) {
        Files.move(file, target);
        continue;
      }
      try (Statement statement = duckDb.createStatement()) {
        statement.execute(
            "COPY (SELECT * EXCLUDE (file_row_number) FROM read_parquet('%s', file_row_number = true) WHERE file_row_number NOT IN (SELECT pos FROM '%s' WHERE file_path = '%s')) TO '%s'"
                .formatted(
                    file,
                    downloadFile(Iterables.getOnlyElement(task.deletes()).location()),
                    task.file().location(),
                    target));
      }
    }
    List<String> values = new ArrayList<>();
    try (Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery(sql.formatted("'" + fileDirectory + "/*.parquet'"))) {
      while (result.next()) {
        values.add(result.getString(1));
      }
    }
    return values;
  }

  private static Path downloadFile(String location) throws Exception {
    return Files.write(
        Files.createTempFile(directory, "", ".parquet"), warehouse.store.getObject(location));
  }
}
