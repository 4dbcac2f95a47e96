package dev.lockstep.scan.resident;

/**
 * Merges the small runs of partitions, and drops the rows that no scan can read any more. Rows keep
 * their order. Not thread-safe.
 */
final class RunCompactor {
  private static final int MERGED_RUN_COUNT = 8;

  private final RowLayout layout;
  private final NativeMemory memory;
  private final Workspace workspace;
  private final int oldestVersion;
  private final long floor;
  private final int firstWholeVersion;

  /**
   * No later scan may read a version before {@code oldestVersion}, or a time below {@code floor}
   * except in the rows from {@code firstWholeVersion} on.
   */
  RunCompactor(
      RowLayout layout,
      NativeMemory memory,
      Workspace workspace,
      int oldestVersion,
      long floor,
      int firstWholeVersion) {
    this.firstWholeVersion = firstWholeVersion;
    this.layout = layout;
    this.memory = memory;
    this.workspace = workspace;
    this.oldestVersion = oldestVersion;
    this.floor = floor;
  }

  /** Merges the last runs once enough of them are in one tier. A row is merged once per tier. */
  void mergeLastRuns(Partition partition) {
    for (int tier = 0; tier < Partition.FINAL_TIER; tier++) {
      int start = partition.getRunCount();
      int tierRunCount = 0;
      for (; start > 0 && partition.getTier(start - 1) <= tier; start--) {
        tierRunCount += partition.getTier(start - 1) == tier ? 1 : 0;
      }
      if (tierRunCount >= MERGED_RUN_COUNT) {
        rewriteRuns(partition, start, partition.getRunCount());
      }
    }
  }

  /** Frees the runs that no scan can read, and rewrites those that are mostly ended, or small. */
  void sweepPartition(Partition partition) {
    boolean mayHaveEndedRows = partition.hasEndedRows || !hasOwnIndex(partition);
    partition.hasEndedRows = false;
    for (int index = 0; mayHaveEndedRows && index < partition.getRunCount(); index++) {
      if (partition.getEndVersion(index) == Runs.LIVE
          && Runs.getLiveCount(partition.getRun(index)) == 0) {
        partition.recordEnd(index);
      }
    }
    RunList removed = workspace.oldRuns;
    removed.clearRuns();
    partition.removeRuns(
        index -> isBelowFloor(partition, index) || partition.getEndVersion(index) <= oldestVersion,
        removed);
    for (int index = 0; index < removed.getSize(); index++) {
      removeKeys(partition, removed.getRun(index));
    }
    removed.releaseRuns(memory, 0);
    if (mayHaveEndedRows) {
      rewriteSparseRuns(partition);
    }
    if (partition.keyIndex != null) {
      partition.keyIndex.shrinkIfSparse();
    }
    partition.recordSweep();
  }

  /** Rewrites each sequence of small or mostly ended runs that has many, or any of the latter. */
  private void rewriteSparseRuns(Partition partition) {
    for (int end = partition.getRunCount(); end > 0; ) {
      int start = end;
      long liveCount = 0;
      boolean hasGarbage = false;
      for (; start > 0 && liveCount < Runs.MAX_ROW_COUNT; start--) {
        int tier = partition.getTier(start - 1);
        long run = partition.getRun(start - 1);
        partition.hasEndedRows |=
            tier == Partition.ENDED_TIER || Runs.getMinEndVersion(run) != Runs.LIVE;
        if (tier != Partition.ENDED_TIER && isMostlyEnded(run)) {
          hasGarbage = true;
        } else if (tier >= Partition.FINAL_TIER) {
          break;
        }
        liveCount += Runs.getLiveCount(run);
      }
      if (hasGarbage || end - start >= 2 * MERGED_RUN_COUNT) {
        rewriteRuns(partition, start, end);
      }
      end = Math.min(start, end - 1);
    }
  }

  private boolean isBelowFloor(Partition partition, int index) {
    return partition.getMaxTime(index) < floor
        && partition.getMaxBeginVersion(index) < firstWholeVersion;
  }

  private boolean hasOwnIndex(Partition partition) {
    return partition.keyIndex == null || layout.hasLocalKeys();
  }

  private boolean isMostlyEnded(long run) {
    int rowCount = Runs.getRowCount(run);
    if (Runs.getMinEndVersion(run) > oldestVersion || 2 * Runs.getLiveCount(run) > rowCount) {
      return false;
    }
    int endedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      endedCount += Runs.getEndVersion(run, row) <= oldestVersion ? 1 : 0;
    }
    return 2 * endedCount >= rowCount;
  }

  private void rewriteRuns(Partition partition, int start, int end) {
    RowBuffer buffer = workspace.merged;
    buffer.clearRows(layout);
    workspace.oldRuns.clearRuns();
    workspace.newRuns.clearRuns();
    for (int index = start; index < end; index++) {
      long run = partition.getRun(index);
      workspace.oldRuns.addRun(run);
      copyRetainedRows(run);
      if (buffer.isFull() || index == end - 1) {
        writeRuns(partition);
        buffer.clearRows(layout);
      }
    }
    partition.replaceRuns(start, end, workspace.newRuns, layout);
    workspace.oldRuns.releaseRuns(memory, 0);
  }

  private void removeKeys(Partition partition, long run) {
    if (partition.keyIndex == null || Runs.getLiveCount(run) == 0) {
      return;
    }
    for (int row = 0; row < Runs.getRowCount(run); row++) {
      if (Runs.getEndVersion(run, row) == Runs.LIVE) {
        partition.keyIndex.removeRow(layout, run, row);
      }
    }
  }

  private void copyRetainedRows(long run) {
    int offset = workspace.merged.getRowCount();
    int rowCount = Runs.getRowCount(run);
    boolean hasEndedRows = Runs.getMinEndVersion(run) != Runs.LIVE;
    workspace.reserveMergedRows(offset + rowCount);
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int endVersion = hasEndedRows ? Runs.getEndVersion(run, row) : Runs.LIVE;
      workspace.runRows[count] = row;
      workspace.endVersions[offset + count] = endVersion;
      workspace.oldLocations[offset + count] = PrimaryKeyIndex.encodeLocation(run, row);
      count += endVersion > oldestVersion ? 1 : 0;
    }
    workspace.merged.appendRun(layout, run, workspace.runRows, count);
  }

  private void writeRuns(Partition partition) {
    RowBuffer buffer = workspace.merged;
    // Versions that no scan distinguishes become equal, and so take no space.
    int minVersion = Math.min(oldestVersion, firstWholeVersion - 1);
    long[] beginVersions = buffer.getCodes(layout.getBeginVersionColumn());
    for (int row = 0; row < buffer.getRowCount(); row++) {
      beginVersions[row] = Math.max(beginVersions[row], minVersion);
    }
    for (int start = 0; start < buffer.getRowCount(); start += Runs.MAX_ROW_COUNT) {
      int count = Math.min(Runs.MAX_ROW_COUNT, buffer.getRowCount() - start);
      long run =
          workspace.writer.writeRun(memory, layout, buffer, workspace.mergedRows, start, count);
      workspace.newRuns.addRun(run);
      Runs.initializeEndVersions(memory, run, workspace.endVersions, start);
      partition.hasEndedRows |= Runs.getMinEndVersion(run) != Runs.LIVE;
      for (int row = 0; partition.keyIndex != null && row < count; row++) {
        if (workspace.endVersions[start + row] == Runs.LIVE) {
          partition.keyIndex.moveRow(
              (int) buffer.getCodes(layout.getKeyHashColumn())[start + row],
              workspace.oldLocations[start + row],
              PrimaryKeyIndex.encodeLocation(run, row));
        }
      }
    }
  }
}
