package dev.lockstep.scan.column;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import dev.lockstep.format.table.MergeRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A hash index of the keys of segments, to which segments are appended and from which the oldest
 * are removed. It keeps every write of a key, so that it serves several versions. Only lookups may
 * run concurrently.
 */
public final class KeyLog {
  /** A link and two buckets. */
  private static final int BYTES_PER_SLOT = Long.BYTES + 2 * Integer.BYTES;

  /** The link of an ignored row. No row has a negative number. */
  private static final long UNLINKED = -1;

  /** The rows of a segment have consecutive numbers. */
  private record Source(HashedKeys keys, long entryId, long writeSequence, int firstNumber) {}

  private final List<Source> sources = new ArrayList<>();
  private long sourceBytes;
  private int nextNumber = 1;

  /** For each bucket, the number of its newest row. One of a removed row ends the chain. */
  private int[] heads = new int[2];

  /** A ring with the hash of each row, and then the number of the previous row in its bucket. */
  private long[] links = new long[1];

  /** Returns false once the row numbers are about to overflow. */
  public boolean canAppend(long rowCount) {
    return nextNumber + rowCount < Integer.MAX_VALUE;
  }

  public boolean isEmpty() {
    return sources.isEmpty();
  }

  /** Returns whether {@link #appendKeys} would enlarge the hash table. */
  public boolean needsGrowth(HashedKeys keys) {
    return countSlotsWith(keys) > links.length;
  }

  /** Returns the size after {@link #appendKeys}, with the keys, which this keeps in memory. */
  public long computeByteCountWith(HashedKeys keys) {
    return sourceBytes + keys.getByteCount() + (long) BYTES_PER_SLOT * countSlotsWith(keys);
  }

  public long getByteCount() {
    return sourceBytes + (long) BYTES_PER_SLOT * links.length;
  }

  private int countSlotsWith(HashedKeys keys) {
    int rowCount = nextNumber - getFirstNumber() + keys.hashes.length;
    return Math.max(links.length, IntMath.ceilingPowerOfTwo(Math.max(1, rowCount)));
  }

  private int getFirstNumber() {
    return sources.isEmpty() ? nextNumber : sources.getFirst().firstNumber;
  }

  public void appendKeys(HashedKeys keys, RowSet ignoredRows, long entryId, long writeSequence) {
    if (needsGrowth(keys)) {
      resizeTable(countSlotsWith(keys));
    }
    sources.add(new Source(keys, entryId, writeSequence, nextNumber));
    sourceBytes += keys.getByteCount();
    for (int row = 0; row < keys.hashes.length; row++, nextNumber++) {
      if (ignoredRows.contains(row)) {
        links[nextNumber & (links.length - 1)] = UNLINKED;
      } else {
        linkRow(nextNumber, keys.hashes[row]);
      }
    }
  }

  private void linkRow(int number, int hash) {
    int bucket = hash & (heads.length - 1);
    links[number & (links.length - 1)] = ((long) hash << Integer.SIZE) | heads[bucket];
    heads[bucket] = number;
  }

  private void resizeTable(int slotCount) {
    long[] oldLinks = links;
    links = new long[slotCount];
    heads = new int[2 * slotCount];
    for (int number = getFirstNumber(); number < nextNumber; number++) {
      long link = oldLinks[number & (oldLinks.length - 1)];
      if (link == UNLINKED) {
        links[number & (slotCount - 1)] = UNLINKED;
      } else {
        linkRow(number, (int) (link >>> Integer.SIZE));
      }
    }
  }

  public long getOldestWriteSequence() {
    return sources.getFirst().writeSequence;
  }

  /** Removes the segment that was appended first, and returns its entry id. */
  public long removeOldestSegment() {
    Source source = sources.removeFirst();
    sourceBytes -= source.keys.getByteCount();
    return source.entryId;
  }

  /**
   * Adds to {@code replaced} those of {@code rowCount} rows whose key in {@code columns} was
   * written after {@code sequence}, by an entry whose id passes {@code isVisible}. It skips the
   * rows that {@code replaced} has.
   */
  public void addReplacedRows(
      DecodedColumn[] columns,
      int rowCount,
      long sequence,
      LongPredicate isVisible,
      RowSet.Builder replaced) {
    int firstIndex =
        Iterables.indexOf(sources, source -> MergeRule.supersedes(source.writeSequence, sequence));
    if (firstIndex < 0) {
      return;
    }
    int minNumber = sources.get(firstIndex).firstNumber;
    int[] hashes = new int[PackedCodes.BLOCK_ROWS];
    int[] numbers = new int[PackedCodes.BLOCK_ROWS];
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < rowCount; block++) {
      int firstRow = block * PackedCodes.BLOCK_ROWS;
      long rows = RowSet.getFullMask(block, rowCount) & ~replaced.getMask(block);
      for (long mask = rows; mask != 0; mask &= mask - 1) {
        int index = Long.numberOfTrailingZeros(mask);
        hashes[index] = HashedKeys.hashRow(columns, firstRow + index);
      }
      // The rows of a block advance together, and no branch depends on a load, so misses overlap.
      long active = 0;
      for (long mask = rows; mask != 0; mask &= mask - 1) {
        int index = Long.numberOfTrailingZeros(mask);
        numbers[index] = heads[hashes[index] & (heads.length - 1)];
        active |= (long) ((minNumber - 1 - numbers[index]) >>> 31) << index;
      }
      while (active != 0) {
        long matches = 0;
        for (long mask = active; mask != 0; mask &= mask - 1) {
          int index = Long.numberOfTrailingZeros(mask);
          long link = links[numbers[index] & (links.length - 1)];
          matches |=
              ((Integer.toUnsignedLong((int) (link >>> Integer.SIZE) ^ hashes[index]) - 1) >>> 63)
                  << index;
        }
        for (long mask = active; mask != 0; mask &= mask - 1) {
          int index = Long.numberOfTrailingZeros(mask);
          int number = numbers[index];
          numbers[index] = (int) links[number & (links.length - 1)];
          if (((matches >>> index) & 1) != 0
              && replacesRow(number, columns, firstRow + index, sequence, isVisible)) {
            replaced.addRow(firstRow + index);
            numbers[index] = 0;
          }
          active &= ~((long) ((numbers[index] - minNumber) >>> 31) << index);
        }
      }
    }
  }

  private boolean replacesRow(
      int number, DecodedColumn[] columns, int row, long sequence, LongPredicate isVisible) {
    int low = 0;
    for (int high = sources.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (sources.get(middle).firstNumber <= number) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    Source source = sources.get(low);
    return MergeRule.supersedes(source.writeSequence, sequence)
        && source.keys.hasEqualKey(number - source.firstNumber, columns, row)
        && isVisible.test(source.entryId);
  }
}
