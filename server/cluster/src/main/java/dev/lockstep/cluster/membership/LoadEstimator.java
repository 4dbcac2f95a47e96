package dev.lockstep.cluster.membership;

import dev.lockstep.common.BargingLock;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Exponentially weighted query load per dataset, in cores, and recent joins. Thread-safe. */
final class LoadEstimator {
  private static final Duration TIME_CONSTANT = Duration.ofSeconds(10);

  /** A refused page has no measured cost. It counts as the scheduler's quantum. */
  private static final Duration REFUSED_PAGE_TIME = Duration.ofMillis(1);

  private static final double MIN_LOAD = 1e-6;
  static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

  /** Bounds the work of encoding a view. */
  private static final int MAX_JOIN_COUNT = 2048;

  private final BargingLock lock = new BargingLock();
  private final MonotonicClock clock;
  private final Map<String, Double> loadsByDataset = new HashMap<>();
  private final Map<String, Double> refusedLoadsByDataset = new HashMap<>();
  private final Map<DatasetJoin, Long> lastReportNanosByJoin = new LinkedHashMap<>();
  private long lastDecayNanos;

  LoadEstimator(MonotonicClock clock) {
    this.clock = clock;
    this.lastDecayNanos = clock.getNanos();
  }

  void addBusyTime(String dataset, Duration busyTime) {
    try (var _ = lock.acquireLock()) {
      loadsByDataset.merge(dataset, divideByTimeConstant(busyTime), Double::sum);
    }
  }

  /** The load is the demand: a saturated replica that reported only its work would get no help. */
  void addRefusals(String dataset, long pageCount) {
    try (var _ = lock.acquireLock()) {
      Duration refusedTime = REFUSED_PAGE_TIME.multipliedBy(pageCount);
      addBusyTime(dataset, refusedTime);
      refusedLoadsByDataset.merge(dataset, divideByTimeConstant(refusedTime), Double::sum);
    }
  }

  /** Returns the part of the last {@link #getLoads} that was refused. */
  Map<String, Double> getRefusedLoads() {
    try (var _ = lock.acquireLock()) {
      return Map.copyOf(refusedLoadsByDataset);
    }
  }

  void addJoin(DatasetJoin join) {
    try (var _ = lock.acquireLock()) {
      if (lastReportNanosByJoin.size() < MAX_JOIN_COUNT
          || lastReportNanosByJoin.containsKey(join)) {
        lastReportNanosByJoin.put(join, clock.getNanos());
      }
    }
  }

  /**
   * Returns the joins reported within {@link #JOIN_TIMEOUT}, in the order of their first report.
   */
  List<DatasetJoin> getJoins() {
    try (var _ = lock.acquireLock()) {
      lastReportNanosByJoin.values().removeIf(nanos -> clock.hasElapsed(nanos, JOIN_TIMEOUT));
      return List.copyOf(lastReportNanosByJoin.keySet());
    }
  }

  Map<String, Double> getLoads() {
    try (var _ = lock.acquireLock()) {
      double decay = Math.exp(-divideByTimeConstant(clock.getElapsedSince(lastDecayNanos)));
      lastDecayNanos = clock.getNanos();
      for (Map<String, Double> loads : List.of(loadsByDataset, refusedLoadsByDataset)) {
        loads.replaceAll((_, load) -> load * decay);
        loads.values().removeIf(load -> load < MIN_LOAD);
      }
      return Map.copyOf(loadsByDataset);
    }
  }

  private static double divideByTimeConstant(Duration duration) {
    return (double) duration.toNanos() / TIME_CONSTANT.toNanos();
  }
}
