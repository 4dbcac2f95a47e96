package dev.lockstep.server.query;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Decides which pages may run on a second node. Only a shape that a replica has answered before
 * qualifies, so that a statement that kills its node kills only one. Thread-safe.
 */
final class HedgePolicy {
  /** One hedge per this many pages, on average. */
  static final int PAGES_PER_HEDGE = 25;

  static final int MAX_BURST_HEDGES = 10;
  static final Duration MIN_DELAY = Duration.ofMillis(2);

  /** A multiple of the shape's usual latency. */
  private static final int DELAY_FACTOR = 3;

  private static final int INDEX_BITS = 14;
  private static final long LATENCY_MASK = (1L << 24) - 1;

  /** A direct-mapped cache. An entry holds the high bits of a shape, and microseconds. */
  private final AtomicLongArray latencies = new AtomicLongArray(1 << INDEX_BITS);

  private final AtomicInteger budget = new AtomicInteger();

  /**
   * Hashes the statements without digits and string literals, in which a panel's requests differ.
   */
  static long computeShape(List<String> sqlTexts) {
    long hash = 1;
    for (String sql : sqlTexts) {
      boolean isInString = false;
      for (int index = 0; index < sql.length(); index++) {
        char character = sql.charAt(index);
        isInString ^= character == '\'';
        if (!isInString && (character < '0' || character > '9')) {
          hash = (hash + character) * 0x9E3779B97F4A7C15L;
        }
      }
    }
    return hash & ~LATENCY_MASK;
  }

  /** Returns the time after which to hedge, or empty if {@code shape} must not be repeated. */
  Optional<Duration> findDelay(long shape) {
    long entry = latencies.get(getIndex(shape));
    return (entry & ~LATENCY_MASK) == shape
        ? Optional.of(
            Comparators.max(
                MIN_DELAY, Duration.of(DELAY_FACTOR * (entry & LATENCY_MASK), ChronoUnit.MICROS)))
        : Optional.empty();
  }

  void recordSuccess(long shape, Duration latency) {
    long micros = Math.min(TimeUnit.MICROSECONDS.convert(latency), LATENCY_MASK);
    long entry = latencies.get(getIndex(shape));
    long average =
        (entry & ~LATENCY_MASK) == shape ? (3 * (entry & LATENCY_MASK) + micros) / 4 : micros;
    latencies.set(getIndex(shape), shape | average);
    budget.updateAndGet(credit -> Math.min(credit + 1, MAX_BURST_HEDGES * PAGES_PER_HEDGE));
  }

  void removeShape(long shape) {
    latencies.set(getIndex(shape), 0);
  }

  /** Takes one hedge from the budget, if it has one. */
  boolean tryAcquireHedge() {
    return budget.getAndUpdate(
            credit -> credit < PAGES_PER_HEDGE ? credit : credit - PAGES_PER_HEDGE)
        >= PAGES_PER_HEDGE;
  }

  private static int getIndex(long shape) {
    return (int) (shape >>> (Long.SIZE - INDEX_BITS));
  }
}
