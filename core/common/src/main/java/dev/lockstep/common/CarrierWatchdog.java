package dev.lockstep.common;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carrier threads while no virtual thread can run. On JDK 25, a virtual thread that waits for
 * a class initializer pins its carrier, so the process deadlocks if all carriers wait for one that
 * needs an unmounted thread. See journal/bugs/class-initializer-pins-all-carriers.md.
 */
public final class CarrierWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /** Applies if the states of the carriers prove no deadlock. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(4);

  /**
   * Carriers that use more during a stall are overloaded, not deadlocked. More of them would starve
   * the collector and the feed; see journal/bugs/overload-adds-carriers.md.
   */
  private static final Duration MAX_DEADLOCK_CPU_TIME = Duration.ofMillis(40);

  private static final String CARRIER_CLASS_NAME = "jdk.internal.misc.CarrierThread";
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int ADDED_CARRIER_COUNT = 64;
  private static final int MAX_FILLER_TASK_COUNT = 1 << 16;
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private CarrierWatchdog() {}

  /** Watches this process until it exits. Later calls do nothing. */
  public static void startWatching() {
    if (IS_STARTED.compareAndSet(false, true)) {
      VirtualThreadSchedulerMXBean carriers =
          requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
      // These calls initialize their classes before any deadlock.
      Thread.startVirtualThread(() -> {});
      var _ = sumCarrierCpuNanos();
      var _ = areCarriersBlocked();
      Thread.ofPlatform().daemon().name("carrier-watchdog").start(() -> runProbes(carriers));
    }
  }

  /** It must not log or load a class from a jar, whose monitor may be part of the deadlock. */
  private static void runProbes(VirtualThreadSchedulerMXBean carriers) {
    try {
      while (true) {
        Thread probe = Thread.startVirtualThread(() -> {});
        probe.join(PROBE_INTERVAL);
        while (probe.isAlive()) {
          if (isDeadlocked(probe)) {
            addTemporaryCarriers(carriers, probe);
          }
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Watches the carriers until {@code probe} has run, for at most {@link #STALL_TIMEOUT}. */
  private static boolean isDeadlocked(Thread probe) throws InterruptedException {
    long startCpuNanos = sumCarrierCpuNanos();
    long cpuNanos = startCpuNanos;
    for (long index = 0; index < STALL_TIMEOUT.toMillis() / PROBE_INTERVAL.toMillis(); index++) {
      if (probe.join(PROBE_INTERVAL)) {
        return false;
      }
      long previousCpuNanos = cpuNanos;
      cpuNanos = sumCarrierCpuNanos();
      if (cpuNanos == previousCpuNanos && areCarriersBlocked()) {
        return probe.isAlive();
      }
    }
    // The sum falls if a carrier ends.
    return Math.abs(cpuNanos - startCpuNanos) < MAX_DEADLOCK_CPU_TIME.toNanos();
  }

  /**
   * Returns whether Linux shows that no carrier waits for a core or a disk, while the heap has too
   * much room for them to wait for the collector.
   */
  private static boolean areCarriersBlocked() {
    Runtime runtime = Runtime.getRuntime();
    return NativeThreads.areAllCarriersSleeping()
        && runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() / 4 * 3;
  }

  /** Unlike a thread dump, it stops no thread. */
  private static long sumCarrierCpuNanos() {
    ThreadGroup group = requireNonNull(Thread.currentThread().getThreadGroup());
    while (group.getParent() != null) {
      group = group.getParent();
    }
    Thread[] threads = new Thread[2 * group.activeCount()];
    int threadCount = group.enumerate(threads);
    long nanos = 0;
    for (int index = 0; index < threadCount; index++) {
      if (threads[index].getClass().getName().equals(CARRIER_CLASS_NAME)) {
        nanos += THREADS.getThreadCpuTime(threads[index].threadId());
      }
    }
    return nanos;
  }

  private static void addTemporaryCarriers(VirtualThreadSchedulerMXBean carriers, Thread probe)
      throws InterruptedException {
    int parallelism = carriers.getParallelism();
    int mountedCount = carriers.getMountedVirtualThreadCount();
    carriers.setParallelism(Math.max(parallelism, mountedCount) + ADDED_CARRIER_COUNT);
    // The pool activates a carrier only when a task enters a queue that is empty or full.
    for (int count = 0;
        count < MAX_FILLER_TASK_COUNT
            && probe.isAlive()
            && carriers.getMountedVirtualThreadCount() <= mountedCount;
        count++) {
      Thread.startVirtualThread(() -> {});
    }
    probe.join(STALL_TIMEOUT);
    carriers.setParallelism(parallelism);
  }
}
