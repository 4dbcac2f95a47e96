package dev.lockstep.scan.column;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One nullable 64-bit code per row, stored as its distance from the least code in the narrowest
 * array that has room. It has bounds for each block of 64 rows, which is one word of a row mask,
 * and for each group of 64 blocks. Immutable.
 */
public final class PackedCodes {
  public static final int BLOCK_ROWS = Long.SIZE;
  public static final int GROUP_BLOCKS = 64;

  /** With fewer candidates in a block, testing each is faster than testing all rows. */
  private static final int MIN_DENSE_ROW_COUNT = 12;

  /** Fewer rows are tested faster than a statement opens their segment. */
  private static final int MIN_SUMMARIZED_ROW_COUNT = 1_024;

  private final int rowCount;
  private final long base;
  private final long maxCode;

  /**
   * A byte[], char[] or int[] of unsigned distances, a long[] of codes, or null if all are equal.
   */
  private final @Nullable Object array;

  private final long[] nullWords;

  // The least and the greatest code in turn. Without a code, the least exceeds the greatest.
  private final long[] blockBounds;
  private final long[] groupBounds;

  /** Has the bit of each code's low bits. See {@link #mayMatch}. */
  private volatile long @Nullable [] presentCodeWords;

  PackedCodes(long[] codes, BitSet nulls) {
    rowCount = codes.length;
    nullWords =
        Arrays.copyOf(
            nulls.toLongArray(), nulls.isEmpty() ? 0 : Math.ceilDiv(rowCount, BLOCK_ROWS));
    blockBounds = new long[2 * Math.ceilDiv(rowCount, BLOCK_ROWS)];
    for (int block = 0; 2 * block < blockBounds.length; block++) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      long nullMask = getNullMask(block);
      int end = Math.min(rowCount, (block + 1) * BLOCK_ROWS);
      for (int row = block * BLOCK_ROWS; row < end; row++) {
        if (nullMask == 0 || (nullMask >>> row & 1) == 0) {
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
    array = base > maxCode || (base == maxCode && !hasNulls()) ? null : packCodes(codes, nulls);
  }

  /** Overwrites {@code codes}. A NULL gets the code after the greatest. */
  private Object packCodes(long[] codes, BitSet nulls) {
    for (int row = nulls.nextSetBit(0); row >= 0; row = nulls.nextSetBit(row + 1)) {
      codes[row] = maxCode + 1;
    }
    long span = maxCode - base;
    if (span < 0 || span >= Integer.MAX_VALUE) {
      return codes;
    }
    if (span < 0xFF) {
      byte[] bytes = new byte[rowCount];
      for (int row = 0; row < bytes.length; row++) {
        bytes[row] = (byte) (codes[row] - base);
      }
      return bytes;
    }
    if (span < Character.MAX_VALUE) {
      char[] chars = new char[rowCount];
      for (int row = 0; row < chars.length; row++) {
        chars[row] = (char) (codes[row] - base);
      }
      return chars;
    }
    int[] ints = new int[rowCount];
    for (int row = 0; row < ints.length; row++) {
      ints[row] = (int) (codes[row] - base);
    }
    return ints;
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

  /** Returns whether it stores its codes in {@code codes} itself. */
  @SuppressWarnings("ReferenceEquality")
  public boolean retainsArray(long[] codes) {
    return array == codes;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns any value for a NULL. */
  public long getCode(int row) {
    if (array instanceof byte[] bytes) {
      return base + (bytes[row] & 0xFF);
    }
    if (array instanceof char[] chars) {
      return base + chars[row];
    }
    if (array instanceof int[] ints) {
      return base + ints[row];
    }
    return array instanceof long[] longs ? longs[row] : base;
  }

  /** Writes the codes of {@code count} rows from {@code firstRow} on to {@code target}. */
  void copyRun(int firstRow, int count, long[] target, int offset) {
    long least = base;
    if (array instanceof byte[] bytes) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = least + (bytes[firstRow + i] & 0xFF);
      }
    } else if (array instanceof char[] chars) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = least + chars[firstRow + i];
      }
    } else if (array instanceof int[] ints) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = least + ints[firstRow + i];
      }
    } else if (array != null) {
      System.arraycopy(array, firstRow, target, offset, count);
    } else {
      Arrays.fill(target, offset, offset + count, least);
    }
  }

  void copyRows(RowSelection selection, long[] target, int offset) {
    int[] rows = selection.rows();
    int count = selection.count();
    long least = base;
    if (rows == null || array == null) {
      copyRun(selection.firstRow(), count, target, offset);
    } else if (array instanceof byte[] bytes) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = least + (bytes[rows[i]] & 0xFF);
      }
    } else if (array instanceof char[] chars) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = least + chars[rows[i]];
      }
    } else if (array instanceof int[] ints) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = least + ints[rows[i]];
      }
    } else if (array instanceof long[] longs) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = longs[rows[i]];
      }
    }
  }

  void copyNulls(RowSelection selection, boolean[] target, int offset) {
    long[] words = nullWords;
    int[] rows = selection.rows();
    if (rows == null) {
      copyNullsOfRun(selection.firstRow(), selection.count(), target, offset);
      return;
    }
    for (int i = 0, count = selection.count(); i < count; i++) {
      int row = rows[i];
      target[offset + i] = (words[row >>> 6] >>> row & 1) != 0;
    }
  }

  private void copyNullsOfRun(int firstRow, int count, boolean[] target, int offset) {
    Arrays.fill(target, offset, offset + count, false);
    for (int block = firstRow / BLOCK_ROWS; block * BLOCK_ROWS < firstRow + count; block++) {
      for (long word = nullWords[block]; word != 0; word &= word - 1) {
        int index = block * BLOCK_ROWS + Long.numberOfTrailingZeros(word) - firstRow;
        if (index >= 0 && index < count) {
          target[offset + index] = true;
        }
      }
    }
  }

  /**
   * Returns the code that {@link #copyRows} writes for a NULL. No other row has it, unless it
   * overflows.
   */
  long getNullCode() {
    return maxCode + 1;
  }

  boolean hasNulls() {
    return nullWords.length > 0;
  }

  public boolean isNull(int row) {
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

  /**
   * Returns false only if no code lies in {@code ranges}. A commit's rows are unsorted, so bounds
   * exclude no tenant, although most are absent. The first lookup of one value in such rows
   * therefore records their codes, in at most one bit per row.
   */
  public boolean mayMatch(CodeRanges ranges) {
    int index = ranges.findOverlap(base, maxCode);
    if (index < 0) {
      return false;
    }
    long code = ranges.getLower(index);
    boolean isOneValue =
        code == ranges.getUpper(index)
            && (code == maxCode || ranges.findOverlap(code + 1, maxCode) < 0);
    if (!isOneValue || rowCount < MIN_SUMMARIZED_ROW_COUNT || !isUnsorted()) {
      return true;
    }
    long[] words = presentCodeWords;
    if (words == null) {
      words = new long[Integer.highestOneBit(rowCount) / Long.SIZE];
      for (int row = 0; row < rowCount; row++) {
        long rowCode = getCode(row);
        words[(int) (rowCode >>> 6) & (words.length - 1)] |= 1L << rowCode;
      }
      presentCodeWords = words;
    }
    return (words[(int) (code >>> 6) & (words.length - 1)] >>> code & 1) != 0;
  }

  /** Returns whether the first block has codes above the least of the last one. */
  private boolean isUnsorted() {
    return blockBounds[1] > blockBounds[blockBounds.length - 2];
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
    int firstRow = block * BLOCK_ROWS;
    if (Long.bitCount(rows) < MIN_DENSE_ROW_COUNT) {
      for (long remaining = rows; remaining != 0; remaining &= remaining - 1) {
        int bit = Long.numberOfTrailingZeros(remaining);
        rows ^= (ranges.contains(getCode(firstRow + bit)) ? 0L : 1L) << bit;
      }
      return rows;
    }
    int lastRow = Math.min(firstRow + BLOCK_ROWS, rowCount) - 1;
    boolean isOnlyRange = upper >= max || ranges.findOverlap(upper + 1, max) < 0;
    return rows
        & (isOnlyRange
            ? matchRange(firstRow, lastRow, Math.max(lower, min), Math.min(upper, max))
            : matchRanges(firstRow, lastRow, ranges));
  }

  public long getGroupMin(int group) {
    return groupBounds[2 * group];
  }

  public long getGroupMax(int group) {
    return groupBounds[2 * group + 1];
  }

  public long getBlockMin(int block) {
    return blockBounds[2 * block];
  }

  public long getBlockMax(int block) {
    return blockBounds[2 * block + 1];
  }

  /** Returns the rows among {@code candidates} of a block whose codes {@code keys} may contain. */
  public long matchKeys(int block, long candidates, KeyBitmap keys) {
    long rows = candidates & ~getNullMask(block);

    int firstRow = block * BLOCK_ROWS;
    int lastRow = Math.min(firstRow + BLOCK_ROWS, rowCount) - 1;
    boolean isDense = Long.bitCount(rows) >= BLOCK_ROWS / 2;
    long matches = 0;
    if (isDense && array instanceof char[] chars) {
      for (int row = lastRow; row >= firstRow; row--) {
        matches = 2 * matches + keys.testKey(base + chars[row]);
      }
    } else if (isDense && array instanceof int[] ints) {
      for (int row = lastRow; row >= firstRow; row--) {
        matches = 2 * matches + keys.testKey(base + ints[row]);
      }
    } else {
      for (long remaining = rows; remaining != 0; remaining &= remaining - 1) {
        int bit = Long.numberOfTrailingZeros(remaining);
        matches |= keys.testKey(getCode(firstRow + bit)) << bit;
      }
    }
    return rows & matches;
  }

  /** Has no branch that depends on the data. The range lies within the bounds of the column. */
  private long matchRange(int firstRow, int lastRow, long lower, long upper) {
    int low = (int) (lower - base);
    int high = (int) (upper - base);
    long misses = 0;
    if (array instanceof byte[] bytes) {
      for (int row = lastRow; row >= firstRow; row--) {
        int distance = bytes[row] & 0xFF;
        misses = 2 * misses + (((distance - low) | (high - distance)) >>> 31);
      }
    } else if (array instanceof char[] chars) {
      for (int row = lastRow; row >= firstRow; row--) {
        int distance = chars[row];
        misses = 2 * misses + (((distance - low) | (high - distance)) >>> 31);
      }
    } else if (array instanceof int[] ints) {
      for (int row = lastRow; row >= firstRow; row--) {
        int distance = ints[row];
        misses = 2 * misses + (((distance - low) | (high - distance)) >>> 31);
      }
    } else if (array instanceof long[] longs) {
      long span = upper - lower;
      for (int row = lastRow; row >= firstRow; row--) {
        long distance = longs[row] - lower;
        // The borrow of an unsigned subtraction.
        misses =
            2 * misses + (((~span & distance) | ((~span | distance) & (span - distance))) >>> 63);
      }
    }
    return ~misses;
  }

  private long matchRanges(int firstRow, int lastRow, CodeRanges ranges) {
    long[] words = ranges.getBitmap();
    long offset = base - ranges.getLower(0);
    long maxIndex = ranges.getSpan();
    long matches = 0;
    if (words != null && array instanceof byte[] bytes) {
      for (int row = lastRow; row >= firstRow; row--) {
        matches = 2 * matches + CodeRanges.testBit(words, offset + (bytes[row] & 0xFF), maxIndex);
      }
    } else if (words != null && array instanceof char[] chars) {
      for (int row = lastRow; row >= firstRow; row--) {
        matches = 2 * matches + CodeRanges.testBit(words, offset + chars[row], maxIndex);
      }
    } else {
      for (int row = lastRow; row >= firstRow; row--) {
        matches = 2 * matches + (ranges.contains(getCode(row)) ? 1 : 0);
      }
    }
    return matches;
  }

  long getByteCount() {
    long width =
        switch (array) {
          case null -> 0;
          case byte[] _ -> Byte.BYTES;
          case char[] _ -> Character.BYTES;
          case int[] _ -> Integer.BYTES;
          default -> Long.BYTES;
        };
    return width * rowCount
        + (long) Long.BYTES * (nullWords.length + blockBounds.length + groupBounds.length);
  }
}
