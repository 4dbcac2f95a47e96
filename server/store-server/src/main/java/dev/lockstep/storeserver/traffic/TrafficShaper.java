package dev.lockstep.storeserver.traffic;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Delays and throttles client requests as S3 would. Thread-safe. */
public final class TrafficShaper {
  private static final double NANOS_PER_SECOND = 1e9;

  private record Burst(long startNanos, Duration duration, double probability) {}

  private final Optional<TrafficLimits> limits;
  private final MonotonicClock clock;
  private final RandomGenerator random;
  private final Optional<RequestRates> rates;
  private final LongAdder throttledCount = new LongAdder();
  private volatile Burst slowDown;
  private volatile Burst tokenExpiry;

  /** Without {@code limits}, only injected faults have an effect. */
  public TrafficShaper(
      Optional<TrafficLimits> limits, MonotonicClock clock, RandomGenerator random) {
    this.limits = limits;
    this.rates = limits.map(active -> new RequestRates(active, clock));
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

  /** Returns false for a 503. */
  public boolean admitRequest(RequestType type, String path) {
    if (drawFailure(slowDown)) {
      throttledCount.increment();
      return false;
    }
    return admitKey(type, path);
  }

  /** Applies only the rate limit, for which S3 counts each key of a DeleteObjects as a request. */
  public boolean admitKey(RequestType type, String path) {
    boolean isAdmitted = rates.isEmpty() || rates.get().admitRequest(type, path);
    if (!isAdmitted) {
      throttledCount.increment();
    }
    return isAdmitted;
  }

  /** Returns the number of requests and keys that were refused. */
  public long getThrottledCount() {
    return throttledCount.sum();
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
}
