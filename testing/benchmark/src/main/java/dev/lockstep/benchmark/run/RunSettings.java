package dev.lockstep.benchmark.run;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.workload.WorkloadSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rates and the schedule of a run.
 *
 * @param commitInterval the time between two commits of one writer
 * @param queriesPerSecond the dashboard query rate of all shards together
 * @param preloadedWindow how much ingest before the start of the run is preloaded
 * @param hasRamp whether the load rises during the first half of the warm-up
 * @param requestTimeout the latency that is recorded for a failed request
 * @param shardIndex this generator drives the datasets whose index modulo {@code shardCount} is
 *     this
 * @param startTime when the warm-up starts; null for right after the preload
 */
public record RunSettings(
    WorkloadSettings workload,
    Duration commitInterval,
    double queriesPerSecond,
    RateSteps querySteps,
    RateSteps commitSteps,
    Duration preloadedWindow,
    boolean hasRamp,
    Duration warmUp,
    Duration duration,
    Duration requestTimeout,
    Duration sampleInterval,
    int shardIndex,
    int shardCount,
    @Nullable Instant startTime) {
  public RunSettings {
    checkArgument(
        Stream.of(commitInterval, duration, requestTimeout, sampleInterval)
            .allMatch(Duration::isPositive),
        "commit interval (%s), duration (%s), request timeout (%s) and sample interval (%s) must be positive",
        commitInterval,
        duration,
        requestTimeout,
        sampleInterval);
    checkArgument(
        !preloadedWindow.isNegative() && preloadedWindow.compareTo(Duration.ofMinutes(15)) <= 0,
        "preloaded window (%s) must be between 0 and 15 minutes",
        preloadedWindow);
    checkArgument(!warmUp.isNegative(), "warm-up (%s) must not be negative", warmUp);
    checkArgument(queriesPerSecond >= 0, "query rate (%s) must not be negative", queriesPerSecond);
    checkArgument(
        shardIndex >= 0 && shardIndex < shardCount && shardCount <= workload.datasetCount(),
        "shard %s/%s must satisfy 0 <= index < count <= datasets (%s)",
        shardIndex,
        shardCount,
        workload.datasetCount());
  }

  public double getCommitsPerSecond() {
    return workload.writerCount() * 1e9 / commitInterval.toNanos();
  }

  public String describe() {
    return "%s, %s mix, seed %d: %d datasets, %d tables, %d writers, %.1f commits/s of %d rows, %.1f queries/s, %d history rows, %d s preloaded%s"
        .formatted(
            workload.workload().getClass().getSimpleName(),
            workload.isAppendOnly() ? "append" : "full",
            workload.seed(),
            workload.datasetCount(),
            workload.tableCount(),
            workload.writerCount(),
            getCommitsPerSecond(),
            workload.rowsPerCommit(),
            queriesPerSecond,
            workload.historyRowCount(),
            preloadedWindow.toSeconds(),
            hasRamp ? ", ramp" : "");
  }
}
