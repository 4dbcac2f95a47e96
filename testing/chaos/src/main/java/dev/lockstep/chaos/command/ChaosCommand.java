package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.cli.CommandPlugin;
import dev.lockstep.cli.cluster.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep chaos}. */
@Command(
    name = "chaos",
    description = "Run a new cluster under load and faults, and check every response.",
    subcommands = {
      ChaosRecordCommand.class,
      ChaosInjectCommand.class,
      ChaosRereadCommand.class,
      ChaosCheckCommand.class
    })
public final class ChaosCommand implements CommandPlugin {
  private static final int PROCESSES_PER_ROLE = 3;

  /** A shorter run can end before compaction has applied a delete to the large ledger. */
  private static final Duration MIN_COMPLETE_DURATION = Duration.ofMinutes(2);

  @Spec private @Nullable CommandSpec spec;
  @Mixin private final LoadOptions load = new LoadOptions();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new directory for the cluster, its logs and history.jsonl.")
  private @Nullable Path directory;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> faultKinds = List.of();

  @Option(names = "--store-profile", description = "none, s3, s3-slow or s3-cold. Default: none.")
  private String storeProfile = "none";

  @Option(names = "--node-option", paramLabel = "NAME=VALUE", description = "For every node.")
  private Map<String, String> nodeOptions = Map.of();

  @Option(
      names = "--no-namespaces",
      description = "Run on loopback, without Linux namespaces, partitions or full disks.")
  private boolean withoutNamespaces;

  // Off by default, because the faults of large rewrites need files of the default size.
  @Option(
      names = "--tiers",
      description = "Use small files and caches, and load a history that is merged in tiers.")
  private boolean loadsHistory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandSpec command = requireNonNull(spec);
    checkArgument(directory != null, "--dir is required");
    checkArgument(!Files.exists(directory), "--dir %s already exists", directory);
    List<FaultKind> kinds = selectFaultKinds();
    if (!withoutNamespaces && !Namespaces.isInside()) {
      return Namespaces.runInside(command.commandLine().getParseResult().originalArgs());
    }
    ClusterOptions options =
        ClusterOptions.DEFAULTS
            .withProcessCounts(PROCESSES_PER_ROLE, PROCESSES_PER_ROLE, PROCESSES_PER_ROLE)
            .withZoneCount(PROCESSES_PER_ROLE)
            .withStoreProfile(storeProfile)
            .withRetention(load.retention)
            // The least memory that DuckDB takes, for a spill limit of 4 GiB.
            .withNodeOptions(Map.of("query-memory", "384MiB"))
            .withNodeOptions(Map.of("import-prefixes", ChaosRun.IMPORT_PREFIX))
            // Divides the scans of the large ledger among the nodes.
            .withNodeOptions(Map.of("fragment-rows", "50000"))
            // Shards two of the four datasets. Only the first key divides keyed tables too.
            .withNodeOptions(Map.of("shard-size", "1KiB", "shard-key", "*_0.id,*_1.bucket"))
            .withNodeOptions(
                loadsHistory
                    ? Map.of("compacted-file-size", "2MiB", "memory-cache-size", "16MiB")
                    : Map.of())
            .withNodeOptions(nodeOptions)
            // Nine JVMs that each size their thread pools for the whole machine would thrash.
            .withJvmOptions(List.of("-XX:ActiveProcessorCount=2", "-Xmx1g"));
    Namespaces namespaces =
        withoutNamespaces ? null : Namespaces.createForCluster(directory, PROCESSES_PER_ROLE);
    PrintWriter output = command.commandLine().getOut();
    if (faultKinds.isEmpty() && !withoutNamespaces && !kinds.contains(FaultKind.NODE_CLOCK_AHEAD)) {
      output.printf(
          "skipping the fault %s: libfaketime is not installed%n", FaultKind.NODE_CLOCK_AHEAD);
      output.flush();
    }
    boolean requiresMechanisms =
        nodeOptions.isEmpty() && load.duration.compareTo(MIN_COMPLETE_DURATION) >= 0;
    Path historyFile =
        new ChaosRun(directory, load, loadsHistory, requiresMechanisms, output)
            .executeRun(options, namespaces, kinds);
    return ChaosCheckCommand.checkFiles(List.of(historyFile), output);
  }

  private List<FaultKind> selectFaultKinds() {
    Predicate<FaultKind> isAvailable = kind -> !withoutNamespaces || !kind.needsNamespaces();
    Predicate<FaultKind> hasLibrary =
        kind -> kind != FaultKind.NODE_CLOCK_AHEAD || Namespaces.findFaketimeLibrary().isPresent();
    for (FaultKind kind : faultKinds) {
      checkArgument(isAvailable.test(kind), "--faults %s cannot run with --no-namespaces", kind);
      checkArgument(hasLibrary.test(kind), "--faults %s needs libfaketime", kind);
    }
    return faultKinds.isEmpty()
        ? Arrays.stream(FaultKind.values()).filter(isAvailable.and(hasLibrary)).toList()
        : faultKinds;
  }
}
