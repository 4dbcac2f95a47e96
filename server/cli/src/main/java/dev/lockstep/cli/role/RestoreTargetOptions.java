package dev.lockstep.cli.role;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the catalog and the store that a restore fills. */
final class RestoreTargetOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A local cluster. Its store and catalog processes are started if needed.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--node-config",
      paramLabel = "FILE",
      description = "The config file of any node, which names the catalog and the store.")
  private @Nullable Path nodeConfigFile;

  NodeConfigFile loadNodeConfig() throws IOException, InterruptedException {
    checkArgument(
        (clusterDirectory == null) != (nodeConfigFile == null),
        "give either --dir or --node-config");
    if (nodeConfigFile != null) {
      return new NodeConfigFile(ConfigValues.readFile(nodeConfigFile));
    }
    LocalCluster cluster = LocalCluster.open(Objects.requireNonNull(clusterDirectory));
    cluster.prepareCatalogRestore();
    return new NodeConfigFile(ConfigValues.of(cluster.getNodeConfig()));
  }
}
