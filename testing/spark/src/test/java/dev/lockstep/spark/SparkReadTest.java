package dev.lockstep.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Ints;
import dev.lockstep.client.Query;
import dev.lockstep.common.Futures;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares Spark's results through the Iceberg catalog with Lockstep's at the same version. */
final class SparkReadTest extends SparkTestBase {
  private static final int JOIN_COUNT = 10;
  private static final int BASE_EVENT_COUNT = 200_000;

  @Test
  void appliesDeleteFilesToLargeFiles() {
    String table = createDataset() + ".events";
    commitSql("CREATE TABLE %s (id BIGINT, note VARCHAR)".formatted(table));
    commitSql(
        "INSERT INTO %s SELECT i, md5(i::VARCHAR) FROM range(%d) t(i)"
            .formatted(table, BASE_EVENT_COUNT));
    long version = commitSql("DELETE FROM %s WHERE id %% 1000 = 7".formatted(table));
    useWarehouse(version);

    assertThat(
            queryStrings(
                "SELECT string(sum(record_count)) FROM %s.delete_files".formatted(table), 0))
        .containsExactly("200");
    assertSameRows(version, "SELECT count(*) FROM " + table);
    assertSameRows(version, "SELECT sum(id), max(note) FROM %s WHERE id > 150000".formatted(table));
  }

  @Test
  void readsNewCommitsThroughALiveWarehouse() {
    String table = createDataset() + ".events";
    commitSql("CREATE TABLE %s AS SELECT 1 AS id".formatted(table));
    useWarehouse("live");
    var loadedRows = spark.table(table);

    long version = commitSql("INSERT INTO %s VALUES (2)".formatted(table));

    // The files of a table that was loaded earlier are still signed.
    assertThat(loadedRows.collectAsList()).isNotEmpty();
    spark.sql("REFRESH TABLE " + table);
    assertSameRows(version, "SELECT id FROM %s ORDER BY id".formatted(table));
  }

  @Test
  void joinsRollupsToEventsDuringIngest() {
    String dataset = createDataset();
    AtomicLong ingestVersion = new AtomicLong();
    commitSql(
        "CREATE TABLE %s.events (id BIGINT, vehicle INTEGER, meters BIGINT, note VARCHAR)"
            .formatted(dataset),
        "CREATE TABLE %s.rollups (vehicle INTEGER PRIMARY KEY, meters BIGINT)".formatted(dataset));
    commitSql(
        "INSERT INTO %s.events SELECT i, i %% 20, i %% 97, md5(i::VARCHAR) FROM range(%d) t(i)"
            .formatted(dataset, BASE_EVENT_COUNT),
        "INSERT INTO %1$s.rollups SELECT vehicle, sum(meters) FROM %1$s.events GROUP BY 1"
            .formatted(dataset));
    ingestVersion.set(commitBatch(dataset, 0));
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> ingest =
        CompletableFuture.runAsync(
            () -> {
              for (int batchIndex = 1; !isStopped.get(); batchIndex++) {
                ingestVersion.set(commitBatch(dataset, batchIndex));
              }
            },
            Futures.VIRTUAL_THREADS);

    String join =
        """
        SELECT r.vehicle, r.meters, sum(e.meters) AS event_meters, count(*), sum(e.id), max(e.note)
        FROM %1$s.rollups r JOIN %1$s.events e ON e.vehicle = r.vehicle
        GROUP BY 1, 2 ORDER BY 1"""
            .formatted(dataset);
    Set<Long> versions = new HashSet<>();
    try {
      for (int joinIndex = 0; joinIndex < JOIN_COUNT; joinIndex++) {
        // At the version of an ingest commit, compaction cannot have applied its upserts and
        // deletes.
        useWarehouse(joinIndex % 2 == 0 ? ingestVersion.get() : "latest");
        long version =
            Long.parseLong(
                queryStrings(
                        "SHOW TBLPROPERTIES %s.events ('lockstep.version')".formatted(dataset), 1)
                    .getFirst());
        assertSameRows(version, join);
        assertThat(spark.sql(join).where("meters <> event_meters").count()).isZero();
        versions.add(version);
      }
    } finally {
      isStopped.set(true);
      Futures.await(ingest);
    }
    assertThat(versions).hasSizeGreaterThan(JOIN_COUNT / 2);
  }

  /** Appends events, deletes some of the previous batch, and upserts and deletes rollups. */
  private static long commitBatch(String dataset, int batchIndex) {
    long firstId = BASE_EVENT_COUNT + batchIndex * 100L;
    return commitSql(
        "INSERT INTO %s.events SELECT i, i %% 20, i %% 97, 'new' FROM range(%d, %d) t(i)"
            .formatted(dataset, firstId, firstId + 100),
        "DELETE FROM %s.events WHERE id BETWEEN %d AND %d"
            .formatted(dataset, firstId - 7, firstId + 2),
        "INSERT OR REPLACE INTO %1$s.rollups SELECT vehicle, sum(meters) FROM %1$s.events GROUP BY 1"
            .formatted(dataset),
        "DELETE FROM %s.rollups WHERE vehicle = %d".formatted(dataset, batchIndex % 20));
  }

  @ParameterizedTest
  @CsvSource({"100, /exports/", "80000, /data/"})
  void readsColumnTypesBeforeAndAfterSchemaChanges(int rowCount, String expectedDirectory) {
    String table = createDataset() + ".readings";
    commitSql(
        """
        CREATE TABLE %s (id BIGINT NOT NULL, a BOOLEAN, b SMALLINT, c INTEGER, d FLOAT, e DOUBLE,
          f DECIMAL(9,2), g DECIMAL(18,3), h DECIMAL(20,4), k VARCHAR, l BLOB, n JSON, o DATE,
          p TIMESTAMP, q TIMESTAMPTZ)"""
            .formatted(table));
    long version =
        commitSql(
            """
            INSERT INTO %s SELECT i, i %% 2 = 0, i %% 100 - 50, i - 50, i / 4, i / 8, i %% 99 - 50.25, i %% 99 - 50.125,
              i - 50.0625, md5(i::VARCHAR), unhex(md5(i::VARCHAR)), '[' || i || ']',
              DATE '1969-12-01' + i::INTEGER, TIMESTAMP '1969-12-31 23:59:59.000001' + to_seconds(i),
              TIMESTAMPTZ '2027-01-07 12:00:00.000001+00' + to_seconds(i)
            FROM range(%d) t(i)"""
                .formatted(table, rowCount),
            "INSERT INTO %s (id) VALUES (-1)".formatted(table));
    List<String> queries =
        List.of(
            "SELECT * FROM %s WHERE id < 200 ORDER BY id",
            "SELECT id FROM %s WHERE c < -45 AND f < -45.5 AND g < 0 AND h < 0 AND d < 1 ORDER BY id",
            "SELECT id FROM %s WHERE o < DATE '1969-12-03' OR b IS NULL OR k = md5('7') ORDER BY id",
            "SELECT id FROM %s WHERE n = '[9]'",
            "SELECT count(*), count(c), min(c), max(f), min(o), max(q) FROM %s");
    useWarehouse(version);
    assertThat(listDataFiles(table)).anyMatch(file -> file.contains(expectedDirectory));
    queries.forEach(query -> assertSameRows(version, query.formatted(table)));

    long alteredVersion =
        commitSql(
            Stream.of(
                    "ALTER b TYPE BIGINT",
                    "ALTER c TYPE BIGINT",
                    "ALTER d TYPE DOUBLE",
                    "ALTER f TYPE DECIMAL(18,2)",
                    "ALTER g TYPE DECIMAL(30,3)",
                    "RENAME e TO renamed",
                    "DROP a",
                    "ADD a VARCHAR")
                .map(action -> "ALTER TABLE " + table + " " + action)
                .toArray(String[]::new));
    useWarehouse(alteredVersion);
    queries.forEach(query -> assertSameRows(alteredVersion, query.formatted(table)));
    assertSameRows(alteredVersion, "SELECT count(*) FROM %s WHERE a IS NULL".formatted(table));
  }

  /** Iceberg skips row groups by Parquet statistics, whose order differs from SQL's for these. */
  @ParameterizedTest
  @ValueSource(ints = {100, 80_000})
  void filtersUuidsAndNan(int rowCount) {
    String table = createDataset() + ".readings";
    commitSql(
        "CREATE TABLE %s (id BIGINT, device UUID, speed DOUBLE, note VARCHAR)".formatted(table));
    List<Double> speeds = List.of(1.0, Double.NaN, -0.0, 2.0);
    List<Object[]> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                id ->
                    new Object[] {
                      (long) id,
                      createUuid(id),
                      speeds.get(id % speeds.size()),
                      createUuid(-id).toString()
                    })
            .toList();
    long version =
        client
            .runTransaction(
                table,
                transaction ->
                    transaction.append(
                        table, MemoryRows.of(List.of("id", "device", "speed", "note"), rows)))
            .version();
    useWarehouse(version);

    SoftAssertions.assertSoftly(
        softly ->
            Stream.concat(
                    Stream.of(
                        "speed > 5",
                        "speed = 0",
                        "speed = 'NaN'::DOUBLE",
                        "speed <> 1",
                        "device > '80000000-0000-0000-0000-000000000000'"),
                    IntStream.range(0, 4).mapToObj(id -> "device = '%s'".formatted(createUuid(id))))
                .forEach(
                    condition ->
                        softly.check(
                            () ->
                                assertSameRows(
                                    version,
                                    "SELECT count(*) FROM %s WHERE %s"
                                        .formatted(table, condition)))));
  }

  @ParameterizedTest
  @CsvSource({
    "100, '-0.0', /exports/",
    "80000, '-0.0', /exports/",
    "80000, '0.0', /data/",
  })
  void filtersFindNegativeZero(int rowCount, String zero, String expectedDirectory) {
    String table = createDataset() + ".readings";
    commitSql("CREATE TABLE %s (narrow FLOAT, wide DOUBLE, note VARCHAR)".formatted(table));
    long version =
        commitSql(
            """
            INSERT INTO %s SELECT x::FLOAT, x::DOUBLE, md5(i::VARCHAR)
            FROM (SELECT i, ['%s', '-1', '-2'][i %% 3 + 1] AS x FROM range(%d) t(i))"""
                .formatted(table, zero, rowCount));
    useWarehouse(version);

    for (String column : List.of("narrow", "wide")) {
      for (String condition : List.of("= 0", ">= 0", "IN (0, 7)", "<> 0", "< 0", "<= 0")) {
        assertSameRows(
            version, "SELECT count(*) FROM %s WHERE %s %s".formatted(table, column, condition));
      }
    }
    assertThat(queryStrings("SELECT string(max(wide)) FROM " + table, 0)).containsExactly(zero);
    assertThat(listDataFiles(table)).singleElement().asString().contains(expectedDirectory);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/iceberg-float-filters.md",
      withExceptions = AssertionError.class)
  void negativeZeroLiteralFindsZero() {
    String table = createDataset() + ".readings";
    commitSql("CREATE TABLE %s (x DOUBLE)".formatted(table));
    useWarehouse(
        commitSql("INSERT INTO %s SELECT i %% 3 - 1 FROM range(9000) t(i)".formatted(table)));

    assertThat(spark.table(table).where("x = -0.0D").count()).isEqualTo(3000);
  }

  /** Shows the Iceberg behavior that exports avoid, on a table that Lockstep never touches. */
  @Test
  void plainIcebergMissesNegativeZeroInDictionary(@TempDir Path directory) {
    spark.conf().set("spark.sql.catalog.plain", "org.apache.iceberg.spark.SparkCatalog");
    spark.conf().set("spark.sql.catalog.plain.type", "hadoop");
    spark.conf().set("spark.sql.catalog.plain.warehouse", directory.toString());
    spark.sql(
        """
        CREATE TABLE plain.d.readings USING iceberg AS
        SELECT double(array('-1', '-0.0', '1', '2')[id % 4]) AS x FROM range(0, 100, 1, 1)""");

    assertThat(spark.table("plain.d.readings").where("abs(x) = 0").count()).isEqualTo(25);
    assertThat(spark.table("plain.d.readings").where("x = 0").count()).isZero();
  }

  private static UUID createUuid(int seed) {
    return UUID.nameUUIDFromBytes(Ints.toByteArray(seed));
  }

  @Test
  void readsCopyOfImportedFile(@TempDir Path directory) throws Exception {
    String table = createDataset() + ".archive";
    commitSql("CREATE TABLE %s (added DATE, note VARCHAR, id BIGINT)".formatted(table));
    long version = importRows(table, directory, "id", "'row ' || id AS note");

    useWarehouse(version);

    assertThat(listDataFiles(table)).singleElement().asString().contains("/exports/imports/");
    assertSameRows(
        version, "SELECT * FROM %s WHERE id > 3 AND added IS NULL ORDER BY id".formatted(table));
  }

  @Test
  void findsNanOfImportedFileInRange(@TempDir Path directory) throws Exception {
    String table = createDataset() + ".archive";
    commitSql("CREATE TABLE %s (speed DOUBLE)".formatted(table));

    useWarehouse(importRows(table, directory, "if(id = 5, double('NaN'), id) AS speed"));

    assertThat(spark.sql("SELECT * FROM %s WHERE speed > 100".formatted(table)).collectAsList())
        .hasSize(1);
  }

  private long importRows(String table, Path directory, String... expressions) throws Exception {
    spark
        .range(10)
        .selectExpr(expressions)
        .coalesce(1)
        .write()
        .mode("overwrite")
        .parquet(directory.toString());
    try (Stream<Path> files = Files.list(directory);
        ObjectStore archive =
            S3ObjectStore.open(
                S3Config.forEndpoints(
                    "s3://archive/", List.of(readStoreUrl()), readStoreCredentials()))) {
      archive.putFileIfAbsent(
          table,
          files.filter(file -> file.toString().endsWith(".parquet")).findFirst().orElseThrow());
    }
    String uri = "s3://archive/" + table;
    return client
        .runTransaction(uri, transaction -> transaction.importFiles(table, List.of(uri)))
        .version();
  }

  @Test
  void tokenReadsOnlyItsDataset() throws Exception {
    String readable = createDataset();
    String other = createDataset();
    long version =
        commitSql(
            "CREATE TABLE %s.t (id BIGINT)".formatted(readable),
            "CREATE TABLE %s.t (id BIGINT)".formatted(other));

    useWarehouse(version, createReadToken(readable));

    assertThat(queryStrings("SHOW NAMESPACES", 0)).containsExactly(readable);
    assertSameRows(version, "SELECT count(*) FROM %s.t".formatted(readable));
    for (String sql :
        List.of("SHOW TABLES IN %s", "SELECT * FROM %s.t", "SELECT * FROM %s.t.files")) {
      assertThatThrownBy(() -> spark.sql(sql.formatted(other)).collectAsList())
          .hasMessageContaining("lacks the right to read dataset");
    }
  }

  @Test
  void writesThroughTheCatalogFailAndChangeNothing() {
    String table = createDataset() + ".events";
    commitSql("CREATE TABLE %s (id BIGINT, note VARCHAR)".formatted(table));
    long version =
        commitSql(
            "INSERT INTO %s SELECT i, md5(i::VARCHAR) FROM range(80000) t(i)".formatted(table));
    useWarehouse(version);

    for (String sql : List.of("INSERT INTO %s VALUES (1, 'x')", "DELETE FROM %s")) {
      assertThatThrownBy(() -> spark.sql(sql.formatted(table)))
          .hasStackTraceContaining("the Iceberg catalog is read-only");
    }
    for (String sql : List.of("DROP TABLE %s", "CREATE TABLE %s2 (id INT)")) {
      assertThatThrownBy(() -> spark.sql(sql.formatted(table)))
          .hasStackTraceContaining("Server does not support endpoint");
    }
    assertThatThrownBy(() -> spark.sql("DROP TABLE %s PURGE".formatted(table)))
        .hasMessageContaining("GC is disabled");

    useWarehouse(version);
    assertSameRows(version, "SELECT count(DISTINCT note) FROM " + table);
    assertThat(client.query(Query.of("SELECT count(*) FROM " + table)).getRows())
        .containsExactly(List.of(80_000L));
  }

  private static String createReadToken(String dataset) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(config.urls().getFirst().resolve("/v1/tokens"))
            .header("Authorization", "Bearer " + config.token())
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"name\": \"spark\", \"read\": [\"%s\"]}".formatted(dataset)))
            .build();
    try (HttpClient httpClient =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      String body = httpClient.send(request, HttpResponse.BodyHandlers.ofString()).body();
      return new ObjectMapper().readTree(body).required("token").asText();
    }
  }
}
