package dev.lockstep.cluster.membership;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Exponentially weighted query load per dataset, in cores. Thread-safe. */
final class LoadEstimator {
  private static final Duration TIME_CONSTANT = Duration.ofSeconds(10);
  private static final double MIN_LOAD = 1e-6;

  private final MonotonicClock clock;
  private final Map<String, Double> loadsByDataset = new HashMap<>();
  private long lastDecayNanos;

  LoadEstimator(MonotonicClock clock) {
    this.clock = clock;
    this.lastDecayNanos = clock.getNanos();
  }

  synchronized void addBusyTime(String dataset, Duration busyTime) {
    loadsByDataset.merge(dataset, divideByTimeConstant(busyTime), Double::sum);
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
