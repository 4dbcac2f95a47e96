package dev.lockstep.executor.operator;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import java.util.function.LongSupplier;

/**
 * Extrapolates the memory of a consumer that keeps all rows of a pipeline, so that a statement that
 * will not fit goes to DuckDB after a small part of its work. It serves one thread.
 */
final class MemoryForecast implements ProgressListener {
  /** A smaller part of the limit is no representative sample. */
  private static final int LIMIT_BYTES_PER_SAMPLE_BYTE = 64;

  /**
   * The source's estimate is an upper bound, and a needless fallback costs more than a late one.
   */
  private static final double ERROR_MARGIN = 1.25;

  private final long limitBytes;
  private final String fallbackReason;
  private long nextCheckBytes;
  private long finishedWork = 1;
  private LongSupplier remainingWork = () -> 0;

  MemoryForecast(long limitBytes, String fallbackReason) {
    this.fallbackReason = fallbackReason;
    this.limitBytes = limitBytes;
    this.nextCheckBytes = limitBytes / LIMIT_BYTES_PER_SAMPLE_BYTE;
  }

  @Override
  public void addProgress(long rowCount, LongSupplier remainingRowCount) {
    finishedWork += rowCount;
    remainingWork = remainingRowCount;
  }

  /** Throws if all rows would exceed the limit, given that those so far take {@code byteCount}. */
  void checkBytes(long byteCount) {
    if (byteCount >= nextCheckBytes) {
      nextCheckBytes = 2 * byteCount;
      double totalBytes = byteCount * (1 + (double) remainingWork.getAsLong() / finishedWork);
      checkSupported(totalBytes <= ERROR_MARGIN * limitBytes, fallbackReason);
    }
  }
}
