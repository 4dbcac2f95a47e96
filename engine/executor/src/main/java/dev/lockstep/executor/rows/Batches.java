package dev.lockstep.executor.rows;

import com.google.protobuf.ByteString;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** Copies parts of batches. */
public final class Batches {
  /** A value, its NULL flag, and the spare capacity of a growing array. */
  private static final int VALUE_BYTES = 16;

  private static final int OBJECT_BYTES = 32;

  private Batches() {}

  /** Returns a copy of the rows at the first {@code count} of {@code indexes}. */
  public static Batch copyRows(Batch batch, int[] indexes, int count) {
    return copyRows(batch.vectors(), indexes, count, new ArrayList<>());
  }

  /** Like {@link #copyRows(Batch, int[], int)}, but reuses {@code targets}, which starts empty. */
  public static Batch copyRows(
      List<Vector> sources, int[] indexes, int count, List<Vector> targets) {
    for (int i = 0; i < sources.size(); i++) {
      Vector source = sources.get(i);
      if (i == targets.size()) {
        targets.add(new Vector(source.getLayout()));
      }
      targets.get(i).copySelected(source, indexes, count);
    }
    return new Batch(targets, count);
  }

  public static Batch copyRange(Batch batch, int start, int count) {
    List<Vector> vectors = new ArrayList<>();
    for (Vector source : batch.vectors()) {
      vectors.add(new Vector(source.getLayout()));
      vectors.getLast().appendRange(source, start, count);
    }
    return new Batch(vectors, count);
  }

  /** Returns the memory that a copy retains, counting a shared string for each of its rows. */
  public static long estimateBytes(Batch batch) {
    long byteCount = (long) VALUE_BYTES * batch.rowCount();
    for (Vector vector : batch.vectors()) {
      byteCount += estimateBytes(vector, 0, batch.rowCount());
    }
    return byteCount;
  }

  public static long estimateBytes(Vector vector, int start, int end) {
    long byteCount = (long) VALUE_BYTES * (end - start);
    if (vector.getLayout() == Layout.OBJECTS) {
      Object[] values = vector.getObjects();
      for (int i = start; i < end; i++) {
        if (!vector.isNull(i)) {
          byteCount += OBJECT_BYTES;
          if (values[i] instanceof String text) {
            byteCount += text.length();
          } else if (values[i] instanceof ByteString bytes) {
            byteCount += bytes.size();
          }
        }
      }
    }
    return byteCount;
  }
}
