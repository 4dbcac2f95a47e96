package dev.lockstep.server.service;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Holds new work back while many virtual threads wait for a core. They have no priorities, and a
 * commit passes through that queue some twenty times, as do the catalog's and the store's
 * responses. See journal/write-overload.md. Thread-safe.
 */
public final class RunQueue {
  /** The queue of this JVM. */
  public static final RunQueue SYSTEM = createSystemQueue();

  private static final long MAX_LENGTH_PER_CORE = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Bounds the wait for a queue that work without admission control keeps long. */
  private static final Duration MAX_POLL_TIME = Duration.ofMillis(500);

  private final LongSupplier length;
  private final long maxLength;
  private final Duration maxCommitWait;

  /** Only a few commits poll, because each poll passes through the queue too. */
  private final Semaphore pollPermits;

  RunQueue(LongSupplier length, int coreCount, Duration maxCommitWait) {
    this.length = length;
    this.maxLength = MAX_LENGTH_PER_CORE * coreCount;
    this.maxCommitWait = maxCommitWait;
    this.pollPermits = new Semaphore(2 * coreCount, /* fair= */ true);
  }

  private static RunQueue createSystemQueue() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    return new RunQueue(
        scheduler::getQueuedVirtualThreadCount, scheduler.getParallelism(), Duration.ofSeconds(2));
  }

  /** Lets the work in progress drain. The caller must bound the number of waiting threads. */
  public void waitUntilShort() {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (length.getAsLong() > maxLength
        && !MonotonicClock.SYSTEM.hasElapsed(startNanos, MAX_POLL_TIME)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Waits, in arrival order, until a commit may be parsed, or throws {@code OVERLOADED}. */
  public void admitCommit() {
    if (!Uninterruptibles.tryAcquireUninterruptibly(pollPermits, maxCommitWait)) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "the commit waited %d ms for a core on this node; retry later or add nodes"
              .formatted(maxCommitWait.toMillis()));
    }
    try {
      waitUntilShort();
    } finally {
      pollPermits.release();
    }
  }
}
