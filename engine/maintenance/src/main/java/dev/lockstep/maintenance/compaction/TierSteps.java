package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Runs the tier merges of this node's tables in the background. No writer waits for them, so they
 * pause while seal steps are behind, and a node with other duties gives them at most a quarter of
 * its CPU time. Thread-safe.
 */
final class TierSteps {
  /** A lookup column can appear without a new file. */
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(30);

  private static final int CORES_PER_THREAD = 4;

  private final Scheduler scheduler;
  private final TierMerger merger;
  private final TableOwnership ownership;
  private final BooleanSupplier areSealsBehind;
  private final SharedSteps steps;

  /** The idle time after a step, relative to its duration. */
  private final double pauseRatio;

  /** By table id. */
  private final Map<Long, Integer> dueFileCounts = new ConcurrentHashMap<>();

  /** By table id, the {@link TierPlanner#listMergedBytes} of the last request. */
  private final Cache<Long, List<Long>> requestedLayouts;

  TierSteps(
      MaintenanceContext context,
      TierMerger merger,
      TableOwnership ownership,
      BooleanSupplier areSealsBehind,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this.scheduler = context.scheduler();
    this.merger = merger;
    this.ownership = ownership;
    this.areSealsBehind = areSealsBehind;
    double coreCount =
        (double) Runtime.getRuntime().availableProcessors()
            / (duties.isOnlyDuty() ? 1 : CORES_PER_THREAD);
    this.pauseRatio = Math.max(0, 1 / coreCount - 1);
    this.steps =
        new SharedSteps(
            context, duties, metrics, RewritePools.createFixedPool("tier-", (int) coreCount));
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
      steps.requestTable(table.getName(), this::runStep);
    }
  }

  private boolean runStep(Snapshot snapshot, Table table, Runnable claimListener) {
    if (!ownership.ownsTable(table)) {
      return false;
    }
    if (areSealsBehind.getAsBoolean()) {
      // Has the table checked again, also if its writers stop now.
      dueFileCounts.merge(table.getId(), 1, Math::max);
      return false;
    }
    TierMerger.Listener listener =
        new TierMerger.Listener() {
          private int dueGroupCount;

          @Override
          public void recordDueWork(int availableGroupCount, int fileCount) {
            dueGroupCount = availableGroupCount;
            dueFileCounts.put(table.getId(), fileCount);
          }

          @Override
          public void recordClaim() {
            claimListener.run();
            steps.shareExcess(table.getName(), dueGroupCount - 1, TierSteps.this::delegateStep);
          }
        };
    return runWithinBudget(() -> merger.mergeGroup(snapshot, table, listener));
  }

  private boolean delegateStep(Snapshot snapshot, Table table, MergeHelper helper) {
    return ownership.ownsTable(table)
        && !areSealsBehind.getAsBoolean()
        && merger.delegateGroup(snapshot, table, helper);
  }

  private boolean runWithinBudget(BooleanSupplier step) {
    long startNanos = scheduler.getNanos();
    boolean hasMerged = step.getAsBoolean();
    if (hasMerged) {
      scheduler.sleep(Duration.ofNanos((long) (pauseRatio * (scheduler.getNanos() - startNanos))));
    }
    return hasMerged;
  }

  /** Implements {@link MergeHelper#runMerge}. */
  boolean runDelegatedStep(MergeHelper.Task task) {
    return !areSealsBehind.getAsBoolean()
        && steps.runDelegatedStep(
            task,
            (snapshot, table) ->
                runWithinBudget(() -> merger.mergeDelegatedGroup(snapshot, table, task.entryId())));
  }

  /** Returns the files of the tables that were due at their last step. */
  long countDueFiles(List<Long> tableIds) {
    return tableIds.stream().mapToLong(id -> dueFileCounts.getOrDefault(id, 0)).sum();
  }

  /** Starts no further step. */
  void close() {
    steps.close();
  }
}
