package dev.lockstep.query.engine;

import dev.lockstep.executor.rows.Batches;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Halves batches until each has one row or at most MAX_BYTES. Rows may share a long string, so a
 * batch that is small in memory can be of any size when it is encoded.
 */
final class BatchSplitter implements BatchSource {
  static final long MAX_BYTES = 1 << 20;

  private final BatchSource source;
  private final Deque<Batch> remainders = new ArrayDeque<>(1);

  BatchSplitter(BatchSource source) {
    this.source = source;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = remainders.isEmpty() ? source.readBatch() : remainders.pop();
    while (batch != null && batch.rowCount() > 1 && Batches.estimateBytes(batch) > MAX_BYTES) {
      int count = batch.rowCount() / 2;
      remainders.push(Batches.copyRange(batch, /* start= */ count, batch.rowCount() - count));
      batch = Batches.copyRange(batch, 0, count);
    }
    return batch;
  }

  @Override
  public void close() {
    remainders.clear();
    source.close();
  }
}
