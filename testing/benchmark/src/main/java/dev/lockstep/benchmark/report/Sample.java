package dev.lockstep.benchmark.report;

import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One interval of a run.
 *
 * @param elapsedSeconds the end of the interval; zero is the end of the warm-up
 * @param measurements the requests that ended in the interval
 * @param probeValues gauges, and the increases of counters, summed over all processes
 */
public record Sample(
    double elapsedSeconds,
    double lengthSeconds,
    Measurements measurements,
    SortedMap<String, Double> probeValues) {
  public static final String CSV_HEADER = "elapsed_s,series,value\n";

  public static boolean isCounter(String series) {
    return series.endsWith("_total") || series.contains("_total{");
  }

  /** Returns one line per series. Counters become rates. */
  public String formatCsv() {
    SortedMap<String, Double> values = new TreeMap<>();
    for (String series : measurements.getHistograms().keySet()) {
      values.put(series + ".per_s", measurements.getRequestCount(series) / lengthSeconds);
      values.put(series + ".p50_ms", measurements.getPercentileMs(series, 50));
      values.put(series + ".p99_ms", measurements.getPercentileMs(series, 99));
      values.put(series + ".max_ms", measurements.getPercentileMs(series, 100));
    }
    values.put(Measurements.FAILURES, measurements.getCount(Measurements.FAILURES));
    values.put(
        "files_per_query",
        measurements.getCount(Measurements.FILES)
            / measurements.getRequestCount(Measurements.QUERY));
    probeValues.forEach(
        (series, value) ->
            values.put(
                series.replace("_total", "_per_s"),
                isCounter(series) ? value / lengthSeconds : value));
    return values.entrySet().stream()
        .filter(entry -> Double.isFinite(entry.getValue()))
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    "%.1f,%s,%.3f\n",
                    elapsedSeconds,
                    entry.getKey().replace("\"", "").replace(',', ';'),
                    entry.getValue()))
        .collect(Collectors.joining());
  }
}
