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
 * nodes would otherwise use all of its CPU time. Thread-safe.
 */
final class RefusalBackoff {
  /** Limits a replica to about 250 refusals a second in a large cluster. */
  private static final Duration BACKOFF_PER_MEMBER = Duration.ofMillis(4);

  /** In a cluster up to this size, a page's first attempt always reaches its replica. */
  private static final int MAX_SMALL_MEMBER_COUNT = 8;

  private static final Duration RECENT_REFUSAL_AGE = Duration.ofSeconds(1);

  private final MonotonicClock clock;
  private final Map<String, Long> endNanosByNode = new ConcurrentHashMap<>();
  private volatile long lastRefusalNanos;

  RefusalBackoff(MonotonicClock clock) {
    this.clock = clock;
    this.lastRefusalNanos = clock.getNanos() - RECENT_REFUSAL_AGE.toNanos();
  }

  boolean hasRecentRefusal() {
    return !clock.hasElapsed(lastRefusalNanos, RECENT_REFUSAL_AGE);
  }

  void recordRefusal(String nodeName, int memberCount) {
    lastRefusalNanos = clock.getNanos();
    endNanosByNode.values().removeIf(this::hasPassed);
    endNanosByNode.put(
        nodeName,
        clock.getNanos()
            + BACKOFF_PER_MEMBER.toNanos() * Math.max(memberCount, MAX_SMALL_MEMBER_COUNT));
  }

  Optional<LockstepException> findRefusal(
      String nodeName, int memberCount, boolean isFirstAttempt) {
    Long endNanos = endNanosByNode.get(nodeName);
    return endNanos == null
            || hasPassed(endNanos)
            || (isFirstAttempt && memberCount <= MAX_SMALL_MEMBER_COUNT)
        ? Optional.empty()
        : Optional.of(
            new LockstepException(
                ErrorCode.OVERLOADED,
                "replica %s is overloaded; retry later or add nodes".formatted(nodeName)));
  }

  private boolean hasPassed(long nanos) {
    return clock.getNanos() - nanos >= 0;
  }
}
