package dev.lockstep.executor.operator.group;

import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** The groups of several threads, divided by the hashes of their keys. Thread-safe. */
final class GroupPartitions {
  static final int PARTITION_COUNT = 32;

  private final PlanNode.Aggregate node;
  private final PlanExecution execution;

  /** Each table is guarded by itself. */
  private final Map<Integer, GroupTable> tables = new ConcurrentHashMap<>();

  GroupPartitions(PlanNode.Aggregate node, PlanExecution execution) {
    this.node = node;
    this.execution = execution;
  }

  boolean isEmpty() {
    return tables.isEmpty();
  }

  /** Adds the groups of {@code source}, and releases its memory. */
  void moveGroups(GroupTable source) {
    List<int[][]> selections = source.partitionGroups(PARTITION_COUNT);
    // Threads that started at the same partition would queue at each one.
    int firstPartition = ThreadLocalRandom.current().nextInt(PARTITION_COUNT);
    for (int i = 0; i < PARTITION_COUNT; i++) {
      int partition = (firstPartition + i) % PARTITION_COUNT;
      if (Arrays.stream(selections.get(partition)).anyMatch(groups -> groups.length > 0)) {
        GroupTable target = tables.computeIfAbsent(partition, _ -> new GroupTable(node, execution));
        synchronized (target) {
          target.addGroups(source, selections.get(partition));
        }
        execution.getContext().checkActive();
      }
    }
    source.releaseMemory();
  }

  /** Returns the partitions that have groups. Call it after the last {@link #moveGroups}. */
  List<GroupTable> removeTables() {
    List<GroupTable> removed = List.copyOf(tables.values());
    tables.clear();
    return removed;
  }
}
