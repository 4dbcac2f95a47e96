package dev.lockstep.parquet.write;

import java.util.Arrays;
import java.util.BitSet;

/** Maps the rows of a column with NULLs to the indexes of their values, in constant time. */
final class ValueIndexes {
  private final int rowCount;

  /** One bit for each row, which is set if it has a value. */
  private final long[] words;

  /** The number of values before each word. */
  private final int[] counts;

  ValueIndexes(BitSet nullRows, int rowCount) {
    this.rowCount = rowCount;
    this.words = Arrays.copyOf(nullRows.toLongArray(), Math.ceilDiv(rowCount, Long.SIZE));
    this.counts = new int[words.length];
    for (int index = 0, count = 0; index < words.length; index++) {
      words[index] = ~words[index];
      counts[index] = count;
      count += Long.bitCount(words[index]);
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns a bit for each of up to 64 {@code rows}, which is set if that row has a value. */
  long testRows(int[] rows, int start, int end) {
    long bits = 0;
    for (int i = end - 1; i >= start; i--) {
      bits = bits << 1 | (words[rows[i] >>> 6] >>> rows[i] & 1);
    }
    return bits;
  }

  /** {@code row} must have a value. */
  int findIndex(int row) {
    return counts[row >>> 6] + Long.bitCount(words[row >>> 6] & ~(-1L << row));
  }
}
