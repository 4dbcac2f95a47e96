package dev.lockstep.query.bind;

import com.google.common.collect.Lists;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies rows into batches whose sizes and layouts depend on those rows alone. A scan's own batches
 * end with its segments, and share dictionaries with the rows that it omits.
 */
final class UniformBatchSource implements BatchSource {
  /** Batches grow from this size, so that a LIMIT reads few files. */
  private static final int FIRST_ROW_COUNT = 128;

  private static final long MAX_BATCH_BYTES = 16 << 20;

  private final BatchSource input;
  private final List<Layout> layouts;
  private final List<Vector> vectors;
  private @Nullable Batch inputBatch;
  private int inputRowIndex;
  private int maxRowCount = FIRST_ROW_COUNT;
  private boolean joinsInputBatches = true;
  private boolean hasInputEnded;

  UniformBatchSource(BatchSource input, List<Column> columns) {
    this.input = input;
    this.layouts = List.copyOf(Lists.transform(columns, column -> Layout.of(column.type().kind())));
    this.vectors = layouts.stream().map(Vector::new).toList();
  }

  /** Ends each later batch with a batch of the input, whose position then applies to it. */
  void separateInputBatches() {
    joinsInputBatches = false;
  }

  /** Discards the rows that it has taken from the input but not returned, and counts them. */
  int discardBufferedRows() {
    int rowCount = inputBatch == null ? 0 : inputBatch.rowCount() - inputRowIndex;
    inputBatch = null;
    return rowCount;
  }

  @Override
  public @Nullable Batch readBatch() {
    for (int index = 0; index < vectors.size(); index++) {
      vectors.get(index).reset(layouts.get(index), 0);
    }
    int rowCount = 0;
    long byteCount = 0;
    while (rowCount < maxRowCount && byteCount < MAX_BATCH_BYTES) {
      Batch source = findUnreadBatch(/* mayRead= */ rowCount == 0 || joinsInputBatches);
      if (source == null) {
        break;
      }
      int start = inputRowIndex;
      int maxEnd = Math.min(source.rowCount(), start + maxRowCount - rowCount);
      long textBytes = measureText(source, start, maxEnd);
      int end = maxEnd;
      if (byteCount + textBytes < MAX_BATCH_BYTES) {
        byteCount += textBytes;
      } else {
        for (end = start; end < maxEnd && byteCount < MAX_BATCH_BYTES; end++) {
          byteCount += measureText(source, end, end + 1);
        }
      }
      for (int index = 0; index < vectors.size(); index++) {
        vectors.get(index).appendRange(source.getVector(index), start, end - start);
      }
      inputRowIndex = end;
      rowCount += end - start;
    }
    maxRowCount = Math.min(Batch.TARGET_ROW_COUNT, 4 * maxRowCount);
    return rowCount == 0 ? null : new Batch(vectors, rowCount);
  }

  private @Nullable Batch findUnreadBatch(boolean mayRead) {
    if (inputBatch == null || inputRowIndex == inputBatch.rowCount()) {
      inputBatch = null;
      if (mayRead && !hasInputEnded) {
        inputBatch = input.readBatch();
        inputRowIndex = 0;
        hasInputEnded = inputBatch == null;
      }
    }
    return inputBatch;
  }

  /** A decimal is not measured, because its layout in {@code source} depends on other rows. */
  private long measureText(Batch source, int start, int end) {
    long byteCount = 0;
    for (int index = 0; index < layouts.size(); index++) {
      if (layouts.get(index) == Layout.OBJECTS) {
        byteCount += Batches.estimateBytes(source.getVector(index), start, end);
      }
    }
    return byteCount;
  }

  @Override
  public void close() {
    input.close();
  }
}
