package dev.lockstep.parquet.write;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.Optional;

/** The distinct values of a buffer in order of first occurrence, and each value's entry index. */
final class Dictionary {
  private static final int SLOTS_PER_ENTRY = 4;

  /** Values that were chosen to collide cost their dictionary, instead of quadratic time. */
  private static final int MAX_PROBE_COUNT = 64;

  static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ColumnBuffer values;

  /** Starts short, because a column of mostly distinct values ends the attempt early. */
  private int[] entryIndexes;

  /** For each entry, the index of its first occurrence in {@link #values}. */
  private final int[] firstIndexes;

  /** For each entry, the result of {@link ColumnBuffer#computeKey}. */
  private final long[] keys;

  /** An open-addressing table of entry indexes plus one. Zero marks a free slot. */
  private final int[] slots;

  private int size;

  private Dictionary(ColumnBuffer values, int maxSize, boolean keepsIndexes) {
    this.values = values;
    this.entryIndexes =
        new int[keepsIndexes ? Math.min(values.getValueCount(), maxSize + maxSize / 4) : 0];
    this.firstIndexes = new int[maxSize];
    this.keys = new long[maxSize];
    this.slots = new int[IntMath.ceilingPowerOfTwo(SLOTS_PER_ENTRY * maxSize)];
  }

  /** Returns empty if {@code values} has more than {@code maxSize} distinct values. */
  static Optional<Dictionary> build(ColumnBuffer values, int maxSize, boolean keepsIndexes) {
    Dictionary dictionary = new Dictionary(values, maxSize, keepsIndexes);
    return dictionary.tryAddValues() ? Optional.of(dictionary) : Optional.empty();
  }

  private boolean tryAddValues() {
    int shift = Long.numberOfLeadingZeros(slots.length - 1L);
    int valueCount = values.getValueCount();
    int entryIndex = -1;
    for (int index = 0; index < valueCount; index++) {
      long key = values.computeKey(index);
      // Sorted columns repeat each value.
      if (entryIndex < 0 || !isEntry(entryIndex, key, index)) {
        entryIndex = findOrAddEntry(key, index, shift);
        if (entryIndex < 0) {
          return false;
        }
      }
      if (entryIndexes.length > 0) {
        if (index == entryIndexes.length) {
          entryIndexes = Arrays.copyOf(entryIndexes, valueCount);
        }
        entryIndexes[index] = entryIndex;
      }
    }
    return true;
  }

  /** Returns the entry of the value at {@code index}, or -1 if the dictionary cannot hold it. */
  private int findOrAddEntry(long key, int index, int shift) {
    long product = key * HASH_MULTIPLIER;
    int slot = (int) (((product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> shift);
    for (int probeCount = 0; slots[slot] != 0 && !isEntry(slots[slot] - 1, key, index); ) {
      if (++probeCount == MAX_PROBE_COUNT) {
        return -1;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    if (slots[slot] == 0 && size < keys.length) {
      keys[size] = key;
      firstIndexes[size] = index;
      slots[slot] = ++size;
    }
    return slots[slot] - 1;
  }

  private boolean isEntry(int entryIndex, long key, int index) {
    return keys[entryIndex] == key
        && (!values.isBinary()
            || key >= 0
            || values.compareBytes(firstIndexes[entryIndex], index) == 0);
  }

  ColumnBuffer copyEntries() {
    ColumnBuffer entries = new ColumnBuffer(values.getColumn(), size);
    for (int i = 0; i < size; i++) {
      entries.addValueOf(values, firstIndexes[i]);
    }
    return entries;
  }

  int[] getEntryIndexes() {
    return entryIndexes;
  }
}
