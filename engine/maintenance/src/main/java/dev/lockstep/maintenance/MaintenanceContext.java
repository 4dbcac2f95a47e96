package dev.lockstep.maintenance;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.RangeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;
import java.util.List;

/** The services of a node that maintenance uses. */
public record MaintenanceContext(
    Catalog catalog,
    ObjectStore store,
    NodeReader nodes,
    Committer committer,
    HeadTracker heads,
    Retention retention,
    SnapshotResolver snapshots,
    Scheduler scheduler) {
  /** Returns the policy from which the intervals of maintenance follow. It can change. */
  public RetentionPolicy getIntervalPolicy() {
    return retention.getPolicy().limitToDefault();
  }

  /** Returns the ledger of the head that {@code pointer} publishes. */
  public ObjectLedger openLedger(RootPointer pointer) {
    return new ObjectLedger(nodes, Head.read(nodes, pointer).ledger());
  }

  /** Returns a reader of the store, for bulk reads that bypass the node cache. */
  public RangeReader createRangeReader() {
    return new ConcurrentRangeReader(store::getRange, scheduler);
  }

  /** Commits a change that stages no file, and returns false if it was refused. */
  public boolean commitChange(Change.Maintenance change, String message) {
    try (Attempt attempt = committer.openMaintenanceAttempt()) {
      return submit(attempt, new ChangeSet(List.of(change), ReadSet.EMPTY, message));
    }
  }

  /** Submits maintenance, which reads no rows, and returns false if it was refused. */
  public boolean submit(Attempt attempt, ChangeSet changeSet) {
    return committer.submit(attempt, changeSet, ConflictChecker.CONSERVATIVE)
        instanceof Outcome.Committed;
  }
}
