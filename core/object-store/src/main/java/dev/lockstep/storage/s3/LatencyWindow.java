package dev.lockstep.storage.s3;

import java.time.Duration;
import java.util.Arrays;

/** Tracks one quantile of the most recent latencies. Thread-safe. */
final class LatencyWindow {
  private static final int WINDOW_SIZE = 512;
  private static final int SAMPLES_PER_UPDATE = 32;

  private final double quantile;
  private final long[] samples = new long[WINDOW_SIZE];
  private long sampleCount;
  private volatile long quantileNanos;

  /** Reports {@code initialEstimate} until there are enough samples. */
  LatencyWindow(double quantile, Duration initialEstimate) {
    this.quantile = quantile;
    this.quantileNanos = initialEstimate.toNanos();
  }

  long getQuantileNanos() {
    return quantileNanos;
  }

  synchronized void recordLatency(long nanos) {
    samples[(int) (sampleCount++ % WINDOW_SIZE)] = nanos;
    if (sampleCount % SAMPLES_PER_UPDATE == 0) {
      long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, WINDOW_SIZE));
      Arrays.sort(sorted);
      quantileNanos = sorted[(int) (sorted.length * quantile)];
    }
  }
}
