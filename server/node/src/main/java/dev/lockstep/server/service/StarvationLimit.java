package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.NativeThreads;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Limits the started queries and the work ahead of them while the carrier threads get almost no CPU
 * time. The kernel gives the collector and an event loop no more than one carrier, so many carriers
 * would then allocate faster than the collector frees, and the loop would stall. See
 * journal/bugs/started-queries-fill-heap.md. Thread-safe.
 */
public final class StarvationLimit {
  static final Duration WINDOW = Duration.ofMillis(500);

  /** A window is starved if the process gets less than one core for this many mounted carriers. */
  private static final int MAX_CARRIERS_PER_CORE = 16;

  /** An almost idle process uses little CPU time too. */
  private static final int MIN_MOUNTED_COUNT = 2;

  /** One pause of the process starves one window. */
  private static final int MIN_STARVED_WINDOW_COUNT = 2;

  /** Carriers that wait for a disk use no CPU time either. Their states are costly to read. */
  private static final int WINDOWS_PER_STATE_CHECK = 8;

  private static final int DECREASE_DIVISOR = 4;
  private static final int NO_LIMIT = Admission.MAX_CONCURRENT_REQUESTS;

  private final IntSupplier mountedCount;
  private final LongSupplier processCpuNanos;
  private final BooleanSupplier isAnyCarrierRunnable;
  private final MonotonicClock clock;
  private volatile int limit = NO_LIMIT;

  // Guarded by this.
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private int sampleCount;
  private int mountedSum;
  private int starvedWindowCount;

  StarvationLimit(
      IntSupplier mountedCount,
      LongSupplier processCpuNanos,
      BooleanSupplier isAnyCarrierRunnable,
      MonotonicClock clock) {
    this.isAnyCarrierRunnable = isAnyCarrierRunnable;
    this.mountedCount = mountedCount;
    this.processCpuNanos = processCpuNanos;
    this.clock = clock;
    this.windowStartNanos = clock.getNanos();
    this.windowStartCpuNanos = processCpuNanos.getAsLong();
  }

  /** {@link QueryQueue} takes its samples. */
  public static StarvationLimit createForProcess() {
    return new StarvationLimit(
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class))
            ::getMountedVirtualThreadCount,
        requireNonNull(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class))
            ::getProcessCpuTime,
        NativeThreads::isAnyCarrierRunnable,
        MonotonicClock.SYSTEM);
  }

  /** Returns whether the process was starved in the last few seconds. */
  public boolean isActive() {
    return limit < NO_LIMIT;
  }

  /** Runs {@code task} unless {@link #isActive}. */
  public void runOptionalTask(Runnable task) {
    if (!isActive()) {
      task.run();
    }
  }

  int getLimit() {
    return limit;
  }

  /** Call it several times in each {@link #WINDOW}. */
  synchronized void takeSample(int startedCount) {
    sampleCount++;
    mountedSum += mountedCount.getAsInt();
    if (!clock.hasElapsed(windowStartNanos, WINDOW)) {
      return;
    }
    long nowNanos = clock.getNanos();
    long cpuNanos = processCpuNanos.getAsLong();
    double usedCores = (double) (cpuNanos - windowStartCpuNanos) / (nowNanos - windowStartNanos);
    double meanMountedCount = (double) mountedSum / sampleCount;
    boolean isStarved =
        meanMountedCount >= Math.max(MIN_MOUNTED_COUNT, MAX_CARRIERS_PER_CORE * usedCores)
            && (starvedWindowCount % WINDOWS_PER_STATE_CHECK != 0
                || isAnyCarrierRunnable.getAsBoolean());
    starvedWindowCount = isStarved ? starvedWindowCount + 1 : 0;
    if (starvedWindowCount >= MIN_STARVED_WINDOW_COUNT) {
      limit = Math.max(1, Math.min(limit, startedCount) / DECREASE_DIVISOR);
    } else if (!isStarved) {
      limit = Math.min(NO_LIMIT, 2 * limit);
    }
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
    sampleCount = 0;
    mountedSum = 0;
  }
}
