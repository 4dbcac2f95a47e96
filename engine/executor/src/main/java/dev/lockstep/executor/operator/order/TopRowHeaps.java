package dev.lockstep.executor.operator.order;

import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first rows of each partition in a heap whose root is the last of them. It serves one
 * thread.
 */
final class TopRowHeaps {
  private static final int[] EMPTY_HEAP = {};

  /** Has the partition keys, and then the sort keys. */
  private final KeyedInput input;

  private final int partitionKeyCount;
  private final List<SortKey> sortKeys;
  private final int maxCount;
  private final KeyTable partitions;

  /** The candidates, in the order of their arrival. The heaps hold their indexes. */
  private final RowBuffer rows;

  private Vector positions = new Vector(Layout.LONGS);
  private final List<int[]> heaps = new ArrayList<>();
  private int[] heapSizes = {};
  private IntBinaryOperator keyOrder = (_, _) -> 0;
  private int keptCount;
  private int[] candidates = {};

  /**
   * By partition, one more than the index in {@link #candidates} of its best row in the batch, or
   * 0.
   */
  private int[] candidateSlots = {};

  TopRowHeaps(
      KeyedInput input,
      int partitionKeyCount,
      List<SortKey> sortKeys,
      int maxCount,
      MemoryAccount memory) {
    this.input = input;
    this.partitionKeyCount = partitionKeyCount;
    this.sortKeys = sortKeys;
    this.maxCount = maxCount;
    this.partitions = new KeyTable(memory);
    this.rows = new RowBuffer(memory);
  }

  /** Adds a batch of the input, which has the given {@link Operator#getPosition}. */
  void addBatch(Batch batch, long position) {
    int[] ids = partitions.insertKeys(input.selectKeys(batch, 0, partitionKeyCount));
    heapSizes = Capacity.ensureLength(heapSizes, partitions.getSize());
    while (heaps.size() < partitions.getSize()) {
      heaps.add(EMPTY_HEAP);
    }
    int count = selectCandidates(selectSortKeys(batch), ids, batch.rowCount());
    if (count == 0) {
      return;
    }
    int firstRow = rows.getRowCount();
    rows.appendSelected(batch.vectors(), candidates, count);
    positions.resize(firstRow + count);
    Arrays.fill(positions.getLongs(), firstRow, firstRow + count, position);
    List<Vector> keys = selectSortKeys(rows.getRows());
    keyOrder = RowSorter.createComparator(sortKeys, keys, keys);
    // In input that is sorted the opposite way, each row would evict the previous one.
    boolean isReversed = count > 1 && compareRows(firstRow, firstRow + count - 1) > 0;
    for (int i = 0; i < count; i++) {
      int index = isReversed ? count - 1 - i : i;
      offerRow(ids[candidates[index]], firstRow + index);
    }
    if (rows.getRowCount() > 2L * keptCount + Batch.TARGET_ROW_COUNT) {
      removeEvictedRows();
    }
  }

  private List<Vector> selectSortKeys(Batch batch) {
    return input.selectKeysFrom(batch, partitionKeyCount);
  }

  /**
   * Writes the rows that may enter their heaps to {@link #candidates}, and returns their number.
   */
  private int selectCandidates(List<Vector> keys, int[] ids, int rowCount) {
    candidates = Capacity.ensureLength(candidates, rowCount);
    boolean preselects = maxCount == 1;
    int testedCount = preselects ? selectBestRows(keys, ids, rowCount) : rowCount;
    IntBinaryOperator order =
        RowSorter.createComparator(sortKeys, keys, selectSortKeys(rows.getRows()));
    int count = 0;
    for (int i = 0; i < testedCount; i++) {
      int row = preselects ? candidates[i] : i;
      if (heapSizes[ids[row]] < maxCount || order.applyAsInt(row, heaps.get(ids[row])[0]) < 0) {
        candidates[count++] = row;
      }
    }
    return count;
  }

  /** Writes the best row of each partition to {@link #candidates}, and returns their number. */
  private int selectBestRows(List<Vector> keys, int[] ids, int rowCount) {
    candidateSlots = Capacity.ensureLength(candidateSlots, partitions.getSize());
    int[] slots = candidateSlots;
    int[] bestRows = candidates;
    IntBinaryOperator order = RowSorter.createComparator(sortKeys, keys, keys);
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[ids[row]];
      if (slot == 0) {
        bestRows[count++] = row;
        slots[ids[row]] = count;
      } else if (order.applyAsInt(row, bestRows[slot - 1]) < 0) {
        bestRows[slot - 1] = row;
      }
    }
    for (int i = 0; i < count; i++) {
      slots[ids[bestRows[i]]] = 0;
    }
    return count;
  }

  /** Of two rows that tie, the earlier comes first, so pages of one version do not overlap. */
  private int compareRows(int left, int right) {
    int order = keyOrder.applyAsInt(left, right);
    return order != 0 ? order : Integer.compare(left, right);
  }

  private void offerRow(int partition, int row) {
    int[] heap = heaps.get(partition);
    if (heapSizes[partition] < maxCount) {
      int index = heapSizes[partition]++;
      keptCount++;
      heap = Capacity.ensureLength(heap, index + 1);
      heaps.set(partition, heap);
      for (; index > 0 && compareRows(heap[(index - 1) / 2], row) < 0; index = (index - 1) / 2) {
        heap[index] = heap[(index - 1) / 2];
      }
      heap[index] = row;
    } else if (compareRows(row, heap[0]) < 0) {
      int index = 0;
      for (int child = 1; child < maxCount; child = 2 * index + 1) {
        if (child + 1 < maxCount && compareRows(heap[child + 1], heap[child]) > 0) {
          child++;
        }
        if (compareRows(heap[child], row) < 0) {
          break;
        }
        heap[index] = heap[child];
        index = child;
      }
      heap[index] = row;
    }
  }

  private void removeEvictedRows() {
    BitSet keptRows = new BitSet();
    for (int partition = 0; partition < heaps.size(); partition++) {
      for (int i = 0; i < heapSizes[partition]; i++) {
        keptRows.set(heaps.get(partition)[i]);
      }
    }
    int[] oldIndexes = keptRows.stream().toArray();
    int[] newIndexes = new int[rows.getRowCount()];
    for (int i = 0; i < oldIndexes.length; i++) {
      newIndexes[oldIndexes[i]] = i;
    }
    for (int partition = 0; partition < heaps.size(); partition++) {
      int[] heap = heaps.get(partition);
      for (int i = 0; i < heapSizes[partition]; i++) {
        heap[i] = newIndexes[heap[i]];
      }
    }
    rows.retainRows(oldIndexes);
    positions =
        Batches.copyRows(
                new Batch(List.of(positions), positions.getSize()), oldIndexes, oldIndexes.length)
            .getVector(0);
  }

  /**
   * Returns the first sort key of the last row of the only partition, or null unless its heap is
   * full.
   */
  @Nullable Object findThreshold() {
    return keptCount < maxCount
        ? null
        : selectSortKeys(rows.getRows()).getFirst().getValue(heaps.getFirst()[0]);
  }

  /** Returns the kept rows, in the order of their arrival. */
  Batch getRows() {
    if (rows.getRowCount() > keptCount) {
      removeEvictedRows();
    }
    return rows.getRows();
  }

  /** Like {@link #getRows}, with the position of each row's batch as a further column. */
  Batch getRowsWithPositions() {
    List<Vector> vectors = new ArrayList<>(getRows().vectors());
    vectors.add(positions);
    return new Batch(vectors, keptCount);
  }
}
