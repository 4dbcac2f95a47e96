package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.NativeThreads;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Limits the started queries and the work ahead of them while the carrier threads get almost no CPU
 * time. The kernel gives the collector and an event loop no more than one carrier, so many carriers
 * would then allocate faster than the collector frees, and the loop would stall. The limit applies
 * only once the node refuses queries anyway. See journal/bugs/started-queries-fill-heap.md.
 * Thread-safe.
 */
public final class StarvationLimit {
  static final Duration WINDOW = Duration.ofMillis(500);

  /** A window is starved if the process gets less than one core for this many mounted carriers. */
  private static final int MAX_CARRIERS_PER_CORE = 16;

  /** A process that gets this much is only busy, however many carriers it has. */
  private static final double MIN_UNSTARVED_CORES = 0.5;

  /** An almost idle process uses little CPU time too. */
  private static final int MIN_MOUNTED_COUNT = 2;

  /** One pause of the process starves one window. */
  private static final int MIN_STARVED_WINDOW_COUNT = 2;

  /** Carriers that wait for a disk use no CPU time either. Their states are costly to read. */
  private static final int WINDOWS_PER_STATE_CHECK = 8;

  /** A query counts for at most this many windows, so long queries and streams block nobody. */
  private static final int WINDOWS_PER_GENERATION = 4;

  /** With fewer refusals for each start, the limit itself may be their only cause. */
  private static final int MAX_REFUSALS_PER_START = 3;

  private static final int RECOVERY_WINDOW_COUNT = 12;
  private static final int DECREASE_DIVISOR = 4;
  private static final int NO_LIMIT = Admission.MAX_CONCURRENT_REQUESTS;

  private final IntSupplier mountedCount;
  private final LongSupplier processCpuNanos;
  private final BooleanSupplier isAnyCarrierRunnable;
  private final MonotonicClock clock;
  private final LongAdder windowStartCount = new LongAdder();
  private final LongAdder windowRefusalCount = new LongAdder();
  private volatile int limit = NO_LIMIT;
  private volatile boolean isActive;

  /** The unfinished queries that started in the current generation. */
  private volatile AtomicInteger recentQueryCount = new AtomicInteger();

  // Guarded by this.
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private int sampleCount;
  private int mountedSum;
  private int starvedWindowCount;
  private long windowIndex;
  private long recoveryWindowIndex;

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
    return isActive;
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

  /** Returns whether the recent queries have reached {@code multiplier} times the limit. */
  boolean isReached(int multiplier) {
    return recentQueryCount.get() >= multiplier * limit;
  }

  /** Returns the task that must run when the query ends. */
  Runnable recordStart() {
    windowStartCount.increment();
    AtomicInteger queryCount = recentQueryCount;
    queryCount.incrementAndGet();
    return queryCount::decrementAndGet;
  }

  void recordRefusal() {
    windowRefusalCount.increment();
  }

  /** Call it several times in each {@link #WINDOW}. */
  synchronized void takeSample() {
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
        usedCores < MIN_UNSTARVED_CORES
            && meanMountedCount >= Math.max(MIN_MOUNTED_COUNT, MAX_CARRIERS_PER_CORE * usedCores)
            && (starvedWindowCount % WINDOWS_PER_STATE_CHECK != 0
                || isAnyCarrierRunnable.getAsBoolean());
    starvedWindowCount = isStarved ? starvedWindowCount + 1 : 0;
    endWindow(starvedWindowCount >= MIN_STARVED_WINDOW_COUNT);
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
    sampleCount = 0;
    mountedSum = 0;
  }

  private void endWindow(boolean isStarved) {
    long startCount = windowStartCount.sumThenReset();
    long maxRefusalCount = limit < NO_LIMIT ? MAX_REFUSALS_PER_START * startCount : 0;
    boolean isOverloaded = windowRefusalCount.sumThenReset() > maxRefusalCount;
    limit =
        isStarved && isOverloaded
            ? Math.max(1, Math.min(limit, recentQueryCount.get()) / DECREASE_DIVISOR)
            : Math.min(NO_LIMIT, 2 * limit);
    windowIndex++;
    if (isStarved) {
      recoveryWindowIndex = windowIndex + RECOVERY_WINDOW_COUNT;
    }
    isActive = windowIndex < recoveryWindowIndex;
    if (windowIndex % WINDOWS_PER_GENERATION == 0) {
      recentQueryCount = new AtomicInteger();
    }
  }
}
