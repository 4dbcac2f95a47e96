package dev.lockstep.simulation.cluster;

import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.Optional;

/** The exact check: it reads later commits' rows for the partition in the change set's message. */
record PartitionChecker(ObjectStore store, Scheduler scheduler) implements ConflictChecker {
  @Override
  public Optional<String> findConflict(
      ChangeSet changeSet, long validatedVersion, Snapshot snapshot) {
    int partition = Integer.parseInt(changeSet.message());
    Table table = snapshot.getTable(changeSet.readSet().reads().getFirst().target().name());
    List<TableChange> changes =
        table.listChangesSince(validatedVersion, Integer.MAX_VALUE).orElseThrow();
    return scheduler
        .mapConcurrently(changes, change -> Tables.readRows(store, change.entries()))
        .stream()
        .flatMap(List::stream)
        .filter(row -> row.partition() == partition)
        .findFirst()
        .map(row -> table.getName() + " was changed by " + row.key());
  }
}
