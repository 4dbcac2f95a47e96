package dev.lockstep.transaction.branch;

import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.root.Snapshot;

/**
 * A branch as one version has it.
 *
 * @param snapshot the base with the branch's changes. It is provisional, so no cache takes its rows
 *     or deletes for those of a version.
 * @param baseLease keeps the base readable
 */
public record OpenBranch(Branch branch, Snapshot snapshot, SnapshotLease baseLease)
    implements AutoCloseable {
  /** Returns the version at which the branch was read. */
  public long getVersion() {
    return snapshot.getBaseVersion();
  }

  @Override
  public void close() {
    baseLease.close();
  }
}
