package dev.lockstep.executor.aggregate;

import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** DISTINCT: passes on the first row with each combination of group and inputs. */
final class DistinctAccumulator extends ForwardingAccumulator {
  private final KeyTable seen;
  private final BitSet forwardedIds = new BitSet();
  private final Vector groupVector = new Vector(Layout.LONGS);

  DistinctAccumulator(Accumulator delegate, MemoryAccount memory) {
    super(delegate);
    this.seen = new KeyTable(memory);
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    int rowCount = end - start;
    groupVector.reset(Layout.LONGS, rowCount);
    long[] groupValues = groupVector.getLongs();
    for (int i = 0; i < rowCount; i++) {
      groupValues[i] = groups[start + i];
    }
    List<Vector> keys =
        new ArrayList<>(
            start == 0
                ? inputs
                : Batches.copyRange(new Batch(inputs, end), start, rowCount).vectors());
    keys.add(groupVector);
    int firstNewId = seen.getSize();
    int[] ids = seen.insertKeys(new Batch(keys, rowCount));
    int newCount = seen.getSize() - firstNewId;
    int[] rows = getRowBuffer(newCount);
    for (int i = 0, count = 0; count < newCount; i++) {
      if (ids[i] >= firstNewId && !forwardedIds.get(ids[i])) {
        forwardedIds.set(ids[i]);
        rows[count++] = start + i;
      }
    }
    forwardRows(inputs, groups, rows, newCount);
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    Batch keys = ((DistinctAccumulator) other).seen.getKeys();
    if (keys.rowCount() > 0) {
      long[] sourceGroups = keys.vectors().getLast().getLongs();
      Batch inputs =
          new Batch(keys.vectors().subList(0, keys.vectors().size() - 1), keys.rowCount());
      addRowsOfGroups(inputs, row -> (int) sourceGroups[row], sources, targets, groupCount);
    }
  }
}
