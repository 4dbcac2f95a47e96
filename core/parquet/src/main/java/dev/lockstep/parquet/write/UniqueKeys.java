package dev.lockstep.parquet.write;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.read.ColumnInspector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds a repeated key in a file, in memory that does not depend on the length of the keys. */
public final class UniqueKeys {
  /** The hashes in the order of the rows, and sorted. */
  public static final int BYTES_PER_ROW = 2 * Long.BYTES;

  @FunctionalInterface
  private interface RowVisitor {
    /** The value of the file's {@code row} is at {@code index} of {@code buffer}. */
    void visitRow(ColumnBuffer buffer, int index, int row);
  }

  private UniqueKeys() {}

  /** Returns whether no two of the {@code rowCount} rows are equal in all {@code keyColumns}. */
  public static boolean areUnique(List<ColumnInspector> keyColumns, int rowCount) {
    // If distinct keys have equal hashes, the next seed separates them.
    for (int seed = 0; ; seed++) {
      int[] rows = findEqualHashes(hashKeys(keyColumns, rowCount, seed));
      if (rows.length == 0) {
        return true;
      }
      if (keyColumns.stream().allMatch(column -> hasEqualValues(column, rows[0], rows[1]))) {
        return false;
      }
    }
  }

  private static long[] hashKeys(List<ColumnInspector> keyColumns, int rowCount, int seed) {
    HashFunction function = Hashing.murmur3_128(seed);
    long[] hashes = new long[rowCount];
    Arrays.fill(hashes, seed);
    for (ColumnInspector column : keyColumns) {
      visitRows(
          column,
          (buffer, index, row) ->
              hashes[row] = mixBits(hashes[row]) + hashValue(buffer, index, function));
    }
    return hashes;
  }

  private static long hashValue(ColumnBuffer buffer, int index, HashFunction function) {
    if (buffer.isBinary()) {
      return function
          .hashBytes(buffer.getBytes(), buffer.getOffset(index), buffer.getLength(index))
          .asLong();
    }
    TypeKind kind = buffer.getColumn().type().kind();
    // Adding zero turns -0.0 into 0.0.
    return kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE
        ? Double.doubleToLongBits(buffer.getDouble(index) + 0.0)
        : buffer.getNumber(index);
  }

  /** The finalizer of MurmurHash3, which unlike a {@link HashFunction} allocates nothing. */
  private static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 33)) * 0xff51afd7ed558ccdL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return mixed ^ (mixed >>> 33);
  }

  /** Returns two rows that have the same hash, or none. */
  private static int[] findEqualHashes(long[] hashes) {
    long[] sorted = hashes.clone();
    Arrays.sort(sorted);
    return IntStream.range(1, sorted.length)
        .filter(index -> sorted[index] == sorted[index - 1])
        .limit(1)
        .flatMap(
            index -> IntStream.range(0, hashes.length).filter(row -> hashes[row] == sorted[index]))
        .limit(2)
        .toArray();
  }

  private static boolean hasEqualValues(ColumnInspector column, int firstRow, int secondRow) {
    List<Value> values = new ArrayList<>();
    visitRows(
        column,
        (buffer, index, row) -> {
          if (row == firstRow || row == secondRow) {
            values.add(buffer.getValue(index));
          }
        });
    return values.getFirst().equals(values.getLast());
  }

  // Key columns hold no NULL, so a row's index is also that of its value.
  private static void visitRows(ColumnInspector column, RowVisitor visitor) {
    column.visitValues(
        new Consumer<>() {
          private int row;

          @Override
          public void accept(ColumnBuffer buffer) {
            for (int index = 0; index < buffer.getRowCount(); index++) {
              visitor.visitRow(buffer, index, row++);
            }
          }
        });
  }
}
