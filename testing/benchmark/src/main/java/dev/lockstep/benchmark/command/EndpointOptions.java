package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.targets.CommitFormat;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.catalogserver.MemberAddress;
import dev.lockstep.cli.option.ConnectionOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** Where a run on an existing cluster sends its commits and reads its counters. */
final class EndpointOptions {
  @Option(
      names = "--commit-url",
      paramLabel = "URL",
      split = ",",
      description = "Send commits to these nodes, and only queries to the others.")
  private List<URI> commitUrls = List.of();

  @Option(
      names = "--store-url",
      paramLabel = "URL",
      split = ",",
      description = "Store servers to read counters from. --dir finds its own.")
  private List<URI> storeUrls = List.of();

  @Option(
      names = "--catalog",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Catalog members without TLS to read the entry count from. --dir finds its own.")
  private List<String> catalogMembers = List.of();

  @Option(
      names = "--metrics",
      paramLabel = "REGEX",
      description =
          "The node metrics to sum into the time series (default: Lockstep's own and JVM memory).")
  private Pattern metricPattern = Probes.DEFAULT_METRICS;

  boolean hasAddresses() {
    return !commitUrls.isEmpty() || !storeUrls.isEmpty() || !catalogMembers.isEmpty();
  }

  Pattern getMetricPattern() {
    return metricPattern;
  }

  LockstepTarget createTarget(
      ConnectionOptions connection,
      boolean followsPreferredNodes,
      QueryProtocol protocol,
      CommitFormat commitFormat) {
    List<URI> urls = connection.getUrls();
    String token = connection.getToken();
    checkArgument(
        catalogMembers.isEmpty() || connection.getDirectory().isEmpty(),
        "--catalog cannot be combined with --dir");
    List<URI> queryUrls = urls.stream().filter(url -> !commitUrls.contains(url)).toList();
    checkArgument(
        !queryUrls.isEmpty(), "--commit-url names all nodes, which leaves none for queries");
    return new LockstepTarget(
        queryUrls,
        commitUrls.isEmpty() ? urls : commitUrls,
        token,
        followsPreferredNodes,
        protocol,
        commitFormat);
  }

  List<Probe> createProbes(ConnectionOptions connection, LockstepTarget target) {
    List<Probe> probes =
        new ArrayList<>(
            connection.getDirectory().map(ClusterProbes::createProbes).orElse(List.of()));
    storeUrls.forEach(url -> probes.add(Probes.createStoreProbe(url)));
    if (!catalogMembers.isEmpty()) {
      probes.add(
          ClusterProbes.createCatalogProbe(
              catalogMembers.stream().map(MemberAddress::parse).toList()));
    }
    probes.addAll(createNodeProbes(connection, target));
    return probes;
  }

  private List<Probe> createNodeProbes(ConnectionOptions connection, LockstepTarget target) {
    boolean isLocal = connection.getDirectory().isPresent();
    Map<URI, String> rolesByUrl = new LinkedHashMap<>();
    if (!isLocal) {
      // A dedicated sequencer gets no requests, but writes all metadata.
      target.fetchBackgroundNodeUrls().forEach(url -> rolesByUrl.put(url, "background_node"));
    }
    connection.getUrls().forEach(url -> rolesByUrl.put(url, "node"));
    commitUrls.forEach(url -> rolesByUrl.put(url, "commit_node"));
    String token = connection.getToken();
    return rolesByUrl.entrySet().stream()
        .map(
            entry ->
                Probes.createNodeProbe(
                    entry.getKey(), token, metricPattern, isLocal ? null : entry.getValue()))
        .toList();
  }
}
