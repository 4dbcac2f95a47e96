package dev.lockstep.executor.operator.join;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Lists;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.ParallelReader;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.Projection;
import dev.lockstep.executor.plan.JoinKey;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rows.KeyIds;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes EXISTS, in which all keys are null-safe, or IN, whose operand is the last key. The other
 * keys of IN correlate the subquery, and so select the group of right rows that it searches.
 */
public final class MarkJoinOperator implements Operator {
  private final PlanNode.Join node;
  private final PlanExecution execution;
  private final Operator left;
  private final Operator right;
  private final Projection leftKeys;
  private final Projection rightKeys;
  private final Projection outputs;
  private final boolean isInPredicate;

  /** The keys that are operands of IN. */
  private final int[] rowKeyIndexes;

  private final KeyTable keys;
  private final KeyTable groups;
  private final KeyIds.Lookup keyLookup;
  private final KeyIds.Lookup groupLookup;
  private final BitSet groupsWithNull;
  private final Vector marks = new Vector(Layout.LONGS);
  private boolean isBuilt;

  public MarkJoinOperator(PlanNode.Join node, PlanExecution execution) {
    this(node, execution, execution.createOperator(node.left()), /* origin= */ null);
  }

  /** A fork shares the built tables of its {@code origin}. */
  private MarkJoinOperator(
      PlanNode.Join node,
      PlanExecution execution,
      Operator left,
      @Nullable MarkJoinOperator origin) {
    this.node = node;
    this.execution = execution;
    this.left = left;
    right = origin == null ? execution.createOperator(node.right()) : origin.right;
    leftKeys = execution.createProjection(Lists.transform(node.keys(), JoinKey::left));
    rightKeys = createRightKeys();
    outputs = new Projection(node.outputs(), execution.getContext());
    rowKeyIndexes =
        IntStream.range(0, node.keys().size())
            .filter(i -> !node.keys().get(i).isNullSafe())
            .toArray();
    isInPredicate = !node.keys().isEmpty() && !node.keys().getLast().isNullSafe();
    keys = origin == null ? new KeyTable(execution.getContext()) : origin.keys;
    groups = origin == null ? new KeyTable(execution.getContext()) : origin.groups;
    groupsWithNull = origin == null ? new BitSet() : origin.groupsWithNull;
    isBuilt = origin != null;
    keyLookup = keys.createLookup();
    groupLookup = groups.createLookup();
  }

  private Projection createRightKeys() {
    return execution.createProjection(Lists.transform(node.keys(), JoinKey::right));
  }

  private KeyTable insertKeys(Operator source, Projection projection, KeyTable target) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      var _ = target.insertKeys(checkRowOperand(projection.evaluate(batch)));
    }
    return target;
  }

  private void buildTables() {
    right.expectFullRead();
    try (MemoryScope scope = new MemoryScope(execution.getContext())) {
      List<KeyTable> tables =
          new ParallelReader(right, scope, ParallelReader.Mode.UNORDERED)
              .consumeInput(
                  source ->
                      source.equals(right)
                          ? insertKeys(source, rightKeys, keys)
                          : insertKeys(source, createRightKeys(), new KeyTable(scope)));
      for (KeyTable table : tables.subList(1, tables.size())) {
        if (table.getSize() > 0) {
          var _ = keys.insertKeys(table.getKeys());
        }
        scope.checkActive();
      }
    }
    if (isInPredicate && keys.getSize() > 0) {
      Batch distinctKeys = keys.getKeys();
      int[] groupIds = groups.insertKeys(removeLastColumn(distinctKeys));
      for (int i = 0; i < distinctKeys.rowCount(); i++) {
        if (distinctKeys.vectors().getLast().isNull(i)) {
          groupsWithNull.set(groupIds[i]);
        }
      }
    }
    isBuilt = true;
  }

  /** Without NULLs, IN on a row of values is a plain lookup. */
  private Batch checkRowOperand(Batch batchKeys) {
    if (rowKeyIndexes.length > 0 && rowKeyIndexes[0] < batchKeys.vectors().size() - 1) {
      for (int index : rowKeyIndexes) {
        checkSupported(
            IntStream.range(0, batchKeys.rowCount()).noneMatch(batchKeys.getVector(index)::isNull),
            "NULL in a row operand of IN");
      }
    }
    return batchKeys;
  }

  private static Batch removeLastColumn(Batch batch) {
    return new Batch(batch.vectors().subList(0, batch.vectors().size() - 1), batch.rowCount());
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = left.readBatch();
    if (batch == null) {
      return null;
    }
    if (!isBuilt) {
      buildTables();
    }
    Batch batchKeys = checkRowOperand(leftKeys.evaluate(batch));
    int[] keyIds = keyLookup.findKeys(batchKeys);
    marks.reset(Layout.LONGS, batch.rowCount());
    for (int i = 0; i < batch.rowCount(); i++) {
      marks.getLongs()[i] = keyIds[i] == KeyTable.ABSENT ? 0 : 1;
    }
    if (isInPredicate
        && (batchKeys.vectors().getLast().mayHaveNulls() || !groupsWithNull.isEmpty())) {
      Vector operand = batchKeys.vectors().getLast();
      int[] groupIds = groupLookup.findKeys(removeLastColumn(batchKeys));
      for (int i = 0; i < batch.rowCount(); i++) {
        if (groupIds[i] != KeyTable.ABSENT
            && (operand.isNull(i)
                || (keyIds[i] == KeyTable.ABSENT && groupsWithNull.get(groupIds[i])))) {
          marks.setNull(i);
        }
      }
    }
    List<Vector> vectors = new ArrayList<>(batch.vectors());
    vectors.add(marks);
    return outputs.evaluate(new Batch(vectors, batch.rowCount()));
  }

  @Override
  public long estimateRowCount() {
    return left.estimateRowCount();
  }

  @Override
  public void expectFullRead() {
    left.expectFullRead();
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    left.setProgressListener(listener);
  }

  @Override
  public long getPosition() {
    return left.getPosition();
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    if (!isBuilt) {
      buildTables();
    }
    Operator forked = left.fork(tracksPositions);
    return forked == null ? null : new MarkJoinOperator(node, execution, forked, this);
  }
}
