package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** {@code count(DISTINCT x)} of 64-bit values, in sets that hold nothing but those values. */
final class DistinctCountAccumulator implements Accumulator {
  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 12;

  private final MemoryAccount memory;
  private final List<LongSet> sets = new ArrayList<>();

  /** Open addressing with linear probing, in which 0 marks a free slot. */
  private final class LongSet {
    long[] slots = new long[4];
    int occupiedCount;
    boolean hasZero;

    void addValue(long value) {
      int slot = findSlot(slots, value);
      if (value == 0) {
        hasZero = true;
      } else if (slots[slot] == 0) {
        slots[slot] = value;
        if (++occupiedCount > slots.length / (slots.length < MAX_SPARSE_SLOT_COUNT ? 4 : 2)) {
          growSlots();
        }
      }
    }

    private void growSlots() {
      memory.reserveBytes((long) Long.BYTES * slots.length);
      long[] grown = new long[2 * slots.length];
      for (long value : slots) {
        if (value != 0) {
          grown[findSlot(grown, value)] = value;
        }
      }
      slots = grown;
    }
  }

  /** Differs between accumulators, or merging one in slot order would fill one run of another. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  DistinctCountAccumulator(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Uses the hash's leading bits, so that growing a set writes its new slots in order. */
  private int findSlot(long[] slots, long value) {
    int slot = (int) (((KeyTable.mixBits(value + seed) >>> 32) * slots.length) >>> 32);
    while (slots[slot] != value && slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  @Override
  public void ensureGroups(int groupCount) {
    while (sets.size() < groupCount) {
      sets.add(new LongSet());
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector input = inputs.getFirst();
    long[] values = input.getLongs();
    for (int i = start; i < end; i++) {
      if (!input.isNull(i)) {
        sets.get(groups[i]).addValue(values[i]);
      }
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] targets, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      LongSet source = ((DistinctCountAccumulator) other).sets.get(group);
      LongSet target = sets.get(targets[group]);
      target.hasZero |= source.hasZero;
      for (long value : source.slots) {
        if (value != 0) {
          target.addValue(value);
        }
      }
    }
  }

  @Override
  public Long getResult(int group) {
    return sets.get(group).occupiedCount + (sets.get(group).hasZero ? 1L : 0L);
  }
}
