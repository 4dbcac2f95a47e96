package dev.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.cli.client.RetentionCommand;
import dev.lockstep.cli.option.ExternalStoreOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep cluster up}. */
@Command(
    name = "up",
    sortOptions = false,
    description =
        "Start every process, return when all are ready, and leave them running. An existing"
            + " directory is reopened, with its previous options unless they are given again.")
final class ClusterUpCommand extends ClusterSubcommand {
  @Option(names = "--nodes", paramLabel = "N", description = "Nodes (default: 2).")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--catalog-nodes",
      paramLabel = "N",
      description = "Catalog members: 1, 3 or 5 (default: 3).")
  private @Nullable Integer catalogCount;

  @Option(names = "--store-nodes", paramLabel = "N", description = "Store members (default: 1).")
  private @Nullable Integer storeCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Assign each role's processes to this many zones in turn (default: none).")
  private @Nullable Integer zoneCount;

  @Option(
      names = "--store-profile",
      paramLabel = "PROFILE",
      description = "The store's added latency: none, s3, s3-slow or s3-cold (default: none).")
  private @Nullable String storeProfile;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "How long a version stays readable after its last use (default: 1h).")
  private @Nullable Duration retention;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "All ports are in P to P+999 (default: a free range).")
  private @Nullable Integer basePort;

  @Mixin private final ExternalStoreOptions externalStore = new ExternalStoreOptions();

  @Option(
      names = "--node-option",
      paramLabel = "NAME=VALUE",
      description = "An option of 'lockstep node' for every node, such as cache-size=4GiB.")
  private Map<String, String> nodeOptions = new HashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option for every process, such as --jvm-option=-Xmx2g.")
  private @Nullable List<String> jvmOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterOptions previousOptions =
        ClusterSettings.readIfExists(directory)
            .map(ClusterSettings::options)
            .orElse(ClusterOptions.DEFAULTS);
    LocalCluster cluster = LocalCluster.start(directory, overrideOptions(previousOptions));
    if (retention != null && !cluster.readClusterFile().getProcesses(Role.NODE).isEmpty()) {
      // The nodes' setting cannot shorten the period of an existing warehouse.
      RetentionCommand.setLocalPeriod(
          cluster.readClusterFile().getUrls(Role.NODE), cluster.getSettings().token(), retention);
    }
    for (ClusterFile.ProcessInfo node : cluster.readClusterFile().getProcesses(Role.NODE)) {
      getOutput().printf("%s: %s, PostgreSQL port %d%n", node.name(), node.url(), node.pgPort());
    }
    cluster.readClusterFile().getUrls(Role.NODE).stream()
        .findFirst()
        .ifPresent(url -> getOutput().printf("console: %s/ui%n", url));
    getOutput()
        .printf(
            "The cluster is ready. Its token is in %s.%n",
            directory.resolve(ClusterFile.FILE_NAME));
    return ExitCode.OK;
  }

  private ClusterOptions overrideOptions(ClusterOptions previous) {
    Map<String, String> addedNodeOptions = new HashMap<>(nodeOptions);
    addedNodeOptions.putAll(externalStore.toNodeOptions());
    checkArgument(
        !externalStore.isPresent() || (storeCount == null && storeProfile == null),
        "--store cannot be combined with --store-nodes or --store-profile");
    ClusterOptions options =
        previous
            .withNodeOptions(addedNodeOptions)
            .withProcessCounts(
                requireNonNullElse(nodeCount, previous.nodeCount()),
                requireNonNullElse(catalogCount, previous.catalogCount()),
                externalStore.isPresent()
                    ? 0
                    : requireNonNullElse(storeCount, previous.storeCount()))
            .withStoreProfile(requireNonNullElse(storeProfile, previous.storeProfile()))
            .withZoneCount(requireNonNullElse(zoneCount, previous.zoneCount()))
            .withBasePort(requireNonNullElse(basePort, previous.basePort()))
            .withJvmOptions(requireNonNullElse(jvmOptions, previous.jvmOptions()));
    return retention == null ? options : options.withRetention(retention);
  }
}
