package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * A FIFO queue with controlled delay. It absorbs a burst, and a fixed number of clients that wait
 * for their answers. It is overloaded once it keeps growing or stays very slow, and then refuses
 * what would wait longer than {@link #TARGET_DELAY}. Not thread-safe.
 */
final class WaitQueue<T> {
  static final Duration TARGET_DELAY = Duration.ofMillis(50);

  /** Drops the backlog that built up before an overload was detected. */
  static final Duration OVERLOADED_TIMEOUT = TARGET_DELAY.multipliedBy(2);

  /** By then the client has probably retried. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A longer delay that lasts for {@link #INTERVAL} is an overload, even without growth. */
  static final Duration MAX_STANDING_DELAY = Duration.ofMillis(500);

  static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Growth up to this size is no overload: the panels of one dashboard arrive together. */
  static final int MAX_BURST_SIZE = 64;

  static final Duration GROWTH_SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final double MIN_GROWTH_FACTOR = 1.125;
  private static final int MIN_GROWTH_SAMPLE_COUNT = 2;
  private static final int AVERAGED_DEPARTURE_COUNT = 16;

  private final Deque<T> preemptedElements = new ArrayDeque<>();
  private final SequencedMap<T, Long> arrivalNanos = new LinkedHashMap<>();
  private final MonotonicClock clock;
  private long meanDepartureGapNanos;
  private long lastDepartureNanos;
  private long lastShortDelayNanos;
  private long lastRefusalNanos;
  private long lastSampleNanos;
  private int sampledSize;
  private int growthSampleCount;

  WaitQueue(MonotonicClock clock) {
    this.clock = clock;
    this.lastDepartureNanos = clock.getNanos();
    this.lastShortDelayNanos = lastDepartureNanos;
    this.lastSampleNanos = lastDepartureNanos;
    this.lastRefusalNanos = lastDepartureNanos - INTERVAL.toNanos();
  }

  /**
   * Ends an overload if nothing has waited for {@code idleTime}. Refused clients retry together,
   * and each such burst would otherwise be refused again, with idle cores in between.
   */
  void endOverloadIfIdle(Duration idleTime) {
    if (isEmpty()
        && clock.hasElapsed(lastDepartureNanos, idleTime)
        && clock.hasElapsed(lastRefusalNanos, idleTime)) {
      lastRefusalNanos = clock.getNanos() - INTERVAL.toNanos();
    }
  }

  /** Decides whether a new arrival is refused, and records that decision. */
  boolean refusesArrival() {
    long nowNanos = clock.getNanos();
    long delayNanos = predictDelayNanos(nowNanos);
    if (delayNanos < MAX_STANDING_DELAY.toNanos()) {
      lastShortDelayNanos = nowNanos;
    }
    sampleGrowth(nowNanos);
    boolean isRefused =
        delayNanos >= TARGET_DELAY.toNanos()
            && (isOverloaded()
                || clock.hasElapsed(lastShortDelayNanos, INTERVAL)
                || (size() >= MAX_BURST_SIZE && growthSampleCount >= MIN_GROWTH_SAMPLE_COUNT));
    if (isRefused) {
      lastRefusalNanos = nowNanos;
    }
    return isRefused;
  }

  /**
   * The age of the head alone would lag: at three times capacity, the tail waits thrice as long.
   */
  private long predictDelayNanos(long nowNanos) {
    Map.Entry<T, Long> head = arrivalNanos.firstEntry();
    return head == null
        ? 0
        : nowNanos - getHeadSinceNanos(head) + arrivalNanos.size() * meanDepartureGapNanos;
  }

  private long getHeadSinceNanos(Map.Entry<T, Long> head) {
    return Math.max(head.getValue(), lastDepartureNanos);
  }

  private void sampleGrowth(long nowNanos) {
    if (isEmpty() || clock.hasElapsed(lastSampleNanos, GROWTH_SAMPLE_INTERVAL)) {
      growthSampleCount = size() > sampledSize * MIN_GROWTH_FACTOR ? growthSampleCount + 1 : 0;
      sampledSize = size();
      lastSampleNanos = nowNanos;
    }
  }

  /** A queue that is short only because of recent refusals is still overloaded. */
  private boolean isOverloaded() {
    return !clock.hasElapsed(lastRefusalNanos, INTERVAL);
  }

  /** Removes and returns the elements that have waited too long and match {@code isRefusable}. */
  List<T> removeExpired(Predicate<T> isRefusable) {
    if (arrivalNanos.isEmpty()) {
      return List.of();
    }
    Duration timeout = isOverloaded() ? OVERLOADED_TIMEOUT : TIMEOUT;
    List<T> expired = new ArrayList<>();
    for (Map.Entry<T, Long> entry : arrivalNanos.entrySet()) {
      if (!clock.hasElapsed(entry.getValue(), timeout)) {
        break;
      }
      if (isRefusable.test(entry.getKey())) {
        expired.add(entry.getKey());
      }
    }
    expired.forEach(arrivalNanos::remove);
    return expired;
  }

  void addLast(T element) {
    arrivalNanos.put(element, clock.getNanos());
  }

  /** Puts an {@code element} that has already had its turn before all others. */
  void addFirst(T element) {
    preemptedElements.addFirst(element);
  }

  T getFirst() {
    return preemptedElements.isEmpty()
        ? requireNonNull(arrivalNanos.firstEntry()).getKey()
        : preemptedElements.getFirst();
  }

  T getLast() {
    Map.Entry<T, Long> tail = arrivalNanos.lastEntry();
    return tail == null ? preemptedElements.getLast() : tail.getKey();
  }

  T removeFirst() {
    if (!preemptedElements.isEmpty()) {
      return preemptedElements.removeFirst();
    }
    Map.Entry<T, Long> head = requireNonNull(arrivalNanos.pollFirstEntry());
    long nowNanos = clock.getNanos();
    long gapNanos = nowNanos - getHeadSinceNanos(head);
    meanDepartureGapNanos += (gapNanos - meanDepartureGapNanos) / AVERAGED_DEPARTURE_COUNT;
    lastDepartureNanos = nowNanos;
    return head.getKey();
  }

  void remove(T element) {
    if (arrivalNanos.remove(element) == null) {
      preemptedElements.remove(element);
    }
  }

  boolean isEmpty() {
    return size() == 0;
  }

  int size() {
    return preemptedElements.size() + arrivalNanos.size();
  }
}
