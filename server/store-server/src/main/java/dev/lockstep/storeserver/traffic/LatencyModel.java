package dev.lockstep.storeserver.traffic;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A log-normal distribution, given by its median and 99th percentile. */
public record LatencyModel(double p50Millis, double p99Millis) {
  private static final double STANDARD_NORMAL_P99 = 2.3263479;

  Duration sampleLatency(RandomGenerator random) {
    double sigma = Math.log(p99Millis / p50Millis) / STANDARD_NORMAL_P99;
    return Duration.ofNanos((long) (1e6 * p50Millis * Math.exp(sigma * random.nextGaussian())));
  }
}
