package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.executor.rows.RowSorter;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ORDER BY in a call: holds all rows until the first result is read. Windows do not use it. */
final class SortingAccumulator extends ForwardingAccumulator {
  private final AggregateCall call;
  private final RowBuffer rows;
  private int[] rowGroups = {};
  private boolean isForwarded;

  SortingAccumulator(AggregateCall call, Accumulator delegate, MemoryAccount memory) {
    super(delegate);
    this.call = call;
    this.rows = new RowBuffer(memory);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    rowGroups = Capacity.ensureLength(rowGroups, rows.getRowCount() + end - start);
    System.arraycopy(groups, start, rowGroups, rows.getRowCount(), end - start);
    rows.appendRange(inputs, start, end - start);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    SortingAccumulator source = (SortingAccumulator) other;
    addRowsOfGroups(
        source.rows.getRows(), row -> source.rowGroups[row], sources, targets, groupCount);
  }

  @Override
  public @Nullable Object getResult(int group) {
    if (!isForwarded && rows.getRowCount() > 0) {
      isForwarded = true;
      List<Vector> inputs = rows.getVectors();
      int argumentCount = call.arguments().size();
      int[] order =
          new RowSorter(rows.getRowCount())
              .addKeys(call.sortKeys(), inputs.subList(argumentCount, inputs.size()))
              .sortRows();
      forwardRows(inputs.subList(0, argumentCount), rowGroups, order, order.length);
    }
    return super.getResult(group);
  }
}
