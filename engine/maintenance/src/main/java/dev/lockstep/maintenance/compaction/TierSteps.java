package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Runs the tier merges of this node's tables in the background. No writer waits for them, so a node
 * with other duties gives them at most a quarter of its CPU time. Thread-safe.
 */
final class TierSteps {
  /** A lookup column can appear, and a failed merge become available, without a new file. */
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(30);

  private static final int CORES_PER_THREAD = 4;

  private final Scheduler scheduler;
  private final DatasetCompactor compactor;
  private final Predicate<Table> isOwned;
  private final StepQueue queue;

  /** The idle time after a step, relative to its duration. */
  private final double pauseRatio;

  /** By table id. */
  private final Map<Long, Integer> dueFileCounts = new ConcurrentHashMap<>();

  /** By table id, the {@link TierPlanner#listMergedBytes} of the last request. */
  private final Cache<Long, List<Long>> requestedLayouts;

  TierSteps(
      MaintenanceContext context,
      DatasetCompactor compactor,
      Predicate<Table> isOwned,
      boolean isOnlyDuty,
      MaintenanceMetrics metrics) {
    this.scheduler = context.scheduler();
    this.compactor = compactor;
    this.isOwned = isOwned;
    double coreCount =
        (double) Runtime.getRuntime().availableProcessors() / (isOnlyDuty ? 1 : CORES_PER_THREAD);
    this.pauseRatio = Math.max(0, 1 / coreCount - 1);
    this.queue =
        new StepQueue(
            context, metrics, RewritePools.createFixedPool("tier-", (int) Math.max(1, coreCount)));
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
    } else if (!layout.equals(requestedLayouts.getIfPresent(table.getId()))) {
      requestedLayouts.put(table.getId(), layout);
      queue.requestTable(table.getName(), this::runStep);
    }
  }

  private boolean runStep(Snapshot snapshot, Table table, Runnable claimListener) {
    long startNanos = scheduler.getNanos();
    boolean hasMerged =
        isOwned.test(table)
            && compactor.mergeTier(
                snapshot, table, count -> dueFileCounts.put(table.getId(), count), claimListener);
    if (hasMerged) {
      scheduler.sleep(Duration.ofNanos((long) (pauseRatio * (scheduler.getNanos() - startNanos))));
    }
    return hasMerged;
  }

  /** Returns the files of the tables that were due at their last step. */
  long countDueFiles(List<Long> tableIds) {
    return tableIds.stream().mapToLong(id -> dueFileCounts.getOrDefault(id, 0)).sum();
  }

  /** Starts no further step. */
  void close() {
    queue.close();
  }
}
