package dev.lockstep.commit.retention;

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
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds the version of a time. Version times never decrease, so the answer is final once any
 * published version is later; on an idle warehouse, an empty version is committed. Thread-safe.
 */
final class TimestampResolver {
  /** Allows for a client whose clock is ahead. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(5);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Under ingest, a later version is published within this time. */
  private static final Duration IDLE_DELAY = Duration.ofMillis(150);

  private final CommitService commits;
  private final NodeReader reader;
  private final Scheduler scheduler;
  private final AtomicBoolean isCommitting = new AtomicBoolean();

  TimestampResolver(CommitService commits, NodeReader reader, Scheduler scheduler) {
    this.commits = commits;
    this.reader = reader;
    this.scheduler = scheduler;
  }

  long findVersionAt(Instant timestamp) {
    Deadline deadline = Deadline.createAfter(scheduler, TIMEOUT);
    Head head = readLatestHead();
    while (!Timestamps.toInstant(head.timestampMicros()).isAfter(timestamp)) {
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
      boolean isIdle = now.minus(IDLE_DELAY).isAfter(timestamp);
      if (!isIdle || !tryCommitEmptyVersion()) {
        scheduler.sleep(POLL_INTERVAL);
      }
      head = readLatestHead();
    }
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

  /** Returns false if another read on this node is doing so. */
  private boolean tryCommitEmptyVersion() {
    if (!isCommitting.compareAndSet(false, true)) {
      return false;
    }
    try (Attempt attempt = commits.getCommitter().openMaintenanceAttempt()) {
      ChangeSet empty = ChangeSet.of(new Change.Expire(List.of(), List.of()));
      commits.getCommitter().submit(attempt, empty, ConflictChecker.CONSERVATIVE);
      return true;
    } finally {
      isCommitting.set(false);
    }
  }
}
