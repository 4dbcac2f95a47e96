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
    long[] values = inputs.getFirst().getLongs();
    for (int i = start; i < end; i++) {
      counts[groups[i]] += values[i];
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      counts[targets[index]] += ((MergedCountAccumulator) other).counts[sources[index]];
    }
  }

  @Override
  public Long getResult(int group) {
    return counts[group];
  }
}
