package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep chaos inject}. */
@Command(
    name = "inject",
    description =
        "Inject each fault once into a running test cluster, under any load. Faults kill processes and erase their disks.")
final class ChaosInjectCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description =
          "From 'cluster up' or, for faults that only send requests, 'cluster configure'.")
  private @Nullable Path directory;

  @Option(
      names = "--faults",
      required = true,
      split = ",",
      paramLabel = "KIND",
      description = "In this order.")
  private List<FaultKind> faultKinds = List.of();

  @Option(names = "--history", required = true, paramLabel = "FILE", description = "A new file.")
  private @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path clusterDirectory = requireNonNull(directory);
    ClusterFile file = ClusterFile.read(clusterDirectory);
    checkArgument(
        file.storeCredentials() != null, "--dir %s has no bundled store", clusterDirectory);
    for (FaultKind kind : faultKinds) {
      checkArgument(
          !kind.needsNamespaces(), "--faults %s needs the namespaces of 'lockstep chaos'", kind);
    }
    boolean isLocal = file.processes().stream().allMatch(process -> process.pid() != 0);
    // Not seeded: a second run on one cluster must not repeat dataset names and idempotency keys.
    SplittableRandom random = new SplittableRandom();
    boolean hasPassed = true;
    try (HistoryWriter history = new HistoryWriter(requireNonNull(historyFile));
        FaultRunner faults =
            new FaultRunner(
                clusterDirectory,
                isLocal ? LocalCluster.open(clusterDirectory) : null,
                null,
                history,
                requireNonNull(spec).commandLine().getOut())) {
      for (FaultKind kind : faultKinds) {
        hasPassed &= faults.runFault(kind, random);
      }
    }
    return hasPassed ? 0 : 1;
  }
}
