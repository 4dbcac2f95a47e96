package dev.lockstep.scan.column;

import com.google.common.math.IntMath;
import dev.lockstep.format.table.MergeRule;
import java.util.ArrayList;
import java.util.List;

/** The highest sequence of each key among several segments. Not thread-safe. */
public final class MergedKeyIndex {
  private static final int BYTES_PER_BUCKET = 3 * Integer.BYTES;

  private record Source(HashedKeys keys, long sequence) {}

  private final List<Source> sources = new ArrayList<>();
  private long sourceBytes;
  private int keyCount;

  // Open addressing. A bucket holds the newest row of a key, and is empty if its number is zero.
  private int[] sourceNumbers = new int[1];
  private int[] rows = new int[1];
  private int[] hashes = new int[1];

  public void addKeys(HashedKeys keys, RowSet ignoredRows, long sequence) {
    sources.add(new Source(keys, sequence));
    sourceBytes += keys.getByteCount();
    if (countBucketsWith(keys) > rows.length) {
      resizeTable(countBucketsWith(keys));
    }
    for (int row = 0; row < keys.hashes.length; row++) {
      if (ignoredRows.contains(row)) {
        continue;
      }
      int bucket = findBucket(keys, row);
      if (sourceNumbers[bucket] == 0) {
        keyCount++;
      } else if (!MergeRule.supersedes(sequence, getSource(bucket).sequence)) {
        continue;
      }
      sourceNumbers[bucket] = sources.size();
      rows[bucket] = row;
      hashes[bucket] = keys.hashes[row];
    }
  }

  /** Adds the rows of {@code target} whose keys have a sequence above {@code sequence}. */
  public void addReplacedRows(HashedKeys target, long sequence, RowSet.Builder replaced) {
    for (int row = 0; row < target.hashes.length; row++) {
      if (!replaced.contains(row)) {
        int bucket = findBucket(target, row);
        if (sourceNumbers[bucket] != 0
            && MergeRule.supersedes(getSource(bucket).sequence, sequence)) {
          replaced.addRow(row);
        }
      }
    }
  }

  /** Returns the size after {@link #addKeys}, with the keys, which this index keeps in memory. */
  public long computeByteCountWith(HashedKeys keys) {
    return sourceBytes + keys.getByteCount() + (long) BYTES_PER_BUCKET * countBucketsWith(keys);
  }

  private int countBucketsWith(HashedKeys keys) {
    int maxKeyCount = keyCount + keys.hashes.length;
    return Math.max(rows.length, IntMath.ceilingPowerOfTwo(maxKeyCount + maxKeyCount / 2 + 1));
  }

  private Source getSource(int bucket) {
    return sources.get(sourceNumbers[bucket] - 1);
  }

  private int findBucket(HashedKeys keys, int row) {
    int hash = keys.hashes[row];
    int mask = rows.length - 1;
    for (int bucket = hash & mask; ; bucket = (bucket + 1) & mask) {
      if (sourceNumbers[bucket] == 0
          || (hashes[bucket] == hash
              && getSource(bucket).keys.hasEqualKey(rows[bucket], keys.columns, row))) {
        return bucket;
      }
    }
  }

  private void resizeTable(int bucketCount) {
    int[] oldSourceNumbers = sourceNumbers;
    int[] oldRows = rows;
    int[] oldHashes = hashes;
    sourceNumbers = new int[bucketCount];
    rows = new int[bucketCount];
    hashes = new int[bucketCount];
    for (int oldBucket = 0; oldBucket < oldRows.length; oldBucket++) {
      if (oldSourceNumbers[oldBucket] != 0) {
        int bucket = oldHashes[oldBucket] & (bucketCount - 1);
        while (sourceNumbers[bucket] != 0) {
          bucket = (bucket + 1) & (bucketCount - 1);
        }
        sourceNumbers[bucket] = oldSourceNumbers[oldBucket];
        rows[bucket] = oldRows[oldBucket];
        hashes[bucket] = oldHashes[oldBucket];
      }
    }
  }
}
