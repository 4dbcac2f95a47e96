package dev.lockstep.executor.rows;

import dev.lockstep.executor.expression.Ordering;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntBinaryOperator;

/**
 * Sorts rows without a comparator. Each key becomes an order-preserving long, whose leading bits
 * are packed with the row's index and sorted as primitives. Runs of ties are then sorted by the
 * remaining bits and by the later keys.
 */
public final class RowSorter {
  private static final int MIN_COUNTING_SORT_LENGTH = 256;

  private final int rowCount;
  private final int indexBitCount;

  /** Arrays with one signed code per row, the most significant first. */
  private final List<long[]> levels = new ArrayList<>();

  public RowSorter(int rowCount) {
    this.rowCount = rowCount;
    this.indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
  }

  /**
   * Returns a comparator of a left and a right row, given one vector for each of {@code keys}. It
   * is valid until a vector changes.
   */
  public static IntBinaryOperator createComparator(
      List<SortKey> keys, List<Vector> left, List<Vector> right) {
    if (left.isEmpty()
        || right.isEmpty()
        || !hasOnlyLongs(left.getFirst())
        || !hasOnlyLongs(right.getFirst())) {
      return (leftRow, rightRow) -> compareRows(keys, left, leftRow, right, rightRow);
    }
    long[] leftValues = left.getFirst().getLongs();
    long[] rightValues = right.getFirst().getLongs();
    long inversion = keys.getFirst().descending() ? -1 : 0;
    return (leftRow, rightRow) ->
        leftValues[leftRow] == rightValues[rightRow]
            ? compareRows(keys, left, leftRow, right, rightRow)
            : Long.compare(leftValues[leftRow] ^ inversion, rightValues[rightRow] ^ inversion);
  }

  private static int compareRows(
      List<SortKey> keys, List<Vector> left, int leftRow, List<Vector> right, int rightRow) {
    for (int i = 0; i < keys.size(); i++) {
      int order = compareValues(keys.get(i), left.get(i), leftRow, right.get(i), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  public static int compareValues(
      SortKey key, Vector left, int leftRow, Vector right, int rightRow) {
    boolean hasNull = left.isNull(leftRow) || right.isNull(rightRow);
    int order =
        Integer.signum(
            hasNull
                ? Boolean.compare(left.isNull(leftRow), right.isNull(rightRow))
                : Ordering.compare(left, leftRow, right, rightRow));
    return (hasNull ? key.nullsFirst() : key.descending()) ? -order : order;
  }

  /** Maps the bits of a double to a long of the same order, and back. */
  public static long toggleSortableBits(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Adds ascending {@code ids} as the next key. */
  public RowSorter addIds(int[] ids) {
    long[] codes = new long[rowCount];
    for (int i = 0; i < rowCount; i++) {
      codes[i] = ids[i];
    }
    return addCodes(codes);
  }

  /** Adds ascending {@code codes} as the next key. */
  public RowSorter addCodes(long[] codes) {
    levels.add(codes);
    return this;
  }

  /** Adds {@code keys}, whose values are {@code vectors}, as the next keys. */
  public RowSorter addKeys(List<SortKey> keys, List<Vector> vectors) {
    for (int i = 0; rowCount > 1 && i < keys.size(); i++) {
      addKey(keys.get(i), vectors.get(i));
    }
    return this;
  }

  private void addKey(SortKey key, Vector vector) {
    long[] codes = encodeValues(vector);
    if (key.descending()) {
      for (int i = 0; i < rowCount; i++) {
        codes[i] = ~codes[i];
      }
    }
    if (vector.mayHaveNulls()) {
      long[] flags = new long[rowCount];
      for (int i = 0; i < rowCount; i++) {
        if (vector.isNull(i)) {
          flags[i] = key.nullsFirst() ? -1 : 1;
          codes[i] = 0;
        }
      }
      levels.add(flags);
    }
    levels.add(codes);
  }

  private long[] encodeValues(Vector vector) {
    long[] codes = new long[rowCount];
    switch (vector.getLayout()) {
      case LONGS -> System.arraycopy(vector.getLongs(), 0, codes, 0, rowCount);
      case DOUBLES -> {
        for (int i = 0; i < rowCount; i++) {
          codes[i] = toggleSortableBits(Double.doubleToLongBits(vector.getDoubles()[i] + 0.0));
        }
      }
      case OBJECTS -> rankObjects(vector, codes);
    }
    return codes;
  }

  private void rankObjects(Vector vector, long[] codes) {
    KeyTable distinct = new KeyTable(_ -> {});
    int[] ids = distinct.insertKeys(new Batch(List.of(vector), rowCount));
    Vector keys = distinct.getKeys().getVector(0);
    List<Integer> sortedIds = new ArrayList<>();
    for (int id = 0; id < distinct.getSize(); id++) {
      if (!keys.isNull(id)) {
        sortedIds.add(id);
      }
    }
    Object[] values = keys.getObjects();
    Comparator<Integer> order = (left, right) -> Ordering.compare(values[left], values[right]);
    sortedIds.sort(order);
    int[] ranks = new int[distinct.getSize()];
    for (int i = 1; i < sortedIds.size(); i++) {
      // Intervals with different fields can tie.
      ranks[sortedIds.get(i)] =
          ranks[sortedIds.get(i - 1)]
              + Integer.signum(order.compare(sortedIds.get(i), sortedIds.get(i - 1)));
    }
    for (int i = 0; i < rowCount; i++) {
      codes[i] = ranks[ids[i]];
    }
  }

  /** Returns the row indexes in order. Ties keep their input order. */
  public int[] sortRows() {
    int[] rows = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      rows[i] = i;
    }
    sortRange(rows, new long[rowCount], 0, rowCount, 0);
    return rows;
  }

  private void sortByCounting(long[] packed, int start, int end, int maxCode) {
    long[] unsorted = Arrays.copyOfRange(packed, start, end);
    int[] offsets = new int[maxCode + 2];
    for (long value : unsorted) {
      offsets[(int) (value >>> indexBitCount) + 1]++;
    }
    for (int code = 0; code < maxCode; code++) {
      offsets[code + 1] += offsets[code];
    }
    for (long value : unsorted) {
      packed[start + offsets[(int) (value >>> indexBitCount)]++] = value;
    }
  }

  private void sortRange(int[] rows, long[] packed, int start, int end, int level) {
    if (end - start < 2 || level == levels.size()) {
      return;
    }
    long[] codes = levels.get(level);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    boolean isAscending = true;
    for (int i = start; i < end; i++) {
      packed[i] = codes[rows[i]];
      isAscending &= packed[i] > max;
      min = Math.min(min, packed[i]);
      max = Math.max(max, packed[i]);
    }
    if (isAscending) {
      return;
    }
    int droppedBitCount = Math.max(0, indexBitCount + 1 - Long.numberOfLeadingZeros(max - min));
    for (int i = start; i < end; i++) {
      packed[i] = (((packed[i] - min) >>> droppedBitCount) << indexBitCount) | rows[i];
    }
    if (end - start >= MIN_COUNTING_SORT_LENGTH
        && Long.compareUnsigned(max - min, end - start) < 0) {
      sortByCounting(packed, start, end, (int) (max - min));
    } else {
      Arrays.sort(packed, start, end);
    }
    for (int i = start; i < end; i++) {
      rows[i] = (int) (packed[i] & ((1L << indexBitCount) - 1));
    }
    int runStart = start;
    for (int i = start + 1; i <= end; i++) {
      if (i == end || (packed[i] ^ packed[runStart]) >>> indexBitCount != 0) {
        if (i - runStart > 1) {
          sortRange(rows, packed, runStart, i, droppedBitCount == 0 ? level + 1 : level);
        }
        runStart = i;
      }
    }
  }

  private static boolean hasOnlyLongs(Vector vector) {
    return vector.getLayout() == Layout.LONGS && !vector.mayHaveNulls();
  }
}
