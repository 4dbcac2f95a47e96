package dev.lockstep.server.query;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses pages on behalf of a replica that has just refused one. The retries of hundreds of entry
 * nodes would otherwise use all of its CPU time. It applies to the refused tenants only, unless
 * there are many. Thread-safe.
 */
final class RefusalBackoff {
  /** Limits a replica to about 250 refusals a second in a large cluster. */
  private static final Duration BACKOFF_PER_MEMBER = Duration.ofMillis(4);

  /** In a cluster up to this size, a page's first attempt always reaches its replica. */
  private static final int MAX_SMALL_MEMBER_COUNT = 8;

  private static final Duration RECENT_REFUSAL_AGE = Duration.ofSeconds(1);

  /** A replica that refuses this many tenants within one backoff is overloaded for all. */
  static final int MIN_GENERAL_TENANT_COUNT = 4;

  private final MonotonicClock clock;
  private final Map<String, Map<String, Long>> endNanosByNodeAndTenant = new ConcurrentHashMap<>();
  private volatile long lastRefusalNanos;

  RefusalBackoff(MonotonicClock clock) {
    this.clock = clock;
    this.lastRefusalNanos = clock.getNanos() - RECENT_REFUSAL_AGE.toNanos();
  }

  boolean hasRecentRefusal() {
    return !clock.hasElapsed(lastRefusalNanos, RECENT_REFUSAL_AGE);
  }

  void recordRefusal(String nodeName, String tenantId, int memberCount) {
    lastRefusalNanos = clock.getNanos();
    long endNanos =
        clock.getNanos()
            + BACKOFF_PER_MEMBER.toNanos() * Math.max(memberCount, MAX_SMALL_MEMBER_COUNT);
    endNanosByNodeAndTenant.values().forEach(ends -> ends.values().removeIf(this::hasPassed));
    endNanosByNodeAndTenant.values().removeIf(Map::isEmpty);
    endNanosByNodeAndTenant
        .computeIfAbsent(nodeName, _ -> new ConcurrentHashMap<>())
        .put(tenantId, endNanos);
  }

  Optional<LockstepException> findRefusal(
      String nodeName, String tenantId, int memberCount, boolean isFirstAttempt) {
    return !hasBackoff(nodeName, tenantId)
            || (isFirstAttempt && memberCount <= MAX_SMALL_MEMBER_COUNT)
        ? Optional.empty()
        : Optional.of(
            new LockstepException(
                ErrorCode.OVERLOADED,
                "replica %s is overloaded; retry later or add nodes".formatted(nodeName)));
  }

  private boolean hasBackoff(String nodeName, String tenantId) {
    Map<String, Long> endNanosByTenant = endNanosByNodeAndTenant.get(nodeName);
    if (endNanosByTenant == null) {
      return false;
    }
    endNanosByTenant.values().removeIf(this::hasPassed);
    return endNanosByTenant.containsKey(tenantId)
        || endNanosByTenant.size() >= MIN_GENERAL_TENANT_COUNT;
  }

  private boolean hasPassed(long nanos) {
    return clock.getNanos() - nanos >= 0;
  }
}
