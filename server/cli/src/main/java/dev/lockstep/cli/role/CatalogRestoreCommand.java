package dev.lockstep.cli.role;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.commit.retention.SettingsBackups;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.server.StoreEndpoints;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep catalog restore}. */
@Command(
    name = "restore",
    description =
        "Rebuild a lost catalog from the object store, with every acknowledged commit. Nodes must"
            + " be stopped and the catalog empty.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CatalogRestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Mixin private final RestoreTargetOptions target = new RestoreTargetOptions();

  @Option(
      names = "--accept-data-loss",
      description = "Discard commits that the store has lost objects of, even acknowledged ones.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfigFile config = target.loadNodeConfig();
    try (Catalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig());
        S3ObjectStore store = S3ObjectStore.open(config.createStoreConfig())) {
      store.verifyAllEndpoints();
      CatalogRestore.Result result =
          CatalogRestore.restoreCatalog(catalog, store, acceptsDataLoss, SystemScheduler.INSTANCE);
      StoreEndpoints.read(catalog)
          .replaceEndpoints(
              StoreEndpoints.listVerified(store, config.createStoreConfig().endpoints()));
      printResult(result, store);
    }
    return ExitCode.OK;
  }

  private void printResult(CatalogRestore.Result result, ObjectStore store) {
    PrintWriter output = command.commandLine().getOut();
    if (result.plan().hasDiscardedVersions()) {
      output.printf("Discarded %s.%n", result.plan().formatDiscardedVersions());
    }
    for (String key : result.plan().lostKeys()) {
      output.printf(
          "Warning: the store lacks %s of a restored commit. Run 'lockstep verify'.%n", key);
    }
    if (store.listObjects("access/", null).objects().isEmpty()) {
      output.println(
          "Warning: the store has no tokens. Releases before 0.3.0 kept them only in the catalog,"
              + " so issue them again.");
    }
    if (!SettingsBackups.hasBackup(store)) {
      output.println(
          "Warning: the store has no tags and no retention period. If the warehouse had any,"
              + " recover its objects under tags/ before you start the nodes.");
    }
    output.printf(
        "Restored the catalog at version %d. Start the nodes.%n", result.root().version());
  }
}
