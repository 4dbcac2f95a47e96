package dev.lockstep.executor.operator.fragment;

import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import java.util.function.Function;

/** What a stage of a fragmented aggregation reads instead of a whole table. */
public sealed interface FragmentInputs {
  /** For the first stage: {@code scanner} opens the scan of the table at {@code tableIndex}. */
  record Files(int tableIndex, Function<ScanRequest, Scan> scanner) implements FragmentInputs {}

  /** For the merge: the results of the first stage. */
  record Groups(Batch rows) implements FragmentInputs {}
}
