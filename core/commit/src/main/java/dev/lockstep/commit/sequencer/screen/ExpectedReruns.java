package dev.lockstep.commit.sequencer.screen;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Recognizes the rerun of a conflicting commit by its tables, since it has a new key. A wrong guess
 * only changes when a batch is sealed. Thread-safe.
 */
public final class ExpectedReruns {
  private static final int MAX_CONFLICT_COUNT = 256;

  private final SequencedSet<Integer> tableHashes = new LinkedHashSet<>();

  public void addConflict(ChangeSet changeSet) {
    int hash = hashTables(changeSet);
    synchronized (this) {
      tableHashes.addLast(hash);
      if (tableHashes.size() > MAX_CONFLICT_COUNT) {
        tableHashes.removeFirst();
      }
    }
  }

  /** Removes the conflict that {@code changeSet} reruns, and returns whether there was one. */
  public boolean removeConflict(ChangeSet changeSet) {
    int hash = hashTables(changeSet);
    synchronized (this) {
      return !changeSet.isMaintenance() && tableHashes.remove(hash);
    }
  }

  private static int hashTables(ChangeSet changeSet) {
    int hash = 0;
    for (Change change : changeSet.changes()) {
      if (change instanceof Change.OnTable edit) {
        hash = 31 * hash + Long.hashCode(edit.target().tableId());
      }
    }
    return hash;
  }
}
