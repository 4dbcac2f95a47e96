package dev.lockstep.executor.operator;

import com.google.common.collect.Lists;
import dev.lockstep.executor.aggregate.Accumulator;
import dev.lockstep.executor.aggregate.Accumulators;
import dev.lockstep.executor.expression.Evaluator;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups of all grouping sets of an aggregation, and their accumulators, for one thread. */
final class GroupTable {
  /** An upper estimate of one accumulator's arrays and result for one group. */
  private static final int ACCUMULATOR_BYTES = 56;

  private record GroupingSet(
      List<Integer> keyIndexes, KeyTable groups, List<Accumulator> accumulators) {}

  private final PlanNode.Aggregate node;
  private final MemoryAccount memory;
  private final Projection keyProjection;
  private final List<Projection> inputProjections = new ArrayList<>();
  private final List<GroupingSet> sets = new ArrayList<>();
  private final int[][] groupIds;

  GroupTable(PlanNode.Aggregate node, PlanExecution execution) {
    this.node = node;
    this.memory = execution.getContext();
    this.keyProjection = execution.createProjection(node.keys());
    this.groupIds = new int[node.groupingSets().size()][];
    for (AggregateCall call : node.calls()) {
      inputProjections.add(execution.createProjection(call.listInputs()));
    }
    for (List<Integer> keyIndexes : node.groupingSets()) {
      GroupingSet set = new GroupingSet(keyIndexes, new KeyTable(memory), new ArrayList<>());
      for (AggregateCall call : node.calls()) {
        set.accumulators.add(Accumulators.create(call, memory));
      }
      if (keyIndexes.isEmpty()) {
        var _ = insertGroups(set, new Batch(List.of(), 1)); // It has a row even without input.
      }
      sets.add(set);
    }
  }

  int countGroups() {
    int groupCount = 0;
    for (GroupingSet set : sets) {
      groupCount += set.groups.getSize();
    }
    return groupCount;
  }

  /** Returns the current result of an aggregation that has one call and no keys. */
  @Nullable Object getOnlyResult() {
    return sets.getFirst().accumulators.getFirst().getResult(0);
  }

  void addBatch(Batch batch) {
    Batch keys = keyProjection.evaluate(batch);
    for (int i = 0; i < sets.size(); i++) {
      groupIds[i] =
          insertGroups(
              sets.get(i),
              new Batch(
                  Lists.transform(sets.get(i).keyIndexes, keys::getVector), batch.rowCount()));
    }
    for (int callIndex = 0; callIndex < inputProjections.size(); callIndex++) {
      List<Vector> inputs = inputProjections.get(callIndex).evaluate(batch).vectors();
      for (int i = 0; i < sets.size(); i++) {
        sets.get(i).accumulators.get(callIndex).addRows(inputs, groupIds[i], 0, batch.rowCount());
      }
    }
  }

  private int[] insertGroups(GroupingSet set, Batch keys) {
    int oldCount = set.groups.getSize();
    int[] ids = set.groups.insertKeys(keys);
    if (set.groups.getSize() > oldCount) {
      memory.reserveBytes(
          (long) ACCUMULATOR_BYTES * set.accumulators.size() * (set.groups.getSize() - oldCount));
      for (Accumulator accumulator : set.accumulators) {
        accumulator.ensureGroups(set.groups.getSize());
      }
    }
    return ids;
  }

  /** Adds the groups of another thread's table. */
  void addTable(GroupTable other) {
    for (int i = 0; i < sets.size(); i++) {
      GroupingSet source = other.sets.get(i);
      if (source.groups.getSize() > 0) {
        int[] targets = insertGroups(sets.get(i), source.groups.getKeys());
        for (int callIndex = 0; callIndex < source.accumulators.size(); callIndex++) {
          sets.get(i)
              .accumulators
              .get(callIndex)
              .addGroups(source.accumulators.get(callIndex), targets, source.groups.getSize());
        }
      }
    }
  }

  Batch computeRows() {
    if (sets.size() == 1) {
      return computeRows(sets.getFirst());
    }
    RowBuffer rows = new RowBuffer(memory);
    sets.forEach(set -> rows.appendBatch(computeRows(set)));
    return rows.getRows();
  }

  private Batch computeRows(GroupingSet set) {
    Batch keys = set.groups.getKeys();
    if (keys.rowCount() == 0) {
      return keys;
    }
    List<Vector> vectors = new ArrayList<>();
    for (int i = 0; i < node.keys().size(); i++) {
      int index = set.keyIndexes.indexOf(i);
      vectors.add(
          index >= 0
              ? keys.getVector(index)
              : Evaluator.create(new Constant(null, node.keys().get(i).type())).evaluate(keys));
    }
    for (int i = 0; i < node.calls().size(); i++) {
      Accumulator accumulator = set.accumulators.get(i);
      Vector results = new Vector(node.calls().get(i).type().getLayout());
      results.resize(keys.rowCount());
      for (int group = 0; group < keys.rowCount(); group++) {
        results.setValue(group, accumulator.getResult(group));
      }
      vectors.add(results);
    }
    for (List<Integer> arguments : node.groupingCalls()) {
      long mask = 0;
      for (Integer keyIndex : arguments) {
        mask = 2 * mask + (set.keyIndexes.contains(keyIndex) ? 0 : 1);
      }
      vectors.add(Evaluator.create(new Constant(mask, ValueType.BIGINT)).evaluate(keys));
    }
    return new Batch(vectors, keys.rowCount());
  }
}
