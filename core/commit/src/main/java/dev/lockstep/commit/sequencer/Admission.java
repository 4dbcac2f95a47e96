package dev.lockstep.commit.sequencer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Decides which new attempts the sequencer opens, from the submits that wait for an answer. Their
 * age reveals overload whether the sequencer, the store or the catalog causes it. Thread-safe.
 *
 * <p>Under overload, as many submits may wait as were answered in the last {@link #MAX_DELAY}. A
 * dataset may hold a multiple of the unused part of that limit, so busy datasets get equal shares,
 * and leave room for quiet ones. See journal/sequencer-overload.md.
 */
final class Admission {
  /** Twice the p99 of a commit on a slow store. */
  static final Duration MAX_DELAY = Duration.ofSeconds(1);

  /** Fewer submits clear with one batch, so refusing commits would gain nothing. */
  static final int MIN_OVERLOADED_COUNT = 64;

  /** Reached within {@link #MAX_DELAY} only by a burst. */
  static final int MAX_WAITING_COUNT = 4096;

  /** A single busy dataset gets two thirds of the limit. */
  private static final int SHARE_PER_UNUSED_SLOT = 2;

  private record Request(String dataset, long addedAtNanos) {}

  private final MonotonicClock clock;
  private final SequencedMap<Object, Request> waitingRequests = new LinkedHashMap<>();
  private final Multiset<String> waitingDatasets = HashMultiset.create();
  private final Queue<Long> answeredAtNanos = new ArrayDeque<>();

  /** Each refusal extends it, so that the limit holds for as long as the load exceeds it. */
  private Deadline overloadEnd;

  Admission(MonotonicClock clock) {
    this.clock = clock;
    this.overloadEnd = Deadline.createAfter(clock, Duration.ZERO);
  }

  synchronized void addRequest(Object id, String dataset) {
    if (waitingRequests.putIfAbsent(id, new Request(dataset, clock.getNanos())) == null) {
      waitingDatasets.add(dataset);
    }
  }

  /** Does nothing unless the request {@code id} is waiting. */
  synchronized void removeRequest(Object id) {
    Request request = waitingRequests.remove(id);
    if (request != null) {
      waitingDatasets.remove(request.dataset);
    }
  }

  /** Counts an outcome toward the throughput. */
  synchronized void recordOutcome() {
    answeredAtNanos.add(clock.getNanos());
    removeOldOutcomes();
  }

  /** Returns whether a new attempt for {@code dataset} may open. */
  synchronized boolean tryAdmit(String dataset) {
    int waitingCount = waitingRequests.size();
    if (waitingCount < MIN_OVERLOADED_COUNT) {
      return true;
    }
    boolean isLate =
        clock.hasElapsed(waitingRequests.sequencedValues().getFirst().addedAtNanos, MAX_DELAY);
    if (!isLate && overloadEnd.hasPassed() && waitingCount < MAX_WAITING_COUNT) {
      return true;
    }
    removeOldOutcomes();
    int limit = Math.min(answeredAtNanos.size(), MAX_WAITING_COUNT);
    int datasetCount = waitingDatasets.count(dataset);
    // Attempts that are staging overshoot the limit, which must not exclude a quiet dataset.
    boolean isAdmitted =
        datasetCount == 0
            ? waitingCount < 2 * limit
            : datasetCount < SHARE_PER_UNUSED_SLOT * (limit - waitingCount);
    if (!isAdmitted) {
      overloadEnd = Deadline.createAfter(clock, MAX_DELAY);
    }
    return isAdmitted;
  }

  /** Returns whether an attempt was refused within the last {@link #MAX_DELAY}. */
  synchronized boolean isOverloaded() {
    return !overloadEnd.hasPassed();
  }

  private void removeOldOutcomes() {
    while (!answeredAtNanos.isEmpty() && clock.hasElapsed(answeredAtNanos.element(), MAX_DELAY)) {
      answeredAtNanos.remove();
    }
  }
}
