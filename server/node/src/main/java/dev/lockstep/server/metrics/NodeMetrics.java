package dev.lockstep.server.metrics;

import dev.lockstep.common.CommitTimer;
import dev.lockstep.duckdb.process.Supervisor;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The metrics of one node. Only those of datasets and tables have names that users choose.
 * Thread-safe.
 */
public final class NodeMetrics implements AutoCloseable {
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record RequestClass(String operation, int status) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final DatasetMetrics datasetMetrics = new DatasetMetrics();
  private final RequestHistory history = new RequestHistory();
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final Map<RequestClass, Timer> requestTimers = new ConcurrentHashMap<>();

  /** Micrometer references the source of a counter only weakly. */
  private final List<DoubleSupplier> counterSources = new CopyOnWriteArrayList<>();

  private final Map<CommitTimer.Stage, Timer> commitStageTimers = new ConcurrentHashMap<>();

  public NodeMetrics() {
    gcMetrics.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
  }

  public void recordRequest(String operation, int status, long elapsedNanos) {
    if (operation.equals("POST /v1/query")) {
      history.recordOutcome(RequestHistory.Kind.QUERY, status, elapsedNanos);
    } else if (operation.equals("POST /v1/commits")) {
      history.recordOutcome(RequestHistory.Kind.COMMIT, status, elapsedNanos);
    }
    requestTimers
        .computeIfAbsent(
            new RequestClass(operation, status),
            _ ->
                Timer.builder("lockstep.request")
                    .description("Client requests, by operation and status")
                    .tags("operation", operation, "status", Integer.toString(status))
                    .serviceLevelObjectives(LATENCY_BUCKETS)
                    .register(registry))
        .record(elapsedNanos, TimeUnit.NANOSECONDS);
  }

  public void recordCommitStages(CommitTimer timer) {
    for (CommitTimer.Stage stage : CommitTimer.Stage.values()) {
      commitStageTimers
          .computeIfAbsent(
              stage,
              _ ->
                  Timer.builder("lockstep.commit.stage")
                      .description("The time that commit requests spend in each stage")
                      .tags("stage", stage.getLabel())
                      .serviceLevelObjectives(LATENCY_BUCKETS)
                      .register(registry))
          .record(timer.getStageTime(stage));
    }
  }

  /** Exposes a value that only grows. {@code labels} alternates names and values. */
  public void addCounter(String name, String description, DoubleSupplier source, String... labels) {
    counterSources.add(source);
    FunctionCounter.builder("lockstep." + name, source, DoubleSupplier::getAsDouble)
        .description(description)
        .tags(labels)
        .register(registry);
  }

  public void addGauge(String name, String description, LongSupplier source) {
    Gauge.builder("lockstep." + name, source::getAsLong)
        .description(description)
        .register(registry);
  }

  /** Returns the value of a gauge of {@link #addGauge}, or 0 if it is not added yet. */
  public long readGauge(String name) {
    Gauge gauge = registry.find("lockstep." + name).gauge();
    return gauge == null ? 0 : (long) gauge.value();
  }

  /** Returns the CPU time of this process and of DuckDB's. */
  double readCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3
        + Supervisor.getInstance().readCpuSeconds();
  }

  public RequestHistory getHistory() {
    return history;
  }

  public DatasetMetrics getDatasetMetrics() {
    return datasetMetrics;
  }

  /** Returns all other metrics in the Prometheus text format. */
  public String formatText() {
    return registry.scrape();
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }
}
