package dev.lockstep.benchmark.command;

import dev.lockstep.benchmark.members.MemberProcesses;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.NodeClient;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.ProcessPlacement;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.cluster.membership.Duty;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** A local cluster on the store profile {@code s3} in which each node has one duty. */
final class DedicatedCluster implements AutoCloseable {
  /** The shape of the cluster. It also has two sequencer nodes and one query node. */
  static final class Options {
    @Option(names = "--base-port", description = "The first of 1,000 ports; 0 for any.")
    private int basePort = ClusterOptions.ANY_PORT;

    @Option(names = "--ingest-nodes", paramLabel = "N", description = "Nodes that take commits.")
    private int ingestNodeCount = 2;

    @Option(names = "--maintenance-nodes", paramLabel = "N", description = "Nodes that compact.")
    private int maintenanceNodeCount = 2;

    @Option(
        names = "--node-option",
        paramLabel = "NAME=VALUE",
        description = "A setting of every node, such as retention=30s.")
    private Map<String, String> nodeOptions = new HashMap<>();

    private Map<String, Duty> assignDuties() {
      List<Duty> duties = new ArrayList<>(List.of(Duty.SEQUENCER, Duty.SEQUENCER, Duty.QUERY));
      duties.addAll(Collections.nCopies(ingestNodeCount, Duty.INGEST));
      duties.addAll(Collections.nCopies(maintenanceNodeCount, Duty.MAINTENANCE));
      Map<String, Duty> dutiesByName = new HashMap<>();
      duties.forEach(duty -> dutiesByName.put("node-" + dutiesByName.size(), duty));
      return dutiesByName;
    }
  }

  private final Path directory;
  private final LocalCluster processes;
  private final Map<String, Duty> dutiesByName;

  private DedicatedCluster(Path directory, LocalCluster processes, Map<String, Duty> dutiesByName) {
    this.directory = directory;
    this.processes = processes;
    this.dutiesByName = dutiesByName;
  }

  static DedicatedCluster start(Path directory, Options options)
      throws IOException, InterruptedException {
    Map<String, Duty> dutiesByName = options.assignDuties();
    ProcessPlacement placement =
        new ProcessPlacement() {
          @Override
          public String getHost(String processName) {
            return LOOPBACK.getHost(processName);
          }

          @Override
          public List<String> getCommandPrefix(String processName) {
            Duty duty = dutiesByName.get(processName);
            return duty == null ? List.of() : List.of("env", "LOCKSTEP_DUTIES=" + formatDuty(duty));
          }
        };
    ClusterOptions defaults = ClusterOptions.DEFAULTS;
    return new DedicatedCluster(
        directory,
        LocalCluster.start(
            directory,
            defaults
                .withProcessCounts(
                    dutiesByName.size(), defaults.catalogCount(), defaults.storeCount())
                .withStoreProfile("s3")
                .withBasePort(options.basePort)
                .withNodeOptions(options.nodeOptions),
            placement),
        dutiesByName);
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the lightweight members in the view of the query node. */
  long countLightweightMembers() {
    try (NodeClient node =
        new NodeClient(listUrls(Duty.QUERY).getFirst(), processes.getSettings().token())) {
      return node.fetchJson("/v1/nodes")
          .required("nodes")
          .valueStream()
          .filter(
              member -> member.required("name").asText().startsWith(MemberProcesses.NAME_PREFIX))
          .count();
    }
  }

  LocalCluster getProcesses() {
    return processes;
  }

  LockstepTarget createTarget() {
    return new LockstepTarget(
        listUrls(Duty.QUERY),
        listUrls(Duty.INGEST),
        processes.getSettings().token(),
        /* followsPreferredNodes= */ false,
        QueryProtocol.JSON);
  }

  /** Returns probes that report CPU time by duty, and separately for each sequencer node. */
  List<Probe> createProbes(Pattern metricPattern) {
    List<Probe> probes = new ArrayList<>(ClusterProbes.createProbes(directory, this::getCpuRole));
    ClusterFile cluster = processes.readClusterFile();
    for (URI url : cluster.getNodeUrls()) {
      probes.add(Probes.createNodeProbe(url, cluster.token(), metricPattern, null));
    }
    return probes;
  }

  @Override
  public void close() throws IOException {
    try {
      processes.stopAll();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while stopping the cluster in " + directory, e);
    }
  }

  private String getCpuRole(ClusterFile.ProcessInfo process) {
    Duty duty = dutiesByName.get(process.name());
    if (duty == null) {
      return process.role().getCommandName();
    }
    return formatDuty(duty) + (duty == Duty.SEQUENCER ? "_" + process.name() : "");
  }

  private List<URI> listUrls(Duty duty) {
    return processes.readClusterFile().getProcesses(Role.NODE).stream()
        .filter(node -> dutiesByName.get(node.name()) == duty)
        .map(node -> Objects.requireNonNull(node.url()))
        .toList();
  }

  private static String formatDuty(Duty duty) {
    return duty.name().toLowerCase(Locale.ROOT);
  }
}
