package dev.lockstep.cli.cluster;

import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code lockstep cluster start}. */
@Command(
    name = "start",
    description =
        "Restart one stopped process with its old ports and data directory. Returns once it is"
            + " spawned.")
final class ClusterStartCommand extends ClusterSubcommand {
  @Parameters(paramLabel = "NAME", description = "The process, such as node-0.")
  private String name = "";

  @Override
  public Integer call() throws InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.startProcess(name);
    getOutput().printf("Started %s. Its log is %s.%n", name, cluster.getLogFile(name));
    return ExitCode.OK;
  }
}
