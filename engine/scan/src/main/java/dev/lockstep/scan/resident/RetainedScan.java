package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.KeyDistribution;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanReader;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans runs that it retains from its start. Unlike a {@link ResidentScan}, it never reads files,
 * because those of a compacted commit are in no version that its statement has leased.
 */
final class RetainedScan implements Scan {
  private final ScanContext context;
  private final ResidentRows rows;
  private final RunRange range;

  /** Nothing reads this queue. Each pass gets a copy. */
  private final RunQueue retained;

  private final RunQueue queue;
  private final RunReader reader;
  private final List<Column> columns;

  private RetainedScan(
      ScanContext context,
      ResidentRows rows,
      RunRange range,
      RunQueue retained,
      List<Column> columns) {
    this.context = context;
    this.rows = rows;
    this.range = range;
    this.retained = retained;
    this.columns = columns;
    this.queue = retained.copyRuns(retained.getFilter());
    this.reader = new RunReader(context, rows, queue, range, columns);
  }

  /** Returns null if {@code rows} have lost some that {@code range} needs. */
  static @Nullable Scan tryOpen(
      ScanContext context, ResidentRows rows, RunRange range, List<Column> columns) {
    RunQueue retained = RunQueue.open(rows, range, rows.getLayout().compileFilter(range.filter()));
    return retained == null ? null : new RetainedScan(context, rows, range, retained, columns);
  }

  @Override
  public @Nullable Batch readBatch() {
    return reader.readBatch();
  }

  @Override
  public long countRows() {
    return reader.countRows();
  }

  @Override
  public long getSegmentIndex() {
    return reader.getSegmentIndex();
  }

  @Override
  public long getTestedRowCount() {
    return reader.getTestedRowCount();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    return new RunReader(context, rows, queue, range, columns);
  }

  @Override
  public void setSegmentListener(Runnable listener) {
    reader.setSegmentListener(listener);
  }

  @Override
  public long estimateRowCount() {
    return retained.getRowCount();
  }

  @Override
  public long estimateMatchCount() {
    return retained.getRowCount();
  }

  @Override
  public long countMatches() {
    try (RunQueue pass = retained.copyRuns(queue.getFilter())) {
      return new RunReader(context, rows, pass, range, List.of()).countRows();
    }
  }

  @Override
  public BatchSource reopen(List<Column> passColumns) {
    checkArgument(
        rows.getLayout().containsColumns(passColumns), "columns=%s are not resident", passColumns);
    RunQueue pass = retained.copyRuns(queue.getFilter());
    return new ResidentScan.Pass(pass, new RunReader(context, rows, pass, range, passColumns));
  }

  @Override
  public BatchSource repeatPass(List<Column> passColumns) {
    return reopen(passColumns);
  }

  @Override
  public void narrow(Filter filter) {
    checkArgument(
        rows.getLayout().containsColumns(filter),
        "columnIds=%s are not resident",
        filter.getColumnIds());
    queue.narrowFilter(rows.getLayout().compileFilter(filter));
  }

  @Override
  public void restrictToRange(Filter keys, double share) {
    narrow(keys);
  }

  @Override
  public ColumnBounds computeBounds(int columnId) {
    return ColumnBounds.of(null, null, true);
  }

  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    return new KeyDistribution(List.of(), Double.POSITIVE_INFINITY, 1, false);
  }

  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    return Optional.empty();
  }

  @Override
  public List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    return List.of();
  }

  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {}

  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRows) {}

  @Override
  public void keepStoredOrder() {}

  @Override
  public void expectFullRead() {}

  @Override
  public void limitFetchAhead() {}

  @Override
  public void limitReadAhead() {}

  @Override
  public void close() {
    queue.close();
    retained.close();
  }
}
