package dev.lockstep.maintenance.throttle;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Counts the entries that each table has gained, with exponential decay. Thread-safe. */
final class RecentWrites {
  private static final int MAX_TABLE_COUNT = 65_536;

  private record Count(double entryCount, long nanos) {}

  private final MonotonicClock clock;
  private final Duration window;
  private final Cache<Long, Count> countsByTableId =
      Caffeine.newBuilder().maximumSize(MAX_TABLE_COUNT).executor(Runnable::run).build();

  /** At a constant rate, a count approaches the number of entries in one {@code window}. */
  RecentWrites(MonotonicClock clock, Duration window) {
    this.clock = clock;
    this.window = window;
  }

  void addEntries(long tableId, int entryCount) {
    countsByTableId
        .asMap()
        .compute(
            tableId,
            (_, count) -> {
              long nanos = clock.getNanos();
              return new Count(decayCount(count, nanos) + entryCount, nanos);
            });
  }

  long getEntryCount(long tableId) {
    return (long) decayCount(countsByTableId.getIfPresent(tableId), clock.getNanos());
  }

  private double decayCount(@Nullable Count count, long nanos) {
    return count == null
        ? 0
        : count.entryCount * Math.exp((double) (count.nanos - nanos) / window.toNanos());
  }
}
