package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the objects that {@link StoredWarehouseTest} opens. Run it once for each new format
 * version, with {@code -Dtest=StoredWarehouseWriter -Dlockstep.outputDirectory=DIR}. Never replace
 * the objects of a released version. The secrets of its tokens go to {@code DIR.tokens.json}.
 */
@EnabledIfSystemProperty(named = StoredWarehouseWriter.OUTPUT_PROPERTY, matches = ".+")
final class StoredWarehouseWriter {
  static final String OUTPUT_PROPERTY = "lockstep.outputDirectory";

  private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULTS.withProcessCounts(1, 1, 1);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private Path directory;

  @Test
  void writeWarehouse() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, OPTIONS.withRetention(Duration.ofSeconds(20)));
    try (ObjectStore store =
        S3ObjectStore.open(
            new NodeConfigFile(ConfigValues.of(cluster.getNodeConfig())).createStoreConfig())) {
      writeCompactedRows();
      writeAggregatedRows();
      while (!hasOnlyMaintainedObjects(store)) {
        Thread.sleep(POLL_INTERVAL);
      }
      cluster.stopAll();
      LocalCluster.start(
          directory,
          cluster
              .getSettings()
              .options()
              .withRetention(Duration.ofHours(1))
              .withNodeOptions(Map.of("duties", "query,ingest,sequencer")));
      writePendingChanges();
      writeBacklog();
      String outputDirectory = Objects.requireNonNull(System.getProperty(OUTPUT_PROPERTY));
      writeTokens(Path.of(outputDirectory + ".tokens.json"));
      cluster.stopProcess("node-0");
      copyObjects(store, Path.of(outputDirectory));
    } finally {
      cluster.stopAll();
    }
  }

  private void writeCompactedRows() {
    commitSql(
        "schema",
        """
        CREATE SCHEMA fleet;
        CREATE TABLE fleet.events (id INTEGER NOT NULL, km DOUBLE, obsolete VARCHAR);
        CREATE TABLE fleet.vehicles (id BIGINT PRIMARY KEY, depot VARCHAR);
        CREATE TABLE fleet.dropped (id BIGINT)
        """);
    for (int id = 1; id <= 20; id++) {
      commitSql(
          "batch-" + id,
          """
          INSERT INTO fleet.events VALUES (%d, %d.5, 'x');
          INSERT OR REPLACE INTO fleet.vehicles VALUES (%d, 'depot %d')
          """
              .formatted(id, id, id % 5, id));
    }
  }

  private void writeAggregatedRows() {
    commitSql(
        "billing",
        """
        CREATE SCHEMA billing;
        CREATE TABLE billing.trips (tenant BIGINT NOT NULL, meters BIGINT);
        CREATE MATERIALIZED VIEW billing.totals AS
          SELECT tenant, count(*) AS trip_count, sum(meters) AS meters
          FROM billing.trips GROUP BY ALL;
        CREATE POLICY own_trips ON billing.trips USING (tenant = lockstep_claim('tenant'))
        """);
    for (int index = 0; index < 2; index++) {
      commitSql(
          "trips-" + index, "INSERT INTO billing.trips SELECT range % 2, 10 FROM range(50000)");
    }
  }

  /** Leaves uncompacted entries in several leaves of the file index, and in the manifest. */
  private void writeBacklog() {
    for (int meters = 1; meters <= 40; meters++) {
      commitSql("backlog-" + meters, "INSERT INTO billing.trips VALUES (2, %d)".formatted(meters));
    }
  }

  private void writeTokens(Path outputFile) throws IOException {
    ObjectNode secretsByName = MAPPER.createObjectNode();
    for (String name : List.of("tenant", "revoked")) {
      JsonNode token =
          MAPPER.readTree(
              runSuccessfully(
                  "token", "create", name, "--claim=tenant=1", "--read=billing", "--format=json"));
      secretsByName.set(name, token.required("token"));
      if (name.equals("revoked")) {
        runSuccessfully("token", "revoke", token.required("id").asText());
      }
    }
    Files.writeString(outputFile, secretsByName.toPrettyString() + "\n");
  }

  /** Returns whether a checkpoint exists, and compacted files have replaced all data packs. */
  private static boolean hasOnlyMaintainedObjects(ObjectStore store) {
    return store.streamObjects("metadata/").anyMatch(object -> object.key().endsWith(".checkpoint"))
        && store.streamObjects("data/").findAny().isPresent()
        && store.streamObjects("data/").noneMatch(object -> object.key().endsWith(".pack"));
  }

  private void writePendingChanges() {
    long baseVersion = Long.parseLong(commitSql("tagged", "INSERT INTO fleet.dropped VALUES (1)"));
    runSuccessfully("tag", "create", "before-changes");
    commitSql(
        "alter",
        """
        ALTER TABLE fleet.events ALTER COLUMN id TYPE BIGINT;
        ALTER TABLE fleet.events RENAME COLUMN km TO distance_km;
        ALTER TABLE fleet.events DROP COLUMN obsolete;
        ALTER TABLE fleet.events ADD COLUMN note VARCHAR;
        INSERT INTO fleet.events VALUES (5000000000, 0.25, 'wide');
        DROP TABLE fleet.dropped;
        CREATE VIEW fleet.noted AS SELECT id FROM events WHERE note IS NOT NULL
        """);
    commitSql(
        "changes",
        """
        DELETE FROM fleet.events WHERE id BETWEEN 3 AND 18;
        UPDATE fleet.events SET note = 'updated' WHERE id = 19;
        INSERT OR REPLACE INTO fleet.vehicles VALUES (1, 'North'), (7, NULL);
        DELETE FROM fleet.vehicles WHERE depot = 'depot 17';
        DELETE FROM fleet.vehicles WHERE id IN (SELECT 3)
        """);
    CommandResult refused =
        runCommand(
            "sql",
            "--dir=" + directory,
            "--key=refused",
            "--base-version=" + baseVersion,
            "UPDATE fleet.vehicles SET depot = 'South' WHERE id = 1");
    assertThat(refused.output()).contains("CONFLICT");
    commitSql(
        "types",
        """
        CREATE TABLE fleet.types (b BOOLEAN, i16 SMALLINT, i32 INTEGER, i64 BIGINT, f32 FLOAT,
          f64 DOUBLE, d9 DECIMAL(9,2), d38 DECIMAL(38,4), string VARCHAR, bytes BLOB, id UUID,
          document JSON, day DATE, local_time TIMESTAMP, instant TIMESTAMPTZ);
        INSERT INTO fleet.types VALUES (true, -32768, 2147483647, -9223372036854775807, 1.5, 'NaN',
          -1234567.89, 1234567890123456789012345678901234.5678, 'Zürich', unhex('00ff'),
          '123e4567-e89b-12d3-a456-426614174000', '[1]', '1969-12-31', '2027-01-07 12:30:00.123456',
          '2027-01-07 12:30:00+02');
        INSERT INTO fleet.types (b) VALUES (NULL)
        """);
    // A file above 1 MiB has block checksums.
    commitSql(
        "large",
        "CREATE TABLE fleet.large AS SELECT md5(range::VARCHAR)::UUID AS id FROM range(67000)");
  }

  /** Returns the version of the commit. */
  private String commitSql(String key, String sql) {
    String csv = runSuccessfully("sql", "--format=csv", "--key=" + key, sql);
    return csv.lines().toList().getLast().split(",", -1)[0];
  }

  private String runSuccessfully(Object... arguments) {
    return CommandResult.runSuccessfully(directory, arguments);
  }

  private static void copyObjects(ObjectStore store, Path outputDirectory) throws Exception {
    for (ObjectSummary object : store.streamObjects("").toList()) {
      Path file = outputDirectory.resolve(object.key());
      Files.createDirectories(file.getParent());
      Files.write(file, store.getObject(object.key()));
    }
  }
}
