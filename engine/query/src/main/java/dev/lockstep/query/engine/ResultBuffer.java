package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The rows that the Java executor computes before it returns the first. Not thread-safe. */
final class ResultBuffer implements BatchSource {
  /** A smaller result needs no reservation, and so is never refused. */
  private static final long FREE_BYTES = 256 << 10;

  private final Queue<Batch> batches = new ArrayDeque<>(1);
  private final MemoryBudget.Lease memory;
  private final long maxBytes;
  private long byteCount;

  ResultBuffer(MemoryBudget.Lease memory, long maxBytes) {
    this.memory = memory;
    this.maxBytes = maxBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Adds a copy of {@code batch}, or leaves the statement to DuckDB. */
  void addBatch(Batch batch) {
    long batchBytes = Batches.estimateBytes(batch);
    byteCount += batchBytes;
    checkSupported(
        byteCount <= FREE_BYTES || (byteCount <= maxBytes && memory.tryReserveBytes(batchBytes)),
        UnsupportedPlanException.LARGE_RESULT);
    batches.add(Batches.copyRange(batch, 0, batch.rowCount()));
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = batches.poll();
    if (batches.isEmpty()) {
      memory.close();
    }
    return batch;
  }

  @Override
  public void close() {
    batches.clear();
    memory.close();
  }
}
