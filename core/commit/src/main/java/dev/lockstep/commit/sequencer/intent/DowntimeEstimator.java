package dev.lockstep.commit.sequencer.intent;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Revision;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time since a term last wrote the {@link StoredLeaseAges}, on the monotonic clock of a
 * process that has run since then: this node or a witness. Thread-safe. See
 * journal/lease-downtime.md.
 */
public final class DowntimeEstimator {
  /** No write after {@code revision} had been applied at {@code nanos}. */
  private record Observation(@Nullable Revision revision, long nanos) {}

  private final Catalog catalog;
  private final WitnessQuorum witnesses;
  private final MonotonicClock clock;
  private @Nullable Observation latestObservation;

  /** The last one of another revision than {@link #latestObservation}. */
  private @Nullable Observation previousObservation;

  public DowntimeEstimator(Catalog catalog, WitnessQuorum witnesses, MonotonicClock clock) {
    this.catalog = catalog;
    this.witnesses = witnesses;
    this.clock = clock;
  }

  /** Reads the catalog. One thread of each standby calls it periodically. */
  public void observeRevision() {
    long startNanos = clock.getNanos();
    Revision revision = catalog.read(StoredLeaseAges.PATH).map(Entry::revision).orElse(null);
    synchronized (this) {
      if (latestObservation != null && !Objects.equals(latestObservation.revision(), revision)) {
        previousObservation = latestObservation;
      }
      latestObservation = new Observation(revision, startNanos);
    }
  }

  /** Returns the readings to store for {@link #estimateTimeSince}. */
  Map<Long, Long> readWitnessClocks() {
    return witnesses.readClocks();
  }

  /** Returns an upper bound of the time since the write of {@code revision}, if one is known. */
  Optional<Duration> estimateTimeSince(Revision revision, Map<Long, Long> storedNanosByStartId) {
    return findObservationBefore(revision)
        .map(observation -> clock.getElapsedSince(observation.nanos()))
        .or(() -> measureOnWitnesses(storedNanosByStartId));
  }

  /** Forgets the observations, which would overestimate the downtime once they have stopped. */
  public synchronized void clearObservations() {
    latestObservation = null;
    previousObservation = null;
  }

  private synchronized Optional<Observation> findObservationBefore(Revision revision) {
    return Stream.of(latestObservation, previousObservation)
        .filter(observation -> observation != null && !revision.equals(observation.revision()))
        .findFirst();
  }

  private Optional<Duration> measureOnWitnesses(Map<Long, Long> storedNanosByStartId) {
    return readWitnessClocks().entrySet().stream()
        .flatMap(
            reading ->
                Stream.ofNullable(storedNanosByStartId.get(reading.getKey()))
                    .map(storedNanos -> Duration.ofNanos(reading.getValue() - storedNanos)))
        .max(Comparator.naturalOrder());
  }
}
