package dev.lockstep.staging.parquet;

import com.google.common.math.IntMath;
import java.util.Optional;

/** The distinct values of a buffer in order of first occurrence, and each value's entry index. */
final class Dictionary {
  private static final int SLOTS_PER_ENTRY = 4;

  /** Values that were chosen to collide cost their dictionary, instead of quadratic time. */
  private static final int MAX_PROBE_COUNT = 64;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ColumnBuffer values;
  private final int[] entryIndexes;

  /** For each entry, the index of its first occurrence in {@link #values}. */
  private final int[] firstIndexes;

  /** An open-addressing table of entry indexes plus one. Zero marks a free slot. */
  private final int[] slots;

  private int size;

  private Dictionary(ColumnBuffer values, int maxSize) {
    this.values = values;
    this.entryIndexes = new int[values.getValueCount()];
    this.firstIndexes = new int[maxSize];
    this.slots = new int[IntMath.ceilingPowerOfTwo(SLOTS_PER_ENTRY * maxSize)];
  }

  /** Returns empty if {@code values} has more than {@code maxSize} distinct values. */
  static Optional<Dictionary> build(ColumnBuffer values, int maxSize) {
    Dictionary dictionary = new Dictionary(values, maxSize);
    for (int index = 0; index < values.getValueCount(); index++) {
      if (!dictionary.tryAddValue(index)) {
        return Optional.empty();
      }
    }
    return Optional.of(dictionary);
  }

  private boolean tryAddValue(int index) {
    int firstSlot = (int) (computeHash(index) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      int slot = (firstSlot + probeCount) & (slots.length - 1);
      int entryIndex = slots[slot] - 1;
      if (entryIndex < 0) {
        if (size == firstIndexes.length) {
          return false;
        }
        firstIndexes[size] = index;
        entryIndexes[index] = size;
        slots[slot] = ++size;
        return true;
      }
      if (areEqual(firstIndexes[entryIndex], index)) {
        entryIndexes[index] = entryIndex;
        return true;
      }
    }
    return false;
  }

  private long computeHash(int index) {
    long bits = values.getNumber(index);
    if (values.isBinary()) {
      byte[] bytes = values.getBytes();
      int endOffset = (int) bits;
      bits = 1;
      for (int offset = values.getOffset(index); offset < endOffset; offset++) {
        bits = 257 * bits + bytes[offset];
      }
    }
    long product = bits * HASH_MULTIPLIER;
    return (product ^ product >>> Integer.SIZE) * HASH_MULTIPLIER;
  }

  private boolean areEqual(int leftIndex, int rightIndex) {
    return values.isBinary()
        ? values.compareBytes(leftIndex, rightIndex) == 0
        : values.getNumber(leftIndex) == values.getNumber(rightIndex);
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
