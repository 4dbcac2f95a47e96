package dev.lockstep.storeserver.traffic;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Delays and throttles client requests as S3 would. Thread-safe. */
public final class TrafficShaper {
  private static final int MAX_TRACKED_PREFIXES = 10_000;
  private static final double NANOS_PER_SECOND = 1e9;

  private record RateKey(boolean isWrite, String prefix) {}

  private record Burst(long startNanos, Duration duration, double probability) {}

  private final Optional<TrafficLimits> limits;
  private final MonotonicClock clock;
  private final RandomGenerator random;
  private final Cache<RateKey, TokenBucket> buckets =
      Caffeine.newBuilder().maximumSize(MAX_TRACKED_PREFIXES).executor(Runnable::run).build();
  private volatile Burst slowDown;
  private volatile Burst tokenExpiry;

  /** Without {@code limits}, only injected faults have an effect. */
  public TrafficShaper(
      Optional<TrafficLimits> limits, MonotonicClock clock, RandomGenerator random) {
    this.limits = limits;
    this.clock = clock;
    this.random = random;
    this.slowDown = new Burst(clock.getNanos(), Duration.ZERO, 0);
    this.tokenExpiry = slowDown;
  }

  /** Refuses each request with {@code probability} for {@code duration}, replacing any burst. */
  public void startSlowDown(Duration duration, double probability) {
    slowDown = new Burst(clock.getNanos(), duration, probability);
  }

  /** Like {@link #startSlowDown}, for the error of a session token that has expired. */
  public void startTokenExpiry(Duration duration, double probability) {
    tokenExpiry = new Burst(clock.getNanos(), duration, probability);
  }

  public boolean drawTokenExpiry() {
    return drawFailure(tokenExpiry);
  }

  /** Returns false for a 503. The rate limit is shared by keys equal up to their last slash. */
  public boolean admitRequest(RequestType type, String path) {
    if (drawFailure(slowDown)) {
      return false;
    }
    if (limits.isEmpty()) {
      return true;
    }
    int rate = type.isWrite() ? limits.get().writesPerSecond() : limits.get().readsPerSecond();
    RateKey key = new RateKey(type.isWrite(), path.substring(0, path.lastIndexOf('/') + 1));
    return buckets.get(key, _ -> new TokenBucket(rate)).tryAcquire();
  }

  /** Sleeps for the latency to the first byte. */
  public void delayRequest(RequestType type) {
    limits
        .map(active -> type.isWrite() ? active.writeLatency() : active.readLatency())
        .ifPresent(model -> Uninterruptibles.sleepUninterruptibly(model.sampleLatency(random)));
  }

  /** Returns a function that sleeps until a given total of bytes may have been transferred. */
  public LongConsumer startTransfer() {
    if (limits.isEmpty()) {
      return _ -> {};
    }
    long startNanos = clock.getNanos();
    double nanosPerByte = NANOS_PER_SECOND / limits.get().bytesPerSecond();
    return byteCount ->
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofNanos((long) (byteCount * nanosPerByte))
                .minus(clock.getElapsedSince(startNanos)));
  }

  private boolean drawFailure(Burst burst) {
    return !clock.hasElapsed(burst.startNanos(), burst.duration())
        && random.nextDouble() < burst.probability();
  }

  /** Allows a burst of one second's requests. */
  private final class TokenBucket {
    private final int ratePerSecond;
    private double tokens;
    private long refillNanos = clock.getNanos();

    TokenBucket(int ratePerSecond) {
      this.ratePerSecond = ratePerSecond;
      this.tokens = ratePerSecond;
    }

    synchronized boolean tryAcquire() {
      long nowNanos = clock.getNanos();
      double refill = (nowNanos - refillNanos) / NANOS_PER_SECOND * ratePerSecond;
      tokens = Math.min(ratePerSecond, tokens + refill);
      refillNanos = nowNanos;
      boolean isAvailable = tokens >= 1;
      tokens -= isAvailable ? 1 : 0;
      return isAvailable;
    }
  }
}
