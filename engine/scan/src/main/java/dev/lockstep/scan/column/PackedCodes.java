package dev.lockstep.scan.column;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.BitSet;

/**
 * One nullable 64-bit code per row, stored as its distance from the least code in as few bytes as
 * the column needs. It has bounds for each block of 64 rows, which is one word of a row mask, and
 * for each group of 64 blocks. Immutable.
 */
public final class PackedCodes {
  public static final int BLOCK_ROWS = Long.SIZE;
  public static final int GROUP_BLOCKS = 64;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int rowCount;
  private final long base;
  private final long maxCode;
  private final int byteWidth;
  private final long mask;
  private final byte[] bytes;
  private final long[] nullWords;

  // The least and the greatest code in turn. Without a code, the least exceeds the greatest.
  private final long[] blockBounds;
  private final long[] groupBounds;

  PackedCodes(long[] codes, BitSet nulls) {
    rowCount = codes.length;
    nullWords = nulls.toLongArray();
    blockBounds = new long[2 * Math.ceilDiv(rowCount, BLOCK_ROWS)];
    for (int block = 0; 2 * block < blockBounds.length; block++) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      long nullMask = getNullMask(block);
      int end = Math.min(rowCount, (block + 1) * BLOCK_ROWS);
      for (int row = block * BLOCK_ROWS; row < end; row++) {
        if ((nullMask >>> row & 1) == 0) {
          min = Math.min(min, codes[row]);
          max = Math.max(max, codes[row]);
        }
      }
      blockBounds[2 * block] = min;
      blockBounds[2 * block + 1] = max;
    }
    groupBounds = mergeBounds(blockBounds, GROUP_BLOCKS);
    long[] bounds = mergeBounds(groupBounds, groupBounds.length);
    base = bounds[0];
    maxCode = bounds[1];
    long span = bounds[0] > bounds[1] ? 0 : bounds[1] - bounds[0];
    byteWidth = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(span), Byte.SIZE);
    mask = byteWidth == Long.BYTES ? -1 : (1L << (byteWidth * Byte.SIZE)) - 1;
    bytes = new byte[rowCount * byteWidth + Long.BYTES];
    for (int row = 0; row < rowCount; row++) {
      WORDS.set(bytes, row * byteWidth, codes[row] - base);
    }
  }

  private static long[] mergeBounds(long[] bounds, int factor) {
    long[] merged = new long[2 * Math.ceilDiv(bounds.length / 2, factor)];
    for (int i = 0; 2 * i < bounds.length; i++) {
      int target = 2 * (i / factor);
      boolean isFirst = i % factor == 0;
      merged[target] = isFirst ? bounds[2 * i] : Math.min(merged[target], bounds[2 * i]);
      merged[target + 1] =
          isFirst ? bounds[2 * i + 1] : Math.max(merged[target + 1], bounds[2 * i + 1]);
    }
    return merged;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns any value for a NULL. */
  long getCode(int row) {
    return base + ((long) WORDS.get(bytes, row * byteWidth) & mask);
  }

  boolean hasNulls() {
    return nullWords.length > 0;
  }

  boolean isNull(int row) {
    return (getNullMask(row / BLOCK_ROWS) >>> row & 1) != 0;
  }

  BitSet copyNulls() {
    return BitSet.valueOf(nullWords);
  }

  public long getNullMask(int block) {
    return block < nullWords.length ? nullWords[block] : 0;
  }

  /** Returns whether one of {@code ranges} covers every row. */
  public boolean isCoveredBy(CodeRanges ranges) {
    int index = hasNulls() ? -1 : ranges.findOverlap(base, maxCode);
    return index >= 0 && ranges.getLower(index) <= base && maxCode <= ranges.getUpper(index);
  }

  public boolean mayMatchGroup(int group, CodeRanges ranges) {
    return ranges.findOverlap(groupBounds[2 * group], groupBounds[2 * group + 1]) >= 0;
  }

  /** Returns the rows among {@code candidates} of a block whose codes lie in {@code ranges}. */
  public long matchBlock(int block, long candidates, CodeRanges ranges) {
    long min = blockBounds[2 * block];
    long max = blockBounds[2 * block + 1];
    int rangeIndex = ranges.findOverlap(min, max);
    if (rangeIndex < 0) {
      return 0;
    }
    long rows = candidates & ~getNullMask(block);
    long lower = ranges.getLower(rangeIndex);
    long upper = ranges.getUpper(rangeIndex);
    if (lower <= min && max <= upper) {
      return rows;
    }
    boolean isOnlyRange = upper >= max || ranges.findOverlap(upper + 1, max) < 0;
    if (isOnlyRange && rows < 0 && Long.bitCount(rows) > BLOCK_ROWS / 2) {
      return rows & matchFullBlock(block, Math.max(lower, min), Math.min(upper, max));
    }
    long matches = 0;
    for (; rows != 0; rows &= rows - 1) {
      int bit = Long.numberOfTrailingZeros(rows);
      long code = getCode(block * BLOCK_ROWS + bit);
      boolean isMatch =
          isOnlyRange
              ? Long.compareUnsigned(code - lower, upper - lower) <= 0
              : ranges.contains(code);
      matches |= (isMatch ? 1L : 0L) << bit;
    }
    return matches;
  }

  /** Tests all rows of a block whose last row exists, without a branch that depends on the data. */
  private long matchFullBlock(int block, long lower, long upper) {
    long limit = upper - lower + Long.MIN_VALUE;
    long matches = 0;
    for (int bit = 0; bit < BLOCK_ROWS; bit++) {
      matches |=
          (getCode(block * BLOCK_ROWS + bit) - lower + Long.MIN_VALUE <= limit ? 1L : 0L) << bit;
    }
    return matches;
  }

  long getByteCount() {
    return bytes.length
        + (long) Long.BYTES * (nullWords.length + blockBounds.length + groupBounds.length);
  }
}
