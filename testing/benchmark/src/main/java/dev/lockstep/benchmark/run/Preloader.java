package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.Batch;
import dev.lockstep.benchmark.workload.BatchSource.Round;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the datasets and loads their history and their recent facts, which the model also
 * receives.
 */
final class Preloader {
  private static final int CONCURRENT_COMMIT_COUNT = 32;

  private Preloader() {}

  static void preloadDatasets(RunSettings run, Target target, List<DatasetDriver> drivers) {
    List<List<Round>> plans =
        drivers.stream()
            .map(
                driver ->
                    driver
                        .getBatchSource()
                        .planPreload(run.preloadedWindow(), run.commitInterval()))
            .toList();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(CONCURRENT_COMMIT_COUNT, Thread.ofVirtual().factory())) {
      try {
        runAll(
            drivers.stream().map(driver -> () -> target.createDataset(driver.getDataset())),
            executor);
        for (int index = 0; index < plans.getFirst().size(); index++) {
          int roundIndex = index;
          runAll(
              IntStream.range(0, drivers.size())
                  .boxed()
                  .flatMap(
                      dataset ->
                          listTasks(drivers.get(dataset), plans.get(dataset).get(roundIndex))),
              executor);
        }
        target.finishPreload();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private static Stream<Runnable> listTasks(DatasetDriver driver, Round round) {
    return round.batches().stream()
        .map(batch -> () -> loadBatch(driver, batch.get(), round.hasBaseVersion()));
  }

  private static void loadBatch(DatasetDriver driver, Batch batch, boolean hasBaseVersion) {
    if (batch instanceof Batch.Ingest ingest && ingest.facts().isEmpty()) {
      return;
    }
    CommitOutcome outcome =
        driver.sendBatch(
            batch,
            hasBaseVersion
                ? OptionalLong.of(driver.getChecker().getObservedVersion())
                : OptionalLong.empty());
    if (!(outcome instanceof CommitOutcome.Committed)) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "a preload commit failed: " + outcome);
    }
  }

  private static void runAll(Stream<Runnable> tasks, ExecutorService executor) {
    tasks.map(task -> executor.submit(task, true)).toList().forEach(Futures::await);
  }
}
