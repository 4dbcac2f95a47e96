package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Selections;
import dev.lockstep.scan.vector.Vector;
import java.util.List;

/** FILTER: passes on the rows whose last input is true, without that input. */
final class FilteringAccumulator extends ForwardingAccumulator {
  FilteringAccumulator(Accumulator delegate) {
    super(delegate);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    int[] rows = getRowBuffer(end - start);
    int count = Selections.selectTrueRows(inputs.getLast(), start, end, rows);
    forwardRows(inputs.subList(0, inputs.size() - 1), groups, rows, count);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    delegate.addGroups(((FilteringAccumulator) other).delegate, sources, targets, groupCount);
  }
}
