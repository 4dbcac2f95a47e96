package dev.lockstep.executor.rows;

import java.util.Arrays;

/** Grows arrays geometrically. Each method keeps the content, and may return its argument. */
public final class Capacity {
  private Capacity() {}

  public static int[] ensureLength(int[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, Math.max(length, 2 * array.length));
  }

  public static long[] ensureLength(long[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, Math.max(length, 2 * array.length));
  }

  public static double[] ensureLength(double[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, Math.max(length, 2 * array.length));
  }
}
