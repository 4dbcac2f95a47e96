package dev.lockstep.scan.resident;

import static java.util.Objects.requireNonNull;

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
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.KeyFilter;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans resident rows. It retains none until a pass starts. If the table has lost them by then, or
 * the files suit the request better, that whole pass reads the files instead.
 */
final class ResidentScan implements Scan {
  /** From this size on, the order and the bounds of files can outweigh the cost of their scan. */
  private static final long MIN_LARGE_ROW_COUNT = 1 << 18;

  private static final int MIN_PRUNING_ADVANTAGE = 4;

  /** With fewer rows, neither a sample nor a test of a join's keys repays its cost. */
  private static final long MIN_SAMPLED_ROW_COUNT = 1 << 13;

  private static final int SAMPLED_RUN_COUNT = 8;

  /** Learns once that a pass reads resident rows. */
  @FunctionalInterface
  interface UseListener {
    /** {@code keepsStoredOrder} is true under a row policy. */
    void recordUse(boolean keepsStoredOrder);
  }

  private final ScanContext context;
  private final ResidentRows rows;
  private final ScanRequest request;
  private final Function<ScanRequest, Scan> fileScanner;
  private final UseListener useListener;

  /** Includes each filter of {@link #narrow} until the first read. */
  private Filter filter;

  private RunRange range;
  private @Nullable CompiledFilter compiledFilter;
  private long estimatedRowCount = -1;
  private boolean keepsStoredOrder;
  private boolean isReadInFull;
  private boolean hasReportedUse;
  private Runnable segmentListener = () -> {};

  // At most one of these is ever set.
  private volatile @Nullable RunQueue queue;
  private volatile @Nullable Scan files;

  private @Nullable RunReader reader;

  ResidentScan(
      ScanContext context,
      ResidentRows rows,
      ScanRequest request,
      RunRange range,
      Function<ScanRequest, Scan> fileScanner,
      UseListener useListener) {
    this.context = context;
    this.rows = rows;
    this.request = request;
    this.filter = request.filter();
    this.range = range;
    this.fileScanner = fileScanner;
    this.useListener = useListener;
  }

  private CompiledFilter getCompiledFilter() {
    if (compiledFilter == null) {
      compiledFilter = rows.getLayout().compileFilter(filter);
    }
    return compiledFilter;
  }

  private Scan openFiles() {
    Scan scan =
        fileScanner.apply(
            new ScanRequest(
                request.table(),
                request.columns(),
                filter,
                request.orderHint(),
                request.entries()));
    if (keepsStoredOrder) {
      scan.keepStoredOrder();
    }
    if (isReadInFull) {
      scan.expectFullRead();
    }
    scan.setSegmentListener(segmentListener);
    return scan;
  }

  /** Makes all later calls go to the files. Call it before reading. */
  private Scan switchToFiles() {
    Scan scan = files;
    if (scan == null) {
      scan = openFiles();
      files = scan;
    }
    return scan;
  }

  /** Returns null if the files have to be read. */
  private @Nullable RunQueue openQueue() {
    if (files != null || prefersFiles()) {
      return null;
    }
    RunQueue opened = RunQueue.open(rows, range, getCompiledFilter());
    ScanRequest.OrderHint hint = request.orderHint();
    int column = hint == null ? RowLayout.NONE : rows.getLayout().findColumn(hint.columnId());
    if (opened != null && hint != null && column != RowLayout.NONE) {
      opened.sortRuns(column, hint.descending());
    }
    if (opened != null && !hasReportedUse) {
      hasReportedUse = true;
      useListener.recordUse(keepsStoredOrder);
    }
    return opened;
  }

  /** The stored order must not depend on bounds, which cover rows that a policy hides. */
  private boolean prefersFiles() {
    if (range.partitions() != null
        || keepsStoredOrder
        || !hasUnindexedCondition()
        || estimateRowCount() < MIN_LARGE_ROW_COUNT) {
      return false;
    }
    try (Scan scan = openFiles()) {
      return scan.estimateRowCount() < estimateRowCount() / MIN_PRUNING_ADVANTAGE;
    }
  }

  private boolean hasUnindexedCondition() {
    RowLayout layout = rows.getLayout();
    Set<Integer> columnIds = filter.getColumnIds();
    columnIds.remove(layout.getColumnId(layout.getTimeColumn()));
    columnIds.remove(rows.getShard().columnId());
    if (range.partitions() != null) {
      columnIds.remove(layout.getColumnId(layout.getLookupColumn()));
    }
    return !columnIds.isEmpty();
  }

  private RunReader createReader(RunQueue source, List<Column> columns) {
    return new RunReader(context, rows, source, range, columns);
  }

  private ScanReader startReader() {
    if (reader != null) {
      return reader;
    }
    RunQueue opened = openQueue();
    if (opened == null) {
      return switchToFiles();
    }
    reader = createReader(opened, request.columns());
    reader.setSegmentListener(segmentListener);
    queue = opened;
    return reader;
  }

  @Override
  public @Nullable Batch readBatch() {
    return startReader().readBatch();
  }

  @Override
  public long countRows() {
    return startReader().countRows();
  }

  @Override
  public long getSegmentIndex() {
    return files != null ? files.getSegmentIndex() : reader == null ? 0 : reader.getSegmentIndex();
  }

  @Override
  public long getTestedRowCount() {
    return files != null
        ? files.getTestedRowCount()
        : reader == null ? 0 : reader.getTestedRowCount();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    var _ = startReader();
    RunQueue source = queue;
    return source == null
        ? switchToFiles().fork(separatesSegments)
        : createReader(source, request.columns());
  }

  @Override
  public long estimateRowCount() {
    RunQueue source = queue;
    if (source != null) {
      return source.getRowCount();
    }
    if (files == null && estimatedRowCount < 0) {
      long[] rowCount = {0};
      rows.visitRuns(range, run -> rowCount[0] += Runs.getRowCount(run));
      if (rows.canRead(range)) {
        estimatedRowCount = rowCount[0];
      }
    }
    return files == null && estimatedRowCount >= 0
        ? estimatedRowCount
        : switchToFiles().estimateRowCount();
  }

  @Override
  public long estimateMatchCount() {
    long rowCount = estimateRowCount();
    if (files != null) {
      return files.estimateMatchCount();
    }
    if (rowCount < MIN_SAMPLED_ROW_COUNT && !hasUnindexedCondition()) {
      return rowCount;
    }
    RunSelector selector = new RunSelector(rows.getLayout());
    CompiledFilter compiled = getCompiledFilter();
    var sample =
        new LongConsumer() {
          long visitedCount;
          long nextSampledRow;
          long testedCount;
          long matchCount;

          @Override
          public void accept(long run) {
            visitedCount += Runs.getRowCount(run);
            if (visitedCount > nextSampledRow) {
              nextSampledRow = visitedCount + rowCount / SAMPLED_RUN_COUNT;
              testedCount += Runs.getRowCount(run);
              matchCount += selector.selectRows(run, range.version(), range.commits(), compiled);
            }
          }
        };
    rows.visitRuns(range, sample);
    return (long) Math.ceil(rowCount * (sample.matchCount + 0.5) / (sample.testedCount + 0.5));
  }

  @Override
  public long countMatches() {
    try (RunQueue pass = openQueue()) {
      if (pass != null) {
        return createReader(pass, List.of()).countRows();
      }
    }
    return getPassFiles().countMatches();
  }

  /** Returns a scan for the passes that cannot read resident rows. */
  private Scan getPassFiles() {
    return queue == null ? switchToFiles() : openFiles();
  }

  @Override
  public BatchSource reopen(List<Column> columns) {
    BatchSource pass = openPass(columns);
    return pass == null ? getPassFiles().reopen(columns) : pass;
  }

  /** The order of resident rows depends on nothing but their commits and the order hint. */
  @Override
  public BatchSource repeatPass(List<Column> columns) {
    BatchSource pass = openPass(columns);
    return pass == null ? getPassFiles().repeatPass(columns) : pass;
  }

  private @Nullable BatchSource openPass(List<Column> columns) {
    RunQueue source = rows.getLayout().containsColumns(columns) ? openQueue() : null;
    return source == null ? null : new Pass(source, createReader(source, columns));
  }

  record Pass(RunQueue queue, RunReader reader) implements BatchSource {
    @Override
    public @Nullable Batch readBatch() {
      return reader.readBatch();
    }

    @Override
    public void close() {
      queue.close();
    }
  }

  @Override
  public void narrow(Filter added) {
    RowLayout layout = rows.getLayout();
    RunQueue source = queue;
    if (source != null) {
      if (layout.containsColumns(added)) {
        source.narrowFilter(layout.compileFilter(added));
      }
    } else if (files != null || !layout.containsColumns(added)) {
      switchToFiles().narrow(added);
    } else {
      filter = Filter.and(List.of(filter, added));
      range = range.withFilter(layout, filter);
      compiledFilter =
          compiledFilter == null ? null : compiledFilter.intersect(layout.compileFilter(added));
      estimatedRowCount = -1;
    }
  }

  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {
    long rowCount = estimateRowCount();
    if (files != null) {
      files.narrowToKeys(column, keys);
    } else if (queue == null
        && rowCount >= MIN_LARGE_ROW_COUNT
        && rows.getLayout().containsColumns(List.of(column))) {
      compiledFilter = getCompiledFilter().intersect(new KeyFilter(ColumnRef.of(column), keys));
    }
  }

  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRows) {
    if (estimateRowCount() >= MIN_LARGE_ROW_COUNT || files != null) {
      switchToFiles().narrowToFirstRows(firstRows);
    }
  }

  /** Only files can read a range of their sort order without testing all other rows. */
  @Override
  public void restrictToRange(Filter keys, double share) {
    switchToFiles().restrictToRange(keys, share);
  }

  /** A lookup has no ranges to divide. */
  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    RowLayout layout = rows.getLayout();
    if (range.partitions() != null && column.id() == layout.getColumnId(layout.getLookupColumn())) {
      return new KeyDistribution(List.of(), requireNonNull(range.partitions()).length, 1, true);
    }
    try (Scan scan = openFiles()) {
      return scan.computeDistribution(column, rangeCount);
    }
  }

  @Override
  public ColumnBounds computeBounds(int columnId) {
    return switchToFiles().computeBounds(columnId);
  }

  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    return switchToFiles().splitByRollup(rollup);
  }

  @Override
  public List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    return switchToFiles().extractParquetSplits(paths, maxBytes, recentCopies);
  }

  @Override
  public void keepStoredOrder() {
    keepsStoredOrder = true;
    if (files != null) {
      files.keepStoredOrder();
    }
  }

  @Override
  public void expectFullRead() {
    isReadInFull = true;
    if (files != null) {
      files.expectFullRead();
    }
  }

  @Override
  public void limitFetchAhead() {
    if (files != null) {
      files.limitFetchAhead();
    }
  }

  @Override
  public void limitReadAhead() {
    isReadInFull = false;
    if (files != null) {
      files.limitReadAhead();
    }
  }

  @Override
  public void setSegmentListener(Runnable listener) {
    segmentListener = listener;
    if (files != null) {
      files.setSegmentListener(listener);
    } else if (reader != null) {
      reader.setSegmentListener(listener);
    }
  }

  @Override
  public void close() {
    RunQueue source = queue;
    if (source != null) {
      source.close();
    } else if (files != null) {
      files.close();
    }
  }
}
