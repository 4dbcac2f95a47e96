package dev.lockstep.scan.column;

import java.util.List;

/** The key of each row of one segment, with its hash. NULL equals NULL. Immutable. */
public final class HashedKeys {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final double LOOKUPS_PER_RANGE_TEST = 0.1;

  final DecodedColumn[] columns;
  final int[] hashes;

  // The codes of the first column.
  private final long minValue;
  private final long maxValue;

  public HashedKeys(List<DecodedColumn> keyColumns, int rowCount) {
    columns = keyColumns.toArray(DecodedColumn[]::new);
    hashes = new int[rowCount];
    for (DecodedColumn column : columns) {
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = extendHash(hashes[row], column, row);
      }
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int group = 0;
        group * PackedCodes.GROUP_BLOCKS * PackedCodes.BLOCK_ROWS < rowCount;
        group++) {
      min = Math.min(min, columns[0].codes.getGroupMin(group));
      max = Math.max(max, columns[0].codes.getGroupMax(group));
    }
    minValue = min;
    maxValue = max;
  }

  static int hashRow(DecodedColumn[] columns, int row) {
    int hash = 0;
    for (DecodedColumn column : columns) {
      hash = extendHash(hash, column, row);
    }
    return hash;
  }

  private static int extendHash(int previousHash, DecodedColumn column, int row) {
    long value = column.codes.isNull(row) ? 1 : column.hashKey(row);
    long hash = (previousHash * HASH_MULTIPLIER + value) * HASH_MULTIPLIER;
    return (int) (((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE);
  }

  boolean hasEqualKey(int row, DecodedColumn[] otherColumns, int otherRow) {
    for (int i = 0; i < columns.length; i++) {
      if (!columns[i].hasEqualKey(row, otherColumns[i], otherRow)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the first column has only integers, whose codes are their values. */
  boolean hasIntegerRange() {
    return columns[0] instanceof LongColumn && !columns[0].codes.hasNulls();
  }

  /** Returns false only if no row has the key of {@code otherRow}. Both have integer ranges. */
  boolean isInRange(HashedKeys other, int otherRow) {
    long value = other.columns[0].codes.getCode(otherRow);
    return value >= minValue && value <= maxValue;
  }

  /** Returns the lookups that take as long as those of the rows of {@code other} in this range. */
  long estimateRowsInRange(HashedKeys other) {
    double share =
        ((double) maxValue - minValue + 1) / ((double) other.maxValue - other.minValue + 1);
    return (long) (other.hashes.length * Math.min(1, share + LOOKUPS_PER_RANGE_TEST));
  }

  /** Includes the columns, which this keeps in memory. */
  long getByteCount() {
    long byteCount = (long) Integer.BYTES * hashes.length;
    for (DecodedColumn column : columns) {
      byteCount += column.getByteCount();
    }
    return byteCount;
  }
}
