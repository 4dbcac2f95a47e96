package dev.lockstep.maintenance.compaction;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Runs seal steps and major steps. Each kind has its own threads, because writers are throttled by
 * the files that await a seal step, and a major step can take minutes. Thread-safe.
 */
final class LargeRewrites {
  /** Longer than the interval between the seal steps of a node that cannot keep up. */
  private static final Duration BEHIND_PERIOD = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final DatasetCompactor compactor;
  private final TableOwnership ownership;
  private final SharedSteps sealQueue;
  private final StepQueue majorQueue;
  private volatile long behindAtNanos;

  /** Concurrent merges into one level would write overlapping key ranges. */
  private final Set<TableName> runningKeyedTables = ConcurrentHashMap.newKeySet();

  LargeRewrites(
      MaintenanceContext context,
      DatasetCompactor compactor,
      TableOwnership ownership,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this.scheduler = context.scheduler();
    this.behindAtNanos = scheduler.getNanos() - BEHIND_PERIOD.toNanos();
    this.compactor = compactor;
    this.ownership = ownership;
    boolean isOnlyDuty = duties.isOnlyDuty();
    this.sealQueue =
        new SharedSteps(context, duties, metrics, RewritePools.createStepPool("seal-", isOnlyDuty));
    this.majorQueue =
        new StepQueue(
            context, metrics, RewritePools.createStepPool("major-compaction-", isOnlyDuty));
  }

  /** Seals the complete runs of the table {@code name} that are this node's, in the background. */
  void requestSealSteps(TableName name) {
    sealQueue.requestTable(name, this::runSealStep);
  }

  private boolean runSealStep(Snapshot snapshot, Table table, Runnable claimListener) {
    LongPredicate isAssigned = createRunFilter(table);
    return compactor.sealRun(
        snapshot,
        table,
        isAssigned,
        ownership.ownsTable(table),
        () -> {
          claimListener.run();
          if (sealQueue.shareExcess(
              table.getName(), compactor.countWaitingRuns(table, isAssigned), this::delegateRun)) {
            behindAtNanos = scheduler.getNanos();
          }
        });
  }

  private boolean delegateRun(Snapshot snapshot, Table table, MergeHelper helper) {
    return compactor.delegateRun(snapshot, table, createRunFilter(table), helper);
  }

  /** The compactors of a dataset divide the runs of each table as they divide the tables. */
  private LongPredicate createRunFilter(Table table) {
    Predicate<String> isOwned = createOwnerFilter(table);
    return entryId -> isOwned.test(table.getName().name() + "/" + entryId);
  }

  /** Implements {@link MergeHelper#runMerge} for a seal step. */
  boolean runDelegatedStep(MergeHelper.Task task) {
    return sealQueue.runDelegatedStep(
        task, (snapshot, table) -> compactor.sealDelegatedRun(snapshot, table, task.entryId()));
  }

  /** Returns whether more runs have lately waited than this node could start. */
  boolean areSealsBehind() {
    return !scheduler.hasElapsed(behindAtNanos, BEHIND_PERIOD);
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
