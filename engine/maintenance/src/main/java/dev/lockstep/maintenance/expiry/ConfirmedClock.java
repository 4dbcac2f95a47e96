package dev.lockstep.maintenance.expiry;

import com.google.common.collect.Comparators;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.maintenance.proto.ConfirmedTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a time that is known to have passed in the catalog, so that a wall clock that is ahead
 * after a restart does not count as downtime. See journal/bugs/only-clock-expires-rows-early.md.
 * Thread-safe.
 */
public final class ConfirmedClock {
  /** The longest gap in wall time that needs no confirmation. */
  private static final Duration TOLERANCE = Duration.ofMinutes(15);

  private static final Duration WRITE_INTERVAL = Duration.ofMinutes(1);
  private static final String PATH = "/confirmed-time";

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Supplier<Instant> initialTime;
  private final String bootId;

  /** {@code initialTime} is the confirmed time of a catalog that has none. */
  ConfirmedClock(Catalog catalog, Scheduler scheduler, Supplier<Instant> initialTime) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.initialTime = initialTime;
    this.bootId = scheduler.findBootId().orElse("process-" + scheduler.getRandom().nextLong());
  }

  public static boolean isWithinTolerance(Instant first, Instant second) {
    return first.until(second).abs().compareTo(TOLERANCE) <= 0;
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
    Instant expectedTime = storedTime.plus(computeElapsedTime(stored, wallTime, nowNanos));
    Instant time =
        isConfirmed || isWithinTolerance(expectedTime, wallTime) ? wallTime : expectedTime;
    Instant storedWallTime = Timestamps.toInstant(stored.getWallTimeMicros());
    // A slightly slower clock does not write, or skewed nodes would overwrite each other.
    if (wallTime.isAfter(storedWallTime.plus(WRITE_INTERVAL))
        || !isWithinTolerance(storedWallTime, wallTime)
        || !isWithinTolerance(storedTime, time)) {
      // After a failed update, the previous entry still gives the time.
      var _ =
          catalog.transact(
              new Operation.Update(
                  PATH, entry.revision(), createValue(time, wallTime, nowNanos).toByteString()));
    }
    return Comparators.min(time, wallTime);
  }

  Entry readOrCreateEntry() {
    Optional<Entry> entry = catalog.readStale(PATH);
    if (entry.isPresent()) {
      return entry.get();
    }
    ConfirmedTime value =
        createValue(initialTime.get(), scheduler.getWallTime(), scheduler.getNanos());
    var _ = catalog.transact(new Operation.Create(PATH, value.toByteString()));
    return catalog
        .read(PATH)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.UNAVAILABLE, "the catalog did not create path=" + PATH));
  }

  /** No monotonic clock spans two boots, so only a short gap in wall time counts between them. */
  private Duration computeElapsedTime(ConfirmedTime stored, Instant wallTime, long nowNanos) {
    if (stored.getBootId().equals(bootId) && nowNanos - stored.getMonotonicNanos() >= 0) {
      return Duration.ofNanos(nowNanos - stored.getMonotonicNanos());
    }
    Instant storedWallTime = Timestamps.toInstant(stored.getWallTimeMicros());
    return isWithinTolerance(storedWallTime, wallTime)
        ? storedWallTime.until(wallTime)
        : Duration.ZERO;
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
