package dev.lockstep.executor.rows;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import org.jspecify.annotations.Nullable;

/** The ids of one integer key with a narrow range, in an array that the key indexes. Immutable. */
public final class IntegerKeyIds implements KeyIds {
  /** Clearing this many elements takes less time than hashing one row. */
  private static final int MAX_ELEMENTS_PER_ROW = 16;

  private final long min;

  /**
   * Each id plus one, by distance from {@link #min}. The last element stands for all other values.
   */
  private final int[] elements;

  private final Batch keys;
  private int nullId = ABSENT;

  private IntegerKeyIds(Batch rows, long min, int span, int[] ids) {
    this.min = min;
    this.elements = new int[span + 2];
    Vector vector = rows.getVector(0);
    long[] values = vector.getLongs();
    int[] firstRows = new int[rows.rowCount()];
    int size = 0;
    for (int row = 0; row < firstRows.length; row++) {
      firstRows[size] = row;
      if (vector.isNull(row)) {
        nullId = nullId == ABSENT ? size++ : nullId;
        ids[row] = nullId;
      } else {
        int index = (int) (values[row] - min);
        if (elements[index] == 0) {
          elements[index] = ++size;
        }
        ids[row] = elements[index] - 1;
      }
    }
    this.keys = size == rows.rowCount() ? rows : Batches.copyRows(rows, firstRows, size);
  }

  /**
   * Numbers the keys of {@code rows}, which must not change afterwards, and writes each row's id to
   * {@code ids}. Returns null if they do not qualify.
   */
  public static @Nullable IntegerKeyIds tryCreate(Batch rows, int[] ids, MemoryAccount memory) {
    if (rows.vectors().size() != 1 || rows.getVector(0).getLayout() != Layout.LONGS) {
      return null;
    }
    Vector vector = rows.getVector(0);
    long[] values = vector.getLongs();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rows.rowCount(); row++) {
      if (!vector.isNull(row)) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    long maxSpan = Math.min(Integer.MAX_VALUE / 2, (long) MAX_ELEMENTS_PER_ROW * rows.rowCount());
    if (min > max || Long.compareUnsigned(max - min, maxSpan) > 0) {
      return null;
    }
    memory.reserveBytes(Integer.BYTES * (max - min) + (long) Long.BYTES * rows.rowCount());
    return new IntegerKeyIds(rows, min, (int) (max - min), ids);
  }

  @Override
  public int getSize() {
    return keys.rowCount();
  }

  @Override
  public Batch getKeys() {
    return keys;
  }

  private int findId(long value) {
    long distance = value - min;
    int lastIndex = elements.length - 1;
    return elements[distance < 0 || distance > lastIndex ? lastIndex : (int) distance] - 1;
  }

  @Override
  public Lookup createLookup() {
    return new Lookup() {
      private int[] ids = {};

      @Override
      public int[] findKeys(Batch batch) {
        ids = Capacity.ensureLength(ids, batch.rowCount());
        findIds(batch.getVector(0), batch.rowCount(), ids);
        return ids;
      }
    };
  }

  private void findIds(Vector vector, int rowCount, int[] ids) {
    if (vector.getLayout() == Layout.LONGS) {
      long[] values = vector.getLongs();
      for (int row = 0; row < rowCount; row++) {
        ids[row] = findId(values[row]);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        ids[row] = vector.getValue(row) instanceof Long value ? findId(value) : ABSENT;
      }
    }
    if (vector.mayHaveNulls()) {
      boolean[] nulls = vector.getNulls();
      for (int row = 0; row < rowCount; row++) {
        ids[row] = nulls[row] ? nullId : ids[row];
      }
    }
  }
}
