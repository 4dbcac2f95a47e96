package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static dev.lockstep.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses every disk of a cluster, and restores its backups from another cluster's store. */
final class BackupRestoreTest {
  private static final String LOCATION = "s3://backups/fleet";
  private static final String SUM = "SELECT sum(id) AS total FROM fleet.events";

  @TempDir private Path directory;
  private final List<Path> clusterDirectories = new ArrayList<>();

  @AfterEach
  void stopClusters() throws Exception {
    for (Path clusterDirectory : clusterDirectories) {
      LocalCluster.open(clusterDirectory).stopAll();
    }
  }

  @Test
  void restoresRowsImportsTagsOutcomesPositionsAndDisabledTokens() throws Exception {
    Path source = directory.resolve("source");
    Path target = directory.resolve("target");
    Map<String, String> targetConfig =
        startCluster(target, 0, Map.of("import-prefixes", "s3://archive/")).getNodeConfig();
    LocalCluster original =
        startCluster(
            source,
            1,
            Map.of(
                "import-prefixes", "s3://archive/",
                "backup-prefixes", "s3://backups/",
                "backup-endpoints", targetConfig.get("store-endpoints"),
                "backup-access-key-id", targetConfig.get("store-access-key-id"),
                "backup-secret-access-key", targetConfig.get("store-secret-access-key")));
    uploadArchive(original.getNodeConfig());
    runSuccessfully(
        source, "sql", "CREATE SCHEMA fleet; CREATE TABLE fleet.events (id BIGINT, noise BIGINT)");
    Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n5\n");
    Object[] commit = {
      "commit",
      "--key",
      "batch-1",
      "--append",
      "fleet.events",
      rows,
      "--advance",
      "fleet",
      "topic/0",
      "none",
      "7"
    };
    runSuccessfully(source, commit);
    runSuccessfully(source, "tag", "create", "first");
    runSuccessfully(source, "token", "create", "reader", "--read", "fleet");
    runSuccessfully(source, "backup", "create", LOCATION);
    runSuccessfully(source, "import", "fleet.events", "s3://archive/a.parquet");
    runSuccessfully(source, "backup", "schedule", LOCATION, "--every", "5s", "--keep", "1h");
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    // A header and three backups, of which the last reuses the copy of the imported file.
    while (runSuccessfully(source, "backup", "list", LOCATION, "--format", "csv").lines().count()
        < 4) {
      assertThat(MonotonicClock.SYSTEM.hasElapsed(startNanos, Duration.ofMinutes(2))).isFalse();
      Thread.sleep(500);
    }
    runSuccessfully(source, "backup", "unschedule");
    runSuccessfully(source, "backup", "prune", LOCATION, "--keep", "0s");
    runSuccessfully(source, "backup", "verify", LOCATION);
    original.stopAll();

    runSuccessfully(target, "backup", "restore", LOCATION);
    runSuccessfully(target, "cluster", "down");
    runSuccessfully(target, "cluster", "up", "--nodes", "1");

    assertThat(runSuccessfully(target, "sql", "--format", "csv", SUM).lines())
        .containsExactly("total", "1000005");
    assertThat(runSuccessfully(target, "sql", "--format", "csv", "--at-tag", "first", SUM).lines())
        .containsExactly("total", "5");
    assertThat(runSuccessfully(target, commit)).contains("Already committed");
    assertThat(runSuccessfully(target, "token", "list", "--format", "json"))
        .contains("\"disabled\":true");
    assertThat(runSuccessfully(target, "log")).contains("batch-1");
    assertThat(runSuccessfully(target, "position", "list", "fleet", "--format", "csv"))
        .contains("topic/0,7");
    runSuccessfully(target, "position", "set", "fleet", "topic/1", "3");
    runSuccessfully(target, "position", "delete", "fleet", "topic/0");
    assertThat(runSuccessfully(target, "position", "list", "fleet", "--format", "csv").lines())
        .containsExactly("stream,position", "topic/1,3");
    runSuccessfully(target, "verify");
    runSuccessfully(target, "sql", "DELETE FROM fleet.events WHERE id = 1");
    assertThat(
            runCommand("import", "fleet.events", "s3://archive/a.parquet", "--dir", target)
                .output())
        .contains("under another name");
    assertThat(runSuccessfully(target, "sql", "--format", "csv", SUM).lines())
        .containsExactly("total", "5");
  }

  @Test
  void refusesTheOriginalsLocationToACopyOfThePrefix() throws Exception {
    Path source = directory.resolve("source");
    Path copy = directory.resolve("copy");
    Map<String, String> copyConfig =
        startCluster(copy, 0, Map.of("backup-prefixes", "s3://backups/")).getNodeConfig();
    LocalCluster original =
        startCluster(
            source,
            1,
            Map.of(
                "backup-prefixes", "s3://backups/",
                "backup-endpoints", copyConfig.get("store-endpoints"),
                "backup-access-key-id", copyConfig.get("store-access-key-id"),
                "backup-secret-access-key", copyConfig.get("store-secret-access-key")));
    runSuccessfully(source, "backup", "create", LOCATION);
    original.stopAll();
    // This starts the store without the node.
    original.prepareCatalogRestore();
    try (ObjectStore sourceStore = openStore(copyConfig.get("store"), original.getNodeConfig());
        ObjectStore copyStore = openStore(copyConfig.get("store"), copyConfig)) {
      sourceStore
          .streamObjects("")
          .forEach(
              object -> copyStore.putIfAbsent(object.key(), sourceStore.getObject(object.key())));
    }
    runSuccessfully(copy, "catalog", "restore");
    runSuccessfully(copy, "cluster", "down");
    runSuccessfully(copy, "cluster", "up", "--nodes", "1");

    assertThat(runCommand("backup", "create", LOCATION, "--dir", copy).output())
        .contains("holds the backups of warehouse");
    assertThat(runCommand("backup", "prune", LOCATION, "--keep", "0s", "--dir", copy).output())
        .contains("holds the backups of warehouse");
    runSuccessfully(copy, "backup", "create", LOCATION + "-copy");
  }

  private static ObjectStore openStore(String location, Map<String, String> config) {
    return S3ObjectStore.open(
        S3Config.forEndpoints(
            location,
            List.of(URI.create(config.get("store-endpoints"))),
            new S3Credentials(
                config.get("store-access-key-id"), config.get("store-secret-access-key"))));
  }

  private LocalCluster startCluster(
      Path clusterDirectory, int nodeCount, Map<String, String> nodeOptions) throws Exception {
    clusterDirectories.add(clusterDirectory);
    return LocalCluster.start(
        clusterDirectory,
        ClusterOptions.DEFAULTS.withProcessCounts(nodeCount, 1, 1).withNodeOptions(nodeOptions));
  }

  /** The file is too large to be copied in memory. */
  private void uploadArchive(Map<String, String> config) throws Exception {
    Path file = directory.resolve("a.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ObjectStore archive = openStore("s3://archive", config)) {
      statement.execute(
          "COPY (SELECT 1::BIGINT AS id, (hash(range) >> 1)::BIGINT AS noise FROM range(1000000)) TO '%s'"
              .formatted(file));
      archive.putFileIfAbsent("a.parquet", file);
    }
  }
}
