package dev.lockstep.scan.table;

import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSelection;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.filter.RowMatcher;

/**
 * Enumerates the matching rows of one segment, and skips blocks by their bounds. Not thread-safe.
 */
final class RowCursor {
  /** Consecutive rows are copied without a list of their indexes if there are this many. */
  private static final int MIN_RUN_LENGTH = 16;

  private final int rowCount;
  private final int blockCount;
  private RowMatcher matcher;
  private RowSet excludedRows = RowSet.EMPTY;
  private int block = -1;
  private int skippedGroupCount;

  /** The matching rows of {@code block} that have not been returned. */
  private long mask;

  RowCursor(int rowCount, RowMatcher matcher) {
    this.rowCount = rowCount;
    this.blockCount = Math.ceilDiv(rowCount, PackedCodes.BLOCK_ROWS);
    this.matcher = matcher;
  }

  void setMatcher(RowMatcher newMatcher) {
    matcher = newMatcher;
  }

  void excludeRows(RowSet rows) {
    excludedRows = rows;
    mask = mask == 0 ? 0 : mask & ~rows.getMask(block);
  }

  boolean hasRows() {
    while (mask == 0 && block + 1 < blockCount) {
      block++;
      if (block % PackedCodes.GROUP_BLOCKS == 0
          && !matcher.mayMatchGroup(block / PackedCodes.GROUP_BLOCKS)) {
        block += PackedCodes.GROUP_BLOCKS - 1;
        skippedGroupCount++;
      } else {
        mask =
            matcher.matchBlock(
                block, RowSet.getFullMask(block, rowCount) & ~excludedRows.getMask(block));
      }
    }
    return mask != 0;
  }

  /**
   * Returns whether the next rows, of which there must be one, are a long run of consecutive ones.
   */
  boolean isAtRun() {
    long firstBit = mask & -mask;
    return ((mask + firstBit) & mask) == 0 && (mask & firstBit << (MIN_RUN_LENGTH - 1)) != 0;
  }

  /** Reads up to {@code maxCount} consecutive rows, after {@link #isAtRun}. */
  RowSelection readRun(int maxCount) {
    int firstRow = block * PackedCodes.BLOCK_ROWS + Long.numberOfTrailingZeros(mask);
    int end = firstRow;
    do {
      long rows = mask >>> end;
      int length = rows == -1 ? PackedCodes.BLOCK_ROWS : Long.numberOfTrailingZeros(~rows);
      end += Math.min(length, maxCount - (end - firstRow));
      mask &= -2L << (end - 1);
    } while (end - firstRow < maxCount
        && hasRows()
        && end == block * PackedCodes.BLOCK_ROWS
        && (mask & 1) != 0);
    return new RowSelection(null, firstRow, end - firstRow);
  }

  /**
   * Writes the next rows of one block, of which there must be one, to {@code rows} from {@code
   * start} up to {@code end}, and returns the next index.
   */
  int readBlock(int[] rows, int start, int end) {
    int index = start;
    int firstRow = block * PackedCodes.BLOCK_ROWS;
    long remaining = mask;
    for (; remaining != 0 && index < end; remaining &= remaining - 1) {
      rows[index++] = firstRow + Long.numberOfTrailingZeros(remaining);
    }
    mask = remaining;
    return index;
  }

  /** Returns about how many rows it has passed, except those of the groups that it skipped. */
  int countTestedRows() {
    return Math.min(
        rowCount,
        (block + 1 - skippedGroupCount * PackedCodes.GROUP_BLOCKS) * PackedCodes.BLOCK_ROWS);
  }

  int countRemainingRows() {
    int count = 0;
    for (; hasRows(); mask = 0) {
      count += Long.bitCount(mask);
    }
    return count;
  }

  void addRemainingRows(RowSet.Builder target) {
    for (; hasRows(); mask = 0) {
      target.addRows(block, mask);
    }
  }
}
