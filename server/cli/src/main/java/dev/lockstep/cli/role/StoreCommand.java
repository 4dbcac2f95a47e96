package dev.lockstep.cli.role;

import dev.lockstep.cli.option.ConfigFileOption;
import dev.lockstep.common.CarrierWatchdog;
import dev.lockstep.storeserver.StoreServer;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** {@code lockstep store}. */
@Command(name = "store", description = "Run one member of the S3-compatible object store.")
public final class StoreCommand implements Callable<Integer> {
  @Mixin final ConfigFileOption configFile = new ConfigFileOption();
  @Mixin final StoreOptions options = new StoreOptions();

  @Override
  public Integer call() {
    StoreServer server = StoreServer.start(options.createConfig());
    ServerProcess.closeOnShutdown(server);
    CarrierWatchdog.startWatching();
    server.awaitTermination();
    return ExitCode.OK;
  }
}
