package dev.lockstep.cluster.membership;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Exponentially weighted query load per dataset, in cores, and recent joins. Thread-safe. */
final class LoadEstimator {
  private static final Duration TIME_CONSTANT = Duration.ofSeconds(10);
  private static final double MIN_LOAD = 1e-6;
  static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

  /** Keeps the view within one catalog transaction. */
  private static final int MAX_JOIN_COUNT = 2048;

  private final MonotonicClock clock;
  private final Map<String, Double> loadsByDataset = new HashMap<>();
  private final Map<DatasetJoin, Long> lastReportNanosByJoin = new LinkedHashMap<>();
  private long lastDecayNanos;

  LoadEstimator(MonotonicClock clock) {
    this.clock = clock;
    this.lastDecayNanos = clock.getNanos();
  }

  synchronized void addBusyTime(String dataset, Duration busyTime) {
    loadsByDataset.merge(dataset, divideByTimeConstant(busyTime), Double::sum);
  }

  synchronized void addJoin(DatasetJoin join) {
    if (lastReportNanosByJoin.size() < MAX_JOIN_COUNT || lastReportNanosByJoin.containsKey(join)) {
      lastReportNanosByJoin.put(join, clock.getNanos());
    }
  }

  /**
   * Returns the joins reported within {@link #JOIN_TIMEOUT}, in the order of their first report.
   */
  synchronized List<DatasetJoin> getJoins() {
    lastReportNanosByJoin.values().removeIf(nanos -> clock.hasElapsed(nanos, JOIN_TIMEOUT));
    return List.copyOf(lastReportNanosByJoin.keySet());
  }

  synchronized Map<String, Double> getLoads() {
    double decay = Math.exp(-divideByTimeConstant(clock.getElapsedSince(lastDecayNanos)));
    lastDecayNanos = clock.getNanos();
    loadsByDataset.replaceAll((_, load) -> load * decay);
    loadsByDataset.values().removeIf(load -> load < MIN_LOAD);
    return Map.copyOf(loadsByDataset);
  }

  private static double divideByTimeConstant(Duration duration) {
    return (double) duration.toNanos() / TIME_CONSTANT.toNanos();
  }
}
