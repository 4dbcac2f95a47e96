package dev.lockstep.commit.sequencer.screen;

import dev.lockstep.commit.intent.Intent;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.ChangeSet;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that reads busy tables from starving. After several rounds of validation or
 * execution, its key briefly reserves those tables, and later writes to them are deferred. Only an
 * older key defers a holder, so there is no deadlock. Reservations affect only liveness.
 * Thread-safe.
 *
 * <p>A younger key cannot reserve a table during an older key's reservation or the cooldown after
 * it. Otherwise many contenders would keep the table reserved permanently, and every write would be
 * deferred until it is stale. See journal/conflict-detection.md.
 */
public final class Reservations {
  private static final int UNRESERVED_ROUND_COUNT = 2;
  private static final Duration INITIAL_DURATION = Duration.ofMillis(500);
  private static final int MAX_DOUBLINGS = 2;
  private static final int MAX_TRACKED_KEYS = 10_000;

  /** The duration of a cooldown, as a multiple of the time for which the reservation was held. */
  private static final int COOLDOWN_FACTOR = 3;

  private record Round(String attemptId, long validatedVersion) {}

  private static final class Progress {
    final long ticket;
    int roundCount;
    int reservationCount;
    @Nullable Round lastRound;

    Progress(long ticket) {
      this.ticket = ticket;
    }
  }

  private record Reservation(Set<Long> tableIds, long startNanos, long durationNanos) {
    boolean isHeld(long nowNanos) {
      return nowNanos - startNanos < durationNanos;
    }

    boolean hasCooldownEnded(long nowNanos) {
      return nowNanos - startNanos >= (1 + COOLDOWN_FACTOR) * durationNanos;
    }

    Reservation releaseAt(long nowNanos) {
      return new Reservation(tableIds, startNanos, Math.min(durationNanos, nowNanos - startNanos));
    }
  }

  private final MonotonicClock clock;
  private final SequencedMap<String, Progress> progressByKey = new LinkedHashMap<>();
  private final NavigableMap<Long, Reservation> reservationsByTicket = new TreeMap<>();

  private long nextTicket;

  public Reservations(MonotonicClock clock) {
    this.clock = clock;
  }

  /** Notes that the request must validate or execute again. A resent message counts once. */
  public synchronized void recordRound(Intent intent, ChangeSet changeSet, long validatedVersion) {
    Round round = new Round(intent.getAttemptId(), validatedVersion);
    Progress progress =
        progressByKey.computeIfAbsent(intent.key(), _ -> new Progress(nextTicket++));
    if (progressByKey.size() > MAX_TRACKED_KEYS) {
      progressByKey.pollFirstEntry();
    }
    if (!round.equals(progress.lastRound)) {
      progress.lastRound = round;
      if (++progress.roundCount > UNRESERVED_ROUND_COUNT) {
        tryReserveTables(progress, changeSet);
      }
    }
  }

  public synchronized void releaseKey(String key) {
    Progress progress = progressByKey.remove(key);
    if (progress != null) {
      reservationsByTicket.computeIfPresent(
          progress.ticket, (_, reservation) -> reservation.releaseAt(clock.getNanos()));
    }
  }

  /** Returns whether {@code changeSet} changes rows of a table that an older key has reserved. */
  public synchronized boolean mustDefer(String key, ChangeSet changeSet) {
    if (reservationsByTicket.isEmpty() || changeSet.isMaintenance()) {
      return false;
    }
    Progress progress = progressByKey.get(key);
    long nowNanos = clock.getNanos();
    return listOlderReservations(progress == null ? Long.MAX_VALUE : progress.ticket).stream()
        .filter(reservation -> reservation.isHeld(nowNanos))
        .anyMatch(
            reservation ->
                changeSet.listTargets().stream()
                    .anyMatch(target -> reservation.tableIds().contains(target.tableId())));
  }

  private void tryReserveTables(Progress progress, ChangeSet changeSet) {
    Set<Long> tableIds =
        changeSet.readSet().reads().stream()
            .map(read -> read.target().tableId())
            .collect(Collectors.toSet());
    if (listOlderReservations(progress.ticket).stream()
        .allMatch(reservation -> Collections.disjoint(reservation.tableIds(), tableIds))) {
      int doublingCount = Math.min(progress.reservationCount++, MAX_DOUBLINGS);
      reservationsByTicket.put(
          progress.ticket,
          new Reservation(tableIds, clock.getNanos(), INITIAL_DURATION.toNanos() << doublingCount));
    }
  }

  /** Returns the reservations of keys older than {@code ticket} that are held or in cooldown. */
  private Collection<Reservation> listOlderReservations(long ticket) {
    long nowNanos = clock.getNanos();
    reservationsByTicket.values().removeIf(reservation -> reservation.hasCooldownEnded(nowNanos));
    return reservationsByTicket.headMap(ticket).values();
  }
}
