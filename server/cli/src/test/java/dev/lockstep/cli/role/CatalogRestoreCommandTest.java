package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CatalogRestoreCommandTest {
  @Test
  void refusesALiveCatalogAndRestoresALostOne(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, ClusterOptions.DEFAULTS.withProcessCounts(0, 1, 1));
    try {
      openWarehouse(cluster);
      CommandResult refused = runCommand("catalog", "restore", "--dir", directory);
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.output()).contains("only an empty catalog");
      cluster.stopAll();
      cluster.wipeProcess("catalog-0");

      CommandResult restored = runCommand("catalog", "restore", "--dir", directory);

      assertThat(restored.exitCode()).as(restored.output()).isZero();
      // No node has run, so the store has no backup of the settings.
      assertThat(restored.output()).contains("no tags and no retention period", "no tokens");
      // This throws if the catalog is not bound to the warehouse in the store.
      openWarehouse(cluster);
    } finally {
      cluster.stopAll();
    }
  }

  @Test
  void startsANodeWithANewClusterSecretOnlyAfterItIsSet(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, ClusterOptions.DEFAULTS.withProcessCounts(1, 1, 1));
    try {
      cluster.stopProcess("node-0");
      cluster.startProcess("node-0", Map.of("cluster-secret", "another-secret-for-tests"));
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      while (!Files.readString(cluster.getLogFile("node-0")).contains("set-cluster-secret")) {
        assertThat(MonotonicClock.SYSTEM.hasElapsed(startNanos, Duration.ofMinutes(2))).isFalse();
        Thread.sleep(100);
      }
      assertThat(cluster.probeState("node-0")).isEqualTo(LocalCluster.State.NOT_READY);

      Path config = directory.resolve("config").resolve("node-0.properties");
      CommandResult result = runCommand("catalog", "set-cluster-secret", "--node-config", config);

      assertThat(result.exitCode()).as(result.output()).isZero();
      cluster.awaitReady("node-0");
    } finally {
      cluster.stopAll();
    }
  }

  private static void openWarehouse(LocalCluster cluster) {
    NodeConfigFile config = new NodeConfigFile(ConfigValues.of(cluster.getNodeConfig()));
    try (Catalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig());
        S3ObjectStore store = S3ObjectStore.open(config.createStoreConfig())) {
      Warehouse.openWarehouse(catalog, store, SystemScheduler.INSTANCE);
    }
  }
}
