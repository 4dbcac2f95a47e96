package dev.lockstep.benchmark.command;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.catalogserver.MemberAddress;
import dev.lockstep.catalogserver.MemberRole;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Probes for the processes of a local cluster. */
public final class ClusterProbes {
  private static final Pattern ZNODE_COUNT = Pattern.compile("Node count: (\\d+)");

  private ClusterProbes() {}

  /**
   * Returns probes for the stores' counters, the catalog's size, and the CPU time and memory of all
   * processes.
   */
  public static List<Probe> createProbes(Path directory) {
    return createProbes(directory, process -> process.role().getCommandName());
  }

  /** {@code cpuRoles} returns the label under which a process's CPU time is reported. */
  static List<Probe> createProbes(
      Path directory, Function<ClusterFile.ProcessInfo, String> cpuRoles) {
    ClusterFile cluster = ClusterFile.read(directory);
    List<Probe> probes =
        new ArrayList<>(
            List.of(createCatalogProbe(listCatalogMembers(LocalCluster.open(directory)))));
    Stream.concat(
            cluster.getUrls(Role.STORE).stream().map(Probes::createStoreProbe),
            cluster.processes().stream()
                .map(
                    process ->
                        Probes.createProcessProbe(
                            cpuRoles.apply(process), () -> findProcess(directory, process.name()))))
        .forEach(probes::add);
    return probes;
  }

  /** Reads the catalog's size from the first of {@code members} that answers. */
  static Probe createCatalogProbe(List<MemberAddress> members) {
    return () -> {
      for (MemberAddress member : members) {
        try {
          Matcher count = ZNODE_COUNT.matcher(MemberRole.fetchStatus(member));
          if (count.find()) {
            return Map.of("catalog_entry_count", Double.valueOf(requireNonNull(count.group(1))));
          }
        } catch (IOException _) {
          // The next member has the same entries.
        }
      }
      throw new IOException("no catalog member of %s reported its size".formatted(members));
    };
  }

  private static List<MemberAddress> listCatalogMembers(LocalCluster cluster) {
    String members =
        requireNonNull(
            cluster
                .getProcessConfig(cluster.getProcessNames(Role.CATALOG).getFirst())
                .get("members"));
    return Splitter.on(',').splitToStream(members).map(MemberAddress::parse).toList();
  }

  /** Reads the pid each time, because a restart changes it. */
  private static Stream<ProcessHandle> findProcess(Path directory, String name) {
    return ClusterFile.read(directory).processes().stream()
        .filter(process -> process.name().equals(name))
        .flatMap(process -> ProcessHandle.of(process.pid()).stream());
  }
}
