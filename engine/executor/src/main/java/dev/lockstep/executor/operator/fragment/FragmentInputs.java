package dev.lockstep.executor.operator.fragment;

import dev.lockstep.executor.operator.Operator;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

  /** Like {@link Results}, for rows that are read once. */
  record Batches(BatchSource source) implements FragmentInputs, Operator {
    @Override
    public @Nullable Batch readBatch() {
      return source.readBatch();
    }

    @Override
    public long estimateRowCount() {
      return Batch.TARGET_ROW_COUNT;
    }
  }
}
