package dev.lockstep.benchmark.volume;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.model.Answers;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.NodeClient;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Probes;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.IntVector;

/**
 * The phases of the benchmark, on a local cluster of one node. A wrong answer or a failed request
 * throws.
 */
public final class VolumeRun implements AutoCloseable {
  private static final int WARM_UP_COUNT = 5;
  private static final int DIMENSION_FILE_COUNT = 2;
  private static final int STALLED_READER_COUNT = 9;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(6);
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(30);

  /** The time of one query, and what the store served meanwhile. */
  private record Sample(double millis, double requestCount, double byteCount, String executor) {}

  private final Path directory;
  private final EventHistory history;
  private final QueryForms forms;
  private final Pattern formPattern;
  private final RandomGenerator random;
  private final PrintWriter output;
  private final ClusterFile cluster;
  private final NodeClient node;
  private final Probe store;

  public VolumeRun(
      Path directory, EventHistory history, Pattern formPattern, long seed, PrintWriter output) {
    this.directory = directory;
    this.history = history;
    this.forms = new QueryForms(history);
    this.formPattern = formPattern;
    this.random = new SplittableRandom(seed);
    this.output = output;
    this.cluster = ClusterFile.read(directory);
    checkArgument(
        cluster.getNodeUrls().size() == 1 && cluster.getUrls(Role.STORE).size() == 1,
        "the cluster in %s must have one node and one store process",
        directory);
    this.node = new NodeClient(cluster.getNodeUrls().getFirst(), cluster.token());
    this.store = Probes.createStoreProbe(cluster.getUrls(Role.STORE).getFirst());
  }

  /** Returns once compaction has sorted all files, and cleanup has deleted its inputs. */
  public void loadHistory() throws InterruptedException {
    Stopwatch loadTime = Stopwatch.createStarted();
    new HistoryLoader(directory, history, node, output).loadHistory();
    Duration deadline = loadTime.elapsed().plus(SETTLE_TIMEOUT);
    do {
      checkState(
          loadTime.elapsed().compareTo(deadline) < 0,
          "maintenance did not finish within %s",
          SETTLE_TIMEOUT);
      Thread.sleep(POLL_INTERVAL); // The backlog metric is up to 5 s old.
    } while (node.fetchMetric("lockstep_compaction_backlog") > DIMENSION_FILE_COUNT
        || StoredLayout.readLayout(LocalCluster.open(directory)).countRows()
            != history.getRowCount());
    output.printf(
        "Loaded in %s: %s%n",
        loadTime, node.fetchJson("/v1/tables?dataset=history").required("tables").get(0));
  }

  /** Times each form with other parameters each time, after emptying the node's data caches. */
  public void measureColdQueries(int sampleCount) {
    StoredLayout layout = StoredLayout.readLayout(LocalCluster.open(directory));
    checkState(
        layout.countRows() == history.getRowCount(),
        "the store has %s events instead of %s; run the load with the same options",
        layout.countRows(),
        history.getRowCount());
    printHeader();
    for (QueryForm form : selectForms(forms.listColdForms())) {
      List<Sample> samples = new ArrayList<>();
      long requiredBytes = 0;
      for (int index = -Math.min(WARM_UP_COUNT, sampleCount / 2); index < sampleCount; index++) {
        TenantWindow window = TenantWindow.generateWindow(history, form.dayCount(), random);
        node.clearCaches();
        Sample sample = runQuery(form, window);
        if (index >= 0) {
          samples.add(sample);
          requiredBytes +=
              form.outputColumns().isEmpty()
                  ? 0
                  : layout.countRequiredBytes(window, form.outputColumns());
        }
      }
      printSamples(form.name(), samples, requiredBytes);
    }
  }

  /** Times the first and the second execution of one statement, and then all later ones. */
  public void measureRepeatedQueries(int sampleCount) {
    printHeader();
    for (QueryForm form : selectForms(forms.listRepeatedForms())) {
      TenantWindow window = TenantWindow.generateWindow(history, form.dayCount(), random);
      node.clearCaches();
      printSamples(form.name() + " #1", List.of(runQuery(form, window)), 0);
      printSamples(form.name() + " #2", List.of(runQuery(form, window)), 0);
      printSamples(
          form.name(),
          Stream.generate(() -> runQuery(form, window)).limit(sampleCount).toList(),
          0);
    }
  }

  public void measureScans(int sampleCount) {
    Probe cpu =
        Probes.createProcessProbe(
            "node",
            () -> ProcessHandle.of(cluster.getProcesses(Role.NODE).getFirst().pid()).stream());
    String series = Probe.formatSeries(Probe.CPU_SECONDS, "node");
    double millionRows = history.getRowCount() / 1e6;
    for (QueryForm form : selectForms(forms.listScanForms())) {
      for (int index = 0; index < sampleCount; index++) {
        node.clearCaches();
        double startSeconds = cpu.readValue(series);
        Sample sample = runQuery(form, new TenantWindow(0, 0, 0));
        double cpuSeconds = cpu.readValue(series) - startSeconds;
        double seconds = sample.millis / 1e3;
        output.printf(
            "%s: %.1f s, %.0f M rows/s, %.1f cores, %.1f M rows/core-s, %.0f GETs, %.0f MB %s%n",
            form.name(),
            seconds,
            millionRows / seconds,
            cpuSeconds / seconds,
            millionRows / cpuSeconds,
            sample.requestCount,
            sample.byteCount / 1e6,
            sample.executor);
      }
    }
  }

  /** Stalls several Arrow readers, and scans the whole table again and again until {@code end}. */
  public void runInterference(CompletableFuture<?> end) {
    List<QueryForm> scans = selectForms(forms.listScanForms());
    List<ResultTable> answers = new ArrayList<>();
    long version = node.queryHttpPort("SELECT 1").version();
    List<CompletableFuture<Void>> readers =
        IntStream.range(0, STALLED_READER_COUNT)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> runStalledReader(index % history.getDayCount(), version, end),
                        Futures.VIRTUAL_THREADS))
            .toList();
    do {
      answers.add(
          sendQuery(scans.get(answers.size() % scans.size()), new TenantWindow(0, 0, 0))
              .results()
              .getFirst());
    } while (!end.isDone());
    readers.forEach(CompletableFuture::join);
    // The model runs last, because it takes all cores.
    for (int index = 0; index < answers.size(); index++) {
      checkAnswer(scans.get(index % scans.size()), new TenantWindow(0, 0, 0), answers.get(index));
    }
    output.printf("%d scans and %d stalled readers were right%n", answers.size(), readers.size());
  }

  /** Reads one batch of a day's events, and the others after {@code end}. */
  private void runStalledReader(int day, long version, CompletableFuture<?> end) {
    String sql =
        new TenantWindow(0, day, day + 1)
            .formatSql(
                "SELECT distance_m, event_time, vehicle_id, event_type FROM history.events WHERE {period}");
    LongAdder actualSum = new LongAdder();
    try (LockstepTarget target = node.createTarget()) {
      target.streamQuery(
          sql,
          version,
          SETTLE_TIMEOUT,
          batch -> {
            end.join();
            actualSum.add(
                IntStream.range(0, batch.getRowCount())
                    .mapToLong(((IntVector) batch.getVector(0))::get)
                    .sum());
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long expectedSum =
        LongStream.range(day * history.getRowsPerDay(), (day + 1) * history.getRowsPerDay())
            .map(row -> EventColumn.DISTANCE_M.computeCode(history, row))
            .sum();
    checkState(
        actualSum.sum() == expectedSum,
        "wrong answer to %s: expectedSum=%s, actualSum=%s",
        sql,
        expectedSum,
        actualSum);
  }

  private List<QueryForm> selectForms(List<QueryForm> candidates) {
    List<QueryForm> selected =
        candidates.stream()
            .flatMap(QueryForm::streamVariants)
            .filter(form -> formPattern.matcher(form.name()).matches())
            .toList();
    checkArgument(
        !selected.isEmpty(),
        "--forms=%s matches none of %s",
        formPattern,
        Lists.transform(candidates, QueryForm::name));
    return selected;
  }

  private Target.QueryResult sendQuery(QueryForm form, TenantWindow window) {
    String sql = window.formatSql(form.sqlTemplate());
    return form.usesPostgresPort() ? node.queryPostgresPort(sql) : node.queryHttpPort(sql);
  }

  private Sample runQuery(QueryForm form, TenantWindow window) {
    String requestSeries = Probe.formatSeries(Probe.STORE_REQUESTS, "GET");
    String byteSeries = "store_bytes_read_total";
    double initialRequestCount = store.readValue(requestSeries);
    double initialByteCount = store.readValue(byteSeries);
    long startNanos = System.nanoTime();
    Target.QueryResult result = sendQuery(form, window);
    double millis = (System.nanoTime() - startNanos) / 1e6;
    checkAnswer(form, window, result.results().getFirst());
    if (store.readValue(requestSeries) > initialRequestCount) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50)); // Lets hedged requests finish.
    }
    return new Sample(
        millis,
        store.readValue(requestSeries) - initialRequestCount,
        store.readValue(byteSeries) - initialByteCount,
        String.join("", result.executors()));
  }

  private static void checkAnswer(QueryForm form, TenantWindow window, ResultTable actual) {
    Optional<String> difference =
        Answers.findDifference(List.of(form.model().apply(window, actual)), List.of(actual));
    checkState(
        difference.isEmpty(),
        "wrong answer to %s: %s",
        window.formatSql(form.sqlTemplate()),
        difference.orElse(""));
  }

  private void printHeader() {
    output.printf(
        "%-22s %6s %6s %6s %6s %7s %6s%n", "form", "p50", "p99", "max", "GETs", "MB", "ratio");
  }

  private void printSamples(String name, List<Sample> samples, long requiredBytes) {
    double[] millis = samples.stream().mapToDouble(Sample::millis).sorted().toArray();
    double byteCount = samples.stream().mapToDouble(Sample::byteCount).sum();
    output.printf(
        "%-22s %6.0f %6.0f %6.0f %6.1f %7.1f %6s %s%n",
        name,
        millis[millis.length / 2],
        millis[Math.ceilDiv(99 * millis.length, 100) - 1],
        millis[millis.length - 1],
        samples.stream().mapToDouble(Sample::requestCount).sum() / samples.size(),
        byteCount / samples.size() / 1e6,
        requiredBytes == 0 ? "-" : "%.2f".formatted(byteCount / requiredBytes),
        samples.stream().map(Sample::executor).distinct().collect(joining(",")));
  }

  @Override
  public void close() {
    node.close();
  }
}
