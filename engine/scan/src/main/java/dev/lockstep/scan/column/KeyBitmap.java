package dev.lockstep.scan.column;

import dev.lockstep.scan.vector.Vector;

/**
 * A superset of some 64-bit keys. It has one bit for each integer in their range if that is short,
 * and else one bit for each hash. Immutable.
 */
public final class KeyBitmap {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** About one in this many absent keys passes a hashed bitmap. */
  private static final int HASHED_BITS_PER_KEY = 16;

  private static final int MAX_BIT_COUNT = 1 << 28;

  private final long min;
  private final long max;
  private final boolean isExact;

  // The bit of a key has the index (key - min) * multiplier >>> shift.
  private final long multiplier;
  private final int shift;
  private final long maxIndex;
  private final long[] words;

  /**
   * Holds the {@code keys} other than NULL, which range from {@code min} to {@code max}.
   *
   * @param freeBitCount up to this size, the bitmap is exact however few the keys are
   */
  public KeyBitmap(Vector keys, long min, long max, long freeBitCount) {
    long hashedBitCount =
        Math.min(
            MAX_BIT_COUNT, 2 * Long.highestOneBit((long) HASHED_BITS_PER_KEY * keys.getSize()));
    this.min = min;
    this.max = max;
    isExact = Long.compareUnsigned(max - min, Math.max(freeBitCount, 2 * hashedBitCount)) < 0;
    multiplier = isExact ? 1 : HASH_MULTIPLIER;
    shift = isExact ? 0 : Long.numberOfLeadingZeros(hashedBitCount - 1);
    maxIndex = isExact ? max - min : hashedBitCount - 1;
    words = new long[(int) (maxIndex / Long.SIZE) + 1];
    long[] values = keys.getLongs();
    for (int i = 0; i < keys.getSize(); i++) {
      if (!keys.isNull(i)) {
        long index = ((values[i] - min) * multiplier) >>> shift;
        words[(int) (index >>> 6)] |= 1L << index;
      }
    }
  }

  /** Returns 1 if {@code key} may be one of the keys, or else 0. */
  public long testKey(long key) {
    return (!isExact && (key < min || key > max))
        ? 0
        : CodeRanges.testBit(words, ((key - min) * multiplier) >>> shift, maxIndex);
  }

  /** Returns false only if no key is from {@code lower} to {@code upper}. */
  public boolean mayOverlap(long lower, long upper) {
    if (lower > upper || lower > max || upper < min) {
      return false;
    }
    if (!isExact) {
      return lower < upper || testKey(lower) != 0;
    }
    int firstIndex = (int) (Math.max(lower, min) - min);
    int lastIndex = (int) (Math.min(upper, max) - min);
    int wordIndex = firstIndex / Long.SIZE;
    long word = words[wordIndex] & -1L << firstIndex;
    while (wordIndex < lastIndex / Long.SIZE) {
      if (word != 0) {
        return true;
      }
      word = words[++wordIndex];
    }
    return (word & ~(-2L << lastIndex)) != 0;
  }

  /** Returns whether the keys are all integers of their range. */
  public boolean isFullRange() {
    long keyCount = 0;
    for (long word : words) {
      keyCount += Long.bitCount(word);
    }
    return isExact && keyCount > maxIndex;
  }

  public long getByteCount() {
    return (long) Long.BYTES * words.length;
  }
}
