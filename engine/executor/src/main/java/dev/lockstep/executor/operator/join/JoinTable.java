package dev.lockstep.executor.operator.join;

import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Projection;
import dev.lockstep.executor.operator.WorkerGroup;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.IntegerKeyIds;
import dev.lockstep.executor.rows.KeyIds;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The rows of a join's build side, grouped by key. Immutable, so threads can share it. */
final class JoinTable {
  private static final int INDEX_BYTES_PER_ROW = 3 * Integer.BYTES;

  /**
   * For an outer join, its vectors have a further row of NULLs, which is also last in {@link
   * #rowsByKey}.
   */
  final Batch rows;

  final KeyIds keys;

  /** The rows of the key {@code id} are from {@code offsets[id]} to {@code offsets[id + 1]}. */
  final int[] rowsByKey;

  final int[] offsets;

  /** For an ASOF join, the order in which a probe value's matches come first, the nearest last. */
  private final List<SortKey> asOfOrder;

  private final boolean asOfAcceptsEqual;
  private final List<Vector> asOfValues;

  JoinTable(PlanNode.Join node, JoinSide build, ExecutionContext context) {
    String asOfOperator = node.type().isAsOf() ? node.keys().getLast().operator() : "";
    asOfOrder =
        asOfOperator.isEmpty()
            ? List.of()
            : List.of(new SortKey(build.keys().getLast(), asOfOperator.startsWith("<"), false));
    asOfAcceptsEqual = asOfOperator.endsWith("=");
    Projection keyProjection = new Projection(build.keys(), context);
    Batch input = build.input().readAllRows(context);
    context.reserveBytes((long) INDEX_BYTES_PER_ROW * input.rowCount());
    int[] keyIds = new int[input.rowCount()];
    if (input.rowCount() == 0) {
      keys = new KeyTable(context);
      asOfValues = List.of();
    } else {
      Batch allKeys = keyProjection.evaluate(input);
      allKeys.vectors().forEach(Vector::decodeValues);
      keys = numberKeys(selectEqualityKeys(allKeys), keyIds, context);
      asOfValues = asOfOrder.isEmpty() ? List.of() : List.of(allKeys.vectors().getLast());
    }
    rows =
        toDictionaries(
            input,
            build.isLeft() ? node.type().keepsUnmatchedRight() : node.type().keepsUnmatchedLeft());
    offsets = new int[keys.getSize() + 1];
    for (int row = 0; row < rows.rowCount(); row++) {
      offsets[keyIds[row]]++;
    }
    for (int id = 0; id < keys.getSize(); id++) {
      offsets[id + 1] += offsets[id];
    }
    int[] grouped = new int[rows.rowCount() + 1];
    grouped[rows.rowCount()] = rows.rowCount();

    for (int row = rows.rowCount() - 1; row >= 0; row--) {
      grouped[--offsets[keyIds[row]]] = row;
    }
    rowsByKey =
        asOfOrder.isEmpty()
            ? grouped
            : new RowSorter(rows.rowCount())
                .addIds(keyIds)
                .addKeys(asOfOrder, asOfValues)
                .sortRows();
  }

  /** Writes the id of each row's key to {@code ids}. */
  private static KeyIds numberKeys(Batch rowKeys, int[] ids, ExecutionContext context) {
    KeyIds integers = IntegerKeyIds.tryCreate(rowKeys, ids, context);
    if (integers != null) {
      return integers;
    }
    KeyTable table = new KeyTable(context);
    if (ids.length >= context.getRowsPerWorker()
        && table.tryInsertDistinctKeys(
            rowKeys,
            (taskCount, task) -> WorkerGroup.runAll(context, taskCount, ids.length, task))) {
      Arrays.setAll(ids, row -> row);
      return table;
    }
    for (int start = 0; start < ids.length; start += Batch.TARGET_ROW_COUNT) {
      int count = Math.min(Batch.TARGET_ROW_COUNT, ids.length - start);
      Batch batch = count == ids.length ? rowKeys : Batches.copyRange(rowKeys, start, count);
      System.arraycopy(table.insertKeys(batch), 0, ids, start, count);
      context.checkActive();
    }
    return table;
  }

  /**
   * Returns vectors that are not encoded. Those of {@code input} may be shared, and so stay
   * unchanged.
   */
  private static Batch toDictionaries(Batch input, boolean appendsNulls) {
    List<Vector> vectors = new ArrayList<>(input.vectors());
    vectors.replaceAll(
        source -> {
          if (!appendsNulls && source.getDictionary() == null) {
            return source;
          }
          Vector copy = new Vector(source.getLayout());
          copy.ensureCapacity(input.rowCount() + 1);
          copy.appendRange(source, 0, input.rowCount());
          if (appendsNulls) {
            copy.appendValue(null);
          }
          return copy;
        });
    return new Batch(vectors, input.rowCount());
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
              asOfValues.getFirst(),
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
