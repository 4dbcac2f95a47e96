package dev.lockstep.query.hot;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.cache.FileCache;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.query.duckdb.Database;
import dev.lockstep.query.duckdb.ErrorTranslator;
import dev.lockstep.query.duckdb.Execution;
import dev.lockstep.query.duckdb.Lane;
import dev.lockstep.query.scan.FileScan;
import dev.lockstep.query.scan.ScanPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which tables are in memory, and loads them in the background: a statement that finds none
 * reads files and does not wait. Thread-safe.
 */
final class HotTableLoader {
  private static final Logger LOG = LoggerFactory.getLogger(HotTableLoader.class);

  /** A scan of this many rows in memory takes about as long as a pruned scan of sorted files. */
  static final long MAX_LOADED_ROWS = 1_000_000;

  private static final int MAX_LOADED_ENTRIES = 10_000;
  private static final int MAX_CONCURRENT_LOADS = 32;

  /** No table gets more than the inverse of this as its share of the memory. */
  private static final int MIN_TABLES_PER_CAPACITY = 8;

  /** A table in use is not evicted for another, or a large working set would reload without end. */
  static final Duration MIN_IDLE_TIME_FOR_EVICTION = Duration.ofSeconds(30);

  static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_CANDIDATES = 100_000;

  /** The state of a table that a statement has requested in memory. Guarded by itself. */
  private static final class Candidate {
    int requestCount;
    boolean loading;
    long failureNanos;

    /** The region of the last failed load. Until the retry, only smaller ones are tried. */
    @Nullable Region failedRegion;
  }

  private final Database database;
  private final FileCache files;
  private final LookupColumns lookupColumns;
  private final MonotonicClock clock;
  private final long capacityBytes;
  private final Duration timeout;
  private final Map<Long, HotTable> tables = new ConcurrentHashMap<>();
  private final Cache<Long, Candidate> candidates =
      Caffeine.newBuilder()
          .maximumSize(MAX_CANDIDATES)
          .expireAfterAccess(Duration.ofMinutes(5))
          .build();
  private final Semaphore loadPermits = new Semaphore(MAX_CONCURRENT_LOADS);
  private final AtomicLong lastTableNumber = new AtomicLong();

  HotTableLoader(
      Database database,
      FileCache files,
      LookupColumns lookupColumns,
      MonotonicClock clock,
      long capacityBytes,
      Duration timeout) {
    this.database = database;
    this.files = files;
    this.lookupColumns = lookupColumns;
    this.clock = clock;
    this.capacityBytes = capacityBytes;
    this.timeout = timeout;
  }

  @Nullable HotTable find(long tableId) {
    return tables.get(tableId);
  }

  long getUsedBytes() {
    return tables.values().stream().mapToLong(HotTable::estimateBytes).sum();
  }

  boolean isLoading() {
    return loadPermits.availablePermits() < MAX_CONCURRENT_LOADS;
  }

  long getMaxRowCount(TableSchema schema) {
    long rowBytes = HotTable.estimateBytes(schema, 1) - HotTable.estimateBytes(schema, 0);
    return Math.min(MAX_LOADED_ROWS, capacityBytes / MIN_TABLES_PER_CAPACITY / rowBytes);
  }

  /** Starts to load {@code region}, unless this is the first request for the table. */
  void requestLoad(Table table, Region region) {
    // Statements that filter on different columns must not keep replacing each other's region.
    HotTable current = tables.get(table.getId());
    if (current != null
        && current.hasSchemaOf(table)
        && !region.covers(current.getRegion().toFilter())
        && !clock.hasElapsed(current.getLastUseNanos(), MIN_IDLE_TIME_FOR_EVICTION)) {
      return;
    }
    Candidate candidate = candidates.get(table.getId(), _ -> new Candidate());
    synchronized (candidate) {
      Region failed =
          clock.hasElapsed(candidate.failureNanos, RETRY_INTERVAL) ? null : candidate.failedRegion;
      if (++candidate.requestCount < 2
          || candidate.loading
          || (failed != null && region.covers(failed.toFilter()))
          || !loadPermits.tryAcquire()) {
        return;
      }
      candidate.loading = true;
    }
    Thread.startVirtualThread(
        () -> {
          boolean loaded = false;
          try {
            loaded = load(table, region);
          } catch (RuntimeException e) {
            LOG.info(
                "Loading {} into memory failed; its statements read files", table.getName(), e);
          } finally {
            synchronized (candidate) {
              candidate.loading = false;
              if (!loaded) {
                candidate.failedRegion = region;
                candidate.failureNanos = clock.getNanos();
              }
            }
            loadPermits.release();
          }
        });
  }

  private boolean load(Table table, Region region) {
    TableSchema schema = table.getSchema();
    Filter filter = region.toFilter();
    List<FileEntry> entries =
        table.listEntries(
            summary -> filter.mayMatch(summary.bounds()),
            entry -> entry.content().mayMatch(filter),
            MAX_LOADED_ENTRIES);
    // Only the files at the edge of a region have row groups outside it.
    long certainRowCount =
        entries.stream()
            .filter(
                entry ->
                    !entry.isDelete()
                        && region.covers(
                            entry.content().getBounds().toFilter(schema.getColumnIds())))
            .mapToLong(entry -> ScanPlan.getFile(entry).rowCount())
            .sum();
    if (entries.size() == MAX_LOADED_ENTRIES || certainRowCount > getMaxRowCount(schema)) {
      return false;
    }
    try (Execution execution = database.openExecution(timeout, new Cancellation())) {
      FileLoader loader = files.createLoader(execution, _ -> Optional.empty());
      FileScan scan = new FileScan(ScanPlan.create(table, filter), schema.columns(), loader);
      long fileBytes = Split.sumBytes(scan.listSplits());
      if (scan.getRowCount() > getMaxRowCount(schema)
          || fileBytes > capacityBytes / MIN_TABLES_PER_CAPACITY
          || !files.canPin(fileBytes)
          || !evictDownTo(
              capacityBytes - HotTable.estimateBytes(schema, scan.getRowCount()),
              MIN_IDLE_TIME_FOR_EVICTION)) {
        return false;
      }
      loader.load(scan.listSplits());
      String name = ErrorTranslator.INTERNAL_PREFIX + "hot_" + lastTableNumber.incrementAndGet();
      HotTable hot =
          new HotTable(name, table, region, () -> Thread.startVirtualThread(() -> dropTable(name)));
      hot.recordUse(clock.getNanos());
      try {
        hot.load(
            execution,
            lookupColumns.getSortColumns(table),
            scan.render((set, withSequence) -> set.render(loader, withSequence)));
      } catch (RuntimeException e) {
        hot.release();
        throw e;
      }
      Optional.ofNullable(tables.put(table.getId(), hot)).ifPresent(HotTable::release);
      enforceCapacity();
      return true;
    }
  }

  /** Evicts the least recently used tables if the rest have outgrown the capacity. */
  void enforceCapacity() {
    evictDownTo(capacityBytes, Duration.ZERO);
  }

  private boolean evictDownTo(long targetBytes, Duration minIdleTime) {
    long usedBytes = getUsedBytes();
    while (usedBytes > targetBytes) {
      Map.Entry<Long, HotTable> oldest =
          tables.entrySet().stream()
              .min(Comparator.comparingLong(entry -> entry.getValue().getLastUseNanos()))
              .orElse(null);
      if (oldest == null || !clock.hasElapsed(oldest.getValue().getLastUseNanos(), minIdleTime)) {
        return false;
      }
      usedBytes -= oldest.getValue().estimateBytes();
      evict(oldest.getKey(), oldest.getValue());
    }
    return true;
  }

  void evict(long tableId, HotTable hot) {
    if (tables.remove(tableId, hot)) {
      hot.release();
    }
  }

  private void dropTable(String name) {
    try (Execution execution = database.openExecution(timeout, new Cancellation())) {
      execution.execute(Lane.BACKGROUND, "DROP TABLE IF EXISTS " + name);
    } catch (RuntimeException e) {
      LOG.info("Dropping {} failed", name, e);
    }
  }
}
