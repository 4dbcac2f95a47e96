package dev.lockstep.executor.operator;

import java.util.function.LongSupplier;

/** Learns how much the source of a pipeline has read, on the thread that reads it. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = (_, _) -> {};

  /**
   * Reports the work for another {@code rowCount} rows.
   *
   * @param remainingRowCount estimates the work that forks could share, in the same unit
   */
  void addProgress(long rowCount, LongSupplier remainingRowCount);

  /** The listener of a consumer that reads all rows, and forks the pipeline. */
  @FunctionalInterface
  interface Forking extends ProgressListener {}

  /** The listener of a statement's result, which may become a stream. */
  @FunctionalInterface
  interface Streaming extends ProgressListener {}
}
