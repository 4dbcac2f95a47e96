package dev.lockstep.scan.table;

import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.filter.RowMatcher;

/**
 * Enumerates the matching rows of one segment, and skips blocks by their bounds. Not thread-safe.
 */
final class RowCursor {
  private final int rowCount;
  private final int blockCount;
  private RowMatcher matcher;
  private RowSet excludedRows = RowSet.EMPTY;
  private int block = -1;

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
      } else {
        mask =
            matcher.matchBlock(
                block, RowSet.getFullMask(block, rowCount) & ~excludedRows.getMask(block));
      }
    }
    return mask != 0;
  }

  /**
   * Writes the next rows to {@code rows} from {@code start} up to {@code end}, and returns the next
   * index.
   */
  int readRows(int[] rows, int start, int end) {
    int index = start;
    while (index < end && hasRows()) {
      int firstRow = block * PackedCodes.BLOCK_ROWS;
      long remaining = mask;
      for (; remaining != 0 && index < end; remaining &= remaining - 1) {
        rows[index++] = firstRow + Long.numberOfTrailingZeros(remaining);
      }
      mask = remaining;
    }
    return index;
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
