package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.data.Timeline;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** The time of a run, as an offset in nanoseconds that is negative during the warm-up. */
final class RunClock {
  private final long originNanos;
  private final long warmUpNanos;
  private final long durationNanos;

  /** Creates a clock whose warm-up starts after {@code delay}. */
  RunClock(RunSettings settings, Duration delay) {
    warmUpNanos = settings.warmUp().toNanos();
    durationNanos = settings.duration().toNanos();
    originNanos = System.nanoTime() + delay.toNanos() + warmUpNanos;
  }

  long getOffset() {
    return System.nanoTime() - originNanos;
  }

  long getStartOffset() {
    return -warmUpNanos;
  }

  long getEndOffset() {
    return durationNanos;
  }

  long toEventTime(long offset) {
    return Timeline.RUN_START + (offset + warmUpNanos) / 1_000;
  }

  void waitUntil(long offset) {
    for (long remaining = offset - getOffset(); remaining > 0; remaining = offset - getOffset()) {
      LockSupport.parkNanos(remaining);
    }
  }

  /**
   * Decides whether to skip a request, so that the load rises linearly during the first half of the
   * warm-up. Full load on a new JVM leaves a backlog that can outlast the warm-up.
   */
  boolean isSkippedByRamp(long offset, RandomGenerator random) {
    long rampEndOffset = getStartOffset() / 2;
    return offset < rampEndOffset && offset < random.nextLong(getStartOffset(), rampEndOffset);
  }
}
