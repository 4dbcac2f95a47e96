package dev.lockstep.common;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter, so that retries after a shared failure do not synchronize. */
public record Backoff(Duration initialDelay, Duration maxDelay) {
  /** Returns a delay between half and all of {@code initialDelay * 2^retryCount}, capped. */
  public Duration getDelay(int retryCount, RandomGenerator random) {
    double limitNanos =
        Math.min((double) maxDelay.toNanos(), initialDelay.toNanos() * Math.pow(2, retryCount));
    return Duration.ofNanos((long) (limitNanos * random.nextDouble(0.5, 1)));
  }
}
