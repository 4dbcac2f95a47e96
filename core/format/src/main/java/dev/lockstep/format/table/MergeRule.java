package dev.lockstep.format.table;

import dev.lockstep.format.schema.TableSchema;

/**
 * Decides which entries can remove rows of which others. Scans, compaction and exports add only
 * their own tests of bounds and values.
 */
public final class MergeRule {
  private MergeRule() {}

  /**
   * Returns whether a change at {@code changeSequence} applies to rows at {@code rowSequence}. The
   * outputs of one compaction share a sequence, and do not affect each other.
   */
  public static boolean supersedes(long changeSequence, long rowSequence) {
    return changeSequence > rowSequence;
  }

  /**
   * Returns whether each row of {@code entry} takes effect only if its key has no live row with a
   * greater {@code LATEST BY} value just before it. A rejected row is not live and replaces
   * nothing. See journal/latest-by.md.
   */
  public static boolean isConditional(TableSchema schema, FileEntry entry) {
    return schema.hasLatestBy()
        && !entry.isCompacted()
        && entry
            .content()
            .findRows()
            .filter(file -> file.resolution() != Resolution.WITHIN_TABLE)
            .isPresent();
  }

  /**
   * Returns false only if {@code change} removes no row that was live at {@code rowSequence}. A row
   * that compaction has kept was live ever since it was written, so no other live row had its key.
   */
  public static boolean canRemoveRows(TableSchema schema, FileEntry change, long rowSequence) {
    return supersedes(change.writeSequence(), rowSequence)
        && (change.isDelete() || schema.hasPrimaryKey());
  }
}
