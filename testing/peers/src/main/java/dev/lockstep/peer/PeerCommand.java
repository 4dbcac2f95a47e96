package dev.lockstep.peer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.lockstep.benchmark.command.ClusterProbes;
import dev.lockstep.benchmark.command.ReportOptions;
import dev.lockstep.benchmark.command.RunOptions;
import dev.lockstep.benchmark.run.RetentionChecks;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.TenantWorkload;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the benchmark on the peer. {@code bin/compare} starts the servers that it needs. */
@Command(
    name = "peer-benchmark",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Run the workload of 'lockstep bench' on Iceberg and Nessie.")
public final class PeerCommand implements Callable<Integer> {
  @Mixin private final RunOptions run = new RunOptions();
  @Mixin private final ReportOptions report = new ReportOptions();

  @Option(
      names = "--dir",
      required = true,
      description = "A local cluster without nodes, whose store holds the tables.")
  private Path directory = Path.of("");

  @Option(
      names = "--nessie-url",
      required = true,
      description = "The version 2 API of an empty Nessie server.")
  private @Nullable URI nessieUrl;

  @Option(
      names = "--process",
      paramLabel = "ROLE=PID",
      description = "A process whose CPU time, with that of its children, is reported.")
  private Map<String, Long> pidsByRole = new HashMap<>();

  @Option(names = "--cache-mib", description = "The size of the queries' file cache.")
  private long cacheMib = 256;

  @Option(
      names = "--compaction-files",
      description = "The number of small files at which a table is compacted.")
  private int compactionFileCount = 10;

  @Option(
      names = "--compaction-pause",
      description = "The time between two compactions of a dataset.")
  private Duration compactionPause = Duration.ofSeconds(2);

  public static void main(String[] arguments) {
    // Iceberg warns after each commit that is staged but not yet published.
    ((Logger) LoggerFactory.getLogger("org.apache.iceberg")).setLevel(Level.ERROR);
    System.exit(
        new CommandLine(new PeerCommand())
            .registerConverter(Duration.class, new DurationConverter())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    RunSettings settings = run.createSettings();
    checkArgument(
        compactionFileCount >= 2, "--compaction-files=%s must be at least 2", compactionFileCount);
    checkArgument(
        settings.workload().workload() instanceof TenantWorkload,
        "--workload must be fleet, retail or metering: this peer does not join datasets");
    LocalCluster cluster = LocalCluster.open(directory);
    Map<String, String> storeConfig =
        cluster.getProcessConfig(cluster.getProcessNames(Role.STORE).getFirst());
    S3Credentials credentials =
        new S3Credentials(
            requireNonNull(storeConfig.get("access-key-id")), cluster.getSettings().storeSecret());
    List<Probe> probes = new ArrayList<>(ClusterProbes.createProbes(directory));
    pidsByRole.forEach(
        (role, pid) ->
            probes.add(Probes.createProcessProbe(role, () -> ProcessHandle.of(pid).stream())));
    IcebergTarget.Settings peerSettings =
        new IcebergTarget.Settings(
            directory.resolve("peer-cache"), cacheMib << 20, compactionFileCount, compactionPause);
    try (ObjectStore store =
            S3ObjectStore.open(
                S3Config.forEndpoints(
                    "s3://peer/warehouse",
                    cluster.readClusterFile().getUrls(Role.STORE),
                    credentials));
        NessieBranch branch = new NessieBranch(requireNonNull(nessieUrl));
        Target target = new IcebergTarget(store, branch, peerSettings)) {
      return report.runBench(settings, target, probes, RetentionChecks.NONE);
    }
  }
}
