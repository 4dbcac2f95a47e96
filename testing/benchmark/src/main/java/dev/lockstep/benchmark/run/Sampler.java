package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.Sample;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Reads the probes and closes the recorder's interval at a fixed rate. */
final class Sampler implements Runnable {
  /** A burst of hundreds of scrapes delays the generator's own requests. */
  private static final Duration SCRAPE_INTERVAL_PER_PROBE = Duration.ofMillis(200);

  private static final Duration MAX_SCRAPE_INTERVAL = Duration.ofMinutes(1);

  private final RunSettings settings;
  private final RunClock clock;
  private final Recorder recorder;
  private final List<Probe> probes;
  private final Consumer<Sample> sampleConsumer;
  private final Map<Probe, Map<String, Double>> previousValues = new ConcurrentHashMap<>();
  private long scrapeOffset;

  Sampler(
      RunSettings settings,
      RunClock clock,
      Recorder recorder,
      List<Probe> probes,
      Consumer<Sample> sampleConsumer) {
    this.settings = settings;
    this.clock = clock;
    this.recorder = recorder;
    this.probes = List.copyOf(probes);
    this.sampleConsumer = sampleConsumer;
  }

  @Override
  public void run() {
    long offset = clock.getStartOffset();
    clock.waitUntil(offset);
    Futures.mapConcurrently(probes, this::readProbe, Futures.VIRTUAL_THREADS);
    scrapeOffset = offset;
    // A probe of a frozen process blocks for seconds, which must not delay the end of an interval.
    CompletableFuture<?> reports = CompletableFuture.completedFuture(true);
    while (offset < clock.getEndOffset() && !reports.isCompletedExceptionally()) {
      long startOffset = offset;
      // No interval spans the end of the warm-up.
      long endOffset =
          Math.min(
              offset + settings.sampleInterval().toNanos(), offset < 0 ? 0 : clock.getEndOffset());
      clock.waitUntil(endOffset);
      Measurements measurements = recorder.takeInterval();
      reports =
          reports.thenRunAsync(
              () -> reportSample(startOffset, endOffset, measurements), Futures.VIRTUAL_THREADS);
      offset = endOffset;
    }
    var _ = Futures.await(reports.thenApply(_ -> true));
  }

  private void reportSample(long startOffset, long endOffset, Measurements measurements) {
    long scrapeIntervalNanos =
        Math.min(
            MAX_SCRAPE_INTERVAL.toNanos(), SCRAPE_INTERVAL_PER_PROBE.toNanos() * probes.size());
    SortedMap<String, Double> values = new TreeMap<>();
    if (endOffset - scrapeOffset >= scrapeIntervalNanos
        || endOffset == 0
        || endOffset == clock.getEndOffset()) {
      for (Map<String, Double> probeValues :
          Futures.mapConcurrently(probes, this::readProbe, Futures.VIRTUAL_THREADS)) {
        probeValues.forEach((series, value) -> values.merge(series, value, Double::sum));
      }
      values.forEach(
          (series, value) -> {
            if (Sample.isCounter(series)
                || (endOffset == clock.getEndOffset() && series.equals(Probe.STORE_STORED_BYTES))) {
              recorder.addCount(startOffset, series, value);
            }
          });
      double share = (double) (endOffset - startOffset) / (endOffset - scrapeOffset);
      values.replaceAll((series, value) -> Sample.isCounter(series) ? value * share : value);
      scrapeOffset = endOffset;
    }
    sampleConsumer.accept(
        new Sample(endOffset / 1e9, (endOffset - startOffset) / 1e9, measurements, values));
  }

  /**
   * Returns the gauges of {@code probe} and the increases of its counters; nothing if it is down.
   */
  private Map<String, Double> readProbe(Probe probe) {
    Map<String, Double> current;
    try {
      current = probe.readValues();
    } catch (IOException _) {
      return Map.of();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Map.of();
    }
    Map<String, Double> previous =
        Objects.requireNonNullElse(previousValues.put(probe, current), current);
    Map<String, Double> values = new HashMap<>(current);
    // A counter decreases when its process restarts.
    values.replaceAll(
        (series, value) ->
            Sample.isCounter(series)
                ? Math.max(0, value - previous.getOrDefault(series, 0.0))
                : value);
    return values;
  }
}
