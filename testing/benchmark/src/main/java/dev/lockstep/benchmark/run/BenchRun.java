package dev.lockstep.benchmark.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.Sample;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.StubServer;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.DatasetLayout;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run: preload, warm-up, measurement and a final audit of every table. */
public final class BenchRun {
  /** Receives the progress of a run. */
  public interface Listener {
    void onPhase(String description);

    /** Called before the warm-up, which starts when this returns. */
    default void onPreloaded() {}

    /** Called at the end of each sample interval, with the checker's findings so far. */
    void onSample(Sample sample, Findings findings);

    /** Called as soon as one of the first violations is found. */
    default void onViolation(String message) {}
  }

  private static final int CONCURRENT_AUDIT_COUNT = 32;
  private static final int TABLES_PER_AUDIT = 8;
  private static final int MAX_CLIENT_WARM_UP_REQUESTS = 20_000;

  /**
   * Lets the threads of the generator start before the first request is due, plus 1 ms for each.
   */
  private static final Duration THREAD_START_DELAY = Duration.ofMillis(300);

  private final RunSettings settings;
  private final Target target;
  private final Listener listener;
  private final Findings findings;
  private final List<DatasetDriver> drivers;

  public BenchRun(RunSettings settings, Target target, Listener listener) {
    checkArgument(
        !settings.workload().workload().getTenantAccess().hasRowPolicy() || target.hasRowPolicies(),
        "the workload needs materialized views and row policies, which the target %s lacks",
        target.getName());
    this.settings = settings;
    this.target = target;
    this.listener = listener;
    this.findings = new Findings(listener::onViolation);
    List<Dataset> datasets =
        DatasetLayout.createDatasets(settings.workload()).stream()
            .filter(dataset -> dataset.index() % settings.shardCount() == settings.shardIndex())
            .toList();
    this.drivers =
        IntStream.range(0, datasets.size())
            .mapToObj(
                index ->
                    new DatasetDriver(
                        settings.workload(),
                        datasets.get(index),
                        datasets.get((index + 1) % datasets.size()),
                        target,
                        findings))
            .toList();
  }

  /**
   * Runs the benchmark. Call it once.
   *
   * @param clusterProbes sources that all shards share, which only the first shard reads
   * @param retentionChecks run by the first shard, if the target is Lockstep
   */
  public BenchResult execute(List<Probe> clusterProbes, RetentionChecks retentionChecks) {
    listener.onPhase("Creating tables and loading history");
    Stopwatch preloadTime = Stopwatch.createStarted();
    Preloader.preloadDatasets(settings, target, drivers);
    listener.onPhase("Loaded in %d s".formatted(preloadTime.elapsed().toSeconds()));
    warmUpClient();
    listener.onPreloaded();
    if (settings.shardCount() > 1
        && settings.startTime() == null
        && target instanceof LockstepTarget lockstep) {
      listener.onPhase("Waiting for the other shards");
      lockstep.awaitShards(
          settings.workload().datasetPrefix(), settings.shardIndex(), settings.shardCount());
    }
    RunClock clock = new RunClock(settings, getStartDelay());
    Recorder recorder = new Recorder(clock, settings.requestTimeout());
    List<Probe> probes = new ArrayList<>(target.listProbes());
    probes.add(Probes.createProcessProbe("bench", () -> Stream.of(ProcessHandle.current())));
    listener.onPhase("Running ingest and dashboards");
    try (StubServer stub = new StubServer();
        Dashboards dashboards =
            new Dashboards(settings, clock, recorder, target.usesTimedSockets());
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Runnable> tasks = new ArrayList<>();
      tasks.add(() -> dashboards.sendStubQueries(drivers.getFirst(), stub.getTarget()));
      for (DatasetDriver driver : drivers) {
        tasks.add(() -> dashboards.sendQueries(driver));
        IntStream.range(0, driver.getDataset().writerCount())
            .forEach(
                writer ->
                    tasks.add(
                        new IngestJob(settings, clock, recorder, dashboards, driver, writer)));
      }
      if (settings.shardIndex() == 0) {
        probes.addAll(clusterProbes);
        if (target instanceof LockstepTarget lockstep) {
          RetentionChecker checker =
              new RetentionChecker(
                  retentionChecks, lockstep, drivers.getFirst(), clock, recorder, findings);
          tasks.addAll(List.of(checker::runLongQueries, checker::checkPin));
        }
      }
      tasks.add(
          new Sampler(
              settings, clock, recorder, probes, sample -> listener.onSample(sample, findings)));
      tasks.stream()
          .map(task -> CompletableFuture.runAsync(task, threads))
          .toList()
          .forEach(Futures::await);
    }
    listener.onPhase("Auditing every table");
    try (ExecutorService executor =
        Executors.newFixedThreadPool(CONCURRENT_AUDIT_COUNT, Thread.ofVirtual().factory())) {
      drivers.forEach(driver -> executor.execute(() -> auditDataset(driver)));
    }
    drivers.forEach(driver -> driver.getChecker().awaitReplay());
    return recorder.createResult(target.getName(), settings, findings);
  }

  /** Gets the client compiled, which takes more requests than the warm-up of a small shard has. */
  private void warmUpClient() {
    DatasetDriver driver = drivers.getFirst();
    Query query = driver.getQueryGenerator().createReconcileQuery(0, Timeline.RUN_START);
    long requestCount = Math.min(MAX_CLIENT_WARM_UP_REQUESTS, settings.warmUp().toMillis());
    try (StubServer stub = new StubServer()) {
      for (long index = 0; index < requestCount; index++) {
        stub.getTarget().query(driver.getDataset(), query.statements(), Target.ANY_NODE);
      }
    }
  }

  private Duration getStartDelay() {
    if (settings.startTime() == null) {
      int threadCount =
          Dashboards.computeIdleThreadCount(settings)
              + drivers.stream().mapToInt(driver -> 1 + driver.getDataset().writerCount()).sum();
      return THREAD_START_DELAY.plusMillis(threadCount);
    }
    Duration delay = Duration.between(Instant.now(), settings.startTime());
    if (delay.isNegative()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the preload ended %d s after the start time %s; choose a later one"
              .formatted(delay.negated().toSeconds(), settings.startTime()));
    }
    return delay;
  }

  private void auditDataset(DatasetDriver driver) {
    Dataset dataset = driver.getDataset();
    try {
      Lists.partition(dataset.tables(), TABLES_PER_AUDIT)
          .forEach(tables -> driver.sendQuery(Query.createAudit(dataset, tables), Target.ANY_NODE));
    } catch (RuntimeException e) {
      findings.addViolation("dataset %s could not be audited: %s".formatted(dataset.name(), e));
    }
  }
}
