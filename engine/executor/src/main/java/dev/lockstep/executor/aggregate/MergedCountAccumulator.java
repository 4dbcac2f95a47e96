package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.scan.vector.Vector;
import java.util.List;

/** The sum of counts, which is 0 and not NULL for no rows. */
final class MergedCountAccumulator implements Accumulator {
  private long[] counts = {};

  @Override
  public void ensureGroups(int groupCount) {
    counts = Capacity.ensureLength(counts, groupCount);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    addCounts(inputs.getFirst().getLongs(), groups, start, end);
  }

  @Override
  public void addGroups(Accumulator other, int[] targets, int groupCount) {
    addCounts(((MergedCountAccumulator) other).counts, targets, 0, groupCount);
  }

  private void addCounts(long[] values, int[] groups, int start, int end) {
    for (int i = start; i < end; i++) {
      counts[groups[i]] += values[i];
    }
  }

  @Override
  public Long getResult(int group) {
    return counts[group];
  }
}
