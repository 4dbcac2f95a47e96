package dev.lockstep.server.service;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The fewest queries in progress that keep the cores busy. More would only wait in the JVM's run
 * queue, which is FIFO, ahead of other tenants' queries. The size follows the CPU use, because the
 * time that a query waits for the network is unknown. See journal/fair-shares.md. Thread-safe.
 */
final class ConcurrencyWindow {
  static final int MIN_SIZE_PER_CORE = 4;
  static final Duration RESIZE_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_SIZE_PER_CORE = 256;
  private static final double MIN_BUSY_UTILIZATION = 0.75;

  private final int coreCount;
  private final LongSupplier processCpuNanos;
  private final MonotonicClock clock;
  private volatile AtomicInteger runningCount = new AtomicInteger();
  private volatile int size;
  private volatile boolean wasFull;

  // Used only by the caller of advanceWindow.
  private long lastResizeNanos;
  private long lastCpuNanos;

  ConcurrencyWindow(int coreCount, LongSupplier processCpuNanos, MonotonicClock clock) {
    this.coreCount = coreCount;
    this.processCpuNanos = processCpuNanos;
    this.clock = clock;
    this.size = MIN_SIZE_PER_CORE * coreCount;
    this.lastResizeNanos = clock.getNanos();
    this.lastCpuNanos = processCpuNanos.getAsLong();
  }

  boolean hasRoom() {
    return runningCount.get() < size;
  }

  /** Counts a query until the ticket is closed, or until the next {@link #advanceWindow}. */
  Admission.Ticket addQuery() {
    AtomicInteger count = runningCount;
    if (count.incrementAndGet() >= size) {
      wasFull = true;
    }
    return count::decrementAndGet;
  }

  /** Stops counting the running queries, so that long ones do not block short ones, and resizes. */
  void advanceWindow() {
    runningCount = new AtomicInteger();
    long elapsedNanos = clock.getNanos() - lastResizeNanos;
    if (elapsedNanos < RESIZE_INTERVAL.toNanos()) {
      return;
    }
    long cpuNanos = processCpuNanos.getAsLong();
    boolean isBusy = cpuNanos - lastCpuNanos >= MIN_BUSY_UTILIZATION * coreCount * elapsedNanos;
    int oldSize = size;
    size = Math.clamp(wasFull && !isBusy ? 2L * oldSize : oldSize * 3L / 4, MIN_SIZE_PER_CORE * coreCount, MAX_SIZE_PER_CORE * coreCount);
    wasFull = false;
    lastResizeNanos += elapsedNanos;
    lastCpuNanos = cpuNanos;
  }
}
