package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.RequestTimer;
import dev.lockstep.benchmark.targets.SocketPoller;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.NamedQuery;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.benchmark.workload.QueryClass;
import dev.lockstep.benchmark.workload.QueryGenerator;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import dev.lockstep.benchmark.workload.Zipf;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Sends queries as a Poisson process, whether or not earlier ones have been answered. */
final class Dashboards implements AutoCloseable {
  /**
   * Further queries count as failures, so that an overloaded target cannot exhaust the generator.
   */
  private static final int MAX_QUERIES_IN_FLIGHT = 4_000;

  /** Audits of tables that no dashboard reads, per dashboard query. */
  private static final double SPOT_CHECK_FRACTION = 0.002;

  private static final double MAX_STUB_QUERIES_PER_SECOND = 50;

  /** A query's thread starts this early and waits, so that the handoff is not measured. */
  private static final long HANDOFF_NANOS = Duration.ofMillis(5).toNanos();

  private static final long QUERY_STREAM = -3;
  private static final long STUB_STREAM = -5;

  private final RunSettings settings;
  private final RunClock clock;
  private final Recorder recorder;
  private final boolean usesTimedSockets;
  private final SocketPoller poller =
      SocketPoller.start(Runtime.getRuntime().availableProcessors());

  /** Platform threads, which the kernel wakes directly when a response arrives. */
  private final ThreadPoolExecutor executor;

  private final Semaphore permits = new Semaphore(MAX_QUERIES_IN_FLIGHT);

  Dashboards(RunSettings settings, RunClock clock, Recorder recorder, boolean usesTimedSockets) {
    this.usesTimedSockets = usesTimedSockets;
    this.settings = settings;
    this.clock = clock;
    this.recorder = recorder;
    this.executor =
        new ThreadPoolExecutor(
            computeIdleThreadCount(settings),
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("query-", 0).factory());
    executor.prestartAllCoreThreads();
  }

  /**
   * Returns enough threads for a latency of 200 ms. Starting them under load delays the queries.
   */
  static int computeIdleThreadCount(RunSettings settings) {
    return (int)
        Math.min(MAX_QUERIES_IN_FLIGHT, settings.queriesPerSecond() / settings.shardCount() / 5);
  }

  /** Sends the dataset's share of the queries until the end of the run. */
  void sendQueries(DatasetDriver driver) {
    WorkloadSettings workload = settings.workload();
    int datasetIndex = driver.getDataset().index();
    double queriesPerSecond =
        settings.queriesPerSecond()
            * new Zipf(workload.datasetCount(), workload.skew()).getShare(datasetIndex);
    RandomGenerator random = workload.createRandom(QUERY_STREAM, datasetIndex);
    QueryGenerator generator = driver.getQueryGenerator();
    runPoissonProcess(
        queriesPerSecond,
        settings.querySteps(),
        random,
        offset -> {
          NamedQuery next = generator.drawQuery(clock.toEventTime(offset), random);
          startQuery(
              offset,
              listSeries(next, datasetIndex),
              onResponse ->
                  driver.sendQuery(
                      next.query(),
                      /* retriesRefusal= */ settings.querySteps().getFactor(offset) <= 1,
                      onResponse,
                      model ->
                          recorder.recordScannedRows(
                              offset, next.query().countScannedRows(model))));
          if (random.nextDouble() < SPOT_CHECK_FRACTION) {
            Query spotCheck = generator.drawSpotCheck(random);
            startQuery(
                offset,
                List.of("spot_check"),
                onResponse -> driver.sendQuery(spotCheck, Target.ANY_NODE, onResponse));
          }
        });
  }

  /** Sends queries of the dataset to {@code stub} until the end of the run. */
  void sendStubQueries(DatasetDriver driver, Target stub) {
    RandomGenerator random = settings.workload().createRandom(STUB_STREAM);
    runPoissonProcess(
        Math.min(MAX_STUB_QUERIES_PER_SECOND, settings.queriesPerSecond()),
        RateSteps.NONE,
        random,
        offset -> {
          Query query =
              driver.getQueryGenerator().drawQuery(clock.toEventTime(offset), random).query();
          startQuery(
              offset,
              List.of("stub_query"),
              onResponse -> {
                Target.QueryResult result =
                    stub.query(driver.getDataset(), query.statements(), Target.ANY_NODE);
                onResponse.run();
                return result;
              });
        });
  }

  /** Times a query that must show a commit, from the time at which that commit was scheduled. */
  void startFreshnessQuery(DatasetDriver driver, int tenant, long commitOffset, int commitNode) {
    Query query =
        driver.getQueryGenerator().createReconcileQuery(tenant, clock.toEventTime(commitOffset));
    startQuery(
        commitOffset,
        List.of("commit_to_dashboard"),
        onResponse -> driver.sendQuery(query, commitNode, onResponse));
  }

  /** Waits for the queries in flight. */
  @Override
  public void close() {
    executor.close();
    poller.close();
  }

  private void runPoissonProcess(
      double eventsPerSecond,
      RateSteps steps,
      RandomGenerator random,
      LongConsumer offsetConsumer) {
    double eventsPerNano = eventsPerSecond / 1e9;
    for (double time = clock.getStartOffset() + random.nextExponential() / eventsPerNano;
        time < clock.getEndOffset();
        time = steps.advanceOffset(time, random.nextExponential() / eventsPerNano)) {
      if (!clock.isSkippedByRamp((long) time, random)) {
        offsetConsumer.accept((long) time);
      }
    }
  }

  /** {@code sender} runs its argument as soon as it has the response. */
  private void startQuery(
      long scheduledOffset, List<String> series, Function<Runnable, Target.QueryResult> sender) {
    clock.waitUntil(scheduledOffset - HANDOFF_NANOS);
    if (!permits.tryAcquire()) {
      recorder.recordFailure(
          scheduledOffset, series, MAX_QUERIES_IN_FLIGHT + " queries were in flight");
      return;
    }
    executor.execute(
        () -> {
          try {
            RequestTimer timer = new RequestTimer(clock.toNanoTime(scheduledOffset), poller);
            Target.QueryResult result =
                timer.timeRequest(
                    usesTimedSockets,
                    () ->
                        sender.apply(
                            () ->
                                recorder.recordSuccess(
                                    scheduledOffset, series, timer.getLatencyNanos())));
            if (result.fetchedBytes() > 0) {
              recorder.recordSuccess(
                  scheduledOffset,
                  List.of(series.getFirst() + ".cache_miss"),
                  timer.getLatencyNanos());
            }
            if (series.contains(Measurements.QUERY)) {
              recorder.recordLatency(
                  scheduledOffset,
                  List.of("query.generator_delay"),
                  timer.getGeneratorDelayNanos());
              recordStatistics(scheduledOffset, result);
            }
          } catch (RuntimeException e) {
            if (e instanceof LockstepException error
                && error.getCode() == ErrorCode.OVERLOADED
                && settings.querySteps().getFactor(scheduledOffset) > 1) {
              recorder.recordSuccess(scheduledOffset, List.of(Measurements.REFUSAL));
            } else {
              recorder.recordFailure(scheduledOffset, series, e.toString());
            }
          } finally {
            permits.release();
          }
        });
  }

  private void recordStatistics(long offset, Target.QueryResult result) {
    result
        .millisByStage()
        .forEach(
            (stage, millis) ->
                recorder.recordLatency(
                    offset, List.of("query.node_" + stage), (long) (millis * 1e6)));
    recorder.addCount(offset, Measurements.STATEMENTS, result.results().size());
    recorder.addCount(offset, Measurements.FILES, (double) result.fileCount());
    result
        .executors()
        .forEach(
            name -> recorder.addCount(offset, Probe.formatSeries(Measurements.EXECUTOR, name), 1));
    result
        .fallbackReasons()
        .forEach(
            reason ->
                recorder.addCount(offset, Probe.formatSeries(Measurements.FALLBACK, reason), 1));
  }

  private static List<String> listSeries(NamedQuery query, int datasetIndex) {
    if (query.name().equals(QueryClass.HISTORICAL.getLabel())) {
      return List.of("historical_query");
    }
    String group =
        query.group() == NamedQuery.Group.WHOLE_DATASET
            ? Measurements.WHOLE_DATASET
            : Measurements.QUERY;
    List<String> series = new ArrayList<>(List.of(group, group + "." + query.name()));
    if (datasetIndex == 0) {
      series.add(group + Measurements.HOTTEST_DATASET);
    }
    if (query.group() == NamedQuery.Group.PANEL) {
      series.add(Measurements.PANELS);
    }
    return series;
  }
}
