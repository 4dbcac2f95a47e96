package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The runs that a scan has to test.
 *
 * @param partitions null for all
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record RunRange(int version, int @Nullable [] partitions, TimeRange times) {
  static RunRange of(RowLayout layout, int version, Filter filter) {
    return new RunRange(
        version,
        layout.findPartitions(filter),
        TimeRange.of(filter, layout.getColumnId(layout.getTimeColumn())));
  }

  /** {@code visitor} must retain a run to use it later. */
  void visitRuns(ResidentRows rows, LongConsumer visitor) {
    int beginColumn = rows.getLayout().getBeginVersionColumn();
    rows.visitRuns(
        version,
        partitions,
        times,
        run -> {
          if (Runs.getEndVersion(run) > version && Runs.getMinCode(run, beginColumn) <= version) {
            visitor.accept(run);
          }
        });
  }
}
