package dev.lockstep.server.query;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * The virtual threads that wait for a core. They have no priorities, and a commit passes through
 * this queue some twenty times, so new queries must not keep it long. See journal/overload.md.
 */
final class RunQueue {
  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private static final long MAX_LENGTH_PER_CORE = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Leaves queries a share of a node that commits alone would saturate. */
  private static final Duration MAX_WAIT = Duration.ofMillis(500);

  private RunQueue() {}

  /** Lets the work in progress drain, unless the queue is short. */
  static void waitUntilShort() {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (SCHEDULER.getQueuedVirtualThreadCount()
            > MAX_LENGTH_PER_CORE * SCHEDULER.getParallelism()
        && !MonotonicClock.SYSTEM.hasElapsed(startNanos, MAX_WAIT)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
