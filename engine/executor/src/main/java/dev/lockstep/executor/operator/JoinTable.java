package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.List;

/** The rows of a join's build side, grouped by key. Immutable, so threads can share it. */
final class JoinTable {
  /**
   * For an outer join, its vectors have a further row of NULLs, which is also last in {@link
   * #rowsByKey}.
   */
  final Batch rows;

  final KeyTable keys;

  /** The rows of the key {@code id} are from {@code offsets[id]} to {@code offsets[id + 1]}. */
  final int[] rowsByKey;

  final int[] offsets;

  /** For an ASOF join, the order in which a probe value's matches come first, the nearest last. */
  private final List<SortKey> asOfOrder;

  private final boolean asOfAcceptsEqual;
  private final RowBuffer asOfValues;

  JoinTable(PlanNode.Join node, JoinSide build, EvaluationContext context) {
    String asOfOperator = node.type().isAsOf() ? node.keys().getLast().operator() : "";
    asOfOrder =
        asOfOperator.isEmpty()
            ? List.of()
            : List.of(new SortKey(build.keys().getLast(), asOfOperator.startsWith("<"), false));
    asOfAcceptsEqual = asOfOperator.endsWith("=");
    asOfValues = new RowBuffer(context);
    keys = new KeyTable(context);
    RowBuffer buffer = new RowBuffer(context);
    Projection keyProjection = new Projection(build.keys(), context);
    int[] keyIds = {};
    for (Batch batch = build.input().readBatch();
        batch != null;
        batch = build.input().readBatch()) {
      Batch batchKeys = keyProjection.evaluate(batch);
      keyIds = Capacity.ensureLength(keyIds, buffer.getRowCount() + batch.rowCount());
      System.arraycopy(
          keys.insertKeys(selectEqualityKeys(batchKeys)),
          0,
          keyIds,
          buffer.getRowCount(),
          batch.rowCount());
      buffer.appendBatch(batch);
      if (!asOfOrder.isEmpty()) {
        asOfValues.appendRange(List.of(batchKeys.vectors().getLast()), 0, batch.rowCount());
      }
    }
    rows = buffer.getRows();
    offsets = new int[keys.getSize() + 1];
    for (int row = 0; row < rows.rowCount(); row++) {
      offsets[keyIds[row]]++;
    }
    for (int id = 0; id < keys.getSize(); id++) {
      offsets[id + 1] += offsets[id];
    }
    int[] grouped = new int[rows.rowCount() + 1];
    grouped[rows.rowCount()] = rows.rowCount();
    if (build.isLeft() ? node.type().keepsUnmatchedRight() : node.type().keepsUnmatchedLeft()) {
      rows.vectors().forEach(vector -> vector.appendValue(null));
    }
    for (int row = rows.rowCount() - 1; row >= 0; row--) {
      grouped[--offsets[keyIds[row]]] = row;
    }
    rowsByKey =
        asOfOrder.isEmpty()
            ? grouped
            : new RowSorter(rows.rowCount())
                .addIds(keyIds)
                .addKeys(asOfOrder, asOfValues.getVectors())
                .sortRows();
  }

  Batch selectEqualityKeys(Batch allKeys) {
    return asOfOrder.isEmpty()
        ? allKeys
        : new Batch(allKeys.vectors().subList(0, allKeys.vectors().size() - 1), allKeys.rowCount());
  }

  boolean hasUniqueKeys() {
    return keys.getSize() == rows.rowCount();
  }

  /** Returns the row of the key {@code id} that an ASOF join pairs with a probe value, or -1. */
  int findNearestRow(int id, Vector probeValues, int probeRow) {
    int low = offsets[id];
    int high = offsets[id + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          RowSorter.compareValues(
              asOfOrder.getFirst(),
              asOfValues.getVectors().getFirst(),
              rowsByKey[middle],
              probeValues,
              probeRow);
      if (order < 0 || (order == 0 && asOfAcceptsEqual)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == offsets[id] ? -1 : rowsByKey[low - 1];
  }
}
