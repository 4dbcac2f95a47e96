package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.data.Timeline;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** The time of a run, as an offset in nanoseconds that is negative during the warm-up. */
final class RunClock {

  private final boolean hasRamp;
  private final long originNanos;
  private final long warmUpNanos;
  private final long durationNanos;

  /** Creates a clock whose warm-up starts after {@code delay}. */
  RunClock(RunSettings settings, Duration delay) {
    hasRamp = settings.hasRamp();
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

  long toNanoTime(long offset) {
    return originNanos + offset;
  }

  /** Decides whether to skip a request, so that a ramp rises linearly over half of the warm-up. */
  boolean isSkippedByRamp(long offset, RandomGenerator random) {
    long rampEndOffset = getStartOffset() / 2;
    return hasRamp
        && offset < rampEndOffset
        && offset < random.nextLong(getStartOffset(), rampEndOffset);
  }
}
