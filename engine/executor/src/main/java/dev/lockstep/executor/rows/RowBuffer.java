package dev.lockstep.executor.rows;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * Accumulates rows in columns, and accounts for their memory. It has no column until it has rows.
 */
public final class RowBuffer {
  /** For the indexes and hashes that the owner keeps beside each row. */
  private static final int ROW_BYTES = 32;

  private final MemoryAccount memory;
  private List<Vector> vectors = new ArrayList<>();
  private int rowCount;
  private long usedBytes;
  private long reservedBytes;

  public RowBuffer(MemoryAccount memory) {
    this.memory = memory;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a view of all rows, valid until the next change. */
  public Batch getRows() {
    return new Batch(vectors, rowCount);
  }

  public List<Vector> getVectors() {
    return vectors;
  }

  public void appendBatch(Batch batch) {
    appendRange(batch.vectors(), 0, batch.rowCount());
  }

  public void appendRange(List<Vector> sources, int start, int count) {
    for (int i = 0; i < sources.size(); i++) {
      getTarget(i, sources.get(i)).appendRange(sources.get(i), start, count);
    }
    addRows(count);
  }

  public void appendSelected(List<Vector> sources, int[] indexes, int count) {
    for (int i = 0; i < sources.size(); i++) {
      getTarget(i, sources.get(i)).appendSelected(sources.get(i), indexes, count);
    }
    addRows(count);
  }

  /** Keeps only the rows at {@code indexes}, in that order. */
  public void retainRows(int[] indexes) {
    List<Vector> sources = vectors;
    vectors = new ArrayList<>();
    rowCount = 0;
    usedBytes = 0;
    appendSelected(sources, indexes, indexes.length);
  }

  private Vector getTarget(int columnIndex, Vector source) {
    if (columnIndex == vectors.size()) {
      vectors.add(new Vector(source.getLayout()));
    }
    return vectors.get(columnIndex);
  }

  private void addRows(int count) {
    usedBytes += (long) ROW_BYTES * count;
    for (Vector vector : vectors) {
      usedBytes += Batches.estimateBytes(vector, rowCount, rowCount + count);
    }
    rowCount += count;
    if (usedBytes > reservedBytes) {
      memory.reserveBytes(usedBytes - reservedBytes);
      reservedBytes = usedBytes;
    }
  }
}
