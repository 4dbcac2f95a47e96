package dev.lockstep.storeserver.traffic;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.MonotonicClock;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the request rate of each partition of the keys. A bucket starts as one partition, and one
 * that has refused requests for {@link TrafficLimits#splitDelay} splits at the next slash.
 * Thread-safe.
 */
final class RequestRates {
  private static final int MAX_TRACKED_PARTITIONS = 10_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private record RateKey(boolean isWrite, String prefix) {}

  private final TrafficLimits limits;
  private final MonotonicClock clock;
  private final Set<String> splitPrefixes = ConcurrentHashMap.newKeySet();
  private final Cache<RateKey, TokenBucket> buckets =
      Caffeine.newBuilder().maximumSize(MAX_TRACKED_PARTITIONS).executor(Runnable::run).build();

  RequestRates(TrafficLimits limits, MonotonicClock clock) {
    this.limits = limits;
    this.clock = clock;
  }

  /** {@code path} has the form {@code /bucket/key}. */
  boolean admitRequest(RequestType type, String path) {
    return buckets
        .get(new RateKey(type.isWrite(), getPartition(path)), TokenBucket::new)
        .tryAcquire();
  }

  private String getPartition(String path) {
    if (limits.splitDelay().isZero()) {
      return path.substring(0, path.lastIndexOf('/') + 1);
    }
    // A request for the bucket itself has no second slash.
    String prefix = path + "/";
    for (int index = path.indexOf('/', 1); index >= 0; index = path.indexOf('/', index + 1)) {
      prefix = path.substring(0, index + 1);
      if (!splitPrefixes.contains(prefix)) {
        break;
      }
    }
    return prefix;
  }

  /** Allows a burst of one second's requests. */
  private final class TokenBucket {
    private final String prefix;
    private final int ratePerSecond;
    private double tokens;
    private long refillNanos = clock.getNanos();
    private long lastThrottledSecond = Long.MIN_VALUE;
    private long throttledSecondCount;

    TokenBucket(RateKey key) {
      this.prefix = key.prefix();
      this.ratePerSecond = key.isWrite() ? limits.writesPerSecond() : limits.readsPerSecond();
      this.tokens = ratePerSecond;
    }

    synchronized boolean tryAcquire() {
      long nowNanos = clock.getNanos();
      double refill = (double) (nowNanos - refillNanos) / NANOS_PER_SECOND * ratePerSecond;
      tokens = Math.min(ratePerSecond, tokens + refill);
      refillNanos = nowNanos;
      if (tokens < 1) {
        recordRefusal(Math.floorDiv(nowNanos, NANOS_PER_SECOND));
        return false;
      }
      tokens--;
      return true;
    }

    private void recordRefusal(long second) {
      if (second != lastThrottledSecond
          && ++throttledSecondCount == limits.splitDelay().toSeconds()) {
        splitPrefixes.add(prefix);
      }
      lastThrottledSecond = second;
    }
  }
}
