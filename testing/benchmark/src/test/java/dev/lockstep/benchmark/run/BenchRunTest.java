package dev.lockstep.benchmark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.TestSettings;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.ResultFile;
import dev.lockstep.benchmark.report.Sample;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.DuckDbTarget;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.FleetWorkload;
import dev.lockstep.benchmark.workload.MeteringWorkload;
import dev.lockstep.benchmark.workload.RetailWorkload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the generator against DuckDB, which is the second opinion on the model and its oracles. */
class BenchRunTest {
  private static final WorkloadSettings FLEET =
      TestSettings.createWorkload(new FleetWorkload(), false);

  /** A defect of a target. */
  enum Fault {
    TORN_COMMIT("wrong answer"),
    LOST_COMMIT("wrong answer"),
    DUPLICATED_APPEND("wrong answer"),
    LOST_SESSION_UPSERT("wrong answer"),
    IGNORED_BASE_VERSION("lost update"),
    STALE_READ("stale read"),
    UNKNOWN_OUTCOME("unresolved commit");

    private final String expectedViolation;

    Fault(String expectedViolation) {
      this.expectedViolation = expectedViolation;
    }
  }

  @ParameterizedTest
  @CsvSource({"fleet, false", "fleet, true", "retail, false", "retail, true", "metering, false"})
  void acceptsEveryAnswerOfCorrectTarget(String workload, boolean isAppendOnly) {
    WorkloadSettings settings =
        TestSettings.createWorkload(
            switch (workload) {
              case "fleet" -> new FleetWorkload();
              case "retail" -> new RetailWorkload();
              default -> new MeteringWorkload();
            },
            isAppendOnly);

    BenchResult result = runBench(settings, new DuckDbTarget(), 0, 1);

    assertThat(result.violations()).isEmpty();
    assertThat(result.errors()).isEmpty();
    assertThat(result.getExitCode()).isZero();
    Measurements measurements = result.measurements();
    assertThat(measurements.getRequestCount(Measurements.COMMIT)).isEqualTo(50);
    assertThat(List.of("query.panel", "query.recent", "query.reconcile", "historical_query"))
        .allMatch(series -> measurements.getRequestCount(series) > 0);
    assertThat(measurements.getCount(Measurements.CHECKED_ANSWERS))
        .isGreaterThan((double) measurements.getRequestCount(Measurements.QUERY));
    assertThat(measurements.getCount(Measurements.TRUE_CONFLICTS) == 0).isEqualTo(isAppendOnly);
  }

  @ParameterizedTest
  @EnumSource
  void failsWhenTargetHasFault(Fault fault) {
    BenchResult result = runBench(FLEET, new FaultyTarget(fault), 0, 1);

    assertThat(result.getExitCode()).isEqualTo(BenchResult.EXIT_VIOLATION);
    assertThat(result.violations())
        .anyMatch(violation -> violation.startsWith(fault.expectedViolation));
  }

  @Test
  void reportsNoWrongAnswerAfterUnresolvedCommit() {
    BenchResult result = runBench(FLEET, new FaultyTarget(Fault.UNKNOWN_OUTCOME), 0, 1);

    assertThat(result.violations())
        .isNotEmpty()
        .allMatch(violation -> violation.startsWith("unresolved commit"));
  }

  @Test
  void countsRefusalsDuringAQueryStepApartFromFailures() {
    Target target =
        new ForwardingTarget() {
          @Override
          public QueryResult queryUnlessOverloaded(Dataset dataset, List<Statement> statements) {
            throw new LockstepException(ErrorCode.OVERLOADED, "overloaded");
          }
        };
    RateSteps steps =
        new RateSteps(
            ImmutableSortedMap.of(Duration.ofMillis(250), 8.0, Duration.ofMillis(750), 1.0));

    BenchResult result = runBench(FLEET, target, 0, 1, Duration.ZERO, steps, RateSteps.NONE);

    assertThat(result.getExitCode()).isZero();
    assertThat(result.measurements().getRequestCount(Measurements.REFUSAL)).isBetween(500L, 700L);
    assertThat(result.measurements().getRequestCount(Measurements.QUERY)).isBetween(45L, 105L);
  }

  @Test
  void skipsLateBatchesDuringACommitStep() {
    Target target =
        new ForwardingTarget() {
          @Override
          public CommitOutcome commit(Commit commit) {
            if (isPreloaded && commit.dataset().index() == 1) {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            }
            return super.commit(commit);
          }
        };
    RateSteps steps = new RateSteps(ImmutableSortedMap.of(Duration.ZERO, 2.0));

    BenchResult result = runBench(FLEET, target, 0, 1, Duration.ZERO, RateSteps.NONE, steps);

    Measurements measurements = result.measurements();
    assertThat(result.getExitCode()).isZero();
    assertThat(
            measurements.getCount(Measurements.SKIPPED_BATCHES)
                + measurements.getRequestCount(Measurements.COMMIT))
        .isEqualTo(FLEET.writerCount() * 20);
    assertThat(result.computeFigures().get("worst_dataset_goodput_percent")).isLessThan(50);
  }

  @Test
  void countsFailedCommitAsMissAtRequestTimeout() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    Target target =
        new ForwardingTarget() {
          @Override
          public CommitOutcome commit(Commit commit) {
            return isPreloaded && !hasFailed.getAndSet(true)
                ? new CommitOutcome.Failed("injected")
                : super.commit(commit);
          }
        };

    BenchResult result = runBench(FLEET, target, 0, 1);

    assertThat(result.getExitCode()).isEqualTo(BenchResult.EXIT_FAILED_REQUESTS);
    assertThat(result.errors()).containsExactly("commit: injected");
    assertThat(result.measurements().getPercentileMs(Measurements.COMMIT, 100))
        .isGreaterThanOrEqualTo(60_000);
  }

  @Test
  void reportsFailureInWarmUp() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    Target target =
        new ForwardingTarget() {
          @Override
          public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
            if (!hasFailed.getAndSet(true)) {
              throw new IllegalStateException("injected");
            }
            return super.query(dataset, statements, excludedNode);
          }
        };

    BenchResult result = runBench(FLEET, target, 0, 1, Duration.ofSeconds(1));

    assertThat(result.getExitCode()).isEqualTo(BenchResult.EXIT_FAILED_REQUESTS);
    assertThat(result.computeFigures())
        .containsEntry("failed_warm_up_requests", 1.0)
        .containsEntry("failed_requests", 0.0);
    // Without a ramp, the warm-up has as many commits as the measured second.
    assertThat(result.measurements().getCount(Measurements.COMMITS_WITH_WARM_UP)).isEqualTo(100);
  }

  @Test
  void preloadsWindowAtIngestRateAndReportsExecutors() {
    AtomicLong preloadedRowCount = new AtomicLong();
    AtomicLong liveRowCount = new AtomicLong();
    Target target =
        new ForwardingTarget() {
          @Override
          public void finishPreload() {
            preloadedRowCount.set(liveRowCount.getAndSet(0));
          }

          @Override
          public CommitOutcome commit(Commit commit) {
            CommitOutcome outcome = super.commit(commit);
            if (commit.baseVersion().isPresent() && outcome instanceof CommitOutcome.Committed) {
              liveRowCount.addAndGet(commit.operations().getFirst().rows().size());
            }
            return outcome;
          }

          @Override
          public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
            QueryResult result = super.query(dataset, statements, excludedNode);
            return new QueryResult(
                result.version(),
                result.results(),
                0,
                0,
                List.of("duckdb"),
                List.of("window"),
                Map.of());
          }
        };

    BenchResult result = runBench(FLEET, target, 0, 1);

    assertThat(preloadedRowCount.doubleValue() / liveRowCount.doubleValue()).isBetween(2.0, 4.0);
    assertThat(result.computeFigures())
        .containsEntry("executor_percent{duckdb}", 100.0)
        .containsEntry("fallback_percent{window}", 100.0)
        .containsEntry(
            "worst_10_s_query_p99_ms",
            result.measurements().getPercentileMs(Measurements.QUERY, 99));
  }

  @Test
  void mergedShardsSendTheRequestsOfOneGenerator(@TempDir Path directory) throws IOException {
    List<BenchResult> shards = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      Path file = directory.resolve(shard + ".json");
      ResultFile.writeResult(runBench(FLEET, new DuckDbTarget(), shard, 2), file);
      shards.add(ResultFile.readResult(file));
    }

    BenchResult merged = BenchResult.merge(shards);

    Measurements expected = runBench(FLEET, new DuckDbTarget(), 0, 1).measurements();
    assertThat(merged.isCorrect()).isTrue();
    for (String series : List.of(Measurements.QUERY, Measurements.COMMIT, "historical_query")) {
      assertThat(merged.measurements().getRequestCount(series))
          .isEqualTo(expected.getRequestCount(series));
    }
    assertThatThrownBy(() -> BenchResult.merge(shards.subList(0, 1)))
        .hasMessageContaining("expected each of 2 shards once");
  }

  private static BenchResult runBench(
      WorkloadSettings workload, Target target, int shardIndex, int shardCount) {
    return runBench(workload, target, shardIndex, shardCount, Duration.ZERO);
  }

  private static BenchResult runBench(
      WorkloadSettings workload, Target target, int shardIndex, int shardCount, Duration warmUp) {
    return runBench(
        workload, target, shardIndex, shardCount, warmUp, RateSteps.NONE, RateSteps.NONE);
  }

  private static BenchResult runBench(
      WorkloadSettings workload,
      Target target,
      int shardIndex,
      int shardCount,
      Duration warmUp,
      RateSteps querySteps,
      RateSteps commitSteps) {
    RunSettings settings =
        new RunSettings(
            workload,
            Duration.ofMillis(100),
            150,
            querySteps,
            commitSteps,
            Duration.ofSeconds(3),
            false,
            warmUp,
            Duration.ofSeconds(1),
            Duration.ofMinutes(1),
            Duration.ofSeconds(1),
            shardIndex,
            shardCount,
            null);
    List<String> reportedViolations = new CopyOnWriteArrayList<>();
    try (target) {
      BenchResult result =
          new BenchRun(
                  settings,
                  target,
                  new BenchRun.Listener() {
                    @Override
                    public void onPhase(String description) {}

                    @Override
                    public void onSample(Sample sample, Findings findings) {}

                    @Override
                    public void onViolation(String message) {
                      reportedViolations.add(message);
                    }
                  })
              .execute(List.of(), RetentionChecks.NONE);
      assertThat(reportedViolations).isEqualTo(result.violations());
      return result;
    }
  }

  private static class ForwardingTarget implements Target {
    private final Target delegate = new DuckDbTarget();
    volatile boolean isPreloaded;

    @Override
    public void finishPreload() {
      isPreloaded = true;
    }

    @Override
    public String getName() {
      return delegate.getName();
    }

    @Override
    public void createDataset(Dataset dataset) {
      delegate.createDataset(dataset);
    }

    @Override
    public CommitOutcome commit(Commit commit) {
      return delegate.commit(commit);
    }

    @Override
    public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
      return delegate.query(dataset, statements, excludedNode);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  /** Shows its fault after the preload. */
  private static final class FaultyTarget extends ForwardingTarget {
    private final Fault fault;

    FaultyTarget(Fault fault) {
      this.fault = fault;
    }

    @Override
    public CommitOutcome commit(Commit commit) {
      if (!isPreloaded) {
        return super.commit(commit);
      }
      List<Operation> operations = commit.operations();
      return switch (fault) {
        case TORN_COMMIT ->
            commitOperations(
                commit, commit.baseVersion(), operations.subList(1, operations.size()));
        case LOST_COMMIT -> commitOperations(commit, commit.baseVersion(), List.of());
        case DUPLICATED_APPEND ->
            commitOperations(
                commit,
                commit.baseVersion(),
                Stream.concat(operations.stream(), operations.stream().limit(1)).toList());
        case LOST_SESSION_UPSERT ->
            commitOperations(
                commit,
                commit.baseVersion(),
                operations.stream()
                    .filter(operation -> operation.table().getKind() != TableKind.SESSION)
                    .toList());
        case IGNORED_BASE_VERSION -> commitOperations(commit, OptionalLong.empty(), operations);
        case UNKNOWN_OUTCOME -> new CommitOutcome.Unknown("lost response: " + super.commit(commit));
        case STALE_READ -> super.commit(commit);
      };
    }

    @Override
    public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
      QueryResult result = super.query(dataset, statements, excludedNode);
      return fault == Fault.STALE_READ
          ? new QueryResult(result.version() - 1, result.results())
          : result;
    }

    private CommitOutcome commitOperations(
        Commit commit, OptionalLong baseVersion, List<Operation> operations) {
      return super.commit(
          new Commit(commit.key(), commit.dataset(), baseVersion, commit.tenants(), operations));
    }
  }
}
