package dev.lockstep.input.arrow;

import java.util.OptionalLong;

/**
 * The size of some record batches.
 *
 * @param mayExpand whether values, such as those of a dictionary, can be far larger than buffers
 * @param plainBytes the size of the batches whose values cannot
 */
record BatchTotals(long rowCount, boolean mayExpand, long plainBytes) {
  static final BatchTotals NONE = new BatchTotals(0, false, 0);

  BatchTotals addBatch(ArrowCursor batch) {
    OptionalLong addedBytes = batch.measurePlainBuffers();
    return new BatchTotals(
        rowCount + batch.getRowCount(),
        mayExpand || addedBytes.isEmpty(),
        plainBytes + addedBytes.orElse(0));
  }
}
