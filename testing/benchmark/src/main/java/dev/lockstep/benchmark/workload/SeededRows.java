package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Row;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Rows that are drawn again at each access, and so take no memory. The checker keeps every commit
 * that follows its slowest query, and stored rows would then stall the generator in its collector.
 * See journal/telemetry-workload.md. Immutable.
 */
final class SeededRows extends AbstractList<Row> implements RandomAccess {
  /** A pure function of its arguments. */
  @FunctionalInterface
  interface RowDrawer {
    Row drawRow(int index, RandomGenerator random);
  }

  private final int rowCount;
  private final long seed;
  private final RowDrawer drawer;

  SeededRows(int rowCount, long seed, RowDrawer drawer) {
    this.rowCount = rowCount;
    this.seed = seed;
    this.drawer = drawer;
  }

  @Override
  public Row get(int index) {
    return drawer.drawRow(Objects.checkIndex(index, rowCount), new SplittableRandom(seed + index));
  }

  @Override
  public int size() {
    return rowCount;
  }
}
