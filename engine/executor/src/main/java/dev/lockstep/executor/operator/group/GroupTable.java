package dev.lockstep.executor.operator.group;

import com.google.common.collect.Lists;
import dev.lockstep.executor.aggregate.Accumulator;
import dev.lockstep.executor.aggregate.Accumulators;
import dev.lockstep.executor.expression.Evaluator;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.Projection;
import dev.lockstep.executor.operator.RowChunks;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups of all grouping sets of an aggregation, and their accumulators, for one thread. */
final class GroupTable {
  /** An upper estimate of one accumulator's arrays and result for one group. */
  private static final int ACCUMULATOR_BYTES = 56;

  private record GroupingSet(
      List<Integer> keyIndexes, KeyTable groups, List<Accumulator> accumulators) {}

  private final PlanNode.Aggregate node;
  private final ExecutionContext context;
  private final MemoryScope memory;
  private final Projection keyProjection;
  private final List<Projection> inputProjections = new ArrayList<>();
  private final List<GroupingSet> sets = new ArrayList<>();
  private final int[][] groupIds;

  GroupTable(PlanNode.Aggregate node, PlanExecution execution) {
    this.node = node;
    this.context = execution.getContext();
    this.memory = new MemoryScope(context);
    this.keyProjection = new Projection(execution.bindExpressions(node.keys()), memory);
    this.groupIds = new int[node.groupingSets().size()][];
    for (AggregateCall call : node.calls()) {
      inputProjections.add(new Projection(execution.bindExpressions(call.listInputs()), memory));
    }
    for (List<Integer> keyIndexes : node.groupingSets()) {
      GroupingSet set = new GroupingSet(keyIndexes, new KeyTable(memory), new ArrayList<>());
      for (AggregateCall call : node.calls()) {
        set.accumulators.add(Accumulators.create(call, memory));
      }
      sets.add(set);
    }
  }

  /** Adds the group of each grouping set without keys, which has a row even without input. */
  void addGrandTotals() {
    for (GroupingSet set : sets) {
      if (set.keyIndexes.isEmpty()) {
        var _ = insertGroups(set, new Batch(List.of(), 1));
      }
    }
  }

  long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** Call it once the table is no longer used. */
  void releaseMemory() {
    memory.close();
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

  /** Returns for each hash partition and each grouping set the ids of its groups. */
  List<int[][]> partitionGroups(int partitionCount) {
    List<int[][]> idsBySet =
        sets.stream()
            .map(
                set ->
                    RowChunks.groupIndexes(
                        KeyTable.partitionKeys(set.groups.getKeys(), partitionCount),
                        partitionCount))
            .toList();
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> idsBySet.stream().map(ids -> ids[partition]).toArray(int[][]::new))
        .toList();
  }

  /** Adds one element of the {@link #partitionGroups} of {@code other}. */
  void addGroups(GroupTable other, int[][] idsBySet) {
    for (int i = 0; i < sets.size(); i++) {
      GroupingSet source = other.sets.get(i);
      int[] ids = idsBySet[i];
      if (ids.length > 0) {
        int[] targets =
            insertGroups(sets.get(i), Batches.copyRows(source.groups.getKeys(), ids, ids.length));
        for (int callIndex = 0; callIndex < source.accumulators.size(); callIndex++) {
          sets.get(i)
              .accumulators
              .get(callIndex)
              .addGroups(source.accumulators.get(callIndex), ids, targets, ids.length);
        }
      }
    }
  }

  /** Returns the result, whose memory replaces that of the table. */
  List<Batch> computeChunks() {
    List<Batch> chunks = new ArrayList<>(sets.size());
    long byteCount = 0;
    for (GroupingSet set : sets) {
      chunks.add(computeRows(set));
      byteCount += Batches.estimateBytes(chunks.getLast());
    }
    releaseMemory();
    context.reserveBytes(byteCount);
    return chunks;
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
