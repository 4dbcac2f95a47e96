package dev.lockstep.maintenance.expiry;

import com.google.common.collect.Comparators;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.maintenance.proto.ConfirmedTime;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a time that is known to have passed in the catalog, so that a wall clock that is ahead
 * after a restart does not count as downtime. See journal/bugs/only-clock-expires-rows-early.md.
 * Thread-safe.
 */
public final class ConfirmedClock {
  /** The longest gap in wall time between two boots that needs no confirmation. */
  private static final Duration TOLERANCE = Duration.ofMinutes(15);

  private static final Duration WRITE_INTERVAL = Duration.ofMinutes(1);
  private static final String PATH = Warehouse.CONFIRMED_TIME_PATH;

  private final Catalog catalog;
  private final ConfirmedTimeCopies copies;
  private final Scheduler scheduler;
  private final Supplier<Instant> initialTime;
  private final String bootId;

  /**
   * {@code initialTime} is the confirmed time of a catalog that has none, if {@code store} has no
   * copy.
   */
  ConfirmedClock(
      Catalog catalog, ObjectStore store, Scheduler scheduler, Supplier<Instant> initialTime) {
    this.catalog = catalog;
    this.copies = new ConfirmedTimeCopies(store);
    this.scheduler = scheduler;
    this.initialTime = initialTime;
    this.bootId = scheduler.findBootId().orElse("process-" + scheduler.getRandom().nextLong());
  }

  public static boolean isWithinTolerance(Instant first, Instant second) {
    return first.until(second).abs().compareTo(TOLERANCE) <= 0;
  }

  /** Returns the confirmed time that {@code catalog} has stored last. */
  public static Optional<Instant> findStoredTime(Catalog catalog) {
    return catalog
        .readStale(PATH)
        .map(entry -> Messages.parse(ConfirmedTime.parser(), entry.value()))
        .map(stored -> Timestamps.toInstant(stored.getConfirmedTimeMicros()));
  }

  /** Makes the first catalog of {@code store} start as if it had been shut down at {@code time}. */
  public static void writeRestoredTime(ObjectStore store, Instant time) {
    new ConfirmedTimeCopies(store)
        .replaceCopy(
            ConfirmedTime.newBuilder()
                .setConfirmedTimeMicros(Timestamps.toMicros(time))
                .setWallTimeMicros(Timestamps.toMicros(time))
                .setHasUncountedReboot(true)
                .build());
  }

  /**
   * Returns the latest confirmed time up to {@code wallTime}.
   *
   * @param isConfirmed whether something outside this machine confirms {@code wallTime}
   */
  Instant advanceTime(Instant wallTime, boolean isConfirmed) {
    long nowNanos = scheduler.getNanos();
    Entry entry = readOrCreateEntry();
    ConfirmedTime stored = Messages.parse(ConfirmedTime.parser(), entry.value());
    Instant storedTime = Timestamps.toInstant(stored.getConfirmedTimeMicros());
    Instant storedWallTime = Timestamps.toInstant(stored.getWallTimeMicros());
    Optional<Instant> expectedTime = computeExpectedTime(stored, wallTime, nowNanos);
    boolean hasUncountedReboot = stored.getHasUncountedReboot() || expectedTime.isEmpty();
    Instant time = expectedTime.orElse(storedTime);
    if (isConfirmed || (hasUncountedReboot && isWithinTolerance(time, wallTime))) {
      time = wallTime;
      hasUncountedReboot = false;
    }
    // A slightly slower clock does not write, or skewed nodes would overwrite each other.
    if (wallTime.isAfter(storedWallTime.plus(WRITE_INTERVAL))
        || !isWithinTolerance(storedWallTime, wallTime)
        || time.isAfter(storedTime.plus(WRITE_INTERVAL))) {
      ConfirmedTime value =
          createValue(time, wallTime, nowNanos).toBuilder()
              .setHasUncountedReboot(hasUncountedReboot)
              .build();
      updateCopy(stored, value);
      // After a failed update, the previous entry still gives the time.
      var _ = catalog.transact(new Operation.Update(PATH, entry.revision(), value.toByteString()));
    }
    return Comparators.min(time, wallTime);
  }

  /** A copy stays valid as time passes, so only a lag that has changed needs a new one. */
  private void updateCopy(ConfirmedTime stored, ConfirmedTime value) {
    if (getLag(value).compareTo(WRITE_INTERVAL) <= 0) {
      if (getLag(stored).compareTo(WRITE_INTERVAL) > 0 || stored.getHasUncountedReboot()) {
        copies.deleteCopies();
      }
    } else if (!stored.getBootId().equals(bootId)
        || getLag(value).compareTo(getLag(stored).plusSeconds(1)) > 0) {
      copies.replaceCopy(value);
    }
  }

  private static Duration getLag(ConfirmedTime time) {
    return Duration.of(time.getWallTimeMicros() - time.getConfirmedTimeMicros(), ChronoUnit.MICROS);
  }

  Entry readOrCreateEntry() {
    Optional<Entry> entry = catalog.readStale(PATH);
    if (entry.isPresent()) {
      return entry.get();
    }
    Optional<ConfirmedTime> copy = copies.findLatestCopy();
    ConfirmedTime value = copy.isPresent() ? copy.get() : createInitialValue();
    var _ = catalog.transact(new Operation.Create(PATH, value.toByteString()));
    return catalog
        .read(PATH)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.UNAVAILABLE, "the catalog did not create path=" + PATH));
  }

  private ConfirmedTime createInitialValue() {
    Instant time = initialTime.get();
    Instant wallTime = scheduler.getWallTime();
    if (isWithinTolerance(time, wallTime)) {
      return createValue(wallTime, wallTime, scheduler.getNanos());
    }
    ConfirmedTime value =
        createValue(time, wallTime, scheduler.getNanos()).toBuilder()
            .setHasUncountedReboot(true)
            .build();
    copies.replaceCopy(value);
    return value;
  }

  /** No monotonic clock spans two boots, so only a short gap in wall time counts between them. */
  private Optional<Instant> computeExpectedTime(
      ConfirmedTime stored, Instant wallTime, long nowNanos) {
    Instant storedTime = Timestamps.toInstant(stored.getConfirmedTimeMicros());
    long elapsedNanos = nowNanos - stored.getMonotonicNanos();
    if (stored.getBootId().equals(bootId) && elapsedNanos >= 0) {
      Instant exactTime = storedTime.plusNanos(elapsedNanos);
      return Optional.of(
          isWithinTolerance(exactTime, wallTime)
              ? ExpiryClock.followWallTime(storedTime, elapsedNanos, wallTime)
              : exactTime);
    }
    Instant storedWallTime = Timestamps.toInstant(stored.getWallTimeMicros());
    return isWithinTolerance(storedWallTime, wallTime)
        ? Optional.of(storedTime.plus(storedWallTime.until(wallTime)))
        : Optional.empty();
  }

  private ConfirmedTime createValue(Instant time, Instant wallTime, long nowNanos) {
    return ConfirmedTime.newBuilder()
        .setConfirmedTimeMicros(Timestamps.toMicros(time))
        .setWallTimeMicros(Timestamps.toMicros(wallTime))
        .setBootId(bootId)
        .setMonotonicNanos(nowNanos)
        .build();
  }
}
