package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import java.util.Arrays;

/**
 * Counts many distinct longs. One large hash table would miss the cache on every value, so values
 * are appended to partitions, and a partition's duplicates are removed only when it is full or
 * counted.
 */
final class PartitionedSet {
  private static final int PARTITION_BITS = 7;
  private static final int INITIAL_LENGTH = 256;

  /** A shorter partition grows without removing its duplicates first. */
  private static final int MIN_COMPACTED_LENGTH = 8_192;

  private final MemoryAccount memory;

  /** Hashes, which are as distinct as their values. The hash 0 marks a free slot instead. */
  private final long[][] partitions = new long[1 << PARTITION_BITS][0];

  private final int[] sizes = new int[1 << PARTITION_BITS];
  private boolean hasZero;
  private long[] slots = {};

  PartitionedSet(MemoryAccount memory) {
    this.memory = memory;
  }

  void addValue(long value) {
    addHash(KeyTable.mixBits(value));
  }

  void addAll(PartitionedSet other) {
    hasZero |= other.hasZero;
    for (int partition = 0; partition < sizes.length; partition++) {
      for (int i = 0; i < other.sizes[partition]; i++) {
        addHash(other.partitions[partition][i]);
      }
    }
  }

  private void addHash(long hash) {
    if (hash == 0) {
      hasZero = true;
      return;
    }
    int partition = (int) (hash >>> (Long.SIZE - PARTITION_BITS));
    if (sizes[partition] == partitions[partition].length) {
      growPartition(partition);
    }
    partitions[partition][sizes[partition]++] = hash;
  }

  private void growPartition(int partition) {
    int oldLength = partitions[partition].length;
    if (oldLength >= MIN_COMPACTED_LENGTH) {
      removeDuplicates(partition);
    }
    partitions[partition] =
        Capacity.ensureLength(
            partitions[partition], Math.max(INITIAL_LENGTH, 2 * sizes[partition]));
    memory.reserveBytes((long) Long.BYTES * (partitions[partition].length - oldLength));
  }

  private void removeDuplicates(int partition) {
    long[] hashes = partitions[partition];
    int slotCount = 8 * Integer.highestOneBit(sizes[partition]);
    slots = Capacity.ensureLength(slots, slotCount);
    Arrays.fill(slots, 0, slotCount, 0);
    int distinctCount = 0;
    for (int i = 0; i < sizes[partition]; i++) {
      long hash = hashes[i];
      int slot = (int) (hash >>> (Integer.SIZE - PARTITION_BITS)) & (slotCount - 1);
      while (slots[slot] != 0 && slots[slot] != hash) {
        slot = (slot + 1) & (slotCount - 1);
      }
      hashes[distinctCount] = hash;
      distinctCount += slots[slot] == 0 ? 1 : 0;
      slots[slot] = hash;
    }
    sizes[partition] = distinctCount;
  }

  long countValues() {
    long count = hasZero ? 1 : 0;
    for (int partition = 0; partition < sizes.length; partition++) {
      removeDuplicates(partition);
      count += sizes[partition];
    }
    return count;
  }
}
