package dev.lockstep.storage.s3;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Spreads requests over equivalent endpoints. It picks the one with the fewest requests in flight,
 * and avoids one that has failed or has stopped answering, long before any timeout fires.
 */
final class EndpointPool<C> {
  private static final Duration FAILURE_PENALTY = Duration.ofSeconds(2);
  private static final Duration STALL_THRESHOLD = Duration.ofMillis(250);

  private final List<Endpoint> endpoints;
  private final AtomicInteger nextStartIndex = new AtomicInteger();
  private final MonotonicClock clock;

  EndpointPool(List<C> clients, MonotonicClock clock) {
    this.clock = clock;
    this.endpoints = clients.stream().map(Endpoint::new).toList();
  }

  /** Returns the best endpoint. The caller must release it. */
  Endpoint acquireEndpoint() {
    int startIndex = Math.floorMod(nextStartIndex.getAndIncrement(), endpoints.size());
    Endpoint best = endpoints.get(startIndex);
    for (int offset = 1; offset < endpoints.size(); offset++) {
      Endpoint candidate = endpoints.get((startIndex + offset) % endpoints.size());
      if (candidate.getCost() < best.getCost()) {
        best = candidate;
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

    private Endpoint(C client) {
      this.client = client;
    }

    C getClient() {
      return client;
    }

    void recordFailure() {
      lastFailureNanos = clock.getNanos();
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

    private long getCost() {
      int count = inFlightCount.get();
      if (!clock.hasElapsed(lastFailureNanos, FAILURE_PENALTY)) {
        return 2L * Integer.MAX_VALUE + count;
      }
      // A stall costs less than a failure, because long transfers look the same.
      boolean isStalled = count > 0 && clock.hasElapsed(lastProgressNanos, STALL_THRESHOLD);
      return (isStalled ? (long) Integer.MAX_VALUE : 0) + count;
    }
  }
}
