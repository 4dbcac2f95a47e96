package dev.lockstep.benchmark.command;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.Sample;
import dev.lockstep.benchmark.run.BenchRun;
import dev.lockstep.benchmark.run.RateSteps;
import dev.lockstep.benchmark.run.RetentionChecks;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.benchmark.workload.RollupsWorkload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.cli.CommandPlugin;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.option.ExternalStoreOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep demo}. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster, run ingest and dashboards, kill a node, and check every answer.")
public final class DemoCommand implements CommandPlugin {
  private static final Duration KILL_TIME = Duration.ofSeconds(10);

  /** Small enough for all processes to share two cores. */
  private static final RunSettings SETTINGS =
      new RunSettings(
          new WorkloadSettings(
              new RollupsWorkload(),
              /* seed= */ 1,
              "fleet",
              /* isAppendOnly= */ false,
              /* datasetCount= */ 2,
              /* tableCount= */ 20,
              /* writerCount= */ 6,
              /* tenantsPerWriter= */ 5,
              /* tenantsPerCommit= */ 2,
              /* minTablesPerCommit= */ 3,
              /* maxTablesPerCommit= */ 8,
              /* rowsPerCommit= */ 200,
              /* lateFraction= */ 0.02,
              /* overlapFraction= */ 0.05,
              /* deleteFraction= */ 0.01,
              /* skew= */ 1,
              /* historyRowCount= */ 10_000,
              /* historyDayCount= */ 3),
          /* commitInterval= */ Duration.ofSeconds(2),
          /* queriesPerSecond= */ 10,
          RateSteps.NONE,
          RateSteps.NONE,
          /* preloadedWindow= */ Duration.ZERO,
          /* hasRamp= */ false,
          /* warmUp= */ Duration.ZERO,
          /* duration= */ Duration.ofSeconds(30),
          /* requestTimeout= */ Duration.ofSeconds(60),
          /* sampleInterval= */ Duration.ofSeconds(5),
          /* shardIndex= */ 0,
          /* shardCount= */ 1,
          /* startTime= */ null);

  /** The run is too short to repay the optimizing compiler. */
  private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  @Spec private @Nullable CommandSpec command;
  @Mixin private final ExternalStoreOptions externalStore = new ExternalStoreOptions();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "All ports are in P to P+999 (default: a free range).")
  private int basePort = ClusterOptions.ANY_PORT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = requireNonNull(command).commandLine().getOut();
    Path directory = Files.createTempDirectory("lockstep-demo-");
    // The processes run in their own sessions, so they would survive Ctrl-C.
    Thread shutdownHook = new Thread(() -> stopCluster(directory));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    BenchResult result;
    try {
      output.printf(
          "Starting two nodes%s in %s%n",
          externalStore.isPresent() ? " and a catalog" : ", a catalog and an object store",
          directory);
      LocalCluster cluster =
          LocalCluster.start(
              directory,
              ClusterOptions.DEFAULTS
                  .withNodeOptions(externalStore.toNodeOptions())
                  .withProcessCounts(2, 1, externalStore.isPresent() ? 0 : 1)
                  .withBasePort(basePort)
                  .withJvmOptions(JVM_OPTIONS));
      result = runWorkload(cluster, output);
    } finally {
      stopCluster(directory);
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
    printSummary(result, output);
    if (result.getExitCode() == 0) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } else {
      output.printf("The logs are in %s%n", directory);
    }
    return result.getExitCode();
  }

  private static BenchResult runWorkload(LocalCluster cluster, PrintWriter output) {
    ClusterFile file = cluster.readClusterFile();
    output.printf(
        "%n%d writers commit events, sessions and dimensions together.%n"
            + "Tenants query them and their materialized views. A separate model checks every answer.%n%n",
        SETTINGS.workload().writerCount());
    try (LockstepTarget target =
        new LockstepTarget(
            file.getNodeUrls(), file.getNodeUrls(), file.token(), false, QueryProtocol.JSON)) {
      BenchRun.Listener listener =
          new BenchRun.Listener() {
            @Override
            public void onPhase(String description) {
              output.println(description);
            }

            @Override
            public void onSample(Sample sample, Findings findings) {
              Measurements measurements = sample.measurements();
              output.printf(
                  "  %2.0f s: %3d commits, %3d dashboard queries; %4d answers checked so far, %d wrong%n",
                  sample.elapsedSeconds(),
                  measurements.getRequestCount(Measurements.COMMIT),
                  measurements.getRequestCount(Measurements.QUERY),
                  findings.getCheckedAnswerCount(),
                  findings.getViolationCount());
              if (sample.elapsedSeconds() == KILL_TIME.toSeconds()) {
                killSequencer(cluster, target.fetchSequencerName(), output);
              }
            }
          };
      return new BenchRun(SETTINGS, target, listener).execute(List.of(), RetentionChecks.NONE);
    }
  }

  private static void killSequencer(LocalCluster cluster, String name, PrintWriter output) {
    output.printf(
        "  Killing %s, which orders all commits, with SIGKILL. Clients retry on the other node.%n",
        name);
    try {
      cluster.killProcess(name);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while killing " + name, e);
    }
  }

  private static void printSummary(BenchResult result, PrintWriter output) {
    Measurements measurements = result.measurements();
    output.printf("%n%-18s %6s %10s %10s %16s%n", "", "count", "median", "p99", "longest gap");
    for (String series : List.of(Measurements.QUERY, Measurements.COMMIT)) {
      output.printf(
          "%-18s %6d %7.0f ms %7.0f ms %13.0f ms%n",
          series.equals(Measurements.QUERY) ? "Dashboard queries" : "Commits",
          measurements.getRequestCount(series),
          measurements.getPercentileMs(series, 50),
          measurements.getPercentileMs(series, 99),
          result.longestGapsMs().get(series));
    }
    output.printf(
        "These include start-up and the kill; 'lockstep bench' measures a warm cluster.%n%n");
    output.printf(
        "Materialized views compared with their raw events: %d times%n",
        measurements.getRequestCount("query.reconcile"));
    output.printf(
        "Commits refused for a real overlap, then rerun: %.0f%n",
        measurements.getCount(Measurements.TRUE_CONFLICTS));
    output.printf("Failed requests: %.0f%n", measurements.getCount(Measurements.FAILURES));
    output.println(result.formatVerdict());
  }

  /** The data is discarded, so nothing needs to drain. */
  private static void stopCluster(Path directory) {
    try {
      if (Files.exists(directory.resolve("cluster.json"))) {
        LocalCluster cluster = LocalCluster.open(directory);
        for (String name : cluster.getProcessNames()) {
          cluster.killProcess(name);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
