package dev.lockstep.query.hot;

import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.cache.FileCache;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.query.duckdb.Database;
import dev.lockstep.query.duckdb.Execution;
import dev.lockstep.query.scan.ScanPlan;
import dev.lockstep.query.scan.TableTotals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves scans from in-memory tables. They are only a cache: when one is missing, too far behind or
 * cannot be updated, the scan reads files. Thread-safe.
 */
public final class HotTables {
  private static final Logger LOG = LoggerFactory.getLogger(HotTables.class);

  /** Each commit can cost a sequential GET, so a statement reads files rather than follow more. */
  static final int MAX_COMMITS_PER_READ = 32;

  private static final int MAX_COMMITS_PER_UPDATE = 256;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CAPACITY_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Entries that {@code hot} must apply before it can serve {@code table}. */
  record Update(Table table, HotTable hot, List<FileEntry> entries) {}

  /**
   * A scan of the rows of {@code table} that satisfy {@code filter}.
   *
   * @param prefersFilesToUpdate whether its files are local and cheaper to scan than an update is
   */
  public record Request(
      Table table, Filter filter, TableTotals totals, boolean prefersFilesToUpdate) {}

  /** The rows of a scan are those of {@code hot} at {@code version}, and those of {@code plan}. */
  public record Appended(HotTable hot, long version, ScanPlan plan) {}

  private final Database database;
  private final FileCache files;
  private final MonotonicClock clock;
  private final HotTableLoader loader;
  private final boolean enabled;
  private final Set<Long> backgroundUpdates = ConcurrentHashMap.newKeySet();
  private volatile long capacityCheckNanos;

  public HotTables(
      Database database,
      FileCache files,
      LookupColumns lookupColumns,
      MonotonicClock clock,
      long capacityBytes) {
    this.database = database;
    this.files = files;
    this.clock = clock;
    this.loader = new HotTableLoader(database, files, lookupColumns, clock, capacityBytes, TIMEOUT);
    this.enabled = capacityBytes > 0;
    this.capacityCheckNanos = clock.getNanos();
  }

  public long getUsedBytes() {
    return loader.getUsedBytes();
  }

  /** Returns whether a load or an update that no statement waits for is running. */
  public boolean isBusy() {
    return loader.isLoading() || !backgroundUpdates.isEmpty();
  }

  /** Returns whether {@link #acquire} would now try to serve the scan from memory. */
  public boolean canServe(Table table, Filter filter) {
    HotTable hot = loader.find(table.getId());
    return hot != null && hot.canServe(table, filter);
  }

  /**
   * Returns an up-to-date in-memory table for each request that has one, valid until {@code
   * execution} ends. The tables must belong to a published version.
   */
  public Map<Request, HotTable> acquire(
      List<Request> requests, Execution execution, FileLoader fileLoader) {
    Map<Request, HotTable> acquired = new LinkedHashMap<>();
    Map<HotTable, Update> updates = new HashMap<>();
    for (Request request : enabled ? requests : List.<Request>of()) {
      HotTable hot = findOrRequest(request);
      if (hot != null
          && !(request.prefersFilesToUpdate() && hot.isBehind(request.table()))
          && hot.retainFor(execution)) {
        acquired.put(request, hot);
        if (hot.isBehind(request.table()) && !updates.containsKey(hot)) {
          planUpdate(request.table(), hot, MAX_COMMITS_PER_READ)
              .ifPresentOrElse(
                  update -> updates.put(hot, update), () -> startUpdate(request.table()));
        }
      }
    }
    if (!updates.isEmpty()) {
      execution.await(
          CompletableFuture.runAsync(
              () -> applyUpdates(updates.values(), fileLoader), Futures.VIRTUAL_THREADS));
    }
    acquired.entrySet().removeIf(entry -> entry.getValue().isBehind(entry.getKey().table()));
    return acquired;
  }

  /**
   * Returns the in-memory form of {@code table} if it is behind, but only by commits that remove no
   * row that satisfies {@code filter}. It is valid until {@code execution} ends.
   */
  public Optional<Appended> findAppended(Table table, Filter filter, Execution execution) {
    HotTable hot = loader.find(table.getId());
    if (hot == null
        || table.getSchema().hasPrimaryKey()
        || !hot.canServe(table, filter)
        || hot.getRowCount() > 2 * loader.getMaxRowCount(table.getSchema())) {
      return Optional.empty();
    }
    // Read first: the pending entries may then start later, which the comparison below detects.
    long version = hot.getLastVersion();
    Optional<Update> update =
        hot.isBehind(table) ? planUpdate(table, hot, MAX_COMMITS_PER_READ) : Optional.empty();
    if (update.isEmpty() || hot.getLastVersion() != version) {
      return Optional.empty();
    }
    List<FileEntry> entries =
        update.get().entries().stream().filter(entry -> entry.content().mayMatch(filter)).toList();
    if (entries.stream().anyMatch(FileEntry::isDelete) || !hot.retainFor(execution)) {
      return Optional.empty();
    }
    hot.recordUse(clock.getNanos());
    if (hot.needsReload()) {
      loader.requestLoad(table, hot.getRegion());
    }
    return Optional.of(
        new Appended(
            hot, version, new ScanPlan(table.getSchema(), filter, entries, List.of(), List.of())));
  }

  private @Nullable HotTable findOrRequest(Request request) {
    Table table = request.table();
    HotTable hot = loader.find(table.getId());
    if (hot != null && table.getContentVersion() < hot.getFirstVersion()) {
      return null;
    }
    boolean usable = hot != null && hot.canServe(table, request.filter());
    long maxRowCount = loader.getMaxRowCount(table.getSchema());
    if (hot != null && usable) {
      hot.recordUse(clock.getNanos());
      if (hot.getRowCount() > 2 * maxRowCount) {
        loader.evict(table.getId(), hot); // The next statements choose a newer region.
      } else if (hot.needsReload()) {
        loader.requestLoad(table, hot.getRegion());
      }
      return hot;
    }
    if (request.totals().fileCount() > 0) {
      // Half of the limit leaves a whole table room to grow.
      boolean small = request.totals().rowCount() <= maxRowCount / 2;
      loader.requestLoad(
          table,
          small
              ? new Region.WholeTable()
              : Region.findCovering(table.getSchema(), request.filter()));
    }
    return null;
  }

  /** Returns what the in-memory form of {@code table} lacks, if it has one and lacks something. */
  Optional<Update> planUpdate(Table table) {
    HotTable hot = loader.find(table.getId());
    if (hot == null || !hot.isBehind(table)) {
      return Optional.empty();
    }
    // Scans that run on the heap keep the table watched, but do not justify its updates.
    boolean isUseful =
        hot.hasSchemaOf(table)
            && !clock.hasElapsed(hot.getLastUseNanos(), HotTableLoader.MIN_IDLE_TIME_FOR_EVICTION);
    Optional<Update> update =
        isUseful ? planUpdate(table, hot, MAX_COMMITS_PER_UPDATE) : Optional.empty();
    if (update.isEmpty()) {
      loader.evict(table.getId(), hot);
    }
    return update;
  }

  private Optional<Update> planUpdate(Table table, HotTable hot, int maxCommits) {
    try {
      Optional<List<FileEntry>> pending = hot.listPendingEntries(table, maxCommits);
      long rowCount =
          pending.orElse(List.of()).stream()
              .flatMap(entry -> entry.content().findFile().stream())
              .mapToLong(DataFile::rowCount)
              .sum();
      // A bulk load would keep statements waiting, and may not fit.
      return pending
          .filter(_ -> rowCount <= loader.getMaxRowCount(table.getSchema()) / 4)
          .map(entries -> new Update(table, hot, entries));
    } catch (LockstepException e) {
      LOG.debug("The commits to {} are no longer readable", table.getName(), e);
      loader.evict(table.getId(), hot);
      return Optional.empty();
    }
  }

  private void startUpdate(Table table) {
    if (backgroundUpdates.add(table.getId())) {
      Thread.startVirtualThread(
          () -> {
            try (Execution execution = openExecution()) {
              applyUpdates(
                  planUpdate(table).stream().toList(),
                  files.createLoader(execution, _ -> Optional.empty()));
            } finally {
              backgroundUpdates.remove(table.getId());
            }
          });
    }
  }

  /**
   * Applies {@code updates}, and evicts the tables for which that fails. It has its own executions,
   * so that the timeout or cancellation of one statement cannot leave a shared table half updated.
   */
  void applyUpdates(Collection<Update> updates, FileLoader statementLoader) {
    try (Execution execution = openExecution()) {
      // One pass for all tables fetches the files of one data pack with one request.
      FileLoader shared = statementLoader.withExecution(execution);
      List<Split> splits = new ArrayList<>();
      updates.forEach(
          update ->
              splits.addAll(
                  HotTableSql.selectFiles(update.table().getSchema(), update.entries(), shared)
                      .listSplits()));
      shared.load(splits);
      Futures.mapConcurrently(
          updates, update -> applyUpdate(update, shared), Futures.VIRTUAL_THREADS);
    } catch (LockstepException e) {
      LOG.info("Fetching files for in-memory tables failed; their statements read files", e);
      updates.forEach(update -> loader.evict(update.table().getId(), update.hot()));
    }
    if (clock.hasElapsed(capacityCheckNanos, CAPACITY_CHECK_INTERVAL)) {
      capacityCheckNanos = clock.getNanos();
      loader.enforceCapacity();
    }
  }

  private boolean applyUpdate(Update update, FileLoader fileLoader) {
    try (Execution execution = openExecution()) {
      if (update.hot().retainFor(execution)) {
        update.hot().advance(update.table(), update.entries(), execution, fileLoader);
      }
      return true;
    } catch (RuntimeException e) {
      LOG.warn(
          "Updating {} in memory failed; its statements read files", update.table().getName(), e);
      loader.evict(update.table().getId(), update.hot());
      return false;
    }
  }

  Execution openExecution() {
    return database.openExecution(TIMEOUT, new Cancellation());
  }
}
