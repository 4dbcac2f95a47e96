package dev.lockstep.benchmark.report;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Named latency histograms and counts. Not thread-safe. */
public final class Measurements {
  /** Dashboard queries except historical ones: the series of the main number. */
  public static final String QUERY = "query";

  /** The part of {@link #QUERY} that recent rows or a view can answer. */
  public static final String PANELS = "panels";

  /** Aggregates of all tenants, which are not in {@link #QUERY}. */
  public static final String WHOLE_DATASET = "whole_dataset";

  /** Queries that an overloaded target refused while a step raised their rate. */
  public static final String REFUSAL = "refusal";

  public static final String COMMIT = "commit";
  public static final String HOTTEST_DATASET = ".hottest_dataset";

  /** The time between consecutive successes of a series. Only samples have it. */
  public static final String GAP = "_gap";

  /**
   * Precedes the index of the interval in which requests were scheduled; negative in the warm-up.
   */
  public static final String INTERVAL = ".interval_";

  public static final int INTERVAL_SECONDS = 10;

  public static final String FAILURES = "failures";
  public static final String WARM_UP_FAILURES = "warm_up_failures";

  /** Commits acknowledged in the measured time, whenever they were scheduled. */
  public static final String ACKNOWLEDGED_COMMITS = "acknowledged_commits";

  /** The rows of those commits, in workloads without rollup tables. */
  public static final String ACKNOWLEDGED_ROWS = "acknowledged_rows";

  /** Batches that a late writer did not send while a step raised the commit rate. */
  public static final String SKIPPED_BATCHES = "skipped_batches";

  // The batches that were due, and those that were committed, with the dataset as a label.
  public static final String DATASET_BATCHES = "dataset_batches";
  public static final String DATASET_COMMITS = "dataset_commits";

  public static final String STATEMENTS = "statements";
  public static final String FILES = "files";

  // Statements, with the executor or the reason as a label.
  public static final String EXECUTOR = "executor";
  public static final String FALLBACK = "fallback";

  // The checker's counts include the warm-up.
  public static final String COMMITS_WITH_WARM_UP = "commits_with_warm_up";
  public static final String CHECKED_ANSWERS = "checked_answers";
  public static final String VIOLATIONS = "violations";
  public static final String TRUE_CONFLICTS = "true_conflicts";
  public static final String FALSE_CONFLICTS = "false_conflicts";

  private static final int SIGNIFICANT_DIGITS = 3;

  private final SortedMap<String, Histogram> histogramsMicros = new TreeMap<>();
  private final SortedMap<String, Double> counts = new TreeMap<>();
  private final Histogram scannedRows = new Histogram(SIGNIFICANT_DIGITS);

  public void recordLatency(String series, long latencyNanos) {
    getOrCreateHistogram(series).recordValue(latencyNanos / 1_000);
  }

  public void recordScannedRows(long rowCount) {
    scannedRows.recordValue(rowCount);
  }

  public void addCount(String name, double increment) {
    counts.merge(name, increment, Double::sum);
  }

  public double getCount(String name) {
    return counts.getOrDefault(name, 0.0);
  }

  public long getRequestCount(String series) {
    Histogram histogram = histogramsMicros.get(series);
    return histogram == null ? 0 : histogram.getTotalCount();
  }

  /** Returns NaN if {@code series} is empty. */
  public double getPercentileMs(String series, double percentile) {
    Histogram histogram = histogramsMicros.get(series);
    return histogram == null ? Double.NaN : histogram.getValueAtPercentile(percentile) / 1e3;
  }

  SortedMap<String, Histogram> getHistograms() {
    return Collections.unmodifiableSortedMap(histogramsMicros);
  }

  SortedMap<String, Double> getCounts() {
    return Collections.unmodifiableSortedMap(counts);
  }

  /** Returns the distribution of the rows that a query selects. */
  Histogram getScannedRows() {
    return scannedRows;
  }

  void addHistogram(String series, Histogram histogram) {
    getOrCreateHistogram(series).add(histogram);
  }

  private Histogram getOrCreateHistogram(String series) {
    return histogramsMicros.computeIfAbsent(series, _ -> new Histogram(SIGNIFICANT_DIGITS));
  }
}
