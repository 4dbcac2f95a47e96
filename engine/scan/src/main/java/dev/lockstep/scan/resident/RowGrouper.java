package dev.lockstep.scan.resident;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Groups the rows of a buffer by their partitions, with a stable counting sort. */
final class RowGrouper {
  /** In place of a partition's number, it omits the row. */
  static final int OMITTED = -1;

  private final List<Partition> partitions = new ArrayList<>();
  private int[] rowGroups = {};
  private int[] groupEnds = {};
  private int[] rows = {};

  /** Returns an array in which the caller stores the number of each row's partition. */
  int[] prepareNumbers(int rowCount) {
    if (rows.length < rowCount) {
      rowGroups = new int[2 * rowCount];
      groupEnds = new int[2 * rowCount];
      rows = new int[2 * rowCount];
    }
    return rowGroups;
  }

  void groupRows(int rowCount, IntFunction<Partition> partitionsByNumber) {
    partitions.clear();
    int lastNumber = OMITTED;
    int group = OMITTED;
    for (int row = 0; row < rowCount; row++) {
      int number = rowGroups[row];
      if (number != OMITTED) {
        group = number == lastNumber ? group : findGroup(partitionsByNumber.apply(number));
        lastNumber = number;
        rowGroups[row] = group;
        groupEnds[group]++;
      }
    }
    for (int index = 0, start = 0; index < partitions.size(); index++) {
      int count = groupEnds[index];
      groupEnds[index] = start;
      start += count;
    }
    for (int row = 0; row < rowCount; row++) {
      if (rowGroups[row] != OMITTED) {
        rows[groupEnds[rowGroups[row]]++] = row;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private int findGroup(Partition partition) {
    if (partition.groupIndex >= partitions.size()
        || partitions.get(partition.groupIndex) != partition) {
      partition.groupIndex = partitions.size();
      groupEnds[partitions.size()] = 0;
      partitions.add(partition);
    }
    return partition.groupIndex;
  }

  List<Partition> getPartitions() {
    return partitions;
  }

  /** Returns the rows of all groups, one group after the other. */
  int[] getRows() {
    return rows;
  }

  int getStart(int group) {
    return group == 0 ? 0 : groupEnds[group - 1];
  }

  int getEnd(int group) {
    return groupEnds[group];
  }
}
