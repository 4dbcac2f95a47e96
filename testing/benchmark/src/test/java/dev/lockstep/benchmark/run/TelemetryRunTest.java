package dev.lockstep.benchmark.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.Sample;
import dev.lockstep.benchmark.targets.CommitFormat;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.QueryProtocol;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.TelemetryWorkload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs {@code telemetry} on a cluster, which is the second opinion on its model. */
class TelemetryRunTest {
  /** A defect between the generator and a correct cluster, and the violation that it causes. */
  enum Fault {
    /** The raw queries' last column is off by one. */
    WRONG_VALUE("wrong answer.*speeding_count.*"),
    /** Each statement returns its first rows again, with the current version. */
    STALE_ROWS("wrong answer.*"),
    STALE_VERSION("stale read.*"),
    /** A commit writes everything except its positions. */
    TORN_COMMIT("wrong answer.*"),
    IGNORED_DELETE("wrong answer.*"),
    IGNORED_ROW_POLICY("wrong answer.*");

    private final String violationPattern;

    Fault(String violationPattern) {
      this.violationPattern = violationPattern;
    }
  }

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  @ParameterizedTest
  @CsvSource({"ARROW, JSON", "PARQUET, ARROW", "JSON, JSON"})
  void acceptsEveryAnswerOfCluster(CommitFormat format, QueryProtocol protocol) {
    BenchResult result = runBench(format, createTarget(format, protocol), Duration.ofSeconds(2));

    assertThat(result.violations()).isEmpty();
    assertThat(result.errors()).isEmpty();
    Measurements measurements = result.measurements();
    List<String> panels =
        List.of("panel", "recent", "reconcile", "positions", "tenant_report", "depot_report");
    assertThat(measurements.getRequestCount(Measurements.PANELS))
        .isEqualTo(sumRequestCounts(measurements, "query", panels));
    assertThat(measurements.getRequestCount(Measurements.QUERY))
        .isEqualTo(
            measurements.getRequestCount(Measurements.PANELS)
                + sumRequestCounts(measurements, "query", List.of("tenant_rows", "vehicle_rows")));
    assertThat(measurements.getRequestCount(Measurements.WHOLE_DATASET))
        .isEqualTo(
            sumRequestCounts(measurements, "whole_dataset", List.of("last_minutes", "last_days")));
    assertThat(measurements.getCount(Measurements.CHECKED_ANSWERS))
        .isGreaterThan((double) measurements.getRequestCount(Measurements.QUERY));
  }

  @ParameterizedTest
  @EnumSource
  void reportsViolationOfFaultyTarget(Fault fault) {
    Target target = new FaultyTarget(createTarget(CommitFormat.ARROW, QueryProtocol.JSON), fault);

    BenchResult result = runBench(fault, target, Duration.ofSeconds(1));

    assertThat(result.getExitCode()).isEqualTo(BenchResult.EXIT_VIOLATION);
    assertThat(result.violations())
        .isNotEmpty()
        .anyMatch(violation -> violation.matches("(?s)" + fault.violationPattern));
  }

  /** Also asserts that each of the series has requests. */
  private static long sumRequestCounts(
      Measurements measurements, String group, List<String> names) {
    List<Long> counts =
        Lists.transform(names, name -> measurements.getRequestCount(group + "." + name));
    assertThat(counts).as("counts of %s", names).doesNotContain(0L);
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  private static Target createTarget(CommitFormat format, QueryProtocol protocol) {
    ClusterFile file = cluster.readClusterFile();
    return new LockstepTarget(
        file.getNodeUrls(), file.getNodeUrls(), file.token(), false, protocol, format);
  }

  private static BenchResult runBench(Enum<?> name, Target target, Duration duration) {
    WorkloadSettings workload =
        new WorkloadSettings(
            new TelemetryWorkload(),
            7,
            "run_" + name.name().toLowerCase(Locale.ROOT),
            /* isAppendOnly= */ false,
            /* datasetCount= */ 1,
            /* tableCount= */ 9,
            /* writerCount= */ 2,
            /* tenantsPerWriter= */ 3,
            /* tenantsPerCommit= */ 1,
            /* minTablesPerCommit= */ 3,
            /* maxTablesPerCommit= */ 8,
            /* rowsPerCommit= */ 4_000,
            /* lateFraction= */ 0.1,
            /* overlapFraction= */ 0,
            /* deleteFraction= */ 0.4,
            /* skew= */ 1,
            /* historyRowCount= */ 16_000,
            /* historyDayCount= */ 10);
    RunSettings settings =
        new RunSettings(
            workload,
            Duration.ofMillis(200),
            /* queriesPerSecond= */ 150,
            RateSteps.NONE,
            RateSteps.NONE,
            /* preloadedWindow= */ Duration.ofMillis(200),
            /* hasRamp= */ false,
            /* warmUp= */ Duration.ZERO,
            duration,
            /* requestTimeout= */ Duration.ofMinutes(1),
            /* sampleInterval= */ Duration.ofSeconds(1),
            /* shardIndex= */ 0,
            /* shardCount= */ 1,
            /* startTime= */ null);
    BenchRun.Listener listener =
        new BenchRun.Listener() {
          @Override
          public void onPhase(String description) {}

          @Override
          public void onSample(Sample sample, Findings findings) {}
        };
    try (target) {
      return new BenchRun(settings, target, listener).execute(List.of(), RetentionChecks.NONE);
    }
  }

  private static final class FaultyTarget implements Target {
    private final Target delegate;
    private final Fault fault;
    private final Map<Statement, List<ResultTable>> firstResults = new ConcurrentHashMap<>();

    FaultyTarget(Target delegate, Fault fault) {
      this.delegate = delegate;
      this.fault = fault;
    }

    @Override
    public String getName() {
      return fault.name();
    }

    @Override
    public boolean hasRowPolicies() {
      return true;
    }

    @Override
    public void createDataset(Dataset dataset) {
      delegate.createDataset(dataset);
    }

    @Override
    public CommitOutcome commit(Commit commit) {
      List<Operation> operations = new ArrayList<>(commit.operations());
      if (fault == Fault.TORN_COMMIT) {
        operations.removeIf(operation -> operation.table().shape().latestBy() != null);
      } else if (fault == Fault.IGNORED_DELETE && operations.size() > 1) {
        operations.removeIf(
            operation -> operation.rows().isEmpty() && !operation.table().hasPrimaryKey());
      }
      return delegate.commit(
          new Commit(
              commit.key(), commit.dataset(), OptionalLong.empty(), commit.tenants(), operations));
    }

    @Override
    public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
      Statement first = statements.getFirst();
      QueryResult result =
          delegate.query(
              dataset,
              fault == Fault.IGNORED_ROW_POLICY
                  ? Lists.transform(statements, FaultyTarget::removeTenant)
                  : statements,
              excludedNode);
      return switch (fault) {
        case WRONG_VALUE ->
            first.sql().contains("speeding_count")
                ? new QueryResult(
                    result.version(),
                    Lists.transform(result.results(), FaultyTarget::incrementLastColumn))
                : result;
        case STALE_ROWS ->
            new QueryResult(
                result.version(), firstResults.computeIfAbsent(first, _ -> result.results()));
        case STALE_VERSION -> new QueryResult(1, result.results());
        case TORN_COMMIT, IGNORED_DELETE, IGNORED_ROW_POLICY -> result;
      };
    }

    @Override
    public void close() {
      delegate.close();
    }

    private static Statement removeTenant(Statement statement) {
      return new Statement(statement.sql(), statement.parameters(), statement.scans());
    }

    private static ResultTable incrementLastColumn(ResultTable table) {
      return new ResultTable(
          Lists.transform(
              table.rows(),
              row -> {
                List<Object> values = new ArrayList<>(row);
                values.add(Long.parseLong(values.removeLast().toString()) + 1);
                return values;
              }));
    }
  }
}
