package dev.lockstep.cli.role;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.server.SecretVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep catalog set-cluster-secret}. */
@Command(
    name = "set-cluster-secret",
    description = "Let nodes start with a new cluster-secret, and no longer with the old one.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CatalogSetClusterSecretCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--node-config",
      paramLabel = "FILE",
      required = true,
      description = "A node's config file with the new cluster-secret.")
  private Path nodeConfigFile;

  @Override
  public Integer call() throws IOException {
    NodeConfigFile config = new NodeConfigFile(ConfigValues.readFile(nodeConfigFile));
    try (Catalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig())) {
      SecretVerifier.replaceSecret(catalog, config.getClusterSecret());
    }
    command
        .commandLine()
        .getOut()
        .println("Recorded the cluster-secret. Restart all nodes with it.");
    return ExitCode.OK;
  }
}
