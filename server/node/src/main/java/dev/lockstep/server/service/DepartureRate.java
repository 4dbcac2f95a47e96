package dev.lockstep.server.service;

/** The mean time between two departures from a queue, idle time excluded. Not thread-safe. */
final class DepartureRate {
  private static final int AVERAGED_DEPARTURE_COUNT = 16;

  private long meanGapNanos;
  private long lastDepartureNanos;

  void resetRate(long gapNanos, long nowNanos) {
    meanGapNanos = gapNanos;
    lastDepartureNanos = nowNanos;
  }

  void recordDeparture(long arrivalNanos, long nowNanos) {
    meanGapNanos += (getGapNanos(arrivalNanos, nowNanos) - meanGapNanos) / AVERAGED_DEPARTURE_COUNT;
    lastDepartureNanos = nowNanos;
  }

  /** Returns for how long an element that arrived at {@code arrivalNanos} has been the head. */
  long getGapNanos(long arrivalNanos, long nowNanos) {
    return nowNanos - Math.max(arrivalNanos, lastDepartureNanos);
  }

  long getMeanGapNanos() {
    return meanGapNanos;
  }

  long getLastDepartureNanos() {
    return lastDepartureNanos;
  }
}
