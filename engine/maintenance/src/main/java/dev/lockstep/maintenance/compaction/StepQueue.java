package dev.lockstep.maintenance.compaction;

import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Snapshot;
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

/**
 * Runs steps of one kind beside the minor rounds. Tables take turns, and a table starts its next
 * step as soon as the previous one has claimed its inputs, so one table can use the whole pool.
 * Thread-safe.
 */
final class StepQueue {
  private static final Logger LOG = LoggerFactory.getLogger(StepQueue.class);

  /** Plans and commits one rewrite. */
  interface Step {
    /**
     * Returns false if nothing was due.
     *
     * @param claimListener to be called when another step of {@code table} may start
     */
    boolean run(Snapshot snapshot, Table table, Runnable claimListener);
  }

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;
  private final Executor pool;
  private final Set<TableName> queuedTables = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  StepQueue(MaintenanceContext context, MaintenanceMetrics metrics, Executor pool) {
    this.context = context;
    this.metrics = metrics;
    this.pool = pool;
  }

  /** Repeats {@code step} on the table {@code name} in the background, until nothing is due. */
  void requestTable(TableName name, Step step) {
    if (queuedTables.add(name)) {
      pool.execute(
          () -> {
            queuedTables.remove(name);
            if (!closed && runStep(name, step)) {
              requestTable(name, step);
            }
          });
    }
  }

  private boolean runStep(TableName name, Step step) {
    try (SnapshotLease lease = context.snapshots().openSnapshot(new VersionSelector.AtLeast(0))) {
      Snapshot snapshot = lease.getSnapshot();
      Optional<Table> table = snapshot.findTable(name);
      if (table.isEmpty() || !step.run(snapshot, table.get(), () -> requestTable(name, step))) {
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

  /** Starts no further step. */
  void close() {
    closed = true;
  }
}
