package dev.lockstep.maintenance;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Tells the age of versions and packs on this node's monotonic clock. Thread-safe. */
public final class PointerTimeline {
  private final MonotonicClock clock;
  private final Duration maxAge;
  private final long originNanos;
  private final NavigableMap<Long, RootPointer> pointersByElapsedNanos = new TreeMap<>();

  /** Creates a timeline that answers for ages up to {@code maxAge}. */
  public PointerTimeline(MonotonicClock clock, Duration maxAge) {
    this.clock = clock;
    this.maxAge = maxAge;
    this.originNanos = clock.getNanos();
  }

  public synchronized void record(RootPointer pointer) {
    long elapsedNanos = clock.getNanos() - originNanos;
    pointersByElapsedNanos.put(elapsedNanos, pointer);
    Long oldestNeeded = pointersByElapsedNanos.floorKey(elapsedNanos - maxAge.toNanos());
    if (oldestNeeded != null) {
      pointersByElapsedNanos.headMap(oldestNeeded, false).clear();
    }
  }

  /** Returns the newest pointer that was recorded at least {@code age} ago. */
  public synchronized Optional<RootPointer> findPointerOlderThan(Duration age) {
    return Optional.ofNullable(
            pointersByElapsedNanos.floorEntry(clock.getNanos() - originNanos - age.toNanos()))
        .map(Map.Entry::getValue);
  }

  /** Returns the newest version that is at least {@code age} old, or -1. */
  public long getVersionOlderThan(Duration age) {
    return findPointerOlderThan(age).map(RootPointer::version).orElse(-1L);
  }
}
