package dev.lockstep.parquet.write;

import com.google.common.math.IntMath;
import dev.lockstep.common.ArrayPool;
import java.util.Arrays;
import java.util.Optional;

/** The distinct values of a buffer in order of first occurrence, and each value's entry index. */
final class Dictionary {
  private static final int SLOTS_PER_ENTRY = 4;

  /** Values that were chosen to collide cost their dictionary, instead of quadratic time. */
  private static final int MAX_PROBE_COUNT = 64;

  static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** After this many entries, too few repetitions show that the entries will not fit. */
  private static final int SAMPLE_SIZE = 1_024;

  /** Integers within a range of this many times the entry limit index the slots directly. */
  private static final int MAX_DIRECT_SLOTS_PER_ENTRY = 8;

  private final ColumnBuffer values;
  private final int maxSize;
  private final boolean keepsIndexes;

  /** Starts short, because a column of mostly distinct values ends the attempt early. */
  private int[] entryIndexes = {};

  /** For each entry, the index of its first occurrence in {@link #values}. */
  private final int[] firstIndexes;

  /** For each entry, the result of {@link ColumnBuffer#computeKey}. */
  private final long[] keys;

  /** A table of entry indexes plus one. Zero marks a free slot. */
  private int[] slots = {};

  private int shift;
  private int size;

  private Dictionary(ColumnBuffer values, int maxSize, boolean keepsIndexes) {
    this.values = values;
    this.keepsIndexes = keepsIndexes;
    this.firstIndexes = ArrayPool.INTS.takeArray(maxSize);
    this.keys = ArrayPool.LONGS.takeArray(maxSize);
    this.maxSize = maxSize;
  }

  /** Returns empty if {@code values} has, or seems to have, more than {@code maxSize} values. */
  static Optional<Dictionary> build(ColumnBuffer values, int maxSize, boolean keepsIndexes) {
    Dictionary dictionary = new Dictionary(values, maxSize, keepsIndexes);
    boolean isComplete = dictionary.tryAddValues();
    ArrayPool.INTS.releaseArray(dictionary.slots);
    ArrayPool.LONGS.releaseArray(dictionary.keys);
    if (!isComplete) {
      dictionary.releaseMemory();
    }
    return isComplete ? Optional.of(dictionary) : Optional.empty();
  }

  private boolean tryAddValues() {
    int valueCount = values.getValueCount();
    if (keepsIndexes && !values.isBinary()) {
      long[] numbers = values.getNumbers();
      long maxSpan = (long) MAX_DIRECT_SLOTS_PER_ENTRY * maxSize;
      long min = numbers[0];
      long max = min;
      for (int i = 0; i < valueCount && Long.compareUnsigned(max - min, maxSpan) < 0; ) {
        for (int end = Math.min(valueCount, i + SAMPLE_SIZE); i < end; i++) {
          min = Math.min(min, numbers[i]);
          max = Math.max(max, numbers[i]);
        }
      }
      if (Long.compareUnsigned(max - min, maxSpan) < 0) {
        return tryAddCloseNumbers(min, (int) (max - min));
      }
    }
    // The pool rounds no power of two.
    clearSlots(IntMath.ceilingPowerOfTwo(SLOTS_PER_ENTRY * maxSize));
    shift = Long.numberOfLeadingZeros(slots.length - 1L);
    for (int start = 0, end; start < valueCount; start = end) {
      end = start == 0 ? Math.min(valueCount, 2 * SAMPLE_SIZE) : valueCount;
      entryIndexes =
          keepsIndexes ? ArrayPool.INTS.growArray(entryIndexes, start, end) : entryIndexes;
      if (!tryAddRange(start, end)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryAddCloseNumbers(long min, int span) {
    long[] numbers = values.getNumbers();
    clearSlots(span + 1);
    int[] table = slots;
    int valueCount = values.getValueCount();
    int[] indexes = ArrayPool.INTS.takeArray(valueCount);
    entryIndexes = indexes;
    for (int index = 0; index < valueCount; index++) {
      int slot = (int) (numbers[index] - min);
      if (table[slot] == 0) {
        if (size == maxSize) {
          return false;
        }
        firstIndexes[size] = index;
        table[slot] = ++size;
      }
      indexes[index] = table[slot] - 1;
    }
    return true;
  }

  private void clearSlots(int slotCount) {
    slots = ArrayPool.INTS.takeArray(slotCount);
    Arrays.fill(slots, 0, slotCount, 0);
  }

  private boolean tryAddRange(int start, int end) {
    boolean isBinary = values.isBinary();
    long[] numbers = values.getNumbers();
    for (int index = start; index < end; index++) {
      long key = isBinary ? values.computeKey(index) : numbers[index];
      int slot = findFirstSlot(key);
      int entryIndex = slots[slot] - 1;
      if (entryIndex < 0
          || keys[entryIndex] != key
          || (isBinary && !isEntry(entryIndex, key, index))) {
        entryIndex = findOrAddEntry(key, index, slot);
        if (entryIndex < 0) {
          return false;
        }
      }
      if (keepsIndexes) {
        entryIndexes[index] = entryIndex;
      }
    }
    return true;
  }

  /** Returns the entry of the value at {@code index}, or -1 if the dictionary cannot hold it. */
  private int findOrAddEntry(long key, int index, int firstSlot) {
    int slot = firstSlot;
    for (int probeCount = 0; slots[slot] != 0 && !isEntry(slots[slot] - 1, key, index); ) {
      if (++probeCount == MAX_PROBE_COUNT) {
        return -1;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    if (slots[slot] == 0 && !isFull(index)) {
      keys[size] = key;
      firstIndexes[size] = index;
      slots[slot] = ++size;
    }
    return slots[slot] - 1;
  }

  private int findFirstSlot(long key) {
    long product = key * HASH_MULTIPLIER;
    return (int) (((product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> shift);
  }

  /** Returns whether the value at {@code index} gets no new entry. */
  private boolean isFull(int index) {
    return size == maxSize
        || (size == SAMPLE_SIZE && index < size + size / 4 && !hasLaterRepetitions(index));
  }

  /**
   * Looks up scattered values after {@code start}. If all values fitted, at least {@code size /
   * maxSize} of them would be expected to have an entry already.
   */
  private boolean hasLaterRepetitions(int start) {
    int hitCount = 0;
    for (int probe = 0; probe < SAMPLE_SIZE; probe++) {
      int index =
          start + (int) (((probe * HASH_MULTIPLIER) >>> 1) % (values.getValueCount() - start));
      long key = values.computeKey(index);
      int entryIndex = slots[findFirstSlot(key)] - 1;
      hitCount += entryIndex >= 0 && keys[entryIndex] == key ? 1 : 0;
    }
    return 2L * hitCount * maxSize >= (long) SAMPLE_SIZE * size;
  }

  private boolean isEntry(int entryIndex, long key, int index) {
    return keys[entryIndex] == key
        && (!values.isBinary()
            || key >= 0
            || values.hasEqualBytes(firstIndexes[entryIndex], index));
  }

  ColumnBuffer copyEntries() {
    ColumnBuffer entries = new ColumnBuffer(values.getColumn(), size);
    for (int i = 0; i < size; i++) {
      entries.addValueOf(values, firstIndexes[i]);
    }
    return entries;
  }

  /** Nothing may use this dictionary or its indexes afterwards. */
  void releaseMemory() {
    ArrayPool.INTS.releaseArray(firstIndexes);
    ArrayPool.INTS.releaseArray(entryIndexes);
  }

  /** The array can be longer than the values. */
  int[] getEntryIndexes() {
    return entryIndexes;
  }
}
