package dev.lockstep.maintenance;

import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;

/** Refuses writes to a table whose compaction is so far behind that its queries would suffer. */
public final class BacklogThrottle implements WriteThrottle {
  /** Over two minutes of ingest on the hottest table at the reference load. */
  public static final int MAX_BACKLOG = 2_048;

  @Override
  public void checkWrite(Snapshot snapshot, ChangeSet changeSet) {
    for (Change change : changeSet.changes()) {
      if (change instanceof Change.WriteRows write) {
        snapshot
            .findTable(write.target().name())
            .filter(table -> table.getId() == write.target().tableId())
            .ifPresent(BacklogThrottle::checkBacklog);
      }
    }
  }

  private static void checkBacklog(Table table) {
    if (table.getBacklog() > MAX_BACKLOG) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "table %s has %d uncompacted files and deletes, above the limit of %d; retry later, commit less often or add maintenance nodes"
              .formatted(table.getName(), table.getBacklog(), MAX_BACKLOG));
    }
  }
}
