package dev.lockstep.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.role.NodeCommand;
import dev.lockstep.server.SyntheticLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/**
 * The training run of {@code lockstep prepare}, from which the JVM of the launcher makes its
 * ahead-of-time cache. See journal/cold-start.md.
 */
@Command(
    name = "prepare",
    description =
        "Write a cache of classes and profiles, with which every later command starts faster. It"
            + " runs a temporary cluster for half a minute. Repeat it after a change of the JDK.")
public final class PrepareCommand implements Callable<Integer> {
  private static final int ROUND_COUNT = 40;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "All ports are on loopback, in P to P+999 (default: a free range).")
  private int basePort = ClusterOptions.ANY_PORT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("lockstep-prepare-");
    try {
      LocalCluster backends =
          LocalCluster.start(
              directory, ClusterOptions.DEFAULTS.withProcessCounts(0, 1, 1).withBasePort(basePort));
      try {
        trainNode(backends, directory);
      } finally {
        backends.stopAll();
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return ExitCode.OK;
  }

  /** Only a node in this JVM loads its classes here. */
  private void trainNode(LocalCluster backends, Path directory) throws IOException {
    Map<String, String> config = new HashMap<>(backends.getNodeConfig());
    config.put("query-threads", "1");
    Path configFile = directory.resolve("node.properties");
    PrivateFiles.writeProperties(configFile, config);
    CommandLine command =
        LockstepCommand.createCommandLine()
            .parseArgs("node", "--config", configFile.toString())
            .asCommandLineList()
            .getLast();
    try (NodeCommand.Running running = command.<NodeCommand>getCommand().startNode()) {
      SyntheticLoad.runTraining(
          running.node().getUrl(), backends.getSettings().token(), ROUND_COUNT);
    }
  }
}
