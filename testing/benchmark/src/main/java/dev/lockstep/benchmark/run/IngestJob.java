package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.workload.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * One writer. It commits in order, so a slow commit delays the next, whose latency still counts
 * from its scheduled time. Its base is the version of its previous commit.
 */
final class IngestJob implements Runnable {
  /** The share of commits that a query on another node follows at once. */
  private static final double FRESHNESS_SAMPLE_FRACTION = 0.05;

  private static final long RERUN_POLL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int TABLE_COUNT_BUCKET_SIZE = 10;

  private final RunSettings settings;
  private final RunClock clock;
  private final Recorder recorder;
  private final Dashboards dashboards;
  private final DatasetDriver driver;
  private final int writer;
  private long readVersion;
  private boolean hasCommitted;

  IngestJob(
      RunSettings settings,
      RunClock clock,
      Recorder recorder,
      Dashboards dashboards,
      DatasetDriver driver,
      int writer) {
    this.settings = settings;
    this.clock = clock;
    this.recorder = recorder;
    this.dashboards = dashboards;
    this.driver = driver;
    this.writer = writer;
  }

  @Override
  public void run() {
    SplittableRandom random = settings.workload().createRandom(driver.getDataset().index(), writer);
    long intervalNanos = settings.commitInterval().toNanos();
    long firstOffset = advanceOffset(clock.getStartOffset(), random.nextLong(intervalNanos));
    clock.waitUntil(clock.getStartOffset());
    readVersion = driver.getChecker().getObservedVersion();
    for (long offset = firstOffset;
        offset < clock.getEndOffset();
        offset = advanceOffset(offset, intervalNanos)) {
      if (clock.isSkippedByRamp(offset, random)) {
        continue;
      }
      recorder.addCount(offset, formatDatasetSeries(Measurements.DATASET_BATCHES), 1);
      if (settings.commitSteps().getFactor(offset) > 1
          && advanceOffset(offset, intervalNanos) < clock.getOffset()) {
        recorder.addCount(offset, Measurements.SKIPPED_BATCHES, 1);
        continue;
      }
      SplittableRandom batchRandom = random.split();
      Batch batch =
          driver.getBatchSource().drawBatch(writer, clock.toEventTime(offset), batchRandom);
      clock.waitUntil(offset);
      commitBatch(batch, offset, batchRandom);
    }
  }

  private long advanceOffset(long offset, long gapNanos) {
    return (long) settings.commitSteps().advanceOffset((double) offset, (double) gapNanos);
  }

  private String formatDatasetSeries(String name) {
    return Probe.formatSeries(name, driver.getDataset().name());
  }

  private void commitBatch(Batch batch, long scheduledOffset, SplittableRandom random) {
    long deadlineOffset = scheduledOffset + settings.requestTimeout().toNanos();
    List<String> series = listSeries(batch);
    for (int rerunCount = 0; clock.getOffset() < deadlineOffset; rerunCount++) {
      // A writer that reads no rollup starts without a base, which a short retention could expire.
      boolean hasBase = hasCommitted || !(batch instanceof Batch.Complete);
      switch (driver.sendBatch(
          batch, hasBase ? OptionalLong.of(readVersion) : OptionalLong.empty())) {
        case CommitOutcome.Committed(long version, int node) -> {
          series.add(
              Measurements.COMMIT + (rerunCount == 0 ? ".without_conflict" : ".after_conflict"));
          recorder.recordSuccess(scheduledOffset, series);
          recorder.addCount(0, Measurements.COMMITS_WITH_WARM_UP, 1);
          if (clock.getOffset() < clock.getEndOffset()) {
            recorder.addCount(clock.getOffset(), Measurements.ACKNOWLEDGED_COMMITS, 1);
            if (batch instanceof Batch.Complete complete) {
              recorder.addCount(
                  clock.getOffset(),
                  Measurements.ACKNOWLEDGED_ROWS,
                  complete.operations().stream()
                      .mapToInt(operation -> operation.rows().size())
                      .sum());
            }
          }
          recorder.addCount(scheduledOffset, formatDatasetSeries(Measurements.DATASET_COMMITS), 1);
          readVersion = version;
          hasCommitted = true;
          if (settings.queriesPerSecond() > 0 && random.nextDouble() < FRESHNESS_SAMPLE_FRACTION) {
            dashboards.startFreshnessQuery(
                driver, batch.scope().tenants().getFirst(), scheduledOffset, node);
          }
          return;
        }
        case CommitOutcome.Conflict _ -> {
          // The planner cannot read the rollup past a commit whose response is outstanding.
          while (driver.getPlanner().hasOverlappingCommit(batch.scope())
              && clock.getOffset() < deadlineOffset) {
            LockSupport.parkNanos(RERUN_POLL_NANOS);
          }
          readVersion = driver.getChecker().getObservedVersion();
        }
        case CommitOutcome.Failed(String reason) -> {
          recordFailure(scheduledOffset, series, reason);
          return;
        }
        case CommitOutcome.Unknown(String reason) -> {
          recordFailure(scheduledOffset, series, reason);
          return;
        }
      }
    }
    recordFailure(scheduledOffset, series, "not committed within " + settings.requestTimeout());
  }

  private void recordFailure(long scheduledOffset, List<String> series, String reason) {
    recorder.recordFailure(scheduledOffset, series, reason);
    readVersion = driver.getChecker().getObservedVersion();
  }

  private List<String> listSeries(Batch batch) {
    List<String> series = new ArrayList<>(List.of(Measurements.COMMIT));
    if (driver.getDataset().index() == 0) {
      series.add(Measurements.COMMIT + Measurements.HOTTEST_DATASET);
    }
    if (batch instanceof Batch.Ingest ingest) {
      int tableCount = 1 + ingest.rollupTables().size() + ingest.otherOperations().size();
      int upperBound = Math.ceilDiv(tableCount, TABLE_COUNT_BUCKET_SIZE) * TABLE_COUNT_BUCKET_SIZE;
      series.add(
          "%s.tables_%02d_to_%02d"
              .formatted(
                  Measurements.COMMIT, upperBound - TABLE_COUNT_BUCKET_SIZE + 1, upperBound));
    }
    return series;
  }
}
