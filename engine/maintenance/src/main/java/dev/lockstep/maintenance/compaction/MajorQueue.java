package dev.lockstep.maintenance.compaction;

import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs major steps beside the minor rounds. Tables take turns, one step each. Thread-safe. */
final class MajorQueue {
  private static final Logger LOG = LoggerFactory.getLogger(MajorQueue.class);

  private final MaintenanceContext context;
  private final DatasetCompactor compactor;
  private final TableOwnership ownership;
  private final MaintenanceMetrics metrics;
  private final Executor pool = RewritePools.createMajorPool(/* coresPerThread= */ 8);
  private final Set<TableName> queuedTables = ConcurrentHashMap.newKeySet();

  /** Concurrent merges into one level would write overlapping key ranges. */
  private final Set<TableName> runningKeyedTables = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  MajorQueue(
      MaintenanceContext context,
      DatasetCompactor compactor,
      TableOwnership ownership,
      MaintenanceMetrics metrics) {
    this.context = context;
    this.compactor = compactor;
    this.ownership = ownership;
    this.metrics = metrics;
  }

  /** Compacts the table {@code name} in the background, until no major step is due. */
  void requestTable(TableName name, long agedVersion) {
    if (queuedTables.add(name)) {
      pool.execute(
          () -> {
            queuedTables.remove(name);
            if (!closed
                && ownership
                    .createTableFilter(Identifiers.normalize(name.dataset()))
                    .test(name.name())
                && runStep(name, agedVersion)) {
              requestTable(name, agedVersion);
            }
          });
    }
  }

  private boolean runStep(TableName name, long agedVersion) {
    try (SnapshotLease lease = context.snapshots().openSnapshot(new VersionSelector.AtLeast(0))) {
      Snapshot snapshot = lease.getSnapshot();
      Optional<Table> table = snapshot.findTable(name);
      if (table.isEmpty() || !compactTable(snapshot, table.get(), agedVersion)) {
        return false;
      }
      // Also after a refusal, the next plan must not see the inputs that are gone.
      var _ = context.heads().readLatest();
      return true;
    } catch (RuntimeException e) {
      metrics.failureCount.increment();
      LOG.warn("major compaction of table {} stopped and will run again", name, e);
      return false;
    }
  }

  private boolean compactTable(Snapshot snapshot, Table table, long agedVersion) {
    TableName name = table.getName();
    if (!table.getSchema().hasPrimaryKey()) {
      return compactor.compactLargeFiles(
          snapshot, table, agedVersion, () -> requestTable(name, agedVersion));
    }
    if (!runningKeyedTables.add(name)) {
      return false;
    }
    try {
      return compactor.compactLargeFiles(snapshot, table, agedVersion, () -> {});
    } finally {
      runningKeyedTables.remove(name);
    }
  }

  /** Starts no further step. */
  void close() {
    closed = true;
  }
}
