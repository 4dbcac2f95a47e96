package dev.lockstep.executor.rows;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds integer keys without hashing, in an array with one element for each combination of values
 * within the keys' bounds. Immutable.
 */
final class DenseIndex {
  private static final int MAX_LENGTH = 1 << 20;

  private final long[] minimums;
  private final int[] extents;

  /** An id plus one, or 0. The last element stands for all keys outside the bounds. */
  private final int[] entries;

  private final int keyCount;

  private DenseIndex(Batch keys, long[] minimums, int[] extents, int length) {
    this.minimums = minimums;
    this.extents = extents;
    this.entries = new int[length + 1];
    this.keyCount = keys.rowCount();
    int[] offsets = new int[keyCount];
    computeOffsets(keys, offsets);
    for (int id = 0; id < keyCount; id++) {
      entries[offsets[id]] = id + 1;
    }
  }

  /**
   * Indexes at least one key, or returns null if that takes more than {@code maxLength} elements.
   */
  static @Nullable DenseIndex create(Batch keys, long maxLength) {
    if (!acceptsKeys(keys)) {
      return null;
    }
    long[] minimums = new long[keys.vectors().size()];
    int[] extents = new int[minimums.length];
    long length = 1;
    for (int column = 0; column < minimums.length; column++) {
      long[] values = keys.getVector(column).getLongs();
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int i = 0; i < keys.rowCount(); i++) {
        min = Math.min(min, values[i]);
        max = Math.max(max, values[i]);
      }
      if (Long.compareUnsigned(max - min, Math.min(maxLength, MAX_LENGTH) / length) >= 0) {
        return null;
      }
      minimums[column] = min;
      extents[column] = (int) (max - min) + 1;
      length *= extents[column];
    }
    return new DenseIndex(keys, minimums, extents, (int) length);
  }

  static boolean acceptsKeys(Batch keys) {
    for (Vector vector : keys.vectors()) {
      if (vector.getLayout() != Layout.LONGS || vector.mayHaveNulls()) {
        return false;
      }
    }
    return !keys.vectors().isEmpty();
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Writes each row's id or -1 to {@code ids}, and returns whether all keys are present. */
  boolean findKeys(Batch batch, int[] ids) {
    computeOffsets(batch, ids);
    int signs = 0;
    for (int i = 0; i < batch.rowCount(); i++) {
      ids[i] = entries[ids[i]] - 1;
      signs |= ids[i];
    }
    return signs >= 0;
  }

  private void computeOffsets(Batch batch, int[] offsets) {
    int rowCount = batch.rowCount();
    int outside = entries.length - 1;
    Arrays.fill(offsets, 0, rowCount, 0);
    int stride = 1;
    for (int column = 0; column < extents.length; column++) {
      long[] values = batch.getVector(column).getLongs();
      long min = minimums[column];
      long lastCode = extents[column] - 1L;
      for (int i = 0; i < rowCount; i++) {
        long code = values[i] - min;
        int outsideMask = (int) ((code | (lastCode - code)) >> 63);
        offsets[i] =
            Math.min(
                outside,
                offsets[i] + ((((int) code * stride) & ~outsideMask) | (outside & outsideMask)));
      }
      stride *= extents[column];
    }
  }
}
