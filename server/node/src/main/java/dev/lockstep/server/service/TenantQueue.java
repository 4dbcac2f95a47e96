package dev.lockstep.server.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** One tenant's elements of a {@link WaitQueue}, in FIFO order. Not thread-safe. */
final class TenantQueue<T> {
  private record Arrival<T>(T element, long nanos) {}

  private final Deque<T> preemptedElements = new ArrayDeque<>(1);
  private final Deque<Arrival<T>> arrivals = new ArrayDeque<>(1);
  private final DepartureRate rate = new DepartureRate();

  DepartureRate getRate() {
    return rate;
  }

  /** Returns the wait behind the head and {@code elementCount} departures at {@code departures}. */
  long predictDelayNanos(DepartureRate departures, int elementCount, long nowNanos) {
    return elementCount * departures.getMeanGapNanos()
        + (arrivals.isEmpty() ? 0 : departures.getGapNanos(arrivals.getFirst().nanos(), nowNanos));
  }

  void addLast(T element, long nowNanos) {
    arrivals.addLast(new Arrival<>(element, nowNanos));
  }

  void addFirst(T element) {
    preemptedElements.addFirst(element);
  }

  T getFirst() {
    return preemptedElements.isEmpty()
        ? arrivals.getFirst().element()
        : preemptedElements.getFirst();
  }

  T getLast() {
    return arrivals.isEmpty() ? preemptedElements.getLast() : arrivals.getLast().element();
  }

  /** Records the departure in this queue's rate and in {@code totalRate}. */
  T removeFirst(DepartureRate totalRate, long nowNanos) {
    if (!preemptedElements.isEmpty()) {
      return preemptedElements.removeFirst();
    }
    Arrival<T> head = arrivals.removeFirst();
    rate.recordDeparture(head.nanos(), nowNanos);
    totalRate.recordDeparture(head.nanos(), nowNanos);
    return head.element();
  }

  /** Moves the refusable elements that arrived by {@code cutoffNanos} to {@code expired}. */
  void removeExpired(long cutoffNanos, Predicate<T> isRefusable, List<T> expired) {
    for (Iterator<Arrival<T>> iterator = arrivals.iterator(); iterator.hasNext(); ) {
      Arrival<T> arrival = iterator.next();
      if (arrival.nanos() - cutoffNanos > 0) {
        return;
      }
      if (isRefusable.test(arrival.element())) {
        expired.add(arrival.element());
        iterator.remove();
      }
    }
  }

  boolean remove(T element) {
    return arrivals.removeIf(arrival -> arrival.element().equals(element))
        || preemptedElements.remove(element);
  }

  int getArrivalCount() {
    return arrivals.size();
  }

  int size() {
    return preemptedElements.size() + arrivals.size();
  }
}
