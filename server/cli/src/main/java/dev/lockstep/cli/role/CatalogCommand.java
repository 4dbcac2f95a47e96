package dev.lockstep.cli.role;

import dev.lockstep.catalogserver.CatalogServer;
import dev.lockstep.cli.option.ConfigFileOption;
import dev.lockstep.common.CarrierWatchdog;
import dev.lockstep.common.LockstepException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code lockstep catalog}. */
@Command(
    name = "catalog",
    description = "Run one member of the catalog.",
    subcommands = {
      CatalogBootstrapCommand.class,
      CatalogRestoreCommand.class,
      CatalogSetClusterSecretCommand.class,
      CatalogSetStoreEndpointsCommand.class
    })
public final class CatalogCommand implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogCommand.class);

  @Mixin final ConfigFileOption configFile = new ConfigFileOption();
  @Mixin final CatalogOptions options = new CatalogOptions();

  @Override
  public void run() {
    CatalogServer server = CatalogServer.start(options.createConfig());
    ServerProcess.closeOnShutdown(server);
    CarrierWatchdog.startWatching();
    try {
      server.awaitTermination();
    } catch (LockstepException e) {
      LOG.error("halting; restart the member once the cause is removed", e);
      // The shutdown hook would wait for threads that the failure may have blocked.
      Runtime.getRuntime().halt(ExitCode.SOFTWARE);
    }
  }
}
