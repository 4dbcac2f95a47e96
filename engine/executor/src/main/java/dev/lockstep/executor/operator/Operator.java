package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import org.jspecify.annotations.Nullable;

/** One node of a running plan. It serves one thread. */
public interface Operator {
  /** Returns at least one row, valid until the next call, or null after the last row. */
  @Nullable Batch readBatch();

  /** Returns a rough count of all rows, without reading data. */
  long estimateRowCount();

  /** Allows this operator to omit later rows that do not satisfy {@code predicate}. */
  default void narrowRows(Expression predicate) {}

  /** Asks, before any other call, for roughly the order of {@code key}. */
  default void preferOrder(Expression key, boolean descending) {}

  /** Promises, before the first batch, that the caller will read all rows. */
  default void expectFullRead() {}

  /** Has the source of this pipeline report to {@code listener}. Call it before the first batch. */
  default void setProgressListener(ProgressListener listener) {}

  /**
   * Returns an operator for another thread, or null if this one cannot be split. Each remaining row
   * reaches exactly one of them, if all are read to their end. Only a {@link
   * ProgressListener.Forking} may call it.
   *
   * @param tracksPositions whether the caller needs {@link #getPosition}
   */
  default @Nullable Operator fork(boolean tracksPositions) {
    return null;
  }

  /**
   * Returns a number for the last batch that never decreases. A stable sort by it gives the batches
   * of all forks the order that they would have without forks.
   */
  default long getPosition() {
    return 0;
  }

  /**
   * Prepares for a caller that passes rows on before it has all, and may stall. Returns false if a
   * later batch may need DuckDB, which can take over only while no row has been passed on.
   */
  default boolean startStreaming() {
    return false;
  }

  /** Consumes all rows and returns their number. */
  default long countRows() {
    expectFullRead();
    long rowCount = 0;
    for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  /** Consumes all rows and returns a copy, which has no vectors if it has no rows. */
  default Batch readAllRows(ExecutionContext context) {
    return RowChunks.concatenateChunks(RowChunks.readChunks(this, context), context);
  }
}
