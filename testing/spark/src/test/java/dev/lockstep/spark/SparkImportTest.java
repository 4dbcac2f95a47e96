package dev.lockstep.spark;

import org.apache.iceberg.inmemory.InMemoryCatalog;
import dev.lockstep.storage.s3.S3ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.ObjectStore;
import java.io.InputStream;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.Query;
import dev.lockstep.storage.S3Credentials;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.spark.Spark3Util;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that Spark has written read the same after `lockstep import --iceberg`. */
class SparkImportTest extends SparkTestBase {
  private static final Path ROOT = Path.of("../..").toAbsolutePath();

  private static final String BUCKET = "s3://archive/";

  // copied_file_count is the last column of the output.
  private static final String NO_COPIED_FILE = "(?m)\\s0$";
  private static final String ONE_COPIED_FILE = "(?m)\\s1$";

  @BeforeAll
  static void createLake() {
    spark.conf().set("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog");
    spark.conf().set("spark.sql.catalog.lake.catalog-impl", InMemoryCatalog.class.getName());
    spark.conf().set("spark.sql.catalog.lake.warehouse", BUCKET + "lake");
    spark.sql("USE lake");
  }

  /** Version 2 writes files of position deletes, and version 3 deletion vectors. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void followsEvolutionAndDeletes(int formatVersion) throws Exception {
    String dataset = createDataset();
    String table = dataset + ".events";
    spark.sql("CREATE NAMESPACE " + dataset);
    runStatements(
        table,
        """
        CREATE TABLE %s (id INT, depot STRING, day DATE, at TIMESTAMP, fare DECIMAL(9,2), speed FLOAT,
          raw BINARY, note STRING) USING iceberg PARTITIONED BY (depot)
        TBLPROPERTIES ('format-version' = 'VERSION', 'write.delete.mode' = 'merge-on-read',
          'write.update.mode' = 'merge-on-read')"""
            .replace("VERSION", Integer.toString(formatVersion)),
        """
        INSERT INTO %s SELECT id, 'd' || id DIV 1000, date_add(DATE '2024-01-01', (id DIV 50)::INT),
          timestamp_micros(id * 86400123457), id / 7, id / 4, unhex(hex(id)), 'n' || id FROM range(3000)""",
        "ALTER TABLE %s RENAME COLUMN depot TO site",
        "ALTER TABLE %s DROP COLUMN note",
        "ALTER TABLE %s ADD COLUMN note BIGINT",
        "ALTER TABLE %s ALTER COLUMN id TYPE BIGINT",
        "ALTER TABLE %s ALTER COLUMN speed TYPE DOUBLE",
        "ALTER TABLE %s ALTER COLUMN fare TYPE DECIMAL(20,2)");
    String sql = "SELECT * FROM %s ORDER BY id".formatted(table);
    assertThat(importTable(table)).containsPattern(NO_COPIED_FILE);
    assertSameRows(readLatestVersion(), sql);

    getTable(table).updateSpec().removeField("depot").addField(Expressions.month("day")).commit();
    runStatements(
        table,
        "REFRESH TABLE %s",
        "INSERT INTO %s (id, day, note) VALUES (5000000000, DATE '2030-01-01', 7)",
        "DELETE FROM %s WHERE id BETWEEN 10 AND 20",
        "UPDATE %s SET note = id WHERE id IN (15, 25, 35)");
    assertThat(importTable(table)).containsPattern(ONE_COPIED_FILE);
    assertSameRows(readLatestVersion(), sql);
  }

  @Test
  void mapsNestedFieldsById() throws Exception {
    String dataset = createDataset();
    String table = dataset + ".events";
    spark.sql("CREATE NAMESPACE " + dataset);
    runStatements(
        table,
        """
        CREATE TABLE %s (id INT, gps STRUCT<lat: DOUBLE, lon: FLOAT, fix: INT>, codes ARRAY<STRING>,
          sensors MAP<STRING, STRUCT<reading: INT>>) USING iceberg
        TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')""",
        """
        INSERT INTO %s SELECT id, if(id = 3, NULL, named_struct('lat', id / 2, 'lon', id / 4, 'fix', id)),
          if(id = 4, array(), array('c' || id, NULL)), map('oil', named_struct('reading', id)) FROM range(0, 100, 1, 2)""",
        "ALTER TABLE %s RENAME COLUMN gps.lat TO latitude",
        "ALTER TABLE %s RENAME COLUMN sensors.value.reading TO level",
        "ALTER TABLE %s DROP COLUMN gps.fix",
        "ALTER TABLE %s ADD COLUMN gps.fix BIGINT",
        "ALTER TABLE %s ALTER COLUMN gps.lon TYPE DOUBLE",
        "DELETE FROM %s WHERE id = 70");

    assertThat(importTable(table)).containsPattern(ONE_COPIED_FILE);

    assertSameRows(
        readLatestVersion(),
        "SELECT id, gps IS NULL, gps.latitude, gps.lon, gps.fix, array_contains(codes, 'c7') IS TRUE, sensors['oil'].level FROM %s ORDER BY id"
            .formatted(table));
  }

  private static void runStatements(String table, String... templates) {
    List.of(templates).forEach(template -> spark.sql(template.formatted(table)));
  }

  private static long readLatestVersion() {
    return client.query(Query.of("SELECT 1")).version();
  }

  private static BaseTable getTable(String table) throws Exception {
    return (BaseTable) Spark3Util.loadIcebergTable(spark, table);
  }

  /** Follows the guide, and returns the output of its command. */
  private static String importTable(String table) throws Exception {
    List<String> guide = Files.readString(ROOT.resolve("docs/guides/migration.md")).replace("fleet.events", table).lines().toList();
    spark.sql(findLine(guide, "ALTER TABLE"));
    String uri = queryStrings(findLine(guide, "SELECT file"), 0).getFirst();
    uploadFiles(table, uri);
    String[] command = findLine(guide, "lockstep import").replace("METADATA_FILE_URI", uri).replace("--dir D", "--dir " + clusterDirectory).split(" ", -1);
    command[0] = ROOT.resolve("bin/lockstep").toString();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).doesNotContain("warning");
    return output;
  }

  /** The catalog keeps its files in memory, whatever their URIs. */
  private static void uploadFiles(String table, String metadataUri) throws Exception {
    List<String> uris = new ArrayList<>(List.of(metadataUri));
    uris.addAll(queryStrings("SELECT manifest_list FROM %1$s.snapshots UNION SELECT path FROM %1$s.manifests UNION SELECT file_path FROM %1$s.files".formatted(table), 0));
    try (ObjectStore store = S3ObjectStore.open(S3Config.forEndpoints(BUCKET, List.of(readStoreUrl()), readStoreCredentials()))) {
      for (String uri : uris) {
        try (InputStream input = getTable(table).io().newInputFile(uri).newStream()) {
          if (store.findSize(uri).isEmpty()) {
            store.putIfAbsent(uri.substring(BUCKET.length()), input.readAllBytes());
          }
        }
      }
    }
  }

  private static String findLine(List<String> lines, String prefix) {
    return lines.stream().filter(line -> line.startsWith(prefix)).findFirst().orElseThrow().replace(";", "");
  }
}
