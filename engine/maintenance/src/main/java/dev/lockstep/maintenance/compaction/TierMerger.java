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
    /** Gets the number of due groups that no step has claimed, and the files of all due groups. */
    default void recordDueWork(int availableGroupCount, int fileCount) {}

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
          runner.commitPlan(snapshot, plan);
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
        plan -> runner.delegatePlan(snapshot, plan, MergeHelper.Kind.TIER, helper));
  }

  /** Merges the group that another node has delegated, and returns whether it committed. */
  boolean mergeDelegatedGroup(Snapshot snapshot, Table table, long entryId) {
    return runStep(
        snapshot,
        table,
        group -> group.listEntries().getFirst().id() == entryId,
        () -> {},
        plan -> runner.commitPlan(snapshot, plan));
  }

  private boolean runStep(
      Snapshot snapshot,
      Table table,
      Predicate<TierGroup> isSelected,
      Listener listener,
      Predicate<CompactionPlan> merge) {
    return runner.runStep(
        snapshot,
        table,
        () -> findPlan(snapshot, table, isSelected, listener),
        plan -> {
          listener.recordClaim();
          return merge.test(plan);
        });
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
    Predicate<FileEntry> isAvailable = runner.claims().createAvailabilityFilter(table);
    List<TierGroup> availableGroups =
        groups.stream()
            .filter(group -> group.listEntries().stream().allMatch(isAvailable))
            .toList();
    listener.recordDueWork(
        availableGroups.size(), groups.stream().mapToInt(group -> group.members().size()).sum());
    return availableGroups.stream()
        .filter(isSelected)
        .map(group -> planner.orElseThrow().createPlan(group))
        .filter(plan -> plan.listInputs().stream().allMatch(isAvailable))
        .findFirst();
  }
}
