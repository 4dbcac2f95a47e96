package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.benchmark.workload.QueryClass;
import dev.lockstep.benchmark.workload.QueryGenerator;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.benchmark.workload.Zipf;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/** Sends queries as a Poisson process, whether or not earlier ones have been answered. */
final class Dashboards implements AutoCloseable {
  /**
   * Further queries count as failures, so that an overloaded target cannot exhaust the generator.
   */
  private static final int MAX_QUERIES_IN_FLIGHT = 4_000;

  /** Audits of tables that no dashboard reads, per dashboard query. */
  private static final double SPOT_CHECK_FRACTION = 0.002;

  private static final long QUERY_STREAM = -3;

  private final RunSettings settings;
  private final RunClock clock;
  private final Recorder recorder;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore permits = new Semaphore(MAX_QUERIES_IN_FLIGHT);

  Dashboards(RunSettings settings, RunClock clock, Recorder recorder) {
    this.settings = settings;
    this.clock = clock;
    this.recorder = recorder;
  }

  /** Sends the dataset's share of the queries until the end of the run. */
  void sendQueries(DatasetDriver driver) {
    WorkloadSettings workload = settings.workload();
    int datasetIndex = driver.getDataset().index();
    double queriesPerNano =
        settings.queriesPerSecond()
            * new Zipf(workload.datasetCount(), workload.skew()).getShare(datasetIndex)
            / 1e9;
    RandomGenerator random = workload.createRandom(QUERY_STREAM, datasetIndex);
    QueryGenerator generator = driver.getQueryGenerator();
    for (double time = clock.getStartOffset() + random.nextExponential() / queriesPerNano;
        time < clock.getEndOffset();
        time += random.nextExponential() / queriesPerNano) {
      long offset = (long) time;
      if (clock.isSkippedByRamp(offset, random)) {
        continue;
      }
      QueryClass queryClass = generator.drawClass(random);
      Query query =
          generator.drawQuery(
              queryClass, generator.drawTenant(random), clock.toEventTime(offset), random);
      clock.waitUntil(offset);
      startQuery(driver, query, offset, Target.ANY_NODE, listSeries(queryClass, datasetIndex));
      if (random.nextDouble() < SPOT_CHECK_FRACTION) {
        startQuery(
            driver,
            generator.drawSpotCheck(random),
            offset,
            Target.ANY_NODE,
            List.of("spot_check"));
      }
    }
  }

  /** Times a query that must show a commit, from the time at which that commit was scheduled. */
  void startFreshnessQuery(
      DatasetDriver driver, int tenant, long commitOffset, int commitNode, RandomGenerator random) {
    Query query =
        driver
            .getQueryGenerator()
            .drawQuery(QueryClass.RECONCILE, tenant, clock.toEventTime(commitOffset), random);
    startQuery(driver, query, commitOffset, commitNode, List.of("commit_to_dashboard"));
  }

  /** Waits for the queries in flight. */
  @Override
  public void close() {
    executor.close();
  }

  private void startQuery(
      DatasetDriver driver,
      Query query,
      long scheduledOffset,
      int excludedNode,
      List<String> series) {
    if (!permits.tryAcquire()) {
      recorder.recordFailure(
          scheduledOffset, series, MAX_QUERIES_IN_FLIGHT + " queries were in flight");
      return;
    }
    executor.execute(
        () -> {
          try {
            Target.QueryResult result = driver.sendQuery(query, excludedNode);
            recorder.recordSuccess(scheduledOffset, series);
            if (result.fetchedBytes() > 0) {
              recorder.recordSuccess(scheduledOffset, List.of(series.getFirst() + ".cache_miss"));
            }
            if (series.contains(Measurements.QUERY)) {
              recorder.addCount(scheduledOffset, Measurements.STATEMENTS, result.results().size());
              recorder.addCount(
                  scheduledOffset, Measurements.RESULT_CACHE_HITS, result.cacheHitCount());
              recorder.addCount(scheduledOffset, Measurements.FILES, (double) result.fileCount());
            }
          } catch (RuntimeException e) {
            recorder.recordFailure(scheduledOffset, series, e.toString());
          } finally {
            permits.release();
          }
        });
  }

  private static List<String> listSeries(QueryClass queryClass, int datasetIndex) {
    if (queryClass == QueryClass.HISTORICAL) {
      return List.of("historical_query");
    }
    String classSeries = Measurements.QUERY + "." + queryClass.name().toLowerCase(Locale.ROOT);
    return datasetIndex == 0
        ? List.of(
            Measurements.QUERY, classSeries, Measurements.QUERY + Measurements.HOTTEST_DATASET)
        : List.of(Measurements.QUERY, classSeries);
  }
}
