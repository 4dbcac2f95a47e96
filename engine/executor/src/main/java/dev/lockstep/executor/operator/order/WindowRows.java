package dev.lockstep.executor.operator.order;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.expression.Evaluator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.executor.plan.WindowCall;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The sorted rows of a window, with the extents of their partitions, peer groups and frames. */
final class WindowRows {
  /** A division of the rows into consecutive runs. Ends are exclusive. */
  static final class Runs {
    private final int[] runIndexes;
    private final int[] starts;

    /** {@code startsRun} is called for each row but the first. */
    Runs(int rowCount, IntPredicate startsRun) {
      runIndexes = new int[rowCount];
      starts = new int[rowCount + 1];
      int runIndex = 0;
      for (int row = 1; row < rowCount; row++) {
        if (startsRun.test(row)) {
          starts[++runIndex] = row;
        }
        runIndexes[row] = runIndex;
      }
      starts[runIndex + 1] = rowCount;
    }

    int getIndex(int row) {
      return runIndexes[row];
    }

    int getStart(int row) {
      return starts[runIndexes[row]];
    }

    int getEnd(int row) {
      return starts[runIndexes[row] + 1];
    }

    int getLength(int row) {
      return getEnd(row) - getStart(row);
    }
  }

  final Batch rows;
  final Runs partitions;
  private final List<SortKey> sortKeys;
  private final List<Vector> keys;
  private @Nullable Runs peers;

  WindowRows(Batch rows, List<SortKey> sortKeys, List<Vector> keys, IntPredicate startsPartition) {
    this.rows = rows;
    this.sortKeys = sortKeys;
    this.keys = keys;
    this.partitions = new Runs(rows.rowCount(), startsPartition);
  }

  Runs getPeers() {
    if (peers == null) {
      IntBinaryOperator order = RowSorter.createComparator(sortKeys, keys, keys);
      peers =
          new Runs(
              rows.rowCount(),
              row -> partitions.getStart(row) == row || order.applyAsInt(row - 1, row) != 0);
    }
    return peers;
  }

  /** Returns a function from a row to the first row of its frame, or to the row after its last. */
  IntUnaryOperator createBoundFinder(
      WindowCall.Bound bound, boolean isEnd, PlanExecution execution) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> partitions::getStart;
      case UNBOUNDED_FOLLOWING -> partitions::getEnd;
      case CURRENT_ROW_RANGE -> isEnd ? getPeers()::getEnd : getPeers()::getStart;
      case CURRENT_ROW_ROWS, EXPR_PRECEDING_ROWS, EXPR_FOLLOWING_ROWS -> {
        long distance = Math.toIntExact(execution.evaluateRowCount(bound.value()));
        long offset =
            (bound.kind() == WindowCall.BoundKind.EXPR_PRECEDING_ROWS ? -distance : distance)
                + (isEnd ? 1 : 0);
        yield row -> Math.clamp(row + offset, partitions.getStart(row), partitions.getEnd(row));
      }
      case EXPR_PRECEDING_RANGE, EXPR_FOLLOWING_RANGE -> {
        checkSupported(
            bound.value().type().equals(sortKeys.getFirst().expression().type()),
            "RANGE offset of another type");
        Vector limits =
            Evaluator.create(execution.bindExpression(bound.value()), execution.getContext())
                .evaluate(rows);
        int direction = bound.kind() == WindowCall.BoundKind.EXPR_PRECEDING_RANGE ? -1 : 1;
        yield row -> findRangeBound(row, limits, direction, isEnd);
      }
    };
  }

  private int findRangeBound(int row, Vector limits, int direction, boolean isEnd) {
    SortKey order = sortKeys.getFirst();
    Vector key = keys.getFirst();
    checkSupported(
        limits.isNull(row) == key.isNull(row)
            && RowSorter.compareValues(order, limits, row, key, row) * direction >= 0,
        "RANGE offset that is negative or NULL");
    int low = partitions.getStart(row);
    int high = partitions.getEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (RowSorter.compareValues(order, key, middle, limits, row) < (isEnd ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
