package dev.lockstep.server.service;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Tells refused clients to wait longer while nearly all queries are refused. Their retries would
 * otherwise take the core from the queries that end the overload. See
 * journal/bugs/retries-starve-a-cold-node.md. Thread-safe.
 */
final class RetryDelay {
  static final Duration WINDOW = Duration.ofSeconds(2);

  /** Outlasts the longest delay, during which few retries arrive. */
  static final Duration STORM_DURATION = Duration.ofSeconds(10);

  private static final int MAX_REFUSALS_PER_START = 10;
  private static final int MIN_STORM_REFUSAL_COUNT = 200;
  private static final int MIN_STORM_DELAY_SECONDS = 4;
  private static final int MAX_STORM_DELAY_SECONDS = 9;

  private final MonotonicClock clock;
  private final LongAdder startCount = new LongAdder();
  private final LongAdder refusalCount = new LongAdder();
  private volatile @Nullable Deadline stormEnd;

  // Guarded by this.
  private long windowStartNanos;

  RetryDelay(MonotonicClock clock) {
    this.clock = clock;
    this.windowStartNanos = clock.getNanos();
  }

  void recordStart() {
    startCount.increment();
  }

  void recordRefusal() {
    refusalCount.increment();
  }

  /** Call it several times in each {@link #WINDOW}. */
  synchronized void takeSample() {
    if (clock.hasElapsed(windowStartNanos, WINDOW)) {
      windowStartNanos = clock.getNanos();
      long maxRefusalCount =
          Math.max(MIN_STORM_REFUSAL_COUNT, MAX_REFUSALS_PER_START * startCount.sumThenReset());
      if (refusalCount.sumThenReset() > maxRefusalCount) {
        stormEnd = Deadline.createAfter(clock, STORM_DURATION);
      }
    }
  }

  /** The delays differ, so that the clients do not return together. */
  int drawSeconds() {
    Deadline end = stormEnd;
    return end == null || end.hasPassed()
        ? 1
        : ThreadLocalRandom.current().nextInt(MIN_STORM_DELAY_SECONDS, MAX_STORM_DELAY_SECONDS + 1);
  }
}
