package dev.lockstep.executor.operator;

import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.MemoryAccount;
import dev.lockstep.scan.vector.Batch;
import org.jspecify.annotations.Nullable;

/** An operator that computes all its rows before it returns the first. */
abstract class BlockingOperator implements Operator {
  final ExecutionContext context;
  private @Nullable Batch rows;
  private int position;

  BlockingOperator(ExecutionContext context) {
    this.context = context;
  }

  /** Called once. The result may be empty, and its memory must be accounted for. */
  abstract Batch computeRows();

  @Override
  public final @Nullable Batch readBatch() {
    if (rows == null) {
      rows = computeRows();
    }
    int count = Math.min(Batch.TARGET_ROW_COUNT, rows.rowCount() - position);
    if (count == 0) {
      return null;
    }
    context.checkActive();
    position += count;
    return count == rows.rowCount() ? rows : Batches.copyRange(rows, position - count, count);
  }

  @Override
  public final Batch readAllRows(MemoryAccount memory) {
    return computeRows();
  }

  @Override
  public boolean startStreaming() {
    return rows != null;
  }
}
