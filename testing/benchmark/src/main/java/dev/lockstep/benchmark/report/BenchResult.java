package dev.lockstep.benchmark.report;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.lockstep.benchmark.targets.Probe;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The result of one or more shards of a run.
 *
 * @param longestGapsMs by series, the longest time in which one shard saw no success
 * @param violations the first broken promises
 * @param errors the first causes of failed requests
 */
public record BenchResult(
    String target,
    String workload,
    double durationSeconds,
    List<Integer> shardIndexes,
    int shardCount,
    Measurements measurements,
    Map<String, Double> longestGapsMs,
    List<String> violations,
    List<String> errors) {
  public static final int EXIT_VIOLATION = 1;
  public static final int EXIT_FAILED_REQUESTS = 3;

  private static final List<String> SUMMARY_LINES =
      List.of(
          "panels_p99_ms query_p99_ms whole_dataset_p99_ms commit_p99_ms",
          "failed_requests failed_warm_up_requests client_retries acknowledged_commits_per_s rows_per_s",
          "node_cpu_us_per_row cores{node} cores{store} cores{bench} staged_bytes_per_row",
          "store_written_mb_per_s store_read_mb_per_s store_stored_mb write_amplification");

  /** Combines the results of all shards of one run. */
  public static BenchResult merge(List<BenchResult> shards) {
    BenchResult first = shards.getFirst();
    Measurements measurements = new Measurements();
    Map<String, Double> gaps = new TreeMap<>();
    for (BenchResult shard : shards) {
      checkArgument(
          shard.workload.equals(first.workload)
              && shard.durationSeconds == first.durationSeconds
              && shard.shardCount == first.shardCount,
          "the results are from different runs: '%s' for %s s, and '%s' for %s s",
          first.workload,
          first.durationSeconds,
          shard.workload,
          shard.durationSeconds);
      shard.measurements.getHistograms().forEach(measurements::addHistogram);
      shard.measurements.getCounts().forEach(measurements::addCount);
      measurements.getScannedRows().add(shard.measurements.getScannedRows());
      shard.longestGapsMs.forEach((series, gap) -> gaps.merge(series, gap, Math::max));
    }
    List<Integer> indexes =
        concatenate(shards, BenchResult::shardIndexes).stream().sorted().toList();
    checkArgument(
        indexes.equals(IntStream.range(0, first.shardCount).boxed().toList()),
        "expected each of %s shards once, got shards %s",
        first.shardCount,
        indexes);
    return new BenchResult(
        first.target,
        first.workload,
        first.durationSeconds,
        indexes,
        first.shardCount,
        measurements,
        gaps,
        concatenate(shards, BenchResult::violations),
        concatenate(shards, BenchResult::errors));
  }

  /** Returns whether answers were checked, and all were right. */
  public boolean isCorrect() {
    return measurements.getCount(Measurements.VIOLATIONS) == 0
        && measurements.getCount(Measurements.CHECKED_ANSWERS) > 0;
  }

  public int getExitCode() {
    if (!isCorrect()) {
      return EXIT_VIOLATION;
    }
    double failureCount =
        measurements.getCount(Measurements.FAILURES)
            + measurements.getCount(Measurements.WARM_UP_FAILURES);
    return failureCount > 0 ? EXIT_FAILED_REQUESTS : 0;
  }

  /** Returns the derived figures, without those whose inputs the target does not report. */
  public Map<String, Double> computeFigures() {
    double commitCount = measurements.getCount(Measurements.ACKNOWLEDGED_COMMITS);
    double commitCountWithWarmUp = measurements.getCount(Measurements.COMMITS_WITH_WARM_UP);
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("acknowledged_commits_per_s", commitCount / durationSeconds);
    figures.put("failed_requests", measurements.getCount(Measurements.FAILURES));
    figures.put("failed_warm_up_requests", measurements.getCount(Measurements.WARM_UP_FAILURES));
    figures.put("skipped_batches", getReportedCount(Measurements.SKIPPED_BATCHES));
    figures.put("client_retries", getReportedCount(Probe.CLIENT_RETRIES));
    figures.put(
        "true_conflicts_percent",
        100 * measurements.getCount(Measurements.TRUE_CONFLICTS) / commitCountWithWarmUp);
    figures.put(
        "false_conflicts_percent",
        100 * measurements.getCount(Measurements.FALSE_CONFLICTS) / commitCountWithWarmUp);
    longestGapsMs.forEach((series, gap) -> figures.put("longest_" + series + "_gap_ms", gap));
    for (String series : measurements.getHistograms().keySet()) {
      int suffixIndex = series.indexOf(Measurements.INTERVAL);
      if (suffixIndex > 0 && parseIntervalIndex(series) >= 0) {
        figures.merge(
            "worst_10_s_%s_p99_ms".formatted(series.substring(0, suffixIndex)),
            measurements.getPercentileMs(series, 99),
            Math::max);
      }
    }
    for (int percentile : List.of(50, 90, 99)) {
      figures.put(
          "rows_per_query_p" + percentile,
          (double) measurements.getScannedRows().getValueAtPercentile(percentile));
    }
    figures.put(
        "files_per_query",
        measurements.getCount(Measurements.FILES)
            / measurements.getRequestCount(Measurements.QUERY));
    figures.put(
        "puts_per_commit",
        getReportedCount(Probe.formatSeries(Probe.STORE_REQUESTS, "PUT")) / commitCount);
    figures.put(
        "written_kib_per_commit", getReportedCount(Probe.STORE_BYTES_WRITTEN) / 1024 / commitCount);
    figures.put(
        "metadata_kib_per_commit",
        getReportedCount(Probe.METADATA_BYTES_WRITTEN) / 1024 / commitCount);
    figures.put(
        "write_amplification", getReportedCount(Probe.STORE_BYTES_WRITTEN) / getStagedBytes());
    addVolumeFigures(figures);
    measurements
        .getCounts()
        .forEach(
            (series, count) -> {
              if (series.startsWith(Probe.STORE_REQUESTS)) {
                figures.put(
                    series.replace(Probe.STORE_REQUESTS, "store_requests_per_s"),
                    count / durationSeconds);
              } else if (series.startsWith(Measurements.DATASET_BATCHES)) {
                String commitSeries =
                    series.replace(Measurements.DATASET_BATCHES, Measurements.DATASET_COMMITS);
                figures.merge(
                    "worst_dataset_goodput_percent",
                    100 * measurements.getCount(commitSeries) / count,
                    Math::min);
              } else if (series.startsWith(Probe.CPU_SECONDS)) {
                figures.put(series.replace(Probe.CPU_SECONDS, "cores"), count / durationSeconds);
              } else if (series.startsWith(Measurements.EXECUTOR + "{")
                  || series.startsWith(Measurements.FALLBACK + "{")) {
                figures.put(
                    series.replaceFirst("\\{", "_percent{"),
                    100 * count / measurements.getCount(Measurements.STATEMENTS));
              }
            });
    figures.values().removeIf(value -> !Double.isFinite(value));
    return figures;
  }

  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            "%s: %s%n%.0f s measured, shards %s of %d%n%n"
                .formatted(target, workload, durationSeconds, shardIndexes, shardCount));
    text.append(
        "%-30s %9s %9s %9s %9s %9s%n"
            .formatted("latency in ms", "count", "per s", "p50", "p99", "max"));
    for (String series : measurements.getHistograms().keySet()) {
      if (series.contains(Measurements.INTERVAL)) {
        continue;
      }
      long count = measurements.getRequestCount(series);
      text.append(
          "%-30s %9d %9.1f %9.2f %9.2f %9.2f%n"
              .formatted(
                  series,
                  count,
                  count / durationSeconds,
                  measurements.getPercentileMs(series, 50),
                  measurements.getPercentileMs(series, 99),
                  measurements.getPercentileMs(series, 100)));
    }
    text.append(System.lineSeparator());
    computeFigures().forEach((name, value) -> text.append("%-30s %9.2f%n".formatted(name, value)));
    text.append(System.lineSeparator()).append(formatVerdict());
    if (measurements.getCount(Measurements.ACKNOWLEDGED_ROWS) > 0) {
      text.append(System.lineSeparator()).append(formatSummary());
    }
    return text.toString();
  }

  /** Returns the figures that have targets, as lines of {@code name=value}. */
  private String formatSummary() {
    Map<String, Double> figures = computeFigures();
    Stream.of(
            Measurements.PANELS,
            Measurements.QUERY,
            Measurements.WHOLE_DATASET,
            Measurements.COMMIT)
        .forEach(
            series -> figures.put(series + "_p99_ms", measurements.getPercentileMs(series, 99)));
    return SUMMARY_LINES.stream()
        .map(
            names ->
                Splitter.on(' ')
                    .splitToStream(names)
                    .filter(figures::containsKey)
                    .map(name -> "%s=%.2f".formatted(name, figures.get(name)))
                    .collect(Collectors.joining(" ")))
        .collect(Collectors.joining(System.lineSeparator()));
  }

  /** Node CPU time includes that of queries and of compaction. */
  private void addVolumeFigures(Map<String, Double> figures) {
    double rowCount = getReportedCount(Measurements.ACKNOWLEDGED_ROWS);
    double nodeCpuSeconds =
        Stream.of("node", "commit_node", "background_node")
            .mapToDouble(role -> measurements.getCount(Probe.formatSeries(Probe.CPU_SECONDS, role)))
            .sum();
    figures.put("rows_per_s", rowCount / durationSeconds);
    figures.put("node_cpu_us_per_row", nodeCpuSeconds * 1e6 / rowCount);
    figures.put("staged_bytes_per_row", getStagedBytes() / rowCount);
    figures.put(
        "store_written_mb_per_s",
        getReportedCount(Probe.STORE_BYTES_WRITTEN) / 1e6 / durationSeconds);
    figures.put(
        "store_read_mb_per_s", getReportedCount(Probe.STORE_BYTES_READ) / 1e6 / durationSeconds);
    figures.put("store_stored_mb", getReportedCount(Probe.STORE_STORED_BYTES) / 1e6);
  }

  private double getStagedBytes() {
    return getReportedCount(Probe.DATA_BYTES_WRITTEN)
        - getReportedCount(Probe.COMPACTED_BYTES_WRITTEN);
  }

  /** Returns the latencies of the requests that were scheduled in each interval. */
  public String formatIntervals() {
    StringBuilder text =
        new StringBuilder(
            "start_s queries/s       p50       p99       max commits/s       p50       p99       max refused/s       p50       p99       max\n");
    for (int index :
        measurements.getHistograms().keySet().stream()
            .filter(series -> series.contains(Measurements.INTERVAL))
            .mapToInt(BenchResult::parseIntervalIndex)
            .distinct()
            .sorted()
            .toArray()) {
      text.append("%7d".formatted(index * Measurements.INTERVAL_SECONDS));
      for (String name : List.of(Measurements.QUERY, Measurements.COMMIT, Measurements.REFUSAL)) {
        String series = name + Measurements.INTERVAL + index;
        text.append(
            " %9.1f %9.1f %9.1f %9.1f"
                .formatted(
                    (double) measurements.getRequestCount(series) / Measurements.INTERVAL_SECONDS,
                    measurements.getPercentileMs(series, 50),
                    measurements.getPercentileMs(series, 99),
                    measurements.getPercentileMs(series, 100)));
      }
      text.append('\n');
    }
    return text.toString();
  }

  /** Returns the errors, the violations and whether the run is valid. */
  public String formatVerdict() {
    StringBuilder text = new StringBuilder();
    errors.forEach(error -> text.append("Failed request: %s%n".formatted(error)));
    violations.forEach(violation -> text.append("VIOLATION: %s%n".formatted(violation)));
    return text.append(
            "%s: %.0f answers checked against the model, %.0f violations"
                .formatted(
                    isCorrect() ? "PASSED" : "FAILED",
                    measurements.getCount(Measurements.CHECKED_ANSWERS),
                    measurements.getCount(Measurements.VIOLATIONS)))
        .toString();
  }

  private static int parseIntervalIndex(String series) {
    return Integer.parseInt(series.substring(series.lastIndexOf('_') + 1));
  }

  private double getReportedCount(String name) {
    return measurements.getCounts().getOrDefault(name, Double.NaN);
  }

  private static <T> List<T> concatenate(
      List<BenchResult> shards, Function<BenchResult, List<T>> getter) {
    return shards.stream().flatMap(shard -> getter.apply(shard).stream()).toList();
  }
}
