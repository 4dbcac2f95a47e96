package dev.lockstep.cli.cluster;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code lockstep cluster down}. */
@Command(name = "down", description = "Stop every process and keep the data.")
final class ClusterDownCommand extends ClusterSubcommand {
  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster.open(directory).stopAll();
    getOutput().printf("The cluster is stopped. Its data remains in %s.%n", directory);
    return ExitCode.OK;
  }
}
