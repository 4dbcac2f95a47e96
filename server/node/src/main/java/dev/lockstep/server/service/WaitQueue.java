package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * A FIFO queue with controlled delay (CoDel). It absorbs bursts. Once its delay has stayed above
 * {@link #TARGET_DELAY} for {@link #INTERVAL}, it refuses what would wait longer. Not thread-safe.
 */
final class WaitQueue<T> {
  static final Duration TARGET_DELAY = Duration.ofMillis(100);
  static final Duration INTERVAL = Duration.ofSeconds(2);

  private final SequencedMap<T, Long> arrivalNanos = new LinkedHashMap<>();
  private final MonotonicClock clock;
  private long lastShortDelayNanos;
  private long lastRefusalNanos;

  WaitQueue(MonotonicClock clock) {
    this.clock = clock;
    this.lastShortDelayNanos = clock.getNanos();
    this.lastRefusalNanos = clock.getNanos() - INTERVAL.toNanos();
  }

  /** Decides whether a new arrival is refused, and records that decision. */
  boolean refusesArrival() {
    if (isEmpty()
        || !clock.hasElapsed(requireNonNull(arrivalNanos.firstEntry()).getValue(), TARGET_DELAY)) {
      lastShortDelayNanos = clock.getNanos();
      return false;
    }

    if (clock.hasElapsed(lastShortDelayNanos, INTERVAL) || isOverloaded()) {
      lastRefusalNanos = clock.getNanos();
      return true;
    }
    return false;
  }

  /** A queue that is short only because of recent refusals is still overloaded. */
  boolean isOverloaded() {
    return !clock.hasElapsed(lastRefusalNanos, INTERVAL);
  }

  void addLast(T element) {
    arrivalNanos.put(element, clock.getNanos());
  }

  /** Puts {@code element} at the head, without changing the queue's delay. */
  void addFirst(T element) {
    Map.Entry<T, Long> head = arrivalNanos.firstEntry();
    arrivalNanos.putFirst(element, head == null ? clock.getNanos() : head.getValue());
  }

  T getLast() {
    return requireNonNull(arrivalNanos.lastEntry()).getKey();
  }

  T removeFirst() {
    return requireNonNull(arrivalNanos.pollFirstEntry()).getKey();
  }

  void remove(T element) {
    arrivalNanos.remove(element);
  }

  boolean isEmpty() {
    return arrivalNanos.isEmpty();
  }

  int size() {
    return arrivalNanos.size();
  }
}
