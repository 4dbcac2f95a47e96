package dev.lockstep.server.metrics;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Completes the intervals of a {@link RequestHistory} at multiples of their length on the wall
 * clock, so that those of all nodes can be merged. Its own lateness measures the node's pauses.
 */
public final class HistorySampler implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(100);

  private final RequestHistory history;
  private final DoubleSupplier cpuSeconds;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("request-history").daemon().factory());

  // Confined to the timer's thread.
  private Instant startTime = readStartTime();
  private long startNanos = System.nanoTime();
  private long lastTickNanos = startNanos;
  private long maxPauseNanos;
  private double startCpuSeconds;

  private HistorySampler(RequestHistory history, DoubleSupplier cpuSeconds) {
    this.history = history;
    this.cpuSeconds = cpuSeconds;
    this.startCpuSeconds = cpuSeconds.getAsDouble();
  }

  public static HistorySampler start(NodeMetrics metrics) {
    HistorySampler sampler = new HistorySampler(metrics.getHistory(), metrics::readCpuSeconds);
    var _ =
        sampler.timer.scheduleWithFixedDelay(
            sampler::runTick, TICK.toNanos(), TICK.toNanos(), TimeUnit.NANOSECONDS);
    return sampler;
  }

  private static Instant readStartTime() {
    long millis = System.currentTimeMillis();
    return Instant.ofEpochMilli(millis - millis % RequestHistory.INTERVAL.toMillis());
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    maxPauseNanos = Math.max(maxPauseNanos, nowNanos - lastTickNanos - TICK.toNanos());
    Instant currentStartTime = readStartTime();
    if (!currentStartTime.equals(startTime)) {
      double currentCpuSeconds = cpuSeconds.getAsDouble();
      history.finishInterval(
          startTime,
          Duration.ofNanos(nowNanos - startNanos),
          currentCpuSeconds - startCpuSeconds,
          Duration.ofNanos(maxPauseNanos));
      startTime = currentStartTime;
      startNanos = nowNanos;
      startCpuSeconds = currentCpuSeconds;
      maxPauseNanos = 0;
    }
    lastTickNanos = nowNanos;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
