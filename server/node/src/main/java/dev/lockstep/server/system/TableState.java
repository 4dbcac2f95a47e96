package dev.lockstep.server.system;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Whether the writers and the compaction of a table keep up. */
public enum TableState {
  OK,
  /** It had frequent commits, which have stopped. */
  STALLED,
  /** Its backlog is above a quarter of the limit at which writes are refused. */
  BEHIND,
  /** Its backlog is above that limit. */
  THROTTLED;

  private static final Duration MIN_STALL_TIME = Duration.ofSeconds(30);

  /** A table has stalled once it is idle for twice as long as this many commits last took. */
  private static final int SAMPLED_COMMIT_COUNT = 8;

  public static TableState classifyTable(Table table, VersionIndex versions, Instant now) {
    if (table.getBacklog() > BacklogThrottle.MAX_BACKLOG) {
      return THROTTLED;
    }
    if (table.getBacklog() > BacklogThrottle.MAX_BACKLOG / 4) {
      return BEHIND;
    }
    return hasStalled(table, versions, now) ? STALLED : OK;
  }

  private static boolean hasStalled(Table table, VersionIndex versions, Instant now) {
    Instant lastTime = versions.findCommitTime(table.getContentVersion()).orElse(now);
    Duration idleTime = Duration.between(lastTime, now);
    return idleTime.compareTo(MIN_STALL_TIME) > 0
        && findEarlierCommitTime(table, versions)
            .filter(
                time -> Duration.between(time, lastTime).multipliedBy(2).compareTo(idleTime) < 0)
            .isPresent();
  }

  /** Returns empty unless the table has that many earlier commits in the retained history. */
  private static Optional<Instant> findEarlierCommitTime(Table table, VersionIndex versions) {
    TableManifest.LastChange change = table.getManifest().lastChange();
    try {
      for (int count = 1; count < SAMPLED_COMMIT_COUNT; count++) {
        if (change.parent() == null || versions.findCommitTime(change.parentVersion()).isEmpty()) {
          return Optional.empty();
        }
        change = table.getReader().read(change.parent(), TableManifest.CODEC).lastChange();
      }
    } catch (LockstepException e) {
      // No lease holds the earlier versions, so cleanup can delete their manifests meanwhile.
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.empty();
    }
    return change.parent() == null
        ? Optional.empty()
        : versions.findCommitTime(change.parentVersion());
  }
}
