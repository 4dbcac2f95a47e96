package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.scan.vector.Vector;
import java.util.List;

/** Counts rows, or the values of one argument that are not NULL. */
final class CountAccumulator implements Accumulator {
  private long[] counts = {};

  @Override
  public void ensureGroups(int groupCount) {
    counts = Capacity.ensureLength(counts, groupCount);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    long[] groupCounts = counts;
    if (!inputs.isEmpty() && inputs.getFirst().mayHaveNulls()) {
      boolean[] nulls = inputs.getFirst().getNulls();
      for (int i = start; i < end; i++) {
        groupCounts[groups[i]] += nulls[i] ? 0 : 1;
      }
    } else if (counts.length == 1) {
      counts[0] += end - start;
    } else if (GroupRuns.hasLongRuns(groups, start, end)) {
      for (int row = start; row < end; ) {
        int runEnd = GroupRuns.findRunEnd(groups, row, end);
        groupCounts[groups[row]] += runEnd - row;
        row = runEnd;
      }
    } else {
      for (int i = start; i < end; i++) {
        groupCounts[groups[i]]++;
      }
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      counts[targets[index]] += ((CountAccumulator) other).counts[group];
    }
  }

  @Override
  public Long getResult(int group) {
    return counts[group];
  }
}
