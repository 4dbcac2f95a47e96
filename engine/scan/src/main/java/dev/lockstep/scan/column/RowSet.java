package dev.lockstep.scan.column;

import java.util.Arrays;
import java.util.BitSet;

/** An immutable set of the rows of a segment, as one mask per block. */
public final class RowSet {
  public static final RowSet EMPTY = new RowSet(new long[0], 0);

  private final long[] masks;
  private final int rowCount;

  private RowSet(long[] masks, int rowCount) {
    this.masks = masks;
    this.rowCount = rowCount;
  }

  /**
   * Returns the mask of all rows that a segment with {@code segmentRowCount} rows has in a block.
   */
  public static long getFullMask(int block, int segmentRowCount) {
    int count = segmentRowCount - block * PackedCodes.BLOCK_ROWS;
    return count >= PackedCodes.BLOCK_ROWS ? -1 : (1L << count) - 1;
  }

  public long getMask(int block) {
    return block < masks.length ? masks[block] : 0;
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean contains(int row) {
    return (getMask(row / PackedCodes.BLOCK_ROWS) >>> row & 1) != 0;
  }

  public BitSet toBitSet() {
    return BitSet.valueOf(masks);
  }

  /** Extends a set, which it copies only when a row is added. Not thread-safe. */
  public static final class Builder {
    private final int blockCount;
    private RowSet current;
    private int addedCount;

    public Builder(RowSet base, int segmentRowCount) {
      this.current = base;
      this.blockCount = Math.ceilDiv(segmentRowCount, PackedCodes.BLOCK_ROWS);
    }

    public long getMask(int block) {
      return current.getMask(block);
    }

    public int getRowCount() {
      return current.rowCount + addedCount;
    }

    public boolean contains(int row) {
      return (getMask(row / PackedCodes.BLOCK_ROWS) >>> row & 1) != 0;
    }

    public void addRows(RowSet rows) {
      for (int block = 0; block < rows.masks.length; block++) {
        addRows(block, rows.masks[block]);
      }
    }

    public void addRow(int row) {
      addRows(row / PackedCodes.BLOCK_ROWS, 1L << row);
    }

    public void addRows(int block, long mask) {
      long added = mask & ~getMask(block);
      if (added == 0) {
        return;
      }
      if (addedCount == 0) {
        current = new RowSet(Arrays.copyOf(current.masks, blockCount), current.rowCount);
      }
      current.masks[block] |= added;
      addedCount += Long.bitCount(added);
    }

    /** Ends the use of this builder. */
    public RowSet build() {
      return addedCount == 0 ? current : new RowSet(current.masks, getRowCount());
    }
  }
}
