package dev.lockstep.scan.vector;

import java.util.List;

/** Rows, as one vector per column. A consumer never modifies the vectors. */
public record Batch(List<Vector> vectors, int rowCount) {
  /** The size that producers aim for: a few such vectors fit in the L2 cache. */
  public static final int TARGET_ROW_COUNT = 2048;

  public Vector getVector(int columnIndex) {
    return vectors.get(columnIndex);
  }
}
