package dev.lockstep.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.Query;
import dev.lockstep.storage.S3Credentials;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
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
  private static final String LAUNCHER = Path.of("../../bin/lockstep").toAbsolutePath().toString();

  @BeforeAll
  static void createLake() throws Exception {
    S3Credentials credentials = readStoreCredentials();
    spark.conf().set("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog");
    Map.of(
            "catalog-impl", "org.apache.iceberg.inmemory.InMemoryCatalog",
            "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
            "warehouse", "s3://archive/lake",
            "s3.endpoint", readStoreUrl().toString(),
            "s3.path-style-access", "true",
            "s3.access-key-id", credentials.accessKeyId(),
            "s3.secret-access-key", credentials.secretAccessKey(),
            "client.region", "us-east-1")
        .forEach((name, value) -> spark.conf().set("spark.sql.catalog.lake." + name, value));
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
    assertThat(importTable(table)).containsPattern("copied_file_count\\W+0");
    assertSameRows(readLatestVersion(), sql);

    getTable(table).updateSpec().removeField("depot").addField(Expressions.month("day")).commit();
    runStatements(
        table,
        "REFRESH TABLE %s",
        "INSERT INTO %s (id, day, note) VALUES (5000000000, DATE '2030-01-01', 7)",
        "DELETE FROM %s WHERE id BETWEEN 10 AND 20",
        "UPDATE %s SET note = id WHERE id IN (15, 25, 35)");
    assertThat(importTable(table)).containsPattern("copied_file_count\\W+1");
    assertSameRows(readLatestVersion(), sql);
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

  /** Returns the output of the command. */
  private static String importTable(String table) throws Exception {
    String uri = getTable(table).operations().refresh().metadataFileLocation();
    List<String> command = new ArrayList<>(List.of(LAUNCHER, "import", table, "--create"));
    command.addAll(List.of("--iceberg", uri, "--dir", clusterDirectory.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
