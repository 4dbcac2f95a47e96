package dev.lockstep.cli.cluster;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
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

  @Option(
      names = "--node-option",
      paramLabel = "NAME=VALUE",
      description = "An option of 'lockstep node' for this start only.")
  private Map<String, String> nodeOptions = new HashMap<>();

  @Override
  public Integer call() throws InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.startProcess(name, nodeOptions);
    getOutput().printf("Started %s. Its log is %s.%n", name, cluster.getLogFile(name));
    return ExitCode.OK;
  }
}
