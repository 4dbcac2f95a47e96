package dev.lockstep.scan.column;

import com.google.common.math.IntMath;
import dev.lockstep.format.table.MergeRule;
import java.util.ArrayList;
import java.util.List;

/**
 * The highest sequence of each key among several segments. {@link #addKeys} needs exclusive access.
 */
public final class MergedKeyIndex {
  // The fields of a bucket are adjacent, so that a lookup has one cache miss.
  private static final int SOURCE_NUMBER = 0;
  private static final int HASH = 1;
  private static final int ROW = 2;
  private static final int FIELD_COUNT = 3;

  private record Source(HashedKeys keys, long sequence) {}

  private final List<Source> sources = new ArrayList<>();
  private long sourceBytes;
  private int keyCount;

  /** Open addressing. A bucket has the newest row of a key, or a source number of zero. */
  private int[] buckets = new int[FIELD_COUNT];

  private int bucketCount = 1;

  public void addKeys(HashedKeys keys, RowSet ignoredRows, long sequence) {
    sources.add(new Source(keys, sequence));
    sourceBytes += keys.getByteCount();
    if (countBucketsWith(keys) > bucketCount) {
      resizeTable(countBucketsWith(keys));
    }
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < keys.hashes.length; block++) {
      long rows = RowSet.getFullMask(block, keys.hashes.length) & ~ignoredRows.getMask(block);
      long collidingRows = rows & selectUsedBuckets(keys, block);
      // Either order is right, because the keys of one segment have one sequence.
      addRows(keys, block, rows & ~collidingRows, sequence);
      addRows(keys, block, collidingRows, sequence);
    }
  }

  private void addRows(HashedKeys keys, int block, long rows, long sequence) {
    for (long mask = rows; mask != 0; mask &= mask - 1) {
      int row = block * PackedCodes.BLOCK_ROWS + Long.numberOfTrailingZeros(mask);
      int offset = findBucket(keys, row);
      if (buckets[offset + SOURCE_NUMBER] == 0) {
        keyCount++;
      } else if (!MergeRule.supersedes(sequence, getSource(offset).sequence)) {
        continue;
      }
      buckets[offset + SOURCE_NUMBER] = sources.size();
      buckets[offset + HASH] = keys.hashes[row];
      buckets[offset + ROW] = row;
    }
  }

  /** Adds the rows of {@code target} whose keys have a sequence above {@code sequence}. */
  public void addReplacedRows(HashedKeys target, long sequence, RowSet.Builder replaced) {
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < target.hashes.length; block++) {
      long mask = selectUsedBuckets(target, block) & ~replaced.getMask(block);
      for (; mask != 0; mask &= mask - 1) {
        int row = block * PackedCodes.BLOCK_ROWS + Long.numberOfTrailingZeros(mask);
        int offset = findBucket(target, row);
        if (buckets[offset + SOURCE_NUMBER] != 0
            && MergeRule.supersedes(getSource(offset).sequence, sequence)) {
          replaced.addRow(row);
        }
      }
    }
  }

  /**
   * Returns the rows of {@code block} whose first bucket is in use. No branch depends on a load, so
   * the cache misses overlap, and the lookups that follow have none.
   */
  private long selectUsedBuckets(HashedKeys keys, int block) {
    int firstRow = block * PackedCodes.BLOCK_ROWS;
    int endRow = Math.min(keys.hashes.length, firstRow + PackedCodes.BLOCK_ROWS);
    long mask = 0;
    for (int row = firstRow; row < endRow; row++) {
      int sourceNumber =
          buckets[FIELD_COUNT * (keys.hashes[row] & (bucketCount - 1)) + SOURCE_NUMBER];
      mask |= (long) (-sourceNumber >>> (Integer.SIZE - 1)) << row;
    }
    return mask;
  }

  /** Returns the size after {@link #addKeys}, with the keys, which this index keeps in memory. */
  public long computeByteCountWith(HashedKeys keys) {
    return sourceBytes
        + keys.getByteCount()
        + (long) Integer.BYTES * FIELD_COUNT * countBucketsWith(keys);
  }

  private int countBucketsWith(HashedKeys keys) {
    int maxKeyCount = keyCount + keys.hashes.length;
    return Math.max(bucketCount, IntMath.ceilingPowerOfTwo(maxKeyCount + maxKeyCount / 2 + 1));
  }

  private Source getSource(int offset) {
    return sources.get(buckets[offset + SOURCE_NUMBER] - 1);
  }

  /** Returns the offset of the bucket that has the key of {@code row}, or else of an empty one. */
  private int findBucket(HashedKeys keys, int row) {
    int hash = keys.hashes[row];
    int mask = bucketCount - 1;
    for (int bucket = hash & mask; ; bucket = (bucket + 1) & mask) {
      int offset = FIELD_COUNT * bucket;
      if (buckets[offset + SOURCE_NUMBER] == 0
          || (buckets[offset + HASH] == hash
              && getSource(offset).keys.hasEqualKey(buckets[offset + ROW], keys.columns, row))) {
        return offset;
      }
    }
  }

  private void resizeTable(int newBucketCount) {
    int[] oldBuckets = buckets;
    buckets = new int[FIELD_COUNT * newBucketCount];
    bucketCount = newBucketCount;
    for (int oldOffset = 0; oldOffset < oldBuckets.length; oldOffset += FIELD_COUNT) {
      if (oldBuckets[oldOffset + SOURCE_NUMBER] != 0) {
        int bucket = oldBuckets[oldOffset + HASH] & (bucketCount - 1);
        while (buckets[FIELD_COUNT * bucket + SOURCE_NUMBER] != 0) {
          bucket = (bucket + 1) & (bucketCount - 1);
        }
        System.arraycopy(oldBuckets, oldOffset, buckets, FIELD_COUNT * bucket, FIELD_COUNT);
      }
    }
  }
}
