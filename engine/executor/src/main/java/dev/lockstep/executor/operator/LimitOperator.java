package dev.lockstep.executor.operator;

import dev.lockstep.executor.rows.Batches;
import dev.lockstep.scan.vector.Batch;
import org.jspecify.annotations.Nullable;

/** Skips rows, and stops reading its input once it has returned enough. */
final class LimitOperator implements Operator {
  private final Operator input;
  private long remainingCount;
  private long remainingOffset;

  LimitOperator(Operator input, long count, long offset) {
    this.input = input;
    this.remainingCount = count;
    this.remainingOffset = offset;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (remainingCount > 0) {
      Batch batch = input.readBatch();
      if (batch == null) {
        break;
      }
      int start = (int) Math.min(remainingOffset, batch.rowCount());
      int count = (int) Math.min(remainingCount, batch.rowCount() - start);
      remainingOffset -= start;
      remainingCount -= count;
      if (count > 0) {
        return count == batch.rowCount() ? batch : Batches.copyRange(batch, start, count);
      }
    }
    return null;
  }

  @Override
  public long estimateRowCount() {
    return Math.min(remainingCount, input.estimateRowCount());
  }

  @Override
  public boolean startStreaming() {
    return input.startStreaming();
  }
}
