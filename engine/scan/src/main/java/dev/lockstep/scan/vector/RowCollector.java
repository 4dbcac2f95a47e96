package dev.lockstep.scan.vector;

import java.util.ArrayList;
import java.util.List;

/** Copies rows into one batch, which has no column until it has a row. Not thread-safe. */
public final class RowCollector {
  private List<Vector> vectors = new ArrayList<>();
  private int rowCount;

  public int getRowCount() {
    return rowCount;
  }

  public void addRows(BatchSource source) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      addRows(batch);
    }
  }

  public void addRows(Batch batch) {
    addRange(batch, 0, batch.rowCount());
  }

  public void addRange(Batch batch, int start, int count) {
    for (int index = 0; count > 0 && index < batch.vectors().size(); index++) {
      if (index == vectors.size()) {
        vectors.add(new Vector(batch.getVector(index).getLayout()));
      }
      vectors.get(index).appendRange(batch.getVector(index), start, count);
    }
    rowCount += count;
  }

  /** Returns the rows, and empties this collector. */
  public Batch takeRows() {
    Batch rows = new Batch(vectors, rowCount);
    vectors = new ArrayList<>();
    rowCount = 0;
    return rows;
  }
}
