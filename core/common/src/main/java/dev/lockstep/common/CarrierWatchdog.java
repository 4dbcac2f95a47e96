package dev.lockstep.common;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carrier threads while no virtual thread can run. On JDK 25, a virtual thread that waits for
 * a class initializer pins its carrier, so the process deadlocks if all carriers wait for one that
 * needs an unmounted thread. See journal/bugs/class-initializer-pins-all-carriers.md.
 */
public final class CarrierWatchdog {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Far above the scheduling delay of a busy process, which more carriers would not help. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private static final int ADDED_CARRIER_COUNT = 64;
  private static final int MAX_FILLER_TASK_COUNT = 1 << 16;
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private CarrierWatchdog() {}

  /** Watches this process until it exits. Later calls do nothing. */
  public static void startWatching() {
    if (IS_STARTED.compareAndSet(false, true)) {
      VirtualThreadSchedulerMXBean carriers =
          requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
      Thread.ofPlatform().daemon().name("carrier-watchdog").start(() -> runProbes(carriers));
    }
  }

  /** It must not log or load a class from a jar, whose monitor may be part of the deadlock. */
  private static void runProbes(VirtualThreadSchedulerMXBean carriers) {
    try {
      while (true) {
        Thread probe = Thread.startVirtualThread(() -> {});
        if (!probe.join(STALL_TIMEOUT)) {
          addTemporaryCarriers(carriers, probe);
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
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
