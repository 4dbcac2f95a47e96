package dev.lockstep.parquet.write;

import java.util.Arrays;

/**
 * Sorts row indexes stably by a signed key. It merges the ascending runs of the input or sorts by
 * digits, whichever takes fewer passes. Not thread-safe.
 */
final class KeySorter {
  private static final int MAX_INSERTION_SORT_LENGTH = 24;
  private static final int MAX_DIGIT_BITS = 11;

  private final long[] keys;
  private final int[] rows;
  private long[] spareKeys = {};
  private int[] spareRows = {};
  private int[] offsets = {};

  /** Both arrays are reordered together. */
  KeySorter(long[] keys, int[] rows) {
    this.keys = keys;
    this.rows = rows;
  }

  void sortRange(int start, int end) {
    int length = end - start;
    if (length <= MAX_INSERTION_SORT_LENGTH) {
      sortByInsertion(start, end);
      return;
    }
    int runCount = 1;
    long min = keys[start];
    long max = min;
    for (int i = start + 1; i < end; i++) {
      runCount += keys[i] < keys[i - 1] ? 1 : 0;
      min = Math.min(min, keys[i]);
      max = Math.max(max, keys[i]);
    }
    if (runCount == 1) {
      return;
    }
    if (spareKeys.length < length) {
      spareKeys = new long[length];
      spareRows = new int[length];
    }
    int keyBits = countBits(max - min);
    int digitCount = Math.ceilDiv(keyBits, Math.min(MAX_DIGIT_BITS, countBits(length)));
    if (digitCount <= countBits(runCount - 1)) {
      sortByDigits(start, length, min, digitCount, Math.ceilDiv(keyBits, digitCount));
    } else {
      mergeRuns(start, length, runCount);
    }
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private void sortByInsertion(int start, int end) {
    for (int next = start + 1; next < end; next++) {
      long key = keys[next];
      int row = rows[next];
      int index = next;
      for (; index > start && keys[index - 1] > key; index--) {
        keys[index] = keys[index - 1];
        rows[index] = rows[index - 1];
      }
      keys[index] = key;
      rows[index] = row;
    }
  }

  /** A range of keys and their rows, which starts at index {@code start} of the arrays. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Side(long[] keys, int[] rows, int start) {}

  private void sortByDigits(int start, int length, long min, int digitCount, int digitBits) {
    Side source = new Side(keys, rows, start);
    Side target = new Side(spareKeys, spareRows, 0);
    reserveOffsets(1 << digitBits);
    for (int digit = 0; digit < digitCount; digit++) {
      distributeByDigit(source, target, length, min, digit * digitBits, (1 << digitBits) - 1);
      Side sorted = target;
      target = source;
      source = sorted;
    }
    copyBack(source, start, length);
  }

  private void distributeByDigit(
      Side source, Side target, int length, long min, int shift, int mask) {
    long[] sourceKeys = source.keys();
    int end = source.start() + length;
    Arrays.fill(offsets, 0, mask + 1, 0);
    for (int i = source.start(); i < end; i++) {
      offsets[(int) ((sourceKeys[i] - min) >>> shift) & mask]++;
    }
    for (int digit = 0, offset = target.start(); digit <= mask; digit++) {
      int count = offsets[digit];
      offsets[digit] = offset;
      offset += count;
    }
    for (int i = source.start(); i < end; i++) {
      int index = offsets[(int) ((sourceKeys[i] - min) >>> shift) & mask]++;
      target.keys()[index] = sourceKeys[i];
      target.rows()[index] = source.rows()[i];
    }
  }

  private void mergeRuns(int start, int length, int initialRunCount) {
    reserveOffsets(initialRunCount + 1);
    int runCount = 0;
    for (int i = 0; i < length; i++) {
      if (i == 0 || keys[start + i] < keys[start + i - 1]) {
        offsets[runCount++] = i;
      }
    }
    Side source = new Side(keys, rows, start);
    Side target = new Side(spareKeys, spareRows, 0);
    for (; runCount > 1; runCount = Math.ceilDiv(runCount, 2)) {
      for (int run = 0; run < runCount; run += 2) {
        int middle = run + 1 < runCount ? offsets[run + 1] : length;
        mergePair(
            source, target, offsets[run], middle, run + 2 < runCount ? offsets[run + 2] : length);
        offsets[run / 2] = offsets[run];
      }
      Side merged = target;
      target = source;
      source = merged;
    }
    copyBack(source, start, length);
  }

  private static void mergePair(Side source, Side target, int start, int middle, int end) {
    long[] sourceKeys = source.keys();
    int left = source.start() + start;
    int leftEnd = source.start() + middle;
    int right = leftEnd;
    int rightEnd = source.start() + end;
    int next = target.start() + start;
    for (; left < leftEnd && right < rightEnd; next++) {
      int index = sourceKeys[right] < sourceKeys[left] ? right++ : left++;
      target.keys()[next] = sourceKeys[index];
      target.rows()[next] = source.rows()[index];
    }
    int rest = left < leftEnd ? left : right;
    int restCount = leftEnd - left + rightEnd - right;
    System.arraycopy(sourceKeys, rest, target.keys(), next, restCount);
    System.arraycopy(source.rows(), rest, target.rows(), next, restCount);
  }

  private void reserveOffsets(int count) {
    if (offsets.length < count) {
      offsets = new int[count];
    }
  }

  @SuppressWarnings("ReferenceEquality") // The arrays tell the two sides apart.
  private void copyBack(Side sorted, int start, int length) {
    if (sorted.keys() != keys) {
      System.arraycopy(sorted.keys(), 0, keys, start, length);
      System.arraycopy(sorted.rows(), 0, rows, start, length);
    }
  }
}
