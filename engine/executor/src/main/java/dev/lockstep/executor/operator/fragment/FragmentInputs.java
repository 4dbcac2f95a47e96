package dev.lockstep.executor.operator.fragment;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import java.util.function.Function;

/** What a stage of a fragmented plan reads instead of a whole table. */
public sealed interface FragmentInputs {
  /**
   * For the first stage: some rows of the table at {@code tableIndex}.
   *
   * @param scanner opens the scan of a request, which already includes {@code keyRange}
   */
  record Rows(int tableIndex, Filter keyRange, Function<ScanRequest, Scan> scanner)
      implements FragmentInputs {}

  /** For the merge: the results of the first stage. */
  record Results(Batch rows) implements FragmentInputs {}
}
