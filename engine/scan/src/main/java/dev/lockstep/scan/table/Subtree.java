package dev.lockstep.scan.table;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.scan.cache.CacheSlot;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a node of a file index, which is read on first use, or a group of entries. A group
 * has no bounds to stand in for its entries, so its slot is pinned.
 */
record Subtree(NodeRef ref, EntrySummary summary, CacheSlot<IndexNode> slot) implements Split {
  @Override
  public @Nullable ColumnBounds findBounds(int columnId) {
    return summary.bounds().findColumn(columnId);
  }

  @Override
  public long getRowCount() {
    return summary.rowCount();
  }

  @Override
  public boolean hasExactRowCount() {
    return !summary.bounds().isUnknown();
  }

  /**
   * Returns false only if the subtree was written before the pack with {@code packSequence}. The
   * nodes of a transaction are numbered from its base, but follow all maintenance since that base.
   */
  boolean mayHoldChangesSince(long packSequence) {
    return ref.pack().isProvisional() || ref.pack().sequence() >= packSequence;
  }
}
