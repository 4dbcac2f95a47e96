package dev.lockstep.scan.resident;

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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a table with materialized views. Its first call shows whether the statement wants the
 * files' partial aggregates, for which no rows should become resident.
 */
final class DeferredScan implements Scan {
  private final Supplier<Scan> rowScanner;
  private final Function<RollupRequest, Optional<RollupSplit>> splitter;
  private @Nullable Scan rows;
  private boolean keepsStoredOrder;

  DeferredScan(Supplier<Scan> rowScanner, Function<RollupRequest, Optional<RollupSplit>> splitter) {
    this.rowScanner = rowScanner;
    this.splitter = splitter;
  }

  private Scan getRows() {
    if (rows == null) {
      rows = rowScanner.get();
      if (keepsStoredOrder) {
        rows.keepStoredOrder();
      }
    }
    return rows;
  }

  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    return splitter.apply(rollup);
  }

  @Override
  public void keepStoredOrder() {
    keepsStoredOrder = true;
    if (rows != null) {
      rows.keepStoredOrder();
    }
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    return getRows().readBatch();
  }

  @Override
  public long countRows() {
    return getRows().countRows();
  }

  @Override
  public long getSegmentIndex() {
    return getRows().getSegmentIndex();
  }

  @Override
  public long getTestedRowCount() {
    return getRows().getTestedRowCount();
  }

  @Override
  public long estimateFileRowCount() {
    return getRows().estimateFileRowCount();
  }

  @Override
  public long estimateRowCount() {
    return getRows().estimateRowCount();
  }

  @Override
  public long estimateMatchCount() {
    return getRows().estimateMatchCount();
  }

  @Override
  public long countMatches() {
    return getRows().countMatches();
  }

  @Override
  public ColumnBounds computeBounds(int columnId) {
    return getRows().computeBounds(columnId);
  }

  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    return getRows().computeDistribution(column, rangeCount);
  }

  @Override
  public void narrow(Filter filter) {
    getRows().narrow(filter);
  }

  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {
    getRows().narrowToKeys(column, keys);
  }

  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRows) {
    getRows().narrowToFirstRows(firstRows);
  }

  @Override
  public void restrictToRange(Filter range, double share) {
    getRows().restrictToRange(range, share);
  }

  @Override
  public void expectFullRead() {
    getRows().expectFullRead();
  }

  @Override
  public void limitFetchAhead() {
    getRows().limitFetchAhead();
  }

  @Override
  public void limitReadAhead() {
    getRows().limitReadAhead();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    return getRows().fork(separatesSegments);
  }

  @Override
  public void setSegmentListener(Runnable listener) {
    getRows().setSegmentListener(listener);
  }

  @Override
  public BatchSource reopen(List<Column> columns) {
    return getRows().reopen(columns);
  }

  @Override
  public BatchSource repeatPass(List<Column> columns) {
    return getRows().repeatPass(columns);
  }

  @Override
  public List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    return getRows().extractParquetSplits(paths, maxBytes, recentCopies);
  }
}
