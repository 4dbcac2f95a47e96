package dev.lockstep.commit.retention;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the version of a time. Version times never decrease, so the answer is final once any
 * published version is later; on an idle warehouse, an empty version is committed. If that stalls,
 * the time is added to the {@link ClosedTimes}. Thread-safe.
 */
final class TimestampResolver {
  private static final Logger LOG = LoggerFactory.getLogger(TimestampResolver.class);

  /** Allows for a client whose clock is ahead. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(5);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Under ingest, a later version is published within this time. */
  private static final Duration IDLE_DELAY = Duration.ofMillis(150);

  /** Closed times take space in the catalog, so only an outage should create them. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(1);

  private final ClosedTimes closedTimes;
  private final CommitService commits;
  private final NodeReader reader;
  private final Scheduler scheduler;
  private final AtomicBoolean isCommitting = new AtomicBoolean();

  TimestampResolver(
      CommitService commits, ClosedTimes closedTimes, NodeReader reader, Scheduler scheduler) {
    this.closedTimes = closedTimes;
    this.commits = commits;
    this.reader = reader;
    this.scheduler = scheduler;
  }

  long findVersionAt(Instant timestamp) {
    Deadline deadline = Deadline.createAfter(scheduler, TIMEOUT);
    Deadline closingTime = null;
    while (true) {
      Head head = readLatestHead();
      if (isLater(head, timestamp)) {
        long version = findIndexedVersion(head, timestamp);
        ClosedTimes.State closed = closedTimes.getCachedState();
        return (version <= closed.finalVersion() ? closed : closedTimes.readState(head.version()))
            .findVersion(Timestamps.toMicros(timestamp), version)
            .orElse(version);
      }
      Instant now = commits.getClusterTime();
      if (timestamp.isAfter(now.plus(MAX_LEAD))) {
        checkNotInFuture(timestamp);
      }
      if (deadline.hasPassed()) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "no version is later than timestamp %s yet; check the clocks of the nodes"
                .formatted(timestamp));
      }
      Instant idleTime = now.minus(IDLE_DELAY);
      if (idleTime.isAfter(timestamp)) {
        startEmptyCommit();
        ClosedTimes.State closed = closedTimes.getCachedState();
        closingTime =
            requireNonNullElse(closingTime, Deadline.createAfter(scheduler, COMMIT_TIMEOUT));
        if (closingTime.hasPassed() || closed.microsByVersion().containsKey(head.version())) {
          OptionalLong version = tryCloseTime(head.version(), timestamp, idleTime);
          if (version.isPresent()) {
            return version.getAsLong();
          }
        }
      }
      scheduler.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the version of {@code timestamp} if that is known to be final, without the catalog. */
  OptionalLong findKnownVersion(Head head, Instant timestamp) {
    long version = findIndexedVersion(head, timestamp);
    ClosedTimes.State closed = closedTimes.getCachedState();
    if (version > closed.finalVersion()) {
      return OptionalLong.empty();
    }
    OptionalLong closedVersion = closed.findVersion(Timestamps.toMicros(timestamp), version);
    return closedVersion.isEmpty() && isLater(head, timestamp)
        ? OptionalLong.of(version)
        : closedVersion;
  }

  private OptionalLong tryCloseTime(long latestVersion, Instant timestamp, Instant idleTime) {
    long micros = Timestamps.toMicros(timestamp);
    OptionalLong version = closedTimes.readState(latestVersion).findVersion(micros, latestVersion);
    if (version.isPresent()) {
      return version;
    }
    // Only a little past the timestamp, because this node's clock may be wrong.
    closedTimes.tryCloseTime(
        latestVersion,
        Timestamps.toMicros(Comparators.min(idleTime, timestamp.plus(COMMIT_TIMEOUT))));
    return closedTimes.readState(latestVersion).findVersion(micros, latestVersion);
  }

  private static boolean isLater(Head head, Instant timestamp) {
    return Timestamps.toInstant(head.timestampMicros()).isAfter(timestamp);
  }

  private long findIndexedVersion(Head head, Instant timestamp) {
    long version = new VersionIndex(reader, head).findVersionAt(timestamp);
    if (version < 0) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND,
          "timestamp %s precedes the first version".formatted(timestamp));
    }
    return version;
  }

  /** The refusal is final, so it does not rely on this node's own clock, or on a disputed one. */
  private void checkNotInFuture(Instant timestamp) {
    Instant now = commits.readClusterTime();
    if (!timestamp.isAfter(now.plus(MAX_LEAD))) {
      return;
    }
    throw commits.isClusterTimeDisputed()
        ? new LockstepException(
            ErrorCode.UNAVAILABLE,
            "timestamp %s is later than the cluster's time %s, but the clocks of the nodes disagree"
                .formatted(timestamp, now))
        : new LockstepException(
            ErrorCode.VERSION_NOT_FOUND,
            "timestamp %s is in the future; the cluster's time is %s".formatted(timestamp, now));
  }

  private Head readLatestHead() {
    return Head.read(reader, commits.getHeadTracker().readLatest());
  }

  /** Does nothing while another read on this node is doing so. */
  private void startEmptyCommit() {
    if (isCommitting.compareAndSet(false, true)) {
      scheduler.execute(this::commitEmptyVersion);
    }
  }

  private void commitEmptyVersion() {
    try (Attempt attempt = commits.getCommitter().openMaintenanceAttempt()) {
      ChangeSet empty = ChangeSet.of(new Change.Expire(List.of(), List.of()));
      commits.getCommitter().submit(attempt, empty, ConflictChecker.CONSERVATIVE);
    } catch (RuntimeException e) {
      LOG.debug("cannot commit an empty version", e);
      scheduler.sleep(COMMIT_TIMEOUT);
    } finally {
      isCommitting.set(false);
    }
  }
}
