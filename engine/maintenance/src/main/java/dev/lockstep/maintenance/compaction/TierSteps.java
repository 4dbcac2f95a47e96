package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Runs the tier merges of this node's tables in the background. No writer waits for them, so a node
 * with other duties gives them at most a quarter of its CPU time. A table with more due merges than
 * this node has threads gives them to other nodes. Thread-safe.
 */
final class TierSteps implements MergeHelper {
  /** A lookup column can appear, and a failed merge become available, without a new file. */
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(30);

  private static final int CORES_PER_THREAD = 4;

  /** Each delegated merge is planned on this node. */
  private static final int MAX_HELPER_COUNT = 64;

  private final MaintenanceContext context;
  private final Scheduler scheduler;
  private final TierMerger merger;
  private final TableOwnership ownership;
  private final MaintenanceDuties duties;
  private final MaintenanceMetrics metrics;
  private final int threadCount;
  private final Executor pool;
  private final StepQueue queue;
  private final AtomicInteger runningCount = new AtomicInteger();

  /** The idle time after a step, relative to its duration. */
  private final double pauseRatio;

  /** A helper has one merge of this node at a time, whose ranges all its threads can take. */
  private final Map<MergeHelper, StepQueue> queuesByHelper = new ConcurrentHashMap<>();

  /** By table id. */
  private final Map<Long, Integer> dueFileCounts = new ConcurrentHashMap<>();

  /** By table id, the {@link TierPlanner#listMergedBytes} of the last request. */
  private final Cache<Long, List<Long>> requestedLayouts;

  private volatile boolean isClosed;

  TierSteps(
      MaintenanceContext context,
      TierMerger merger,
      TableOwnership ownership,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.merger = merger;
    this.ownership = ownership;
    this.duties = duties;
    this.metrics = metrics;
    double coreCount =
        (double) Runtime.getRuntime().availableProcessors()
            / (duties.isOnlyDuty() ? 1 : CORES_PER_THREAD);
    this.pauseRatio = Math.max(0, 1 / coreCount - 1);
    this.threadCount = RewritePools.limitStepThreads((int) coreCount);
    this.pool = RewritePools.createFixedPool("tier-", threadCount);
    this.queue = new StepQueue(context, metrics, pool);
    this.requestedLayouts =
        Caffeine.newBuilder()
            .ticker(scheduler::getNanos)
            .executor(Runnable::run)
            .expireAfterWrite(MAX_CHECK_INTERVAL)
            .build();
  }

  /** Merges the due groups of {@code table} in the background, if it may have any. */
  void requestTable(Table table) {
    List<Long> layout;
    try {
      layout = TierPlanner.listMergedBytes(table);
    } catch (RuntimeException e) {
      // The other kinds of compaction report a table that cannot be read.
      return;
    }
    if (layout.isEmpty()) {
      dueFileCounts.remove(table.getId());
    } else if (!layout.equals(requestedLayouts.getIfPresent(table.getId()))
        || dueFileCounts.getOrDefault(table.getId(), 0) > 0) {
      requestedLayouts.put(table.getId(), layout);
      queue.requestTable(table.getName(), this::runStep);
    }
  }

  private boolean runStep(Snapshot snapshot, Table table, Runnable claimListener) {
    TierMerger.Listener listener =
        new TierMerger.Listener() {
          private int dueGroupCount;

          @Override
          public void recordDueWork(int groupCount, int fileCount) {
            dueGroupCount = groupCount;
            dueFileCounts.put(table.getId(), fileCount);
          }

          @Override
          public void recordClaim() {
            claimListener.run();
            requestHelpers(table.getName(), dueGroupCount - threadCount);
          }
        };
    if (!ownership.ownsTable(table)) {
      return false;
    }
    runningCount.incrementAndGet();
    return runWithinBudget(() -> merger.mergeGroup(snapshot, table, listener));
  }

  /** The caller has counted {@code step} in {@link #runningCount}. */
  private boolean runWithinBudget(BooleanSupplier step) {
    try {
      long startNanos = scheduler.getNanos();
      boolean hasMerged = step.getAsBoolean();
      if (hasMerged) {
        scheduler.sleep(
            Duration.ofNanos((long) (pauseRatio * (scheduler.getNanos() - startNanos))));
      }
      return hasMerged;
    } finally {
      runningCount.decrementAndGet();
    }
  }

  private void requestHelpers(TableName name, int excessGroupCount) {
    if (excessGroupCount <= 0) {
      return;
    }
    List<MergeHelper> helpers = new ArrayList<>(duties.listMergeHelpers());
    queuesByHelper.keySet().retainAll(Set.copyOf(helpers));
    Collections.shuffle(helpers, scheduler.getRandom());
    for (MergeHelper helper :
        Iterables.limit(helpers, Math.min(excessGroupCount, MAX_HELPER_COUNT))) {
      queuesByHelper
          .computeIfAbsent(
              helper,
              _ -> new StepQueue(context, metrics, MoreExecutors.newSequentialExecutor(scheduler)))
          .requestTable(
              name,
              (snapshot, table, _) ->
                  !isClosed
                      && ownership.ownsTable(table)
                      && merger.delegateGroup(snapshot, table, helper));
    }
  }

  @Override
  public boolean runMerge(Task task) {
    if (isClosed
        || runningCount.getAndUpdate(count -> count < threadCount ? count + 1 : count)
            >= threadCount) {
      return false;
    }
    return scheduler.getResult(
        CompletableFuture.supplyAsync(() -> runWithinBudget(() -> runDelegatedStep(task)), pool));
  }

  private boolean runDelegatedStep(Task task) {
    try (SnapshotLease lease =
        context.snapshots().openSnapshot(new VersionSelector.AtLeast(task.version()))) {
      Snapshot snapshot = lease.getSnapshot();
      return snapshot
          .findTable(task.table())
          .filter(table -> merger.mergeDelegatedGroup(snapshot, table, task.entryId()))
          .isPresent();
    }
  }

  /** Returns the files of the tables that were due at their last step. */
  long countDueFiles(List<Long> tableIds) {
    return tableIds.stream().mapToLong(id -> dueFileCounts.getOrDefault(id, 0)).sum();
  }

  /** Starts no further step. */
  void close() {
    isClosed = true;
    queue.close();
  }
}
