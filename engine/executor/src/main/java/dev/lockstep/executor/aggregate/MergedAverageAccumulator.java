package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The average of values, from their sums and counts. It rounds as {@code rounding} would for the
 * values.
 */
record MergedAverageAccumulator(
    Accumulator sums, MergedCountAccumulator counts, ValueType sumType, ExactAverage rounding)
    implements Accumulator {
  @Override
  public void ensureGroups(int groupCount) {
    sums.ensureGroups(groupCount);
    counts.ensureGroups(groupCount);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    sums.addRows(inputs, groups, start, end);
    counts.addRows(inputs.subList(1, 2), groups, start, end);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    MergedAverageAccumulator source = (MergedAverageAccumulator) other;
    sums.addGroups(source.sums, sources, targets, groupCount);
    counts.addGroups(source.counts, sources, targets, groupCount);
  }

  @Override
  public @Nullable Object getResult(int group) {
    Object sum = sums.getResult(group);
    if (sum == null) {
      return null;
    }
    long count = counts.getResult(group);
    return sum instanceof Double value ? value / count : rounding.divide(sum, sumType, count);
  }
}
