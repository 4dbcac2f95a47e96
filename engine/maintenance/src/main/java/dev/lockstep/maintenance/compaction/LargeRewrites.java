package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Runs seal steps and major steps. Each kind has its own threads, because writers are throttled by
 * the files that await a seal step, and a major step can take minutes. Thread-safe.
 */
final class LargeRewrites {
  private final DatasetCompactor compactor;
  private final TableOwnership ownership;
  private final StepQueue sealQueue;
  private final StepQueue majorQueue;

  /** Concurrent merges into one level would write overlapping key ranges. */
  private final Set<TableName> runningKeyedTables = ConcurrentHashMap.newKeySet();

  LargeRewrites(
      MaintenanceContext context,
      DatasetCompactor compactor,
      TableOwnership ownership,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this.compactor = compactor;
    this.ownership = ownership;
    boolean isOnlyDuty = duties.isOnlyDuty();
    this.sealQueue =
        new StepQueue(context, metrics, RewritePools.createStepPool("seal-", isOnlyDuty));
    this.majorQueue =
        new StepQueue(
            context, metrics, RewritePools.createStepPool("major-compaction-", isOnlyDuty));
  }

  /** Seals the complete runs of the table {@code name} that are this node's, in the background. */
  void requestSealSteps(TableName name) {
    sealQueue.requestTable(name, this::runSealStep);
  }

  /** The compactors of a dataset divide the runs of each table as they divide the tables. */
  private boolean runSealStep(Snapshot snapshot, Table table, Runnable claimListener) {
    String name = table.getName().name();
    Predicate<String> isOwned = createOwnerFilter(table);
    LongPredicate isAssigned = entryId -> isOwned.test(name + "/" + entryId);
    return compactor.sealRun(snapshot, table, isAssigned, isOwned.test(name), claimListener);
  }

  /** Compacts the table {@code name} in the background, until no major step is due. */
  void requestMajorSteps(TableName name, long agedVersion) {
    majorQueue.requestTable(
        name,
        (snapshot, table, claimListener) ->
            createOwnerFilter(table).test(name.name())
                && runMajorStep(snapshot, table, agedVersion, claimListener));
  }

  private boolean runMajorStep(
      Snapshot snapshot, Table table, long agedVersion, Runnable claimListener) {
    if (!table.getSchema().hasPrimaryKey()) {
      return compactor.compactLargeFiles(snapshot, table, agedVersion, claimListener);
    }
    if (!runningKeyedTables.add(table.getName())) {
      return false;
    }
    try {
      return compactor.compactLargeFiles(snapshot, table, agedVersion, () -> {});
    } finally {
      runningKeyedTables.remove(table.getName());
    }
  }

  private Predicate<String> createOwnerFilter(Table table) {
    return ownership.createTableFilter(Identifiers.normalize(table.getName().dataset()));
  }

  /** Starts no further step. */
  void close() {
    sealQueue.close();
    majorQueue.close();
  }
}
