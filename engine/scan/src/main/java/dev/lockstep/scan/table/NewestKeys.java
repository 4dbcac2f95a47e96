package dev.lockstep.scan.table;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.lockstep.scan.column.HashedKeys;
import dev.lockstep.scan.column.MergedKeyIndex;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.table.ReadOrder.SegmentKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * Merges the keys of the segments that one scan keeps comparing with others, so that each further
 * row takes one lookup instead of one for each newer segment. Any segment of the view may be in it,
 * because only a higher sequence replaces a row. See journal/compaction-throttles.md. Thread-safe.
 */
final class NewestKeys {
  /** Merging a row costs about as much as this many lookups. */
  private static final int LOOKUPS_PER_MERGED_ROW = 2;

  private final long maxBytes;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final MergedKeyIndex index = new MergedKeyIndex();
  private final Set<SegmentKey> mergedSegments = ConcurrentHashMap.newKeySet();
  private final AtomicLongMap<SegmentKey> lookupCounts = AtomicLongMap.create();
  private volatile long byteCount;
  private volatile boolean isFull;

  NewestKeys(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Returns whether {@link #addReplacedRows} covers {@code change}. If not, the caller compares it
   * by itself, with {@code lookupCount} lookups.
   */
  boolean tryMergeSegment(
      SegmentSplit change, RowSet rejectedRows, long lookupCount, Supplier<HashedKeys> keyLoader) {
    SegmentKey key = SegmentKey.of(change);
    if (mergedSegments.contains(key)) {
      return true;
    }
    if (isFull
        || lookupCounts.addAndGet(key, lookupCount)
            < LOOKUPS_PER_MERGED_ROW * change.getRowCount()) {
      return false;
    }
    HashedKeys keys = keyLoader.get();
    lock.writeLock().lock();
    try {
      if (!mergedSegments.contains(key)) {
        long newByteCount = index.computeByteCountWith(keys);
        if (newByteCount > maxBytes) {
          isFull = true;
          return false;
        }
        index.addKeys(keys, rejectedRows, change.entry().getEntry().sequence());
        byteCount = newByteCount;
        mergedSegments.add(key);
      }
      return true;
    } finally {
      lock.writeLock().unlock();
    }
  }

  void addReplacedRows(HashedKeys target, long sequence, RowSet.Builder replaced) {
    lock.readLock().lock();
    try {
      index.addReplacedRows(target, sequence, replaced);
    } finally {
      lock.readLock().unlock();
    }
  }

  long getByteCount() {
    return byteCount;
  }
}
