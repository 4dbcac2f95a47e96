package dev.lockstep.executor.aggregate;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code count(DISTINCT x)} of 64-bit values, in sets that hold nothing but those values. */
final class DistinctCountAccumulator implements Accumulator {
  private static final int MAX_SLOT_COUNT = 1 << 15;
  private static final int MIN_SLOTS_PER_VALUE = 4;
  private static final int RECENT_PAIR_COUNT = 256;
  private static final int GROUP_STRIDE = 37;

  private final MemoryAccount memory;
  private final List<LongSet> sets = new ArrayList<>();

  // A direct-mapped cache of pairs that were added. Groups are inverted, so that 0 marks a free
  // slot.
  private final long[] recentValues = new long[RECENT_PAIR_COUNT];
  private final int[] recentGroups = new int[RECENT_PAIR_COUNT];

  /** A sparse hash table in which 0 marks a free slot, until it outgrows the cache. */
  private final class LongSet {
    private long[] slots = new long[MIN_SLOTS_PER_VALUE];
    private int occupiedCount;
    private boolean hasZero;
    private @Nullable PartitionedSet partitioned;

    void addValue(long value) {
      if (value == 0) {
        hasZero = true;
      } else if (partitioned != null) {
        partitioned.addValue(value);
      } else {
        int slot = (int) (KeyTable.mixBits(value) >>> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != value && slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        if (slots[slot] == 0) {
          slots[slot] = value;
          if (++occupiedCount > slots.length / MIN_SLOTS_PER_VALUE) {
            moveValues(slots.length == MAX_SLOT_COUNT);
          }
        }
      }
    }

    private void moveValues(boolean usesPartitions) {
      long[] values = slots;
      memory.reserveBytes((long) Long.BYTES * values.length);
      slots = new long[usesPartitions ? 0 : 2 * values.length];
      occupiedCount = 0;
      partitioned = usesPartitions ? new PartitionedSet(memory) : null;
      addSlots(values);
    }

    private void addSlots(long[] values) {
      for (long value : values) {
        if (value != 0) {
          addValue(value);
        }
      }
    }

    void addAll(LongSet other) {
      hasZero |= other.hasZero;
      addSlots(other.slots);
      if (other.partitioned != null) {
        if (partitioned == null) {
          moveValues(/* usesPartitions= */ true);
        }
        requireNonNull(partitioned).addAll(other.partitioned);
      }
    }

    long countValues() {
      return (partitioned == null ? occupiedCount : partitioned.countValues()) + (hasZero ? 1 : 0);
    }
  }

  DistinctCountAccumulator(MemoryAccount memory) {
    this.memory = memory;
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
    boolean[] nulls = input.mayHaveNulls() ? input.getNulls() : null;
    long[] lastValues = recentValues;
    int[] lastGroups = recentGroups;
    for (int i = start; i < end; i++) {
      int slot = ((int) values[i] + GROUP_STRIDE * groups[i]) & (RECENT_PAIR_COUNT - 1);
      if ((lastValues[slot] != values[i] || lastGroups[slot] != ~groups[i])
          && (nulls == null || !nulls[i])) {
        lastValues[slot] = values[i];
        lastGroups[slot] = ~groups[i];
        sets.get(groups[i]).addValue(values[i]);
      }
    }
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      sets.get(targets[index]).addAll(((DistinctCountAccumulator) other).sets.get(group));
    }
  }

  @Override
  public Long getResult(int group) {
    return sets.get(group).countValues();
  }
}
