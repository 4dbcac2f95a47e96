package dev.lockstep.query.bind;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.KeyDistribution;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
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

/** A scan whose filter includes {@code rowFilter}. It offers no shortcut that would bypass that. */
record RestrictedScan(Scan filtered, Filter rowFilter) implements Scan {
  /**
   * Only a rollup that groups by the policy's columns has no group with both visible and hidden
   * rows.
   */
  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    if (!rollup.groupedColumnIds().containsAll(rowFilter.getColumnIds())) {
      return Optional.empty();
    }
    RollupRequest restricted =
        new RollupRequest(
            rollup.rollupId(),
            rollup.schema(),
            rollup.groupedColumnIds(),
            rollup.columns(),
            Filter.and(List.of(rowFilter, rollup.filter())),
            rollup.aggregator());
    return filtered
        .splitByRollup(restricted)
        .map(
            split ->
                new RollupSplit(
                    new RestrictedScan(split.groups(), rowFilter),
                    new RestrictedScan(split.rows(), rowFilter),
                    split.aggregatedFileCount(),
                    split.rawFileCount()));
  }

  /** DuckDB would read whole row groups, and its errors could quote a hidden value. */
  @Override
  public List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    return List.of();
  }

  /** Stored bounds cover hidden rows too. */
  @Override
  public ColumnBounds computeBounds(int columnId) {
    return ColumnBounds.of(null, null, true);
  }

  @Override
  public long estimateRowCount() {
    return filtered.estimateRowCount();
  }

  @Override
  public void narrow(Filter filter) {
    filtered.narrow(filter);
  }

  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {
    filtered.narrowToKeys(column, keys);
  }

  /** Only a row that satisfies {@code rowFilter} displaces another. */
  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRows) {
    filtered.narrowToFirstRows(firstRows);
  }

  /** A sampled row counts only if it satisfies {@code rowFilter}. */
  @Override
  public long estimateMatchCount() {
    return filtered.estimateMatchCount();
  }

  @Override
  public void expectFullRead() {
    filtered.expectFullRead();
  }

  @Override
  public void limitFetchAhead() {
    filtered.limitFetchAhead();
  }

  @Override
  public void limitReadAhead() {
    filtered.limitReadAhead();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    return filtered.fork(separatesSegments);
  }

  @Override
  public void setSegmentListener(Runnable listener) {
    filtered.setSegmentListener(listener);
  }

  @Override
  public long getTestedRowCount() {
    return filtered.getTestedRowCount();
  }

  @Override
  public long getSegmentIndex() {
    return filtered.getSegmentIndex();
  }

  @Override
  public BatchSource reopen(List<Column> columns) {
    return filtered.reopen(columns);
  }

  @Override
  public BatchSource repeatPass(List<Column> columns) {
    return filtered.repeatPass(columns);
  }

  @Override
  public long countRows() {
    return filtered.countRows();
  }

  @Override
  public @Nullable Batch readBatch() {
    return filtered.readBatch();
  }

  @Override
  public void close() {
    filtered.close();
  }

  @Override
  public void restrictToRange(Filter range, double share) {
    filtered.restrictToRange(range, share);
  }

  /**
   * Its values may be those of hidden rows. They only divide the work, and reach no result or
   * error.
   */
  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    return filtered.computeDistribution(column, rangeCount);
  }
}
