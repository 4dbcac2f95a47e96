package dev.lockstep.cli.role;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.verification.MissingObjects;
import dev.lockstep.server.FormerStores;
import dev.lockstep.server.StoreEndpoints;
import dev.lockstep.server.auth.AccessLog;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep catalog set-store-endpoints}. */
@Command(
    name = "set-store-endpoints",
    description =
        "Confirm that the warehouse has moved to other store endpoints. Nodes must be stopped.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CatalogSetStoreEndpointsCommand implements Callable<Integer> {
  private static final Duration FORMER_STORE_TIMEOUT = Duration.ofSeconds(2);

  @Spec private CommandSpec command;

  @Option(
      names = "--node-config",
      paramLabel = "FILE",
      required = true,
      description = "A node's config file with the new store-endpoints.")
  private Path nodeConfigFile;

  @Option(
      names = "--accept-data-loss",
      description = "Skip the search for missing objects, if the former store has lost them too.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException {
    NodeConfigFile config = new NodeConfigFile(ConfigValues.readFile(nodeConfigFile));
    S3Config storeConfig = config.createStoreConfig();
    try (Catalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig());
        S3ObjectStore store = S3ObjectStore.open(storeConfig)) {
      StoreEndpoints record = StoreEndpoints.read(catalog);
      checkNodesStopped(catalog);
      store.verifyAllEndpoints();
      Warehouse.checkCurrentStore(catalog, store);
      if (!acceptsDataLoss) {
        checkObjectsExist(catalog, store);
      }
      List<URI> endpoints = StoreEndpoints.listVerified(store, storeConfig.endpoints());
      List<URI> failedEndpoints =
          FormerStores.markAsCopies(
              catalog,
              store,
              endpoints,
              former ->
                  S3ObjectStore.open(storeConfig.withEndpoints(former), FORMER_STORE_TIMEOUT));
      record.confirmMove(endpoints, store.getWritePositions());
      PrintWriter output = command.commandLine().getOut();
      if (!failedEndpoints.isEmpty()) {
        output.printf(
            "The former endpoints %s cannot be reached with this config. If they are those of another store, delete the prefix there.%n",
            failedEndpoints);
      }
      output.printf("Recorded the store endpoints %s. Start the nodes.%n", endpoints);
    }
    return ExitCode.OK;
  }

  private static void checkObjectsExist(Catalog catalog, S3ObjectStore store) {
    try {
      AccessLog.checkStore(catalog, store);
      MissingObjects.checkStore(catalog, store, SystemScheduler.INSTANCE);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the new store is incomplete: %s; copy the prefix and the imported files while the nodes are stopped, or give --accept-data-loss if no store has the object"
              .formatted(e.getMessage()),
          e);
    }
  }

  /** A running node would go on writing to the previous store. */
  private static void checkNodesStopped(Catalog catalog) {
    List<Member> members = Membership.listRegisteredMembers(catalog);
    if (!members.isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "%d nodes are registered, such as %s; stop all nodes, and wait 10 s after killing one"
              .formatted(members.size(), members.getFirst().name()));
    }
  }
}
