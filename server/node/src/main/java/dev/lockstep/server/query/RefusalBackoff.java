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

  /** In a cluster up to this size, a backoff would leave the replica idle. */
  private static final int MAX_MEMBERS_WITHOUT_BACKOFF = 8;

  private final MonotonicClock clock;
  private final Map<String, Long> endNanosByNode = new ConcurrentHashMap<>();

  RefusalBackoff(MonotonicClock clock) {
    this.clock = clock;
  }

  void recordRefusal(String nodeName, int memberCount) {
    if (memberCount > MAX_MEMBERS_WITHOUT_BACKOFF) {
      endNanosByNode.values().removeIf(this::hasPassed);
      endNanosByNode.put(nodeName, clock.getNanos() + BACKOFF_PER_MEMBER.toNanos() * memberCount);
    }
  }

  Optional<LockstepException> findRefusal(String nodeName) {
    Long endNanos = endNanosByNode.get(nodeName);
    return endNanos == null || hasPassed(endNanos)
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
