package dev.lockstep.benchmark.run;

import com.google.common.collect.Lists;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.Batch;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Creates the datasets and loads their history and their recent facts, which the model also
 * receives.
 */
final class Preloader {
  private static final int MAX_ROWS_PER_COMMIT = 20_000;
  private static final int CONCURRENT_COMMIT_COUNT = 32;
  private static final long HISTORY_STREAM = -1;
  private static final long INITIAL_BATCH_STREAM = -2;

  private static final long WINDOW_STREAM = -4;

  private Preloader() {}

  static void preloadDatasets(RunSettings run, Target target, List<DatasetDriver> drivers) {
    WorkloadSettings settings = run.workload();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(CONCURRENT_COMMIT_COUNT, Thread.ofVirtual().factory())) {
      try {
        runAll(
            drivers.stream().map(driver -> () -> target.createDataset(driver.getDataset())),
            executor);
        for (int daysAgo = settings.historyDayCount(); daysAgo > 0; daysAgo--) {
          long day = Timeline.HISTORY_END - daysAgo * Timeline.DAY;
          runAll(drivers.stream().flatMap(driver -> planHistory(settings, driver, day)), executor);
        }
        runAll(
            planForWriters(drivers, (driver, writer) -> loadInitialBatch(settings, driver, writer)),
            executor);
        for (List<Long> commitTimes : planWindow(run)) {
          runAll(
              planForWriters(
                  drivers,
                  (driver, writer) -> loadCombinedBatch(settings, driver, writer, commitTimes)),
              executor);
        }
        target.finishPreload();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /**
   * Returns the commits of one day. A dataset's share of the history is its share of the writers.
   */
  private static Stream<Runnable> planHistory(
      WorkloadSettings settings, DatasetDriver driver, long day) {
    Dataset dataset = driver.getDataset();
    long rowCount =
        Math.ceilDiv(
            settings.historyRowCount() * dataset.writerCount(),
            (long) settings.writerCount() * settings.historyDayCount());
    long commitCount = Math.ceilDiv(rowCount, MAX_ROWS_PER_COMMIT);
    return LongStream.range(0, commitCount)
        .mapToObj(
            index ->
                () -> {
                  Operation history =
                      driver
                          .getBatchGenerator()
                          .drawHistory(
                              day,
                              (int) (rowCount / commitCount),
                              settings.createRandom(HISTORY_STREAM, dataset.index(), day, index));
                  checkCommitted(
                      driver.sendCommit(
                          new Commit(
                              driver.createKey(),
                              dataset,
                              OptionalLong.empty(),
                              List.of(),
                              List.of(history))));
                });
  }

  private static Stream<Runnable> planForWriters(
      List<DatasetDriver> drivers, ObjIntConsumer<DatasetDriver> task) {
    return drivers.stream()
        .flatMap(
            driver ->
                IntStream.range(0, driver.getDataset().writerCount())
                    .mapToObj(writer -> () -> task.accept(driver, writer)));
  }

  private static void loadInitialBatch(
      WorkloadSettings settings, DatasetDriver driver, int writer) {
    Batch batch =
        driver
            .getBatchGenerator()
            .drawInitialBatch(
                writer,
                settings.createRandom(INITIAL_BATCH_STREAM, driver.getDataset().index(), writer));
    checkCommitted(driver.sendBatch(batch, OptionalLong.empty()));
  }

  /**
   * Returns the event times of a writer's commits in the preloaded window, grouped into large
   * commits.
   */
  private static List<List<Long>> planWindow(RunSettings run) {
    long commitCount = run.preloadedWindow().dividedBy(run.commitInterval());
    long intervalMicros = TimeUnit.MICROSECONDS.convert(run.commitInterval());
    return Lists.partition(
        LongStream.range(-commitCount, 0)
            .mapToObj(index -> Timeline.RUN_START + index * intervalMicros)
            .toList(),
        Math.max(1, MAX_ROWS_PER_COMMIT / run.workload().rowsPerCommit()));
  }

  private static void loadCombinedBatch(
      WorkloadSettings settings, DatasetDriver driver, int writer, List<Long> commitTimes) {
    Batch.Ingest batch =
        driver
            .getBatchGenerator()
            .drawCombinedBatch(
                writer,
                commitTimes,
                settings.createRandom(
                    WINDOW_STREAM, driver.getDataset().index(), writer, commitTimes.getFirst()));
    if (!batch.facts().isEmpty()) {
      checkCommitted(
          driver.sendBatch(batch, OptionalLong.of(driver.getChecker().getObservedVersion())));
    }
  }

  private static void checkCommitted(CommitOutcome outcome) {
    if (!(outcome instanceof CommitOutcome.Committed)) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "a preload commit failed: " + outcome);
    }
  }

  private static void runAll(Stream<Runnable> tasks, ExecutorService executor) {
    tasks.map(task -> executor.submit(task, true)).toList().forEach(Futures::await);
  }
}
