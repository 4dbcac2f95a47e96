package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Loads one backlog with one task of each sink in turn. Run {@code bin/compare-sinks}. */
class SinkComparisonBenchmark extends KafkaTestBase {
  private static final int RECORD_COUNT = Integer.getInteger("kafka.records", 4_000_000);
  private static final int ROUND_COUNT = Integer.getInteger("kafka.rounds", 3);
  private static final List<String> MODES = splitProperty("kafka.modes", "insert,upsert");
  private static final List<String> SINKS =
      splitProperty("kafka.sinks", "LOCKSTEP,DEBEZIUM_POSTGRESQL,DEBEZIUM,DEBEZIUM_TUNED");

  /** The tables of another dataset, which enlarge the catalog. */
  private static final int OTHER_TABLE_COUNT = Integer.getInteger("kafka.tables", 0);

  /** Whether tables are created in the sink's dataset, one after another, while it loads. */
  private static final boolean RUNS_DDL = Boolean.getBoolean("kafka.ddl");

  private static final Duration WARM_UP = Duration.ofSeconds(5);
  private static final Duration WINDOW = Duration.ofSeconds(10);
  private static final int KEY_COUNT = 100_000;
  private static final String TOPIC = "telemetry";
  private static final String SCHEMA =
      """
      {"type":"struct","fields":[{"field":"vehicle_id","type":"int64"},{"field":"sequence","type":"int64"},\
      {"field":"event_time","type":"int64","name":"org.apache.kafka.connect.data.Timestamp"},\
      {"field":"distance_m","type":"int64"},{"field":"lat","type":"double"},{"field":"lon","type":"double"},\
      {"field":"depot","type":"string"}]}""";

  private enum Sink {
    LOCKSTEP,
    /** Into PostgreSQL, with batches of 5,000 rows that the driver rewrites. */
    DEBEZIUM_POSTGRESQL,
    /** Into Lockstep, with default settings. */
    DEBEZIUM,
    /** Into Lockstep, with batches of 5,000 rows. */
    DEBEZIUM_TUNED
  }

  @Override
  String getStoreProfile() {
    return System.getProperty("kafka.profile", "s3");
  }

  @Override
  void installPlugins(Path pluginDirectory) throws IOException {
    Files.createSymbolicLink(
        pluginDirectory.resolve("debezium"), Path.of(System.getProperty("debezium.directory")));
  }

  @Test
  @Timeout(value = 60, unit = TimeUnit.MINUTES)
  void compareSinks() throws Exception {
    var _ =
        cluster.createDataset(
            IntStream.range(0, OTHER_TABLE_COUNT)
                .mapToObj(index -> "t" + index + " (id BIGINT PRIMARY KEY, name VARCHAR)")
                .toArray(String[]::new));
    sendBacklog();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String mode : MODES) {
        for (String sink : SINKS) {
          IO.println(
              "round=%d, mode=%s, sink=%s: %.0f records/s"
                  .formatted(round, mode, sink, measureRate(Sink.valueOf(sink), mode)));
        }
      }
    }
  }

  private double measureRate(Sink sink, String mode) throws Exception {
    boolean isKeyed = mode.equals("upsert");
    TestCluster.Dataset dataset = cluster.createDataset();
    try (Connection connection =
            DriverManager.getConnection(getJdbcUrl(sink), "lockstep", cluster.file.token());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE SCHEMA IF NOT EXISTS " + dataset.name);
      statement.execute(
          "CREATE TABLE %s.events (vehicle_id bigint %s, sequence bigint, event_time timestamp, distance_m bigint, lat float8, lon float8, depot text)"
              .formatted(dataset.name, isKeyed ? "PRIMARY KEY" : ""));
      kafka.createConnector(createConfig(sink, mode, dataset));
      TestCluster.waitUntil(
          "the first rows arrive", () -> readVerifiedCount(statement, dataset, isKeyed) > 0);
      runFor(WARM_UP, dataset);
      long startNanos = System.nanoTime();
      long startCount = readVerifiedCount(statement, dataset, isKeyed);
      runFor(WINDOW, dataset);
      long elapsedNanos = System.nanoTime() - startNanos;
      long endCount = readVerifiedCount(statement, dataset, isKeyed);
      assertThat(endCount).as("loaded part of kafka.records").isLessThan(RECORD_COUNT);
      var _ = kafka.sendRequest(0, "DELETE", "/connectors/" + dataset.name, "");
      return (endCount - startCount) * 1e9 / elapsedNanos;
    }
  }

  private static void runFor(Duration duration, TestCluster.Dataset dataset)
      throws InterruptedException {
    if (!RUNS_DDL) {
      Thread.sleep(duration);
      return;
    }
    long startNanos = System.nanoTime();
    int tableCount = 0;
    while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, duration)) {
      dataset.executeSql("CREATE TABLE ds.t%x_%d (id BIGINT)".formatted(startNanos, tableCount++));
    }
    IO.println("created %d tables in %s".formatted(tableCount, duration));
  }

  /** Returns the number of loaded records. The table must hold exactly the last of each key. */
  private long readVerifiedCount(Statement statement, TestCluster.Dataset dataset, boolean isKeyed)
      throws SQLException, InterruptedException {
    try (ResultSet result =
        statement.executeQuery(
            "SELECT max(sequence) + 1, count(*), sum(sequence) FROM %s.events"
                .formatted(dataset.name))) {
      assertThat(result.next()).isTrue();
      long recordCount = result.getLong(1);
      long rowCount = isKeyed ? Math.min(recordCount, KEY_COUNT) : recordCount;
      assertThat(result.getLong(2)).isEqualTo(rowCount);
      assertThat(result.getLong(3)).isEqualTo(rowCount * (2 * recordCount - rowCount - 1) / 2);
      assertThat(kafka.listTasks(0, dataset.name).toString()).doesNotContain("FAILED");
      return recordCount;
    }
  }

  private String getJdbcUrl(Sink sink) {
    return sink == Sink.DEBEZIUM_POSTGRESQL
        ? System.getProperty("postgresql.url") + "?reWriteBatchedInserts=true"
        : "jdbc:postgresql://127.0.0.1:%d/lockstep"
            .formatted(cluster.file.getProcesses(Role.NODE).getFirst().pgPort());
  }

  private Map<String, String> createConfig(Sink sink, String mode, TestCluster.Dataset dataset) {
    Map<String, String> config = new HashMap<>();
    if (sink == Sink.LOCKSTEP) {
      config.putAll(dataset.createConnectorConfig("lockstep.tables=" + TOPIC + "=events"));
    } else {
      config.put("name", dataset.name);
      config.put("connector.class", "io.debezium.connector.jdbc.JdbcSinkConnector");
      config.put("connection.url", getJdbcUrl(sink));
      config.put("connection.username", "lockstep");
      config.put("connection.password", cluster.file.token());
      config.put("collection.name.format", dataset.name + ".events");
      config.put("insert.mode", mode);
      if (mode.equals("upsert")) {
        config.put("primary.key.mode", "record_value");
        config.put("primary.key.fields", "vehicle_id");
      }
      if (sink != Sink.DEBEZIUM) {
        config.put("batch.size", "5000");
        config.put("consumer.override.max.poll.records", "5000");
      }
    }
    config.put("topics", TOPIC);
    config.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    return config;
  }

  private void sendBacklog() throws Exception {
    kafka.createTopic(TOPIC, 1);
    Random random = new Random(1);
    try (var producer =
        kafka.createProducer(Map.of("batch.size", 256 << 10, "compression.type", "lz4"))) {
      for (long sequence = 0; sequence < RECORD_COUNT; sequence++) {
        // The factor is coprime to KEY_COUNT, so each KEY_COUNT records have every key once.
        String payload =
            ("{\"vehicle_id\":" + sequence * 7_919 % KEY_COUNT + ",\"sequence\":" + sequence)
                + (",\"event_time\":" + (1_800_000_000_000L + sequence))
                + (",\"distance_m\":" + random.nextInt(1_000))
                + (",\"lat\":48." + random.nextInt(1_000_000))
                + (",\"lon\":11." + random.nextInt(1_000_000))
                + (",\"depot\":\"depot-" + random.nextInt(50) + "\"}");
        var _ =
            producer.send(
                new ProducerRecord<>(
                    TOPIC, "{\"schema\":" + SCHEMA + ",\"payload\":" + payload + "}"));
      }
    }
  }

  private static List<String> splitProperty(String name, String defaultValue) {
    return Splitter.on(',').splitToList(System.getProperty(name, defaultValue));
  }
}
