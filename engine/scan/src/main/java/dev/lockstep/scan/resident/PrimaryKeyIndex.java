package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.scan.resident.NativeMemory.readInt;
import static dev.lockstep.scan.resident.NativeMemory.readLong;
import static dev.lockstep.scan.resident.NativeMemory.writeInt;
import static dev.lockstep.scan.resident.NativeMemory.writeLong;

/**
 * The live row of each primary key, in a native hash table with linear probing. A slot has a row's
 * location, or 0, and the hash of its key. Not thread-safe.
 */
final class PrimaryKeyIndex {
  static final int NO_SLOT = -1;

  private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
  private static final int ROW_BITS = Integer.numberOfTrailingZeros(Runs.MAX_ROW_COUNT);
  private static final int MIN_CAPACITY = 8;

  /** A removal reads to the end of its cluster. */
  private static final int PREFETCHED_SLOT_COUNT = 4;

  private final NativeMemory memory;
  private long slots;
  private int capacity;
  private int size;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private long prefetchedSum;

  PrimaryKeyIndex(NativeMemory memory) {
    this.memory = memory;
  }

  /** A user-space address has at most 48 bits. */
  static long encodeLocation(long run, int row) {
    return run << ROW_BITS | row;
  }

  long getRun(int slot) {
    return getLocation(slot) >>> ROW_BITS;
  }

  int getRow(int slot) {
    return (int) getLocation(slot) & (Runs.MAX_ROW_COUNT - 1);
  }

  private long getAddress(int slot) {
    return slots + (long) SLOT_BYTES * (slot & (capacity - 1));
  }

  private long getLocation(int slot) {
    return readLong(getAddress(slot));
  }

  private int getHash(int slot) {
    return readInt(getAddress(slot) + Long.BYTES);
  }

  private void setSlot(int slot, int hash, long location) {
    writeLong(getAddress(slot), location);
    writeInt(getAddress(slot) + Long.BYTES, hash);
  }

  /** Loads the first slots of {@code hashes} together, so that their cache misses overlap. */
  void prefetchSlots(long[] hashes, int count) {
    long sum = 0;
    for (int row = 0; size > 0 && row < count; row++) {
      sum += getLocation((int) hashes[row]) + getHash((int) hashes[row] + PREFETCHED_SLOT_COUNT);
    }
    prefetchedSum = sum;
  }

  /** Returns the slot of the row that has the key of {@code row}, or {@link #NO_SLOT}. */
  int findKey(RowLayout layout, RowBuffer buffer, int row) {
    int hash = (int) buffer.getCodes(layout.getKeyHashColumn())[row];
    for (int slot = hash; size > 0 && getLocation(slot) != 0; slot++) {
      if (getHash(slot) == hash && hasEqualKey(layout, buffer, row, slot)) {
        return slot & (capacity - 1);
      }
    }
    return NO_SLOT;
  }

  private boolean hasEqualKey(RowLayout layout, RowBuffer buffer, int row, int slot) {
    for (int column : layout.getPrimaryKey()) {
      if (buffer.compareValue(layout, column, row, getRun(slot), getRow(slot)) != 0) {
        return false;
      }
    }
    return true;
  }

  private int findLocation(int hash, long location) {
    int slot = hash;
    for (; getLocation(slot) != location; slot++) {
      checkState(getLocation(slot) != 0, "the index lacks a live row: hash=%s", hash);
    }
    return slot;
  }

  /** Adds a row whose key the index does not have. */
  void addRow(int hash, long location) {
    if (++size > capacity / 3 * 2) {
      resizeSlots(Math.max(MIN_CAPACITY, Math.multiplyExact(2, capacity)));
    }
    setSlot(findLocation(hash, 0), hash, location);
  }

  void moveRow(int hash, long oldLocation, long newLocation) {
    setSlot(findLocation(hash, oldLocation), hash, newLocation);
  }

  void removeRow(RowLayout layout, long run, int row) {
    int hash = (int) Runs.getCode(run, layout.getKeyHashColumn(), row);
    removeSlot(findLocation(hash, encodeLocation(run, row)));
  }

  /** Moves later slots of the cluster into the gap, so that no probe ends too early. */
  void removeSlot(int removedSlot) {
    int gap = removedSlot;
    for (int slot = gap + 1; getLocation(slot) != 0; slot++) {
      if (((slot - getHash(slot)) & (capacity - 1)) >= slot - gap) {
        setSlot(gap, getHash(slot), getLocation(slot));
        gap = slot;
      }
    }
    setSlot(gap, 0, 0);
    size--;
  }

  void shrinkIfSparse() {
    if (size == 0) {
      freeSlots();
    } else if (capacity > MIN_CAPACITY && size < capacity / 8) {
      resizeSlots(Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(size)));
    }
  }

  private void resizeSlots(int newCapacity) {
    long oldSlots = slots;
    long oldBytes = (long) SLOT_BYTES * capacity;
    slots = memory.allocateBlock((long) SLOT_BYTES * newCapacity);
    capacity = newCapacity;
    NativeMemory.fillBytes(slots, (long) SLOT_BYTES * capacity, (byte) 0);
    for (long address = oldSlots; address < oldSlots + oldBytes; address += SLOT_BYTES) {
      if (readLong(address) != 0) {
        int hash = readInt(address + Long.BYTES);
        setSlot(findLocation(hash, 0), hash, readLong(address));
      }
    }
    if (oldSlots != 0) {
      memory.freeBlock(oldSlots, oldBytes);
    }
  }

  /** Empties the index. */
  void freeSlots() {
    if (slots != 0) {
      memory.freeBlock(slots, (long) SLOT_BYTES * capacity);
    }
    slots = 0;
    capacity = 0;
    size = 0;
  }
}
