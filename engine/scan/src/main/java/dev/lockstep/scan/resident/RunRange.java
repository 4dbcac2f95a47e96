package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import org.jspecify.annotations.Nullable;

/**
 * The runs that a scan has to test.
 *
 * @param partitions null for all
 * @param commits if not null, only their rows are read, and also below the floor
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record RunRange(
    int version,
    Filter filter,
    int @Nullable [] partitions,
    TimeRange times,
    @Nullable CommitSet commits) {
  static RunRange of(RowLayout layout, int version, Filter filter) {
    return new RunRange(version, filter, null, TimeRange.ALL, null).withFilter(layout, filter);
  }

  RunRange withFilter(RowLayout layout, Filter newFilter) {
    TimeRange newTimes = TimeRange.of(newFilter, layout.getColumnId(layout.getTimeColumn()));
    return new RunRange(version, newFilter, layout.findPartitions(newFilter), newTimes, commits);
  }

  RunRange withVersion(int newVersion) {
    return new RunRange(newVersion, filter, partitions, times, commits);
  }

  RunRange withCommits(CommitSet newCommits) {
    return new RunRange(version, filter, partitions, times, newCommits);
  }
}
