package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MergeHelper;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Runs one merge of a {@link TierPlanner}, on this thread or on another node. The compactor of the
 * table holds the claims in both cases, so its deletion vectors cannot make the commit fail.
 * Thread-safe.
 */
public final class TierMerger {
  /** Learns of a step's progress. */
  public interface Listener {
    /** Gets the number of due groups, and of their files. */
    default void recordDueWork(int groupCount, int fileCount) {}

    /** Runs once the inputs are claimed, so that another step can start. */
    void recordClaim();
  }

  private final PlanRunner runner;

  TierMerger(PlanRunner runner) {
    this.runner = runner;
  }

  /**
   * Merges a due group of {@code table} on this thread, and returns false if none was available.
   */
  public boolean mergeGroup(Snapshot snapshot, Table table, Listener listener) {
    return runStep(
        snapshot,
        table,
        _ -> true,
        listener,
        plan -> {
          runner.commitPlans(snapshot, List.of(plan), Runnable::run);
          return true;
        });
  }

  /** Gives a due group of {@code table} to {@code helper}, and returns whether it committed. */
  boolean delegateGroup(Snapshot snapshot, Table table, MergeHelper helper) {
    return runStep(
        snapshot,
        table,
        _ -> true,
        () -> {},
        plan -> {
          boolean isCommitted =
              helper.runMerge(
                  new MergeHelper.Task(
                      table.getName(), snapshot.getVersion(), plan.listInputs().getFirst().id()));
          if (isCommitted) {
            runner.claims().recordSuccess(plan);
          }
          return isCommitted;
        });
  }

  /** Merges the group that another node has delegated, and returns whether it committed. */
  boolean mergeDelegatedGroup(Snapshot snapshot, Table table, long entryId) {
    return runStep(
        snapshot,
        table,
        group -> group.listEntries().getFirst().id() == entryId,
        () -> {},
        plan -> !runner.commitPlans(snapshot, List.of(plan), Runnable::run).isEmpty());
  }

  private boolean runStep(
      Snapshot snapshot,
      Table table,
      Predicate<TierGroup> isSelected,
      Listener listener,
      Predicate<CompactionPlan> merge) {
    CompactionPlan plan =
        runner
            .claimPlan(snapshot, table, () -> findPlan(snapshot, table, isSelected, listener))
            .orElse(null);
    if (plan == null) {
      return false;
    }
    try {
      listener.recordClaim();
      return merge.test(plan);
    } finally {
      runner.claims().releaseClaim(plan);
    }
  }

  private Optional<CompactionPlan> findPlan(
      Snapshot snapshot, Table table, Predicate<TierGroup> isSelected, Listener listener) {
    Optional<TierPlanner> planner =
        TierPlanner.listMergedBytes(table).isEmpty()
            ? Optional.empty()
            : runner
                .sortOrders()
                .findTierOrder(snapshot, table)
                .map(order -> new TierPlanner(table, runner.weights(), order));
    List<TierGroup> groups = planner.map(TierPlanner::listDueGroups).orElse(List.of());
    listener.recordDueWork(
        groups.size(), groups.stream().mapToInt(group -> group.members().size()).sum());
    Predicate<FileEntry> isAvailable = runner.claims().createAvailabilityFilter(table);
    return groups.stream()
        .filter(isSelected)
        .filter(group -> group.listEntries().stream().allMatch(isAvailable))
        .map(group -> planner.orElseThrow().createPlan(group))
        .filter(plan -> plan.listInputs().stream().allMatch(isAvailable))
        .findFirst();
  }
}
