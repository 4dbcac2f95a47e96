package dev.lockstep.spark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import dev.lockstep.storage.S3Credentials;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A local Spark session, and a client of the cluster that bin/test-iceberg has started. */
abstract class SparkTestBase {
  private static final AtomicInteger CATALOG_COUNT = new AtomicInteger();

  static Path clusterDirectory;
  static ClientConfig config;
  static LockstepClient client;
  static SparkSession spark;

  @BeforeAll
  static void startSpark(@TempDir Path directory) throws Exception {
    clusterDirectory =
        Path.of(requireNonNull(System.getenv("LOCKSTEP_TEST_CLUSTER"), "run bin/test-iceberg"));
    config = ClientConfig.fromClusterDirectory(clusterDirectory);
    client = LockstepClient.create(config);
    spark =
        SparkSession.builder()
            .master("local[2]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
            .config("spark.ui.enabled", false)
            .config("spark.log.level", "WARN")
            .config("spark.sql.warehouse.dir", directory.toString())
            .config("spark.sql.shuffle.partitions", 2)
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.datetime.java8API.enabled", true)
            .getOrCreate();
  }

  @AfterAll
  static void stopSpark() {
    spark.stop();
    client.close();
  }

  /** Creates a dataset with a unique name, so that tests can share a cluster. */
  static String createDataset() {
    String dataset = "d" + UUID.randomUUID().toString().replace("-", "");
    commitSql("CREATE SCHEMA " + dataset);
    return dataset;
  }

  /** Commits {@code statements} together and returns the version. */
  static long commitSql(String... statements) {
    return client
        .runTransaction(
            UUID.randomUUID().toString(),
            transaction -> Arrays.stream(statements).forEach(transaction::executeSql))
        .version();
  }

  static void useWarehouse(Object warehouse) {
    useWarehouse(warehouse, config.token());
  }

  /** Makes a new catalog for {@code warehouse} Spark's current one. Nodes take turns. */
  static void useWarehouse(Object warehouse, String token) {
    int catalogIndex = CATALOG_COUNT.incrementAndGet();
    String prefix = "spark.sql.catalog.lockstep" + catalogIndex;
    spark.conf().set(prefix, "org.apache.iceberg.spark.SparkCatalog");
    Map.of(
            "type",
            "rest",
            "uri",
            config.urls().get(catalogIndex % config.urls().size()) + "/iceberg",
            "warehouse",
            warehouse.toString(),
            "token",
            token)
        .forEach((name, value) -> spark.conf().set(prefix + "." + name, value));
    spark.sql("USE lockstep" + catalogIndex);
  }

  /** Asserts that {@code sql} has rows, and the same in Spark as in Lockstep at {@code version}. */
  static void assertSameRows(long version, String sql) {
    List<List<String>> expected =
        client.query(Query.of(sql).atVersion(version)).getRows().stream()
            .map(SparkTestBase::formatValues)
            .toList();
    List<List<String>> actual =
        spark.sql(sql).collectAsList().stream()
            .map(row -> formatValues(Arrays.asList(getValues(row))))
            .toList();
    assertThat(actual).as("version %d: %s", version, sql).isNotEmpty().isEqualTo(expected);
  }

  static Object[] getValues(Row row) {
    return IntStream.range(0, row.size()).mapToObj(row::get).toArray();
  }

  static List<String> queryStrings(String sql, int columnIndex) {
    return spark.sql(sql).collectAsList().stream().map(row -> row.getString(columnIndex)).toList();
  }

  static List<String> listDataFiles(String table) {
    return queryStrings("SELECT file_path FROM %s.files".formatted(table), 0);
  }

  static S3Credentials readStoreCredentials() throws Exception {
    JsonNode credentials =
        new ObjectMapper()
            .readTree(clusterDirectory.resolve("cluster.json").toFile())
            .required("store_credentials");
    return new S3Credentials(
        credentials.required("access_key_id").asText(),
        credentials.required("secret_access_key").asText());
  }

  static URI readStoreUrl() throws Exception {
    JsonNode cluster =
        new ObjectMapper().readTree(clusterDirectory.resolve("cluster.json").toFile());
    return cluster
        .required("processes")
        .valueStream()
        .filter(process -> process.path("role").asText().equals("store"))
        .map(process -> URI.create(process.required("url").asText()))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> formatValues(List<Object> values) {
    return values.stream()
        .map(
            value ->
                value instanceof byte[] bytes
                    ? HexFormat.of().formatHex(bytes)
                    : String.valueOf(value))
        .toList();
  }
}
