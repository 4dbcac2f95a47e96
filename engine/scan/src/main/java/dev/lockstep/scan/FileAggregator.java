package dev.lockstep.scan;

import dev.lockstep.scan.vector.Batch;
import java.util.Optional;
import java.util.function.Function;

/** Computes the partial aggregates of one rollup. */
@FunctionalInterface
public interface FileAggregator {
  /**
   * Returns the groups of the rows of {@code scanner}, or empty if an expression fails on a row or
   * the groups need more than {@code maxHeapBytes}.
   */
  Optional<Batch> aggregateRows(
      Function<ScanRequest, Scan> scanner, ScanContext context, long maxHeapBytes);
}
