package dev.lockstep.storage.s3;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Spreads requests over equivalent endpoints. It picks the one with the shortest expected wait, and
 * avoids one that has failed or has stopped answering, long before any timeout fires. See
 * journal/store-routing.md.
 */
final class EndpointPool<C> {
  private static final Duration FAILURE_PENALTY = Duration.ofSeconds(2);
  private static final Duration STALL_THRESHOLD = Duration.ofMillis(250);

  /** A latency is forgotten after this time, so that an avoided endpoint is tried again. */
  private static final Duration LATENCY_LIFETIME = Duration.ofSeconds(3);

  private static final double LATENCY_SAMPLE_WEIGHT = 0.25;

  /** Differences below this are noise, and must not concentrate the requests on one endpoint. */
  private static final Duration MIN_LATENCY = Duration.ofMillis(60);

  /** An endpoint without the object transfers it twice, so it is used only if the others queue. */
  private static final int FORWARDING_COST_FACTOR = 16;

  private static final double STALL_COST = 1e15;
  private static final double FAILURE_COST = 2 * STALL_COST;

  private final List<Endpoint> endpoints;
  private final AtomicInteger nextStartIndex = new AtomicInteger();
  private final MonotonicClock clock;

  EndpointPool(List<C> clients, MonotonicClock clock) {
    this.clock = clock;
    this.endpoints = clients.stream().map(Endpoint::new).toList();
  }

  /** Returns the best endpoint. The caller must release it. */
  Endpoint acquireEndpoint(Predicate<C> hasObject) {
    int startIndex = Math.floorMod(nextStartIndex.getAndIncrement(), endpoints.size());
    long nowNanos = clock.getNanos();
    Endpoint best = endpoints.get(startIndex);
    double minCost = Double.POSITIVE_INFINITY;
    for (int offset = 0; offset < endpoints.size(); offset++) {
      Endpoint candidate = endpoints.get((startIndex + offset) % endpoints.size());
      double cost = candidate.getCost(nowNanos, hasObject.test(candidate.client));
      if (cost < minCost) {
        best = candidate;
        minCost = cost;
      }
    }
    best.acquire();
    return best;
  }

  final class Endpoint {
    private final C client;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private volatile long lastFailureNanos = clock.getNanos() - FAILURE_PENALTY.toNanos();

    /** When the endpoint last answered, or stopped being idle. */
    private volatile long lastProgressNanos;

    /** A moving average of small requests. A lost concurrent update is harmless. */
    private volatile long latencyNanos;

    private volatile long lastSampleNanos = clock.getNanos() - LATENCY_LIFETIME.toNanos();

    private Endpoint(C client) {
      this.client = client;
    }

    C getClient() {
      return client;
    }

    void recordFailure() {
      lastFailureNanos = clock.getNanos();
    }

    void recordLatency(Duration latency) {
      long nowNanos = clock.getNanos();
      long averageNanos = getLatencyNanos(nowNanos);
      latencyNanos =
          averageNanos + (long) (LATENCY_SAMPLE_WEIGHT * (latency.toNanos() - averageNanos));
      lastSampleNanos = nowNanos;
    }

    void release() {
      lastProgressNanos = clock.getNanos();
      inFlightCount.decrementAndGet();
    }

    private void acquire() {
      if (inFlightCount.getAndIncrement() == 0) {
        lastProgressNanos = clock.getNanos();
      }
    }

    private long getLatencyNanos(long nowNanos) {
      return nowNanos - lastSampleNanos < LATENCY_LIFETIME.toNanos()
          ? latencyNanos
          : MIN_LATENCY.toNanos();
    }

    private double getCost(long nowNanos, boolean hasObject) {
      int count = inFlightCount.get();
      double cost =
          (count + 1.0)
              * Math.max(MIN_LATENCY.toNanos(), getLatencyNanos(nowNanos))
              * (hasObject ? 1 : FORWARDING_COST_FACTOR);
      if (nowNanos - lastFailureNanos < FAILURE_PENALTY.toNanos()) {
        return FAILURE_COST + cost;
      }
      // A stall costs less than a failure, because long transfers look the same.
      boolean isStalled = count > 0 && nowNanos - lastProgressNanos >= STALL_THRESHOLD.toNanos();
      return (isStalled ? STALL_COST : 0) + cost;
    }
  }
}
