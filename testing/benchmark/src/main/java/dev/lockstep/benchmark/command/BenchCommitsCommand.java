package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.members.MemberProcesses;
import dev.lockstep.benchmark.run.RetentionChecks;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.benchmark.targets.CommitFormat;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.benchmark.workload.DatasetLayout;
import dev.lockstep.cli.option.ConnectionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code lockstep bench commits}. */
@Command(
    name = "commits",
    sortOptions = false,
    abbreviateSynopsis = true,
    preprocessor = BenchCommitsCommand.Defaults.class,
    description =
        "Send small commits to 20,000 tables, and read the tables back."
            + " --dir starts a cluster with one duty per node; --url uses a running one."
            + " The rate per second is half of --writers.")
final class BenchCommitsCommand implements Callable<Integer> {
  /** Ten times the tables and commits of the reference workload, with few rows and no queries. */
  static final class Defaults implements IParameterPreprocessor {
    private static final Map<String, String> VALUES_BY_OPTION =
        Map.of(
            "--datasets", "600",
            "--tables", "20000",
            "--writers", "2000",
            "--rows-per-commit", "10",
            "--tenants-per-writer", "2",
            "--tenants-per-commit", "1",
            "--query-rate", "0",
            "--history-rows", "0",
            "--preload-window", "0s",
            "--sample-interval", "1s");

    @Override
    public boolean preprocess(
        Stack<String> arguments, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
      // The root command replaces a provider that the annotation names.
      command.defaultValueProvider(
          option -> VALUES_BY_OPTION.get(((OptionSpec) option).longestName()));
      return false;
    }
  }

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final EndpointOptions endpoints = new EndpointOptions();
  @Mixin private final DedicatedCluster.Options clusterOptions = new DedicatedCluster.Options();

  @Option(
      names = "--faults",
      paramLabel = "DURATION=FAULT",
      split = ",",
      description =
          "Faults at these times after the warm-up, such as 10s=kill_sequencer,20s=recover,50s=freeze_sequencer.")
  private Map<Duration, ClusterSchedule.Fault> faultsByTime = new HashMap<>();

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "Query nodes without a query engine, which join after the preload.")
  private int memberCount;

  @Option(
      names = "--member-query-rate",
      paramLabel = "PER_SECOND",
      description = "Their version checks and metadata reads, in total.")
  private double memberQueryRate = 6_670;

  @Mixin private final RunOptions run = new RunOptions();
  @Mixin private final ReportOptions report = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    RunSettings settings = run.createSettings();
    if (connection.getDirectory().isPresent()) {
      connection.checkExactlyOneSource();
      return runOnNewCluster(connection.getDirectory().get(), settings);
    }
    checkArgument(faultsByTime.isEmpty() && memberCount == 0, "--faults and --members need --dir");
    try (LockstepTarget target =
        endpoints.createTarget(
            connection,
            /* followsPreferredNodes= */ false,
            QueryProtocol.JSON,
            CommitFormat.JSON)) {
      return report.runBench(
          settings, target, endpoints.createProbes(connection, target), RetentionChecks.NONE);
    }
  }

  private int runOnNewCluster(Path directory, RunSettings settings)
      throws IOException, InterruptedException {
    checkArgument(!endpoints.hasAddresses(), "--commit-url, --store-url and --catalog need --url");
    List<ClusterSchedule.Fault> faults = listFaultsByInterval(settings);
    MemberProcesses.Settings memberSettings =
        new MemberProcesses.Settings(
            memberCount,
            memberQueryRate,
            DatasetLayout.createDatasets(settings.workload()).stream().map(Dataset::name).toList());
    checkArgument(
        memberCount == 0 || settings.queriesPerSecond() == 0,
        "--members cannot answer the queries of --query-rate");
    try (DedicatedCluster cluster = DedicatedCluster.start(directory, clusterOptions);
        LockstepTarget target = cluster.createTarget();
        MemberProcesses members = new MemberProcesses(cluster.getDirectory(), memberSettings);
        ClusterSchedule schedule =
            new ClusterSchedule(
                cluster.getProcesses(),
                target::fetchSequencerName,
                /* restartsNodes= */ false,
                faults,
                members)) {
      List<Probe> probes = new ArrayList<>(cluster.createProbes(endpoints.getMetricPattern()));
      probes.add(Probes.createProcessProbe("members", members::streamProcesses));
      return report.runBench(
          settings,
          target,
          probes,
          RetentionChecks.NONE,
          new MemberSchedule(members, memberCount, cluster::countLightweightMembers, schedule));
    }
  }

  private List<ClusterSchedule.Fault> listFaultsByInterval(RunSettings settings) {
    checkArgument(
        faultsByTime.isEmpty() || settings.warmUp().isPositive(), "--faults needs a --warm-up");
    List<Duration> startTimes =
        LongStream.range(0, settings.duration().dividedBy(settings.sampleInterval()))
            .mapToObj(settings.sampleInterval()::multipliedBy)
            .toList();
    checkArgument(
        startTimes.containsAll(faultsByTime.keySet()),
        "the times of --faults=%s must be multiples of --sample-interval, and below --duration",
        faultsByTime);
    return startTimes.stream()
        .map(time -> faultsByTime.getOrDefault(time, ClusterSchedule.Fault.NONE))
        .toList();
  }
}
