package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.lockstep.benchmark.run.RetentionChecks;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.benchmark.targets.CommitFormat;
import dev.lockstep.benchmark.targets.DuckDbTarget;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.PostgresTarget;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.TelemetryWorkload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.benchmark.workload.dashboards.DashboardsWorkload;
import dev.lockstep.cli.CommandPlugin;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ConnectionOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      BenchCommitsCommand.class,
      BenchFloodCommand.class,
      BenchMergeCommand.class,
      BenchVolumeCommand.class
    },
    description =
        "Run ingest and dashboards at fixed rates, check every answer, and report latencies and costs."
            + " Exits with 1 if an answer was wrong, and with 3 if a request failed.")
public final class BenchCommand implements CommandPlugin {
  private static final long SOFT_HEAP_LIMIT_BYTES = 6L << 30;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final EndpointOptions endpoints = new EndpointOptions();
  @Mixin private final RunOptions run = new RunOptions();
  @Mixin private final ReportOptions report = new ReportOptions();

  @Option(names = "--limit", description = "Run on in-memory DuckDB tables instead of a cluster.")
  private boolean isLimit;

  @Option(
      names = "--postgresql",
      paramLabel = "JDBC_URL",
      description = "Run on this PostgreSQL database instead of a cluster.")
  private @Nullable String postgresUrl;

  @Option(
      names = "--postgresql-pid",
      paramLabel = "PID",
      description = "The postmaster, whose CPU time is reported with that of its children.")
  private @Nullable Long postgresPid;

  @Option(
      names = "--restart-nodes",
      description =
          "With --dir: restart the nodes after the preload, which otherwise stays in their caches.")
  private boolean restartsNodes;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description =
          "With --dir: one for each sample interval after the warm-up, injected at its start: ${COMPLETION-CANDIDATES}.")
  private List<ClusterSchedule.Fault> faults = List.of();

  @Option(
      names = "--affinity",
      negatable = true,
      description = "Send queries to the nodes that responses recommend, instead of random ones.")
  private boolean followsPreferredNodes;

  @Option(
      names = "--protocol",
      description =
          "How queries are sent: json (default), arrow, or postgresql on the port after each node's HTTP port.")
  private QueryProtocol protocol = QueryProtocol.JSON;

  @Option(
      names = "--commit-format",
      paramLabel = "FORMAT",
      description =
          "How commits carry their rows: json, arrow or parquet (default: arrow for telemetry, otherwise json).")
  private @Nullable CommitFormat commitFormat;

  @Option(
      names = "--long-query",
      paramLabel = "DURATION",
      description =
          "How long each query of the long reader runs; 0s for none (default: 0s for telemetry, otherwise the measured time, up to 30m).")
  private @Nullable Duration longQueryDuration;

  @Option(
      names = "--pin-at",
      paramLabel = "DURATION",
      description = "Pin the latest version this long after the warm-up.")
  private @Nullable Duration pinTime;

  @Option(
      names = "--pin-read-at",
      paramLabel = "DURATION",
      description = "When to check the pinned version (default: at the end).")
  private @Nullable Duration pinReadTime;

  @Option(
      names = "--pin-read-url",
      paramLabel = "URL",
      description = "The node that serves that read (default: any).")
  private @Nullable URI pinReadUrl;

  @Override
  public Integer call() throws IOException {
    limitHeapGrowth();

    RunSettings settings = run.createSettings();
    checkArgument(
        faults.isEmpty() || connection.getDirectory().isPresent(), "--faults needs --dir");
    checkArgument(faults.isEmpty() || settings.warmUp().isPositive(), "--faults needs a --warm-up");
    checkArgument(
        !restartsNodes || connection.getDirectory().isPresent(), "--restart-nodes needs --dir");
    checkArgument(
        !followsPreferredNodes || protocol != QueryProtocol.POSTGRESQL,
        "--affinity needs --protocol json or arrow");
    if (isLimit || postgresUrl != null) {
      return runOnOtherSystem(settings);
    }
    boolean isTelemetry = settings.workload().workload() instanceof TelemetryWorkload;
    RetentionChecks checks =
        new RetentionChecks(
            Objects.requireNonNullElse(
                longQueryDuration,
                isTelemetry
                    ? Duration.ZERO
                    : Collections.min(List.of(settings.duration(), Duration.ofMinutes(30)))),
            pinTime,
            Objects.requireNonNullElse(pinReadTime, settings.duration()),
            pinReadUrl);

    try (LockstepTarget target =
        endpoints.createTarget(
            connection,
            followsPreferredNodes,
            protocol,
            Objects.requireNonNullElse(
                commitFormat, isTelemetry ? CommitFormat.ARROW : CommitFormat.JSON))) {
      List<Probe> probes = endpoints.createProbes(connection, target);
      if (connection.getDirectory().isEmpty()) {
        return report.runBench(settings, target, probes, checks);
      }
      LocalCluster cluster = LocalCluster.open(connection.getDirectory().orElseThrow());
      try (ClusterSchedule schedule =
          new ClusterSchedule(cluster, target::fetchSequencerName, restartsNodes, faults, null)) {
        return report.runBench(settings, target, probes, checks, schedule);
      }
    }
  }

  /** ZGC would answer a backlog by growing to a quarter of the memory, and stall in page faults. */
  private static void limitHeapGrowth() {
    requireNonNull(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class))
        .setVMOption(
            "SoftMaxHeapSize",
            Long.toString(Math.min(SOFT_HEAP_LIMIT_BYTES, Runtime.getRuntime().maxMemory())));
  }

  private int runOnOtherSystem(RunSettings settings) throws IOException {
    checkArgument(
        settings.shardCount() == 1 || settings.startTime() != null,
        "without a cluster, --shard needs --start-at");
    checkArgument(
        !connection.isPresent() && !(isLimit && postgresUrl != null),
        "give only one of --dir, --url, --limit and --postgresql");
    List<Probe> probes =
        Stream.ofNullable(postgresPid)
            .map(pid -> Probes.createProcessProbe("node", () -> ProcessHandle.of(pid).stream()))
            .toList();
    WorkloadSettings workload = settings.workload();
    try (Target target =
        postgresUrl == null
            ? new DuckDbTarget()
            : new PostgresTarget(
                postgresUrl,
                workload.isAppendOnly(),
                workload.workload() instanceof DashboardsWorkload)) {
      return report.runBench(settings, target, probes, RetentionChecks.NONE);
    }
  }
}
