package dev.lockstep.scan.resident;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the lookup keys with one hash, in the order in which their rows arrived. It holds a
 * reference to each. One thread at a time changes it, and needs no lock to read it.
 */
final class Partition {
  /** Runs of the lower tiers are merged with their neighbors. */
  static final int FINAL_TIER = 2;

  /** The tier of a run all of whose rows have ended. It is freed whole, and so never merged. */
  static final int ENDED_TIER = 3;

  private static final int[] TIER_ROW_LIMITS = {24, 192};
  private static final int MAX_MERGED_RUN_BYTES = 64 << 10;
  private static final int MIN_SWEEP_RUN_COUNT = 8;
  private static final int STRIDE = 4;

  /** An address has at most 48 bits, and the run's tier is above them. */
  private static final int TIER_SHIFT = 56;

  /** Null without a primary key. Partitions share one if a key can move between them. */
  final @Nullable PrimaryKeyIndex keyIndex;

  /** The partition's index among those that the current buffer has rows for, or any number. */
  int groupIndex;

  /** Whether a row may have an end version. */
  boolean hasEndedRows;

  /**
   * For each run: its address and tier, its greatest and its least time, and its greatest begin
   * version with its end version if that is known here. Most runs are skipped by these, without a
   * cache miss.
   */
  private long[] directory = new long[2 * STRIDE];

  private int runCount;
  private int sweepRunCount = MIN_SWEEP_RUN_COUNT;

  Partition(@Nullable PrimaryKeyIndex keyIndex) {
    this.keyIndex = keyIndex;
  }

  int getRunCount() {
    return runCount;
  }

  long getRun(int index) {
    return directory[STRIDE * index] & ((1L << TIER_SHIFT) - 1);
  }

  int getTier(int index) {
    return (int) (directory[STRIDE * index] >>> TIER_SHIFT);
  }

  /** Returns {@link Long#MIN_VALUE} if the run has no time. */
  long getMaxTime(int index) {
    return directory[STRIDE * index + 1];
  }

  /** Returns at least the end version of a run. */
  int getEndVersion(int index) {
    return (int) directory[STRIDE * index + 3];
  }

  int getMaxBeginVersion(int index) {
    return (int) (directory[STRIDE * index + 3] >>> Integer.SIZE);
  }

  private void setVersions(int index, long maxBeginVersion, int endVersion) {
    directory[STRIDE * index + 3] = maxBeginVersion << Integer.SIZE | endVersion;
  }

  /** Returns whether the runs have doubled since {@link #recordSweep}. */
  boolean isSweepDue() {
    return runCount >= sweepRunCount;
  }

  void recordSweep() {
    sweepRunCount = MIN_SWEEP_RUN_COUNT + 2 * runCount;
  }

  /** Replaces the runs from {@code start} to before {@code end}, whose references it gives up. */
  synchronized void replaceRuns(int start, int end, RunList runs, RowLayout layout) {
    int timeColumn = layout.getTimeColumn();
    int newCount = runCount - (end - start) + runs.getSize();
    if (STRIDE * newCount > directory.length) {
      directory = Arrays.copyOf(directory, STRIDE * (newCount + newCount / 2));
    }
    System.arraycopy(
        directory,
        STRIDE * end,
        directory,
        STRIDE * (start + runs.getSize()),
        STRIDE * (runCount - end));
    for (int i = 0; i < runs.getSize(); i++) {
      long run = runs.getRun(i);
      directory[STRIDE * (start + i)] = run | (long) computeTier(run) << TIER_SHIFT;
      directory[STRIDE * (start + i) + 1] =
          timeColumn == RowLayout.NONE ? Long.MIN_VALUE : Runs.getMaxCode(run, timeColumn);
      directory[STRIDE * (start + i) + 2] =
          timeColumn == RowLayout.NONE ? Long.MIN_VALUE : Runs.getMinCode(run, timeColumn);
      setVersions(
          start + i, Runs.getMaxCode(run, layout.getBeginVersionColumn()), Runs.getEndVersion(run));
    }
    runCount = newCount;
  }

  /** Notes that the last row of a run has ended. */
  synchronized void recordEnd(int index) {
    directory[STRIDE * index] = getRun(index) | (long) ENDED_TIER << TIER_SHIFT;
    setVersions(index, getMaxBeginVersion(index), Runs.getEndVersion(getRun(index)));
  }

  /** Moves the runs whose indexes {@code isRemoved} accepts to {@code target}. */
  synchronized void removeRuns(IntPredicate isRemoved, RunList target) {
    int keptCount = 0;
    for (int index = 0; index < runCount; index++) {
      if (isRemoved.test(index)) {
        target.addRun(getRun(index));
      } else {
        System.arraycopy(directory, STRIDE * index, directory, STRIDE * keptCount++, STRIDE);
      }
    }
    runCount = keptCount;
    if (directory.length > 4 * STRIDE * (runCount + MIN_SWEEP_RUN_COUNT)) {
      directory = Arrays.copyOf(directory, 2 * STRIDE * runCount);
    }
  }

  private static int computeTier(long run) {
    if (Runs.getEndVersion(run) != Runs.LIVE) {
      return ENDED_TIER;
    }
    int tier = Runs.getByteCount(run) > MAX_MERGED_RUN_BYTES ? FINAL_TIER : 0;
    while (tier < FINAL_TIER && Runs.getRowCount(run) >= TIER_ROW_LIMITS[tier]) {
      tier++;
    }
    return tier;
  }

  /**
   * Passes each run that may have a row of {@code range} to {@code visitor}, which must retain it
   * to use it later. Any thread may call it.
   */
  synchronized void visitRuns(RowLayout layout, RunRange range, LongConsumer visitor) {
    TimeRange times = range.times();
    int beginColumn = layout.getBeginVersionColumn();
    for (int index = findFirstRun(range.commits()); index < runCount; index++) {
      long run = getRun(index);
      if (getMaxTime(index) >= times.min()
          && directory[STRIDE * index + 2] <= times.max()
          && getEndVersion(index) > range.version()
          && Runs.getEndVersion(run) > range.version()
          && (getMaxBeginVersion(index) <= range.version()
              || Runs.getMinCode(run, beginColumn) <= range.version())) {
        visitor.accept(run);
      }
    }
  }

  private int findFirstRun(@Nullable CommitSet commits) {
    if (commits == null) {
      return 0;
    }
    int index = runCount;
    while (index > 0 && getMaxBeginVersion(index - 1) >= commits.firstVersion()) {
      index--;
    }
    return index;
  }
}
