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
import dev.lockstep.scan.ScanRequest;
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
 * A scan whose filter includes a policy's {@code rowFilter}. Whatever it returns can decide a plan,
 * and so a result's order, its errors and its executor. Therefore its counts, its order and its
 * batches depend only on the visible rows, and not on bounds, dictionaries, segments or caches.
 */
final class RestrictedScan implements Scan {
  private final Scan filtered;
  private final Filter rowFilter;
  private final Function<ScanRequest, Scan> scanner;
  private final UniformBatchSource rows;

  /** Includes each filter of {@link #narrow} until the first read. */
  private ScanRequest request;

  /**
   * For an order hint, the rows that are read first. Those of {@link #filtered} then exclude it.
   */
  private @Nullable FirstKeyRange firstRange;

  /** The unread rows of {@link #firstRange}. */
  private @Nullable UniformBatchSource firstRows;

  private boolean isStarted;
  private volatile boolean isFilteredStarted;
  private long matchCount = -1;
  private long returnedRowCount;

  private RestrictedScan(
      Scan filtered, ScanRequest request, Filter rowFilter, Function<ScanRequest, Scan> scanner) {
    this.filtered = filtered;
    this.request = request;
    this.rowFilter = rowFilter;
    this.scanner = scanner;
    this.rows = new UniformBatchSource(filtered, request.columns());
    filtered.keepStoredOrder();
  }

  /** The filter of {@code request} must include {@code rowFilter}. */
  static RestrictedScan open(
      ScanRequest request, Filter rowFilter, Function<ScanRequest, Scan> scanner) {
    return new RestrictedScan(
        scanner.apply(copyRequest(request, Filter.all(), null)), request, rowFilter, scanner);
  }

  private static ScanRequest copyRequest(
      ScanRequest request, Filter addedFilter, ScanRequest.@Nullable OrderHint hint) {
    return new ScanRequest(
        request.table(),
        request.columns(),
        Filter.and(List.of(request.filter(), addedFilter)),
        hint,
        request.entries());
  }

  /**
   * Only a rollup that groups by the policy's columns has no group with both visible and hidden
   * rows. It needs a visible group, because a file may be selected for its hidden ones. For that
   * reason an earlier query could also have chosen which partial aggregates are cached.
   */
  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    if (!rollup.groupedColumnIds().containsAll(rowFilter.getColumnIds())) {
      return Optional.empty();
    }
    Filter groupFilter = Filter.and(List.of(rowFilter, rollup.filter()));
    RollupRequest restricted =
        new RollupRequest(
            rollup.rollupId(),
            rollup.schema(),
            rollup.groupedColumnIds(),
            rollup.columns(),
            groupFilter,
            rollup.aggregator(),
            /* usesCachedPartials= */ false);
    ScanRequest groups = ScanRequest.of(request.table(), rollup.columns(), groupFilter);
    ScanRequest rawRows = copyRequest(request, Filter.all(), null);
    return filtered
        .splitByRollup(restricted)
        .map(
            split ->
                new RollupSplit(
                    new RestrictedScan(split.groups(), groups, rowFilter, scanner),
                    new RestrictedScan(split.rows(), rawRows, rowFilter, scanner),
                    split.aggregatedFileCount(),
                    split.rawFileCount(),
                    split.isResident()))
        .filter(split -> split.groups().countMatches() > 0);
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

  /** The quantiles would come from stored bounds, and decide the order of the groups. */
  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    return new KeyDistribution(List.of(), Double.POSITIVE_INFINITY, 1, false);
  }

  /** It covers hidden rows, and so only spares a small scan the search for its row groups. */
  @Override
  public long estimateFileRowCount() {
    return filtered.estimateFileRowCount();
  }

  @Override
  public long estimateRowCount() {
    return countMatches();
  }

  @Override
  public long estimateMatchCount() {
    return countMatches();
  }

  @Override
  public long countMatches() {
    if (matchCount < 0) {
      matchCount = filtered.countMatches();
    }
    return matchCount;
  }

  /** In a running pass, the row at which {@code filter} starts to apply depends on the segments. */
  @Override
  public void narrow(Filter filter) {
    if (!isFilteredStarted) {
      filtered.narrow(filter);
    }
    if (!isStarted) {
      request = copyRequest(request, filter, request.orderHint());
      matchCount = -1;
    }
  }

  @Override
  public void restrictToRange(Filter range, double share) {
    narrow(range);
  }

  /** A sample of all tenants' rows would decide whether {@code keys} are tested. */
  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {}

  /** It would read the segments in the order of their bounds. */
  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRowsRequest) {}

  /** Decoding ahead returns segments as they arrive. */
  @Override
  public void expectFullRead() {}

  @Override
  public void keepStoredOrder() {}

  /** Segments with only hidden rows would be reported too. */
  @Override
  public void setSegmentListener(Runnable listener) {}

  @Override
  public long getTestedRowCount() {
    return returnedRowCount;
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
  public @Nullable Batch readBatch() {
    startScan();
    Batch batch = firstRows == null ? null : firstRows.readBatch();
    if (batch == null) {
      closeFirstRows();
      startFiltered();
      batch = rows.readBatch();
    }
    returnedRowCount += batch == null ? 0 : batch.rowCount();
    return batch;
  }

  /** After the first rows of an order hint, the consumer usually narrows the others away. */
  private void startScan() {
    if (!isStarted) {
      isStarted = true;
      firstRange = FirstKeyRange.findRange(request, scanner).orElse(null);
      if (firstRange != null) {
        Scan scan = scanner.apply(copyRequest(request, firstRange.toFilter(), null));
        scan.keepStoredOrder();
        firstRows = new UniformBatchSource(scan, request.columns());
      }
    }
  }

  private void startFiltered() {
    if (!isFilteredStarted && firstRange != null) {
      filtered.narrow(firstRange.toComplementFilter());
    }
    isFilteredStarted = true;
  }

  private void closeFirstRows() {
    if (firstRows != null) {
      firstRows.close();
      firstRows = null;
    }
  }

  @Override
  public long getSegmentIndex() {
    return firstRows == null ? 1 + filtered.getSegmentIndex() : 0;
  }

  @Override
  public long countRows() {
    isStarted = true;
    long rowCount = 0;
    while (firstRows != null) {
      Batch batch = readBatch();
      rowCount += batch == null ? 0 : batch.rowCount();
    }
    startFiltered();
    return rowCount + rows.discardBufferedRows() + filtered.countRows();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    startScan();
    startFiltered();
    ScanReader forked = filtered.fork(separatesSegments);
    UniformBatchSource forkedRows = new UniformBatchSource(forked, request.columns());
    if (separatesSegments) {
      rows.separateInputBatches();
      forkedRows.separateInputBatches();
    }
    return new Fork(forked, forkedRows);
  }

  @Override
  public BatchSource reopen(List<Column> columns) {
    return new UniformBatchSource(filtered.reopen(columns), columns);
  }

  /** Every pass has the same order. */
  @Override
  public BatchSource repeatPass(List<Column> columns) {
    return reopen(columns);
  }

  @Override
  public void close() {
    closeFirstRows();
    filtered.close();
  }

  private record Fork(ScanReader filtered, UniformBatchSource rows) implements ScanReader {
    @Override
    public @Nullable Batch readBatch() {
      return rows.readBatch();
    }

    @Override
    public long getSegmentIndex() {
      return 1 + filtered.getSegmentIndex();
    }

    @Override
    public long countRows() {
      return rows.discardBufferedRows() + filtered.countRows();
    }

    @Override
    public void close() {
      filtered.close();
    }
  }
}
