package dev.lockstep.simulation.workload;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.cluster.Row;
import dev.lockstep.simulation.cluster.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Replaces one extra table with a clone of a recent version of any table, itself included, and
 * replaces entries in it. It holds no lease while it commits, so cleanup can overtake it.
 */
record Cloner(Node node, MaintenanceContext context) {
  /** Enough to reach the file index, which the few commits of a run seldom do. */
  private static final int ADDED_FILE_COUNT = 24;

  /** About twice the retention period. */
  private static final int MAX_AGE_VERSIONS = 40;

  private static final Row ROW = new Request("clone", List.of(), 0, false).createRow("clone");

  void cloneTable() {
    RandomGenerator random = context.scheduler().getRandom();
    Snapshot latest = Snapshot.open(context.nodes(), context.heads().readFromCatalog());
    long version =
        Math.max(
            Cluster.SCHEMA_VERSION,
            latest.getVersion() - random.nextInt(1 + random.nextInt(MAX_AGE_VERSIONS)));
    int tableIndex = Math.min(Tables.TABLE_COUNT, random.nextInt(3 * Tables.TABLE_COUNT));
    List<Change> changes = new ArrayList<>();
    try (SnapshotLease lease =
        context.snapshots().openSnapshot(new VersionSelector.Exact(version))) {
      Table source =
          lease
              .getSnapshot()
              .findTable(
                  tableIndex == Tables.TABLE_COUNT
                      ? Tables.CLONE_NAME
                      : Tables.getTarget(tableIndex).name())
              .orElse(null);
      if (source == null) {
        return;
      }
      TableTarget target =
          new TableTarget(
              Tables.CLONE_NAME,
              random.nextLong(Tables.TABLE_COUNT + 1, Long.MAX_VALUE),
              source.getSchema().id());
      changes.add(new Change.CreateTable(target.name(), target.tableId(), source.getSchema()));
      changes.add(Change.RestoreEntries.shareIndex(target, source, version));
    }
    if (random.nextInt(4) == 0) {
      context.scheduler().sleep(Node.RETENTION.period().multipliedBy(random.nextInt(3)));
    }
    Snapshot.open(context.nodes(), context.heads().readFromCatalog())
        .findTable(Tables.CLONE_NAME)
        .ifPresent(previous -> changes.addFirst(new Change.DropTable(TableTarget.of(previous))));
    try (Attempt attempt = context.committer().openMaintenanceAttempt()) {
      context.submit(attempt, new ChangeSet(changes, ReadSet.EMPTY, Tables.CLONE_MESSAGE));
    }
  }

  void replaceEntries() {
    try (SnapshotLease lease = context.snapshots().openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      Table clone = snapshot.findTable(Tables.CLONE_NAME).orElse(null);
      List<FileEntry.Key> keys =
          clone == null
              ? List.of()
              : clone.listEntries(Filter.all()).stream()
                  .filter(_ -> context.scheduler().getRandom().nextInt(4) > 0)
                  .map(FileEntry::getKey)
                  .toList();
      if (clone != null && !keys.isEmpty()) {
        try (Attempt attempt = context.committer().openMaintenanceAttempt()) {
          context.submit(
              attempt,
              node.writeDataPack(
                  attempt,
                  pack ->
                      ChangeSet.of(
                          new Change.Compact(
                              TableTarget.of(clone),
                              snapshot.getVersion(),
                              keys,
                              Stream.generate(() -> Tables.addFile(pack, List.of(ROW)))
                                  .limit(ADDED_FILE_COUNT)
                                  .toList()))));
        }
      }
    }
  }
}
