package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Selects or reorders the rows of another accumulator. */
abstract class ForwardingAccumulator implements Accumulator {
  final Accumulator delegate;
  private final List<Vector> forwardedInputs = new ArrayList<>();
  private int[] forwardedGroups = {};
  private int[] rowBuffer = {};

  ForwardingAccumulator(Accumulator delegate) {
    this.delegate = delegate;
  }

  @Override
  public void ensureGroups(int groupCount) {
    delegate.ensureGroups(groupCount);
  }

  /** Returns a reusable array for {@code rowCount} row indexes. */
  final int[] getRowBuffer(int rowCount) {
    rowBuffer = Capacity.ensureLength(rowBuffer, rowCount);
    return rowBuffer;
  }

  /** Adds the first {@code count} of {@code rows} to the delegate. */
  final void forwardRows(List<Vector> inputs, int[] groups, int[] rows, int count) {
    if (count > 0) {
      forwardedGroups = Capacity.ensureLength(forwardedGroups, count);
      for (int i = 0; i < count; i++) {
        forwardedGroups[i] = groups[rows[i]];
      }
      delegate.addRows(
          Batches.copyRows(inputs, rows, count, forwardedInputs).vectors(),
          forwardedGroups,
          0,
          count);
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    return delegate.getResult(group);
  }

  /** Implements {@link #addGroups} for another accumulator that has kept its {@code inputs}. */
  final void addRowsOfGroups(
      Batch inputs, IntUnaryOperator rowGroups, int[] sources, int[] targets, int groupCount) {
    int[] targetsBySource = new int[sources[groupCount - 1] + 1];
    Arrays.fill(targetsBySource, -1);
    for (int index = 0; index < groupCount; index++) {
      targetsBySource[sources[index]] = targets[index];
    }
    int[] rows = {};
    int[] groups = {};
    int count = 0;
    for (int row = 0; row < inputs.rowCount(); row++) {
      int source = rowGroups.applyAsInt(row);
      if (source < targetsBySource.length && targetsBySource[source] >= 0) {
        rows = Capacity.ensureLength(rows, count + 1);
        groups = Capacity.ensureLength(groups, count + 1);
        rows[count] = row;
        groups[count++] = targetsBySource[source];
      }
    }
    if (count > 0) {
      addRows(Batches.copyRows(inputs, rows, count).vectors(), groups, 0, count);
    }
  }
}
