package dev.lockstep.scan.service;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.resident.LocalShards;
import dev.lockstep.scan.resident.ResidentTables;
import dev.lockstep.scan.table.IndexCache;
import dev.lockstep.scan.table.ScanEntry;
import dev.lockstep.scan.table.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What a node remembers about a recently queried table. Thread-safe. */
final class TableWatch {
  static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  /** {@link #getSelectivity} averages over about this many sampled files. */
  private static final int MAX_SAMPLE_COUNT = 256;

  private static final int SAMPLED_FILE_COUNT = 4;
  private static final long MAX_UNUSED_ROW_COUNT = 50_000;

  /** A dashboard that refreshes this often finds its table prepared at any data rate. */
  private static final Duration MIN_PREPARED_PERIOD = Duration.ofSeconds(10);

  private static final Duration MIN_DEFERRAL_DELAY = Duration.ofSeconds(2);
  private static final Duration NEW_FILE_READ_PERIOD = Duration.ofSeconds(15);

  /**
   * A view whose new files have been decoded, and a version at which it was current.
   *
   * @param deferredEntries the small commits' entries that are left to the scans that need them
   */
  record Prepared(TableView view, long version, List<ScanEntry> deferredEntries) {}

  /** When scans last read a column, and whether one had a filter on it. */
  private static final class ColumnUse {
    volatile long lastUseNanos;
    volatile boolean isFiltered;
  }

  private record RollupUse(TableSchema schema, long lastUseNanos) {}

  /** Set while a thread prepares the table. */
  final AtomicBoolean isBusy = new AtomicBoolean();

  /** Set when a scan reads a column or a rollup for the first time. */
  final AtomicBoolean hasNewColumns = new AtomicBoolean();

  private final MonotonicClock clock;
  private final LocalShards localShards;
  private final ResidentTables residentTables;
  private final WatchedPredicates predicates;
  private final Map<Integer, ColumnUse> columnUses = new ConcurrentHashMap<>();
  private final Map<Long, RollupUse> rollupUses = new ConcurrentHashMap<>();
  private final AtomicLong unusedRowCount = new AtomicLong();
  private volatile long lastUseNanos;
  private volatile long lastNewFileReadNanos;
  private final AtomicInteger sampleCount = new AtomicInteger(2);
  private volatile double selectivity = 0.5;
  private volatile boolean defersCommits;
  private volatile TableView latest;
  private volatile Prepared prepared;

  TableWatch(
      MonotonicClock clock,
      LocalShards localShards,
      ResidentTables residentTables,
      WatchedPredicates predicates,
      TableView view) {
    this.residentTables = residentTables;
    this.localShards = localShards;
    this.predicates = predicates;
    this.clock = clock;
    this.lastUseNanos = clock.getNanos();
    this.lastNewFileReadNanos = lastUseNanos;
    this.latest = view;
    this.prepared = new Prepared(view, view.getTable().getContentVersion(), List.of());
  }

  long getTableId() {
    return latest.getTable().getId();
  }

  /** Returns the rows of the table that this node holds. */
  TableShard findShard() {
    return localShards.findShard(latest.getTable());
  }

  boolean isInShardedDataset() {
    return localShards.isSharded(latest.getTable().getName());
  }

  boolean isResident() {
    return residentTables.isResident(latest.getTable().getName());
  }

  boolean isIdle() {
    return clock.hasElapsed(lastUseNanos, MAX_IDLE_TIME);
  }

  void recordScan(ScanRequest request) {
    long now = clock.getNanos();
    lastUseNanos = now;
    unusedRowCount.set(0);
    defersCommits = false;
    int columnCount = columnUses.size();
    request.columns().forEach(column -> getUse(column.id()).lastUseNanos = now);
    recordFilter(request.filter(), now);
    if (columnUses.size() > columnCount) {
      hasNewColumns.set(true);
    }
    double estimate = selectivity;
    for (DataFile file : latest.listNewestFiles(SAMPLED_FILE_COUNT)) {
      int count = sampleCount.updateAndGet(previous -> Math.min(previous + 1, MAX_SAMPLE_COUNT));
      boolean isRead = request.filter().mayMatch(file.bounds());
      estimate += ((isRead ? 1 : 0) - estimate) / count;
      if (isRead) {
        lastNewFileReadNanos = now;
      }
    }
    selectivity = estimate;
  }

  /** Counts the rows of new files that are prepared for the next scan. */
  void recordPreparedRows(long rowCount) {
    unusedRowCount.addAndGet(rowCount);
  }

  /**
   * Leaves further commits to the next scan, unless the last one is recent. A round of preparation
   * costs several times as much as the batches that it decodes, and most tables have many commits
   * between two scans.
   */
  void deferCommits() {
    defersCommits = clock.hasElapsed(lastUseNanos, MIN_DEFERRAL_DELAY);
  }

  boolean defersCommits() {
    return defersCommits;
  }

  /** Returns false once the rows since the last scan have cost more than a cold scan would. */
  boolean isWorthPreparing() {
    return unusedRowCount.get() < MAX_UNUSED_ROW_COUNT
        || !clock.hasElapsed(lastUseNanos, MIN_PREPARED_PERIOD);
  }

  /** Returns whether a recent scan of the files may have read one of the newest. */
  boolean readsNewFiles() {
    return !clock.hasElapsed(lastNewFileReadNanos, NEW_FILE_READ_PERIOD);
  }

  void recordRollup(long rollupId, TableSchema groupSchema) {
    if (rollupUses.put(rollupId, new RollupUse(groupSchema, lastUseNanos)) == null) {
      hasNewColumns.set(true);
    }
  }

  /**
   * Returns the schema of a rollup's partial aggregates, or null if no recent scan asked for them.
   */
  @Nullable TableSchema findUsedRollupSchema(long rollupId) {
    RollupUse use = rollupUses.get(rollupId);
    return use == null
            || clock.hasElapsed(use.lastUseNanos(), MAX_IDLE_TIME)
            || residentTables.isViewResident(latest.getTable().getName(), rollupId)
        ? null
        : use.schema();
  }

  /** Returns whether a recent scan of a view would read the rows of {@code file} themselves. */
  boolean lacksUsedPartial(DataFile file) {
    return rollupUses.keySet().stream()
        .filter(rollupId -> findUsedRollupSchema(rollupId) != null)
        .anyMatch(rollupId -> file.findPartial(rollupId).map(PartialAggregate::file).isEmpty());
  }

  /** Returns about the fraction of newly committed files that a scan reads. */
  double getSelectivity() {
    return selectivity;
  }

  private void recordFilter(Filter filter, long now) {
    filter.visitColumnIds(
        columnId -> {
          ColumnUse use = getUse(columnId);
          use.lastUseNanos = now;
          use.isFiltered = true;
        });
  }

  private ColumnUse getUse(int columnId) {
    return columnUses.computeIfAbsent(columnId, _ -> new ColumnUse());
  }

  List<ColumnRef> listUsedColumns(TableSchema schema) {
    List<ColumnRef> columns = new ArrayList<>();
    for (Column column : schema.columns()) {
      ColumnUse use = columnUses.get(column.id());
      if (use != null && !clock.hasElapsed(use.lastUseNanos, MAX_IDLE_TIME)) {
        columns.add(ColumnRef.of(column));
      }
    }
    return columns;
  }

  int getScannedColumnCount() {
    return columnUses.size();
  }

  boolean isFiltered(ColumnRef column) {
    return getUse(column.id()).isFiltered;
  }

  /** Returns the view of {@code table}, which is not provisional. */
  TableView openView(IndexCache index, Table table) {
    TableView view = latest.reuseFor(table);
    if (view == null) {
      view = index.openView(table, latest);
      if (view.getPackSequence() >= latest.getPackSequence()) {
        latest = view;
        recordPredicateBytes();
      }
    }
    return view;
  }

  /** May evict this watch, or others. */
  void recordPredicateBytes() {
    predicates.recordSize(this, latest.sumPinnedPredicateBytes());
  }

  Prepared getPrepared() {
    return prepared;
  }

  void setPrepared(Prepared newPrepared) {
    prepared = newPrepared;
  }
}
