package dev.lockstep.executor.operator.order;

import dev.lockstep.executor.operator.BlockingOperator;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.RowChunks;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;

/** Sorts all rows in memory. Many rows are first divided into ranges, by a sample of their keys. */
public final class SortOperator extends BlockingOperator {
  private static final int SAMPLES_PER_PARTITION = 16;

  private final Operator input;
  private final List<SortKey> sortKeys;
  private final KeyedInput keyed;

  public SortOperator(PlanNode.Sort node, PlanExecution execution) {
    super(execution.getContext());
    this.input = execution.createOperator(node.input());
    this.sortKeys = node.sortKeys();
    this.keyed =
        new KeyedInput(
            node.input(),
            input,
            execution.bindExpressions(SortKey.listExpressions(sortKeys)),
            context);
  }

  @Override
  protected List<Batch> computeChunks() {
    try (MemoryScope inputMemory = new MemoryScope(context)) {
      List<Batch> chunks = RowChunks.readChunks(keyed.operator, inputMemory);
      int partitionCount = RowChunks.countPartitions(chunks, context);
      List<Vector> lowerBounds =
          partitionCount == 1 ? List.of() : sampleBounds(chunks, partitionCount, inputMemory);
      return RowChunks.mapPartitions(
          chunks,
          partitionCount,
          chunk -> findPartitions(chunk, lowerBounds, partitionCount),
          context,
          this::sortRows);
    }
  }

  /** Returns the least key of each partition. */
  private List<Vector> sampleBounds(List<Batch> chunks, int partitionCount, MemoryAccount memory) {
    int stride =
        Math.max(1, RowChunks.countRows(chunks) / (SAMPLES_PER_PARTITION * partitionCount));
    RowBuffer sample = new RowBuffer(memory);
    int row = 0;
    for (Batch chunk : chunks) {
      for (; row < chunk.rowCount(); row += stride) {
        sample.appendRange(keyed.selectKeysFrom(chunk, 0), row, 1);
      }
      row -= chunk.rowCount();
    }
    int[] order =
        new RowSorter(sample.getRowCount()).addKeys(sortKeys, sample.getVectors()).sortRows();
    int[] bounds = new int[partitionCount];
    Arrays.setAll(bounds, partition -> order[partition * order.length / partitionCount]);
    return Batches.copyRows(sample.getRows(), bounds, partitionCount).vectors();
  }

  private int[] findPartitions(Batch chunk, List<Vector> lowerBounds, int partitionCount) {
    IntBinaryOperator order =
        RowSorter.createComparator(sortKeys, keyed.selectKeysFrom(chunk, 0), lowerBounds);
    int[] partitions = new int[chunk.rowCount()];
    for (int row = 0; row < partitions.length; row++) {
      int low = 0;
      int high = partitionCount;
      while (high - low > 1) {
        int middle = (low + high) >>> 1;
        if (order.applyAsInt(row, middle) < 0) {
          high = middle;
        } else {
          low = middle;
        }
      }
      partitions[row] = low;
    }
    return partitions;
  }

  private Batch sortRows(Batch rows, MemoryAccount memory) {
    if (rows.rowCount() == 1) {
      return keyed.removeAddedColumns(rows);
    }
    Batch keys = keyed.selectKeys(rows, 0, sortKeys.size());
    memory.reserveBytes(
        Batches.estimateBytes(keys) + (long) Long.BYTES * rows.rowCount() * rows.vectors().size());
    return Batches.copyRows(
        keyed.removeAddedColumns(rows),
        new RowSorter(rows.rowCount()).addKeys(sortKeys, keys.vectors()).sortRows(),
        rows.rowCount());
  }

  @Override
  protected boolean isOrdered() {
    return true;
  }

  @Override
  public long estimateRowCount() {
    return input.estimateRowCount();
  }
}
