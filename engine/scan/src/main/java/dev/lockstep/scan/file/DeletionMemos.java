package dev.lockstep.scan.file;

import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.column.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recent deletion vectors of one segment. Published versions form one history, and maintenance
 * changes no row. So an entry and a committed content version determine which rows are deleted, and
 * those stay deleted in every later version. Thread-safe; a race only loses a memo.
 */
public final class DeletionMemos {
  /** Statements run at several recent versions at once, and beside readers of old ones. */
  private static final int MAX_MEMO_COUNT = 4;

  private static final int BYTES_PER_MEMO = 80;

  /**
   * The rows that are deleted at {@code contentVersion}.
   *
   * @param packSequence that of the manifest from which they were computed. Committed index nodes
   *     in older packs hold no later change.
   */
  public record Memo(long entryId, long contentVersion, long packSequence, RowSet deletedRows) {}

  /** {@code key} is the id of a conditional entry, or the location of a stored vector. */
  private record IgnoredRows(Object key, RowSet rows) {}

  private final CacheBudget budget;
  private final CacheSlot<List<Memo>> slot;
  private final int segmentRowCount;

  // Created on first use, because few segments need it.
  private volatile @Nullable CacheSlot<IgnoredRows> ignoredRowsSlot;

  DeletionMemos(CacheBudget budget, int segmentRowCount) {
    this.budget = budget;
    this.slot = new CacheSlot<>(budget);
    this.segmentRowCount = segmentRowCount;
  }

  /** Returns the memo of the entry with the greatest content version up to {@code maxVersion}. */
  public @Nullable Memo findMemo(long entryId, long maxVersion) {
    return findNewest(slot.get(), entryId, maxVersion);
  }

  private static @Nullable Memo findNewest(
      @Nullable List<Memo> memos, long entryId, long maxVersion) {
    Memo newest = null;
    for (int i = 0; memos != null && i < memos.size(); i++) {
      Memo memo = memos.get(i);
      if (memo.entryId == entryId
          && memo.contentVersion <= maxVersion
          && (newest == null || memo.contentVersion > newest.contentVersion)) {
        newest = memo;
      }
    }
    return newest;
  }

  /** Adds {@code memo} in place of the first one added, but keeps the entry's newest. */
  public void addMemo(Memo memo) {
    List<Memo> memos = new ArrayList<>(MAX_MEMO_COUNT + 1);
    memos.addAll(Objects.requireNonNullElse(slot.peek(), List.of()));
    memos.add(memo);
    if (memos.size() > MAX_MEMO_COUNT) {
      memos.remove(
          memos.getFirst().equals(findNewest(memos, memo.entryId, Long.MAX_VALUE)) ? 1 : 0);
    }
    long maskBytes = 0;
    for (Memo kept : memos) {
      maskBytes = kept.deletedRows.getRowCount() > 0 ? segmentRowCount / Byte.SIZE : maskBytes;
    }
    // A constant size spares each commit the budget's lock.
    slot.set(memos, MAX_MEMO_COUNT * (BYTES_PER_MEMO + maskBytes));
  }

  /** Returns the cached rows that a conditional entry rejects or a stored vector deletes. */
  public @Nullable RowSet findIgnoredRows(Object key) {
    CacheSlot<IgnoredRows> current = ignoredRowsSlot;
    IgnoredRows ignored = current == null ? null : current.get();
    return ignored != null && ignored.key.equals(key) ? ignored.rows : null;
  }

  public synchronized void setIgnoredRows(Object key, RowSet rows) {
    CacheSlot<IgnoredRows> current = ignoredRowsSlot;
    current = current == null ? new CacheSlot<>(budget) : current;
    current.set(
        new IgnoredRows(key, rows),
        BYTES_PER_MEMO + (rows.getRowCount() == 0 ? 0 : segmentRowCount / Byte.SIZE));
    ignoredRowsSlot = current;
  }

  void clear() {
    slot.clear();
    CacheSlot<IgnoredRows> current = ignoredRowsSlot;
    if (current != null) {
      current.clear();
    }
  }
}
