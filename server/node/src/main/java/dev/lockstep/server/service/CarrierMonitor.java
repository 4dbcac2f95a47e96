package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Detects that virtual threads wait for a carrier thread. That queue precedes the {@link
 * SlotScheduler}, and shrinks only if requests are refused before they are parsed or forwarded.
 * Thread-safe.
 */
public final class CarrierMonitor implements AutoCloseable {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(25);

  /** A request passes the queue many times, so its delay is a multiple of this. */
  static final Duration MAX_DELAY = Duration.ofMillis(50);

  /** Fewer waiting threads are no flood, however slow the machine is. */
  static final int MIN_QUEUED_COUNT = 64;

  /** A burst, or the backlog of a pause, is absorbed within this many samples. */
  static final int MIN_LATE_SAMPLE_COUNT = 20;

  /** A queue that is short only because of recent refusals is still overloaded. */
  private static final Duration OVERLOAD_EXPIRY = Duration.ofSeconds(2);

  private final Executor carriers;
  private final LongSupplier queuedCount;
  private final MonotonicClock clock;
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("carrier-monitor").daemon().factory());

  // Used only by the sampler.
  private long probeStartNanos;
  private long lastOverloadNanos;
  private int lateSampleCount;

  private volatile boolean isProbeQueued;
  private volatile long lastDelayNanos;
  private volatile boolean isOverloaded;

  CarrierMonitor(Executor carriers, LongSupplier queuedCount, MonotonicClock clock) {
    this.carriers = carriers;
    this.queuedCount = queuedCount;
    this.clock = clock;
    this.lastOverloadNanos = clock.getNanos() - OVERLOAD_EXPIRY.toNanos();
  }

  public static CarrierMonitor start() {
    VirtualThreadSchedulerMXBean scheduler =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    CarrierMonitor monitor =
        new CarrierMonitor(
            Futures.VIRTUAL_THREADS, scheduler::getQueuedVirtualThreadCount, MonotonicClock.SYSTEM);
    var _ =
        monitor.sampler.scheduleWithFixedDelay(
            monitor::sampleDelay, 0, SAMPLE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    return monitor;
  }

  /** Throws {@code OVERLOADED} while the queue is long. Takes no lock. */
  public void checkAdmissible() {
    if (isOverloaded) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "requests arrive faster than this node can read them; retry later or add nodes");
    }
  }

  void sampleDelay() {
    long nowNanos = clock.getNanos();
    long delayNanos = Math.max(lastDelayNanos, isProbeQueued ? nowNanos - probeStartNanos : 0);
    boolean isLate =
        delayNanos >= MAX_DELAY.toNanos() && queuedCount.getAsLong() >= MIN_QUEUED_COUNT;
    lateSampleCount = isLate ? lateSampleCount + 1 : 0;
    isOverloaded =
        isLate
            && (lateSampleCount >= MIN_LATE_SAMPLE_COUNT
                || !clock.hasElapsed(lastOverloadNanos, OVERLOAD_EXPIRY));
    if (isOverloaded) {
      lastOverloadNanos = nowNanos;
    }
    if (!isProbeQueued) {
      isProbeQueued = true;
      probeStartNanos = nowNanos;
      carriers.execute(
          () -> {
            lastDelayNanos = clock.getNanos() - nowNanos;
            isProbeQueued = false;
          });
    }
  }

  @Override
  public void close() {
    sampler.shutdownNow();
  }
}
