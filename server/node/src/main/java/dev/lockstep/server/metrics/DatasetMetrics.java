package dev.lockstep.server.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Counts this node's queries by dataset. Thread-safe. */
public final class DatasetMetrics {
  static final int MAX_LABEL_COUNT = 200;

  /** Stands for the datasets beyond the limit, and for statements without a dataset. */
  private static final String OTHER_LABEL = "*";

  private static final class Totals {
    final LongAdder successCount = new LongAdder();
    final LongAdder failureCount = new LongAdder();
    final LongAdder elapsedNanos = new LongAdder();
    final LongAdder cpuNanos = new LongAdder();
  }

  private final Totals otherTotals = new Totals();
  private final Map<String, Totals> totalsByLabel =
      new ConcurrentHashMap<>(Map.of(OTHER_LABEL, otherTotals));

  /** {@code isDataset} keeps other names from using up the labels. */
  public void recordSuccess(
      String dataset, Predicate<String> isDataset, long elapsedNanos, long cpuNanos) {
    Totals totals = totalsByLabel.get(dataset);
    if (totals == null) {
      totals =
          !dataset.isEmpty() && totalsByLabel.size() <= MAX_LABEL_COUNT && isDataset.test(dataset)
              ? totalsByLabel.computeIfAbsent(dataset, _ -> new Totals())
              : otherTotals;
    }
    totals.successCount.increment();
    totals.elapsedNanos.add(elapsedNanos);
    totals.cpuNanos.add(cpuNanos);
  }

  public void recordFailure(String dataset) {
    totalsByLabel.getOrDefault(dataset, otherTotals).failureCount.increment();
  }

  /** Returns the series of the readable datasets in the Prometheus text format. */
  public String formatText(Predicate<String> isReadable) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    totalsByLabel.forEach(
        (label, totals) -> {
          if (isReadable.test(label)) {
            createCounter(registry, "queries", "Statements that succeeded", label)
                .increment(totals.successCount.doubleValue());
            createCounter(registry, "failed_queries", "Statements that failed", label)
                .increment(totals.failureCount.doubleValue());
            createCounter(registry, "query_seconds", "Elapsed time of successful statements", label)
                .increment(totals.elapsedNanos.sum() / 1e9);
            createCounter(registry, "cpu_seconds", "CPU time of successful statements", label)
                .increment(totals.cpuNanos.sum() / 1e9);
          }
        });
    return registry.scrape();
  }

  private static Counter createCounter(
      PrometheusMeterRegistry registry, String name, String description, String label) {
    return Counter.builder("lockstep.dataset_" + name)
        .description(description)
        .tag("dataset", label)
        .register(registry);
  }
}
