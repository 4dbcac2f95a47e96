package dev.lockstep.cli.cluster;

import dev.lockstep.cli.cluster.LocalCluster.State;
import dev.lockstep.common.Futures;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code lockstep cluster status}. */
@Command(
    name = "status",
    description = "Print the state of each process. Exits 0 only if all are up and have caught up.")
final class ClusterStatusCommand extends ClusterSubcommand {
  @Override
  public Integer call() {
    LocalCluster cluster = LocalCluster.open(directory);
    List<String> names = cluster.getProcessNames();
    List<State> states =
        Futures.mapConcurrently(names, cluster::probeState, Futures.VIRTUAL_THREADS);
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      String state = states.get(index).name().toLowerCase(Locale.ROOT).replace('_', ' ');
      getOutput().printf("%-10s %-10s %s%n", name, state, cluster.getLogFile(name));
    }
    return states.stream().allMatch(State.READY::equals) ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
