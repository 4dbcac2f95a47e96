package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store endpoints of a warehouse change while all its nodes are stopped. */
final class StoreMoveTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.DEFAULTS
          .withProcessCounts(1, 1, 1)
          .withNodeOptions(Map.of("disable", "warm_up"));

  @TempDir private Path directory;
  @TempDir private Path otherDirectory;
  private LocalCluster cluster;
  private LocalCluster otherCluster;

  @BeforeEach
  void startClusters() throws Exception {
    cluster = LocalCluster.start(directory, OPTIONS);
    otherCluster = LocalCluster.start(otherDirectory, OPTIONS.withProcessCounts(0, 1, 1));
  }

  @AfterEach
  void stopClusters() {
    runCommand("cluster", "down", "--dir", directory);
    runCommand("cluster", "down", "--dir", otherDirectory);
  }

  @Test
  void startsOnCopyOnlyAfterItsEndpointsAreSet() throws Exception {
    assertThat(setStoreEndpoints().output()).contains("stop all nodes");
    cluster.stopProcess("node-0");
    Map<String, String> copyOptions = copyStore();

    // The original refuses the credentials of the copy, so it cannot be compared.
    cluster.startProcess("node-0", copyOptions);
    waitUntilNodeAsksForConfirmation();

    CommandResult result = setStoreEndpoints();

    assertThat(result.exitCode()).as(result.output()).isZero();
    cluster.awaitReady("node-0");
    assertCommits();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/catalog-restore-after-move-disables-tokens.md",
      withExceptions = AssertionError.class)
  void keepsTheTokensIfACatalogRestoreFollowsTheMove() throws Exception {
    assertCommits();
    runSuccessfully("token", "create", "reader", "--read", "d", "--dir", directory);
    CommandResult expected = runCommand("token", "list", "--dir", directory);
    assertThat(expected.output()).contains("reader");
    cluster.stopProcess("node-0");
    Map<String, String> options = new HashMap<>(copyStore());
    runSuccessfully("catalog", "set-store-endpoints", "--node-config", writeNodeConfig(options));
    List.of("catalog", "catalog-secret")
        .forEach(name -> options.put(name, otherCluster.getNodeConfig().get(name)));

    runSuccessfully("catalog", "restore", "--node-config", writeNodeConfig(options));

    cluster.startProcess("node-0", options);
    cluster.awaitReady("node-0");
    assertThat(runCommand("token", "list", "--dir", directory).output())
        .isEqualTo(expected.output());
  }

  @Test
  void refusesCopyThatLacksATokenATagOrAFile() throws Exception {
    assertCommits();
    runSuccessfully("sql", "--dir", directory, "CREATE TABLE d.t AS FROM range(1000000)");
    runSuccessfully("token", "create", "reader", "--read", "d", "--dir", directory);
    runSuccessfully("tag", "create", "audit", "--dir", directory);
    cluster.stopProcess("node-0");

    try (ObjectStore store = openStore(cluster)) {
      for (String prefix : List.of("access/log/", "tags", "data/")) {
        Map<String, byte[]> objects =
            store
                .streamObjects(prefix)
                .map(ObjectSummary::key)
                .collect(toMap(key -> key, store::getObject));
        assertThat(store.deleteObjects(objects.keySet())).isEmpty();

        CommandResult result = setStoreEndpoints();

        assertThat(result.exitCode()).as(prefix).isOne();
        assertThat(result.output()).contains("object " + prefix, "does not exist");
        runSuccessfully(
            "catalog",
            "set-store-endpoints",
            "--node-config",
            getNodeConfigFile(),
            "--accept-data-loss");
        objects.forEach(store::putIfAbsent);
      }
    }

    assertThat(setStoreEndpoints().exitCode()).isZero();
  }

  @Test
  void startsOnCopyAtRecordedUrlOnlyAfterConfirmation() throws Exception {
    cluster.stopProcess("node-0");
    Map<String, byte[]> objects = new HashMap<>();
    try (ObjectStore store = openStore(cluster)) {
      store
          .streamObjects("")
          .forEach(object -> objects.put(object.key(), store.getObject(object.key())));
    }
    cluster.stopProcess("store-0");
    Files.move(cluster.getDataDirectory("store-0"), otherDirectory.resolve("original"));
    cluster.startProcess("store-0", Map.of());
    cluster.awaitReady("store-0");
    try (ObjectStore copy = openStore(cluster)) {
      objects.forEach(copy::putIfAbsent);
    }

    cluster.startProcess("node-0", Map.of());
    waitUntilNodeAsksForConfirmation();

    assertThat(setStoreEndpoints().exitCode()).isZero();
    cluster.awaitReady("node-0");
    assertCommits();
  }

  @Test
  void reopensLocalClusterOnOtherPorts() throws Exception {
    cluster.stopAll();
    otherCluster.stopAll();
    int basePort = otherCluster.getSettings().options().basePort();

    LocalCluster.start(directory, OPTIONS.withBasePort(basePort));

    assertCommits();
  }

  @Test
  void reopensLocalClusterOnOtherPortsWithoutItsConfigFiles() throws Exception {
    cluster.stopAll();
    otherCluster.stopAll();
    MoreFiles.deleteRecursively(directory.resolve("config"), RecursiveDeleteOption.ALLOW_INSECURE);

    LocalCluster.start(
        directory, OPTIONS.withBasePort(otherCluster.getSettings().options().basePort()));

    assertCommits();
  }

  @Test
  void reopensLocalClusterOnFormerPortsAfterStartWithoutNodes() throws Exception {
    cluster.stopAll();
    otherCluster.stopAll();
    int basePort = otherCluster.getSettings().options().basePort();
    LocalCluster.start(directory, OPTIONS.withProcessCounts(0, 1, 1).withBasePort(basePort))
        .stopAll();

    LocalCluster.start(directory, OPTIONS.withBasePort(cluster.getSettings().options().basePort()));

    assertCommits();
  }

  /** Returns the node options that reach the copy. */
  private Map<String, String> copyStore() {
    try (ObjectStore store = openStore(cluster);
        ObjectStore copy = openStore(otherCluster)) {
      store
          .streamObjects("")
          .forEach(object -> copy.putIfAbsent(object.key(), store.getObject(object.key())));
    }
    return Map.of(
        "store-endpoints", otherCluster.getNodeConfig().get("store-endpoints"),
        "store-secret-access-key", otherCluster.getSettings().storeSecret());
  }

  private Path writeNodeConfig(Map<String, String> overrides) throws Exception {
    Properties properties = new Properties();
    properties.putAll(cluster.getNodeConfig());
    properties.putAll(overrides);
    Path file = directory.resolve("moved.properties");
    try (Writer writer = Files.newBufferedWriter(file)) {
      properties.store(writer, null);
    }
    return file;
  }

  private void waitUntilNodeAsksForConfirmation() throws Exception {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!Files.readString(cluster.getLogFile("node-0")).contains("set-store-endpoints")) {
      assertThat(cluster.probeState("node-0")).isEqualTo(LocalCluster.State.NOT_READY);
      assertThat(MonotonicClock.SYSTEM.hasElapsed(startNanos, Duration.ofMinutes(2))).isFalse();
      Thread.sleep(100);
    }
    assertThat(cluster.probeState("node-0")).isEqualTo(LocalCluster.State.NOT_READY);
  }

  private CommandResult setStoreEndpoints() {
    return runCommand("catalog", "set-store-endpoints", "--node-config", getNodeConfigFile());
  }

  private Path getNodeConfigFile() {
    return directory.resolve("config").resolve("node-0.properties");
  }

  private void assertCommits() {
    runSuccessfully("sql", "--dir", directory, "CREATE SCHEMA d");
  }

  private static void runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private static ObjectStore openStore(LocalCluster owner) {
    return S3ObjectStore.open(
        new NodeConfigFile(ConfigValues.of(owner.getNodeConfig())).createStoreConfig());
  }
}
