package dev.lockstep.maintenance;

import dev.lockstep.format.schema.TableName;

/** Another maintenance node, which can run the merges that a table's compactor has planned. */
public interface MergeHelper {
  /** The steps that can be delegated. */
  enum Kind {
    SEAL,
    TIER
  }

  /**
   * Names a due run or group of files.
   *
   * @param version one at which the group is due
   * @param entryId the id of its first file
   */
  record Task(Kind kind, TableName table, long version, long entryId) {}

  /**
   * Runs {@code task}, and returns whether it committed. Returns false at once if the node has no
   * idle thread. After a false result the merge may still commit, which costs only work.
   */
  boolean runMerge(Task task);
}
