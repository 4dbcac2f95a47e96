package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/**
 * Runs the steps of one kind on this node's pool, and shares them with the other maintenance nodes:
 * it delegates those that would have to wait, and takes theirs while it has an idle thread. See
 * journal/tiers.md. Thread-safe.
 */
final class SharedSteps {
  /** Each delegated step is planned on this node. */
  private static final int MAX_HELPER_COUNT = 64;

  /**
   * Plans a step, holds its claims while {@code helper} runs it, and returns whether it committed.
   */
  interface Delegation {
    boolean delegateStep(Snapshot snapshot, Table table, MergeHelper helper);
  }

  private final MaintenanceContext context;
  private final MaintenanceDuties duties;
  private final MaintenanceMetrics metrics;
  private final Executor pool;
  private final int threadCount;
  private final StepQueue queue;
  private final AtomicInteger runningCount = new AtomicInteger();

  /** A helper has one step of this node at a time. */
  private final Map<MergeHelper, StepQueue> queuesByHelper = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  SharedSteps(
      MaintenanceContext context,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics,
      ForkJoinPool pool) {
    this.context = context;
    this.duties = duties;
    this.metrics = metrics;
    this.pool = pool;
    this.threadCount = pool.getParallelism();
    this.queue = new StepQueue(context, metrics, pool);
  }

  /** See {@link StepQueue#requestTable}. */
  void requestTable(TableName name, StepQueue.Step step) {
    queue.requestTable(
        name,
        (snapshot, table, claimListener) -> {
          runningCount.incrementAndGet();
          return runCountedStep(() -> step.run(snapshot, table, claimListener));
        });
  }

  private boolean runCountedStep(BooleanSupplier step) {
    try {
      return step.getAsBoolean();
    } finally {
      runningCount.decrementAndGet();
    }
  }

  /**
   * Has other nodes run steps of the table {@code name} if {@code waitingCount} exceeds what this
   * one can start next, and returns whether it does.
   */
  boolean shareExcess(TableName name, int waitingCount, Delegation delegation) {
    int excessCount = waitingCount - Math.max(1, threadCount - runningCount.get());
    if (excessCount <= 0) {
      return false;
    }
    List<MergeHelper> helpers = duties.listMergeHelpers();
    queuesByHelper.keySet().retainAll(Set.copyOf(helpers));
    for (MergeHelper helper : Iterables.limit(helpers, Math.min(excessCount, MAX_HELPER_COUNT))) {
      queuesByHelper
          .computeIfAbsent(
              helper,
              _ ->
                  new StepQueue(
                      context, metrics, MoreExecutors.newSequentialExecutor(context.scheduler())))
          .requestTable(
              name,
              (snapshot, table, _) ->
                  !isClosed && delegation.delegateStep(snapshot, table, helper));
    }
    return true;
  }

  /** Implements {@link MergeHelper#runMerge} with {@code step}. */
  boolean runDelegatedStep(MergeHelper.Task task, BiPredicate<Snapshot, Table> step) {
    if (isClosed
        || runningCount.getAndUpdate(count -> count < threadCount ? count + 1 : count)
            >= threadCount) {
      return false;
    }
    BooleanSupplier stepOnSnapshot =
        () -> {
          try (SnapshotLease lease =
              context.snapshots().openSnapshot(new VersionSelector.AtLeast(task.version()))) {
            Snapshot snapshot = lease.getSnapshot();
            return snapshot
                .findTable(task.table())
                .filter(table -> step.test(snapshot, table))
                .isPresent();
          }
        };
    boolean isCommitted =
        context
            .scheduler()
            .getResult(CompletableFuture.supplyAsync(() -> runCountedStep(stepOnSnapshot), pool));
    metrics.delegatedMergeCount.add(isCommitted ? 1 : 0);
    return isCommitted;
  }

  /** Starts no further step. */
  void close() {
    isClosed = true;
    queue.close();
  }
}
