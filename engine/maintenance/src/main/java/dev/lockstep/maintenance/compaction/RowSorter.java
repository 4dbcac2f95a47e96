package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.vector.CanonicalValues;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A stable radix sort of row indexes. Sort by the least significant column first. */
final class RowSorter {

  private static final int MAX_DIGIT_BITS = 11;

  /** By row index, a number that orders as the current column does. */
  private final long[] keys;

  private final int digitBits;
  private final int[] bucketOffsets;
  private int[] rowIndexes;
  private int[] nextRowIndexes;

  RowSorter(int rowCount) {
    this.digitBits =
        Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(rowCount | 15));
    this.bucketOffsets = new int[(1 << digitBits) + 1];
    this.keys = new long[rowCount];
    this.rowIndexes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rowIndexes[row] = row;
    }
    this.nextRowIndexes = new int[rowCount];
  }

  int[] getRowIndexes() {
    return rowIndexes;
  }

  /** Orders NULL last, as DuckDB does. */
  void sortByColumn(Vector values, ColumnType type) {
    switch (values.getLayout()) {
      case LONGS -> System.arraycopy(values.getLongs(), 0, keys, 0, keys.length);
      case DOUBLES -> Arrays.setAll(keys, row -> toSortKey(values.getDoubles()[row]));
      case OBJECTS -> rankObjects(values, type);
    }
    if (values.mayHaveNulls()) {
      Arrays.setAll(keys, row -> values.isNull(row) ? 0 : keys[row]);
      sortByKeys();
      Arrays.setAll(keys, row -> values.isNull(row) ? 1 : 0);
    }
    sortByKeys();
  }

  /** Returns for each row the index of its range, if the current order is divided equally. */
  Vector divideRows(int rangeRowCount) {
    Vector ranges = new Vector(Layout.LONGS);
    ranges.resize(keys.length);
    long[] rangeIndexes = ranges.getLongs();
    for (int index = 0; index < keys.length; index++) {
      rangeIndexes[rowIndexes[index]] = index / rangeRowCount;
    }
    return ranges;
  }

  private static long toSortKey(double value) {
    long bits = Double.doubleToLongBits(value == 0 ? 0.0 : value);
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  private void rankObjects(Vector values, ColumnType type) {
    Map<Object, Integer> entryIndexes = new HashMap<>();
    List<Value> entries = new ArrayList<>();
    for (int row = 0; row < keys.length; row++) {
      if (!values.isNull(row)) {
        Integer entryIndex = entryIndexes.get(values.getObjects()[row]);
        if (entryIndex == null) {
          entryIndex = entries.size();
          entryIndexes.put(values.getObjects()[row], entryIndex);
          entries.add(Value.of(type, requireNonNull(CanonicalValues.readValue(values, row, type))));
        }
        keys[row] = entryIndex;
      }
    }
    List<Value> sorted = entries.stream().sorted().toList();
    int[] ranks =
        entries.stream().mapToInt(entry -> Collections.binarySearch(sorted, entry)).toArray();
    Arrays.setAll(keys, row -> values.isNull(row) ? 0 : ranks[(int) keys[row]]);
  }

  private void sortByKeys() {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (long key : keys) {
      min = Math.min(min, key);
      max = Math.max(max, key);
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    for (int shift = 0; shift < bitCount; shift += digitBits) {
      sortByDigit(min, shift);
    }
  }

  private void sortByDigit(long min, int shift) {
    Arrays.fill(bucketOffsets, 0);
    for (long key : keys) {
      bucketOffsets[extractDigit(key - min, shift) + 1]++;
    }
    for (int digit = 0; digit < bucketOffsets.length - 1; digit++) {
      bucketOffsets[digit + 1] += bucketOffsets[digit];
    }
    int[] sorted = nextRowIndexes;
    for (int row : rowIndexes) {
      sorted[bucketOffsets[extractDigit(keys[row] - min, shift)]++] = row;
    }
    nextRowIndexes = rowIndexes;
    rowIndexes = sorted;
  }

  private int extractDigit(long unsignedKey, int shift) {
    return (int) (unsignedKey >>> shift) & ((1 << digitBits) - 1);
  }
}
