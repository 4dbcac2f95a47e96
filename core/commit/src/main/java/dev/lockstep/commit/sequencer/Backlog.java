package dev.lockstep.commit.sequencer;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The requests that wait for one stage of a commit: screening, or ordering and publication. Their
 * age reveals overload whether the sequencer, the store or the catalog causes it; see
 * journal/write-overload.md. Thread-safe.
 */
final class Backlog {
  /** Twice the p99 of a commit on a slow store. */
  static final Duration MAX_DELAY = Duration.ofSeconds(1);

  /** A shorter backlog clears with one batch, so refusing commits would gain nothing. */
  static final int MIN_OVERLOADED_SIZE = 64;

  /** Reached within {@link #MAX_DELAY} only by a burst. */
  static final int MAX_SIZE = 4096;

  private final MonotonicClock clock;
  private final SequencedMap<Object, Long> addedAtNanos = new LinkedHashMap<>();

  Backlog(MonotonicClock clock) {
    this.clock = clock;
  }

  synchronized void addRequest(Object request) {
    addedAtNanos.putIfAbsent(request, clock.getNanos());
  }

  synchronized void removeRequest(Object request) {
    addedAtNanos.remove(request);
  }

  synchronized boolean isOverloaded() {
    int size = addedAtNanos.size();
    return size >= MAX_SIZE
        || (size >= MIN_OVERLOADED_SIZE
            && clock.hasElapsed(addedAtNanos.sequencedValues().getFirst(), MAX_DELAY));
  }
}
