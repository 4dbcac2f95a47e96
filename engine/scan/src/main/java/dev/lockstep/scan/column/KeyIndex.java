package dev.lockstep.scan.column;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.List;

/** A hash index of the rows of one segment by some of its columns. NULL equals NULL. Immutable. */
public final class KeyIndex {
  public static final int NO_ROW = -1;

  private final HashedKeys keys;
  private final int[] hashes;

  /** Open addressing: the first row of each distinct key. */
  private final int[] firstRows;

  /** The next row with the same key; empty if all keys are distinct. */
  private final int[] nextRows;

  public KeyIndex(List<DecodedColumn> keyColumns, int rowCount) {
    keys = new HashedKeys(keyColumns, rowCount);
    hashes = keys.hashes;
    firstRows = createRowArray(IntMath.ceilingPowerOfTwo(2 * hashes.length));
    int[] duplicates = {};
    for (int row = 0; row < hashes.length; row++) {
      int bucket = findBucket(this, row);
      if (firstRows[bucket] != NO_ROW) {
        duplicates = duplicates.length == 0 ? createRowArray(hashes.length) : duplicates;
        duplicates[row] = firstRows[bucket];
      }
      firstRows[bucket] = row;
    }
    nextRows = duplicates;
  }

  public HashedKeys getKeys() {
    return keys;
  }

  private static int[] createRowArray(int length) {
    int[] rows = new int[length];
    Arrays.fill(rows, NO_ROW);
    return rows;
  }

  /** Returns the bucket that has the key of a row of {@code source}, or else an empty one. */
  private int findBucket(KeyIndex source, int sourceRow) {
    return findBucket(source.keys.columns, sourceRow, source.hashes[sourceRow]);
  }

  private int findBucket(DecodedColumn[] source, int sourceRow, int hash) {
    int mask = firstRows.length - 1;
    for (int bucket = hash & mask; ; bucket = (bucket + 1) & mask) {
      int row = firstRows[bucket];
      if (row == NO_ROW || (hashes[row] == hash && keys.hasEqualKey(row, source, sourceRow))) {
        return bucket;
      }
    }
  }

  /** Returns a row that has the key of {@code sourceRow} in {@code source}, or {@link #NO_ROW}. */
  public int findRow(KeyIndex source, int sourceRow) {
    return firstRows[findBucket(source, sourceRow)];
  }

  /** Like {@link #findRow(KeyIndex, int)}, for key columns that have no index. */
  public int findRow(DecodedColumn[] source, int sourceRow) {
    return firstRows[findBucket(source, sourceRow, HashedKeys.hashRow(source, sourceRow))];
  }

  /**
   * Adds the rows whose keys occur in {@code other} to {@code rows}, probing from the smaller side.
   *
   * @param ignoredRows rows of {@code other}, which must be empty unless its keys are distinct
   */
  public void addMatchingRows(KeyIndex other, RowSet ignoredRows, RowSet.Builder rows) {
    boolean bothHaveDuplicates = nextRows.length > 0 && other.nextRows.length > 0;
    boolean testsRange = keys.hasIntegerRange() && other.keys.hasIntegerRange();
    long probeCount = testsRange ? keys.estimateRowsInRange(other.keys) : other.hashes.length;
    if (bothHaveDuplicates || hashes.length - rows.getRowCount() < probeCount) {
      for (int row = 0; row < hashes.length; row++) {
        int otherRow = rows.contains(row) ? NO_ROW : other.findRow(this, row);
        if (otherRow != NO_ROW && !ignoredRows.contains(otherRow)) {
          rows.addRow(row);
        }
      }
      return;
    }
    for (int otherRow = 0; otherRow < other.hashes.length; otherRow++) {
      // Sealed files divide a table by key, so most of the random keys of a commit are outside
      // each.
      if ((testsRange && !keys.isInRange(other.keys, otherRow)) || ignoredRows.contains(otherRow)) {
        continue;
      }
      int row = findRow(other, otherRow);
      for (; row != NO_ROW; row = nextRows.length == 0 ? NO_ROW : nextRows[row]) {
        rows.addRow(row);
      }
    }
  }

  /** Adds each row whose key a later row has too. */
  public void addDuplicatedRows(RowSet.Builder rows) {
    for (int row : nextRows) {
      if (row != NO_ROW) {
        rows.addRow(row);
      }
    }
  }

  /** Includes the columns, which the index keeps in memory. */
  public long getByteCount() {
    return keys.getByteCount() + (long) Integer.BYTES * (firstRows.length + nextRows.length);
  }
}
