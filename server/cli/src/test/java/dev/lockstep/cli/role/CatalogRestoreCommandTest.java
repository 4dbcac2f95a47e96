package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.nio.file.Path;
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
      assertThat(restored.output()).contains("no tags and no retention period");
      // This throws if the catalog is not bound to the warehouse in the store.
      openWarehouse(cluster);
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
