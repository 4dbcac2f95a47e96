package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sum or average of doubles. */
final class DoubleSumAccumulator implements Accumulator {
  private final boolean isAverage;
  private long[] counts = {};
  private double[] sums = {};

  DoubleSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void ensureGroups(int groupCount) {
    counts = Capacity.ensureLength(counts, groupCount);
    sums = Capacity.ensureLength(sums, groupCount);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector input = inputs.getFirst();
    double[] values = input.getDoubles();
    boolean[] nulls = input.mayHaveNulls() ? input.getNulls() : null;
    if (GroupRuns.hasLongRuns(groups, start, end)) {
      for (int row = start; row < end; ) {
        int runEnd = GroupRuns.findRunEnd(groups, row, end);
        addRun(groups[row], values, nulls, row, runEnd);
        row = runEnd;
      }
      return;
    }
    double[] groupSums = sums;
    long[] groupCounts = counts;
    for (int i = start; i < end; i++) {
      if (nulls == null || !nulls[i]) {
        groupSums[groups[i]] += values[i];
        groupCounts[groups[i]]++;
      }
    }
  }

  private void addRun(int group, double[] values, boolean @Nullable [] nulls, int start, int end) {
    double sum = sums[group];
    int count = 0;
    for (int i = start; i < end; i++) {
      if (nulls == null || !nulls[i]) {
        sum += values[i];
        count++;
      }
    }
    sums[group] = sum;
    counts[group] += count;
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    DoubleSumAccumulator source = (DoubleSumAccumulator) other;
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      sums[targets[index]] += source.sums[group];
      counts[targets[index]] += source.counts[group];
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    return counts[group] == 0 ? null : (Object) (sums[group] / (isAverage ? counts[group] : 1));
  }
}
