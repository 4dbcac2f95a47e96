package dev.lockstep.maintenance.compaction;

import com.google.common.primitives.Ints;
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
  private static final int MAX_DELEGATED_STEP_COUNT = 64;

  /** Runs one step at a time. A helper gets as many slots as this node has threads. */
  private record HelperSlot(MergeHelper helper, int index) {}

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

  private final Map<HelperSlot, StepQueue> queuesBySlot = new ConcurrentHashMap<>();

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
    queuesBySlot.keySet().removeIf(slot -> !helpers.contains(slot.helper));
    int stepCount = Ints.min(excessCount, helpers.size() * threadCount, MAX_DELEGATED_STEP_COUNT);
    for (int index = 0; index < stepCount; index++) {
      MergeHelper helper = helpers.get(index % helpers.size());
      queuesBySlot
          .computeIfAbsent(
              new HelperSlot(helper, index / helpers.size()),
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
