package dev.lockstep.scan.service;

import static java.util.stream.Collectors.toMap;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.lockstep.common.ArrayPool;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.TableScanner;
import dev.lockstep.scan.ViewAggregator;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.DiskCache;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.SmallFileCache;
import dev.lockstep.scan.resident.LocalShards;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.resident.ResidentTables;
import dev.lockstep.scan.table.CachedPartials;
import dev.lockstep.scan.table.ChangeScan;
import dev.lockstep.scan.table.DeletedPositions;
import dev.lockstep.scan.table.IndexCache;
import dev.lockstep.scan.table.LiveRowScan;
import dev.lockstep.scan.table.RawFileReader;
import dev.lockstep.scan.table.TableView;
import dev.lockstep.scan.table.TailScan;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.LoggerFactory;

/** The scanner of one node, with its memory and disk caches. Thread-safe. */
public final class ScanService implements TableScanner, ShardCache, AutoCloseable {
  public static final Duration SWEEP_INTERVAL = Duration.ofMinutes(5);
  private static final int MAX_EAGER_FILES_PER_SCAN = 16;

  /** Bounds how long deleted rows stay on a node. */
  private static final Duration MAX_UNUSED_TIME = Duration.ofHours(12);

  private final MonotonicClock clock;
  private final CacheBudget memory;
  private final SmallFileCache smallFiles;
  private final long offHeapBytes;
  private final DiskCache disk;
  private final FileStore store;
  private final IndexCache index;
  private final CachedPartials cachedPartials;
  private final ResidentTables residentTables;
  private final FragmentScans fragmentScans;
  private final LocalShards localShards = new LocalShards();
  private final WatchedPredicates watchedPredicates;
  private final LookupColumns lookupColumns = new LookupColumns();
  private final Map<String, CommitFollower> followers = new ConcurrentHashMap<>();
  private final AtomicInteger backgroundTaskCount = new AtomicInteger();
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("scan-cache").daemon().factory());

  /** {@code directory} holds the disk cache, whose files are reused after a restart. */
  public ScanService(
      ObjectStore objectStore,
      Path directory,
      long memoryBytes,
      long diskBytes,
      ResidentLimits residentLimits,
      MonotonicClock clock) {
    this.clock = clock;
    this.offHeapBytes = memoryBytes / 4;
    this.smallFiles = new SmallFileCache(offHeapBytes);
    this.memory = new CacheBudget(memoryBytes - offHeapBytes);
    this.disk = new DiskCache(directory, diskBytes);
    this.store = new FileStore(objectStore, memory, smallFiles, disk);
    this.index = new IndexCache(store);
    this.cachedPartials =
        new CachedPartials(index, this::createBackgroundContext, this::runInBackground);
    this.residentTables =
        new ResidentTables(
            residentLimits,
            localShards,
            store,
            index,
            clock,
            this::createBackgroundContext,
            this::runInBackground,
            this::openWatchedScan,
            this::openInternalScan);
    this.fragmentScans =
        new FragmentScans(this::openReservedView, lookupColumns, residentTables, memory);
    this.watchedPredicates = new WatchedPredicates(memoryBytes / 8, this::removeWatch);
    disk.recoverFiles(Instant.now().minus(MAX_UNUSED_TIME));
    scheduleSweep(this::evictIdleState, SWEEP_INTERVAL);
    scheduleSweep(this::maintainResidentTables, ResidentTables.TICK_INTERVAL);
  }

  private void scheduleSweep(Runnable sweep, Duration interval) {
    long millis = interval.toMillis();
    var _ =
        sweeper.scheduleWithFixedDelay(
            () -> runSweep(sweep), millis, millis, TimeUnit.MILLISECONDS);
  }

  private void runSweep(Runnable sweep) {
    try {
      sweep.run();
    } catch (RuntimeException e) {
      // The executor would cancel all later sweeps.
      if (!sweeper.isShutdown()) {
        LoggerFactory.getLogger(ScanService.class).error("evicting idle data failed", e);
      }
    }
  }

  /** Runs every {@link #SWEEP_INTERVAL}. */
  @VisibleForTesting
  public void evictIdleState() {
    followers
        .values()
        .forEach(follower -> follower.getWatches().values().removeIf(TableWatch::isIdle));
    followers.values().removeIf(follower -> follower.getWatches().isEmpty());
    evictIdleValues((int) MAX_UNUSED_TIME.dividedBy(SWEEP_INTERVAL));
  }

  /** Runs every {@link ResidentTables#TICK_INTERVAL}. */
  @VisibleForTesting
  public void maintainResidentTables() {
    residentTables.runTick();
  }

  public void clearCaches() {
    residentTables.evictTables();
    evictIdleValues(0);
  }

  private void evictIdleValues(int sweepCount) {
    residentTables.discardBuffers();
    ArrayPool.discardIdleArrays();
    memory.evictIdleValues(sweepCount);
    smallFiles.eraseOldFiles(sweepCount);
    disk.evictIdleFiles(sweepCount);
  }

  @Override
  public Scan openScan(ScanContext context, ScanRequest request) {
    Table table = request.table();
    if (table.isProvisional() || request.entries() != null) {
      return openInternalScan(context, request);
    }
    lookupColumns.recordScan(table, request.filter());
    return residentTables.openScan(context, request);
  }

  /** Scans the files of a committed table, and prepares its next files for similar scans. */
  private LiveRowScan openWatchedScan(ScanContext context, ScanRequest request) {
    Table table = request.table();
    if (!localShards.findShard(table).coversFilter(request.filter())) {
      return new LiveRowScan(context, openReservedView(context, table), request);
    }
    TableWatch watch = watchTable(table);
    watch.recordScan(request);
    TableView view = watch.openView(index, table);
    view.reservePredicates(context);
    LiveRowScan scan = new LiveRowScan(context, view, request);
    scan.setRollupListener(
        (rollup, cacheableFiles) -> {
          watch.recordRollup(rollup.rollupId(), rollup.schema());
          cachedPartials.startAggregation(cacheableFiles, rollup);
        });
    return scan;
  }

  /**
   * Like {@link #openScan}, but the scan affects neither what the node follows nor the sort order.
   */
  public Scan openInternalScan(ScanContext context, ScanRequest request) {
    TableView view = openReservedView(context, request.table());
    LiveRowScan scan = new LiveRowScan(context, view, request);
    List<FileEntry> entries = request.entries();
    if (entries != null && !isFollowed(request.table())) {
      // Compaction is about to replace the entries, and no follower would evict them afterwards.
      scan.setCloseListener(() -> view.evictIndexAndFiles(entries));
    }
    return scan;
  }

  /** See {@link TailScan#tryOpen}. */
  public Optional<BatchSource> tryOpenTail(
      ScanContext context, Table table, List<Column> columns, List<FileEntry> entries) {
    return TailScan.tryOpen(context, store, table, columns, entries);
  }

  /**
   * Scans {@code file}, which need not be in the request's table yet. Only its own vector is
   * applied.
   */
  public Scan openFileScan(ScanContext context, ScanRequest request, DataFile file) {
    return LiveRowScan.openFile(context, index, request, file);
  }

  /**
   * Returns a task that evicts the columns of {@code file} that are decoded from now on, unless
   * statements are likely to read them.
   */
  public Runnable prepareColumnEviction(Table table, DataFile file) {
    FileHandle handle = store.getSharedHandle(table.getId(), file);
    boolean isRead =
        handle.countDecodedBytes() > 0
            || (isFollowed(table)
                && (!residentTables.isResident(table.getName()) || file.hasLateRows()));
    return isRead ? () -> {} : handle::releaseColumns;
  }

  /** See {@link LiveRowScan#openUntouchedGroups}. */
  public Scan openUntouchedGroups(
      ScanContext context, Table table, TableSchema schema, DataFile partial, Filter touched) {
    return LiveRowScan.openUntouchedGroups(context, index, table, schema, partial, touched);
  }

  /** Returns, for each of {@code files}, the positions of the rows that are not live. */
  public List<RoaringBitmap> findDeletedPositions(
      ScanContext context, Table table, List<FileEntry> files) {
    TableView view = openReservedView(context, table);
    try {
      return DeletedPositions.findPositions(context, view, files);
    } finally {
      if (!isFollowed(table)) {
        view.evictIndexAndFiles(files);
      }
    }
  }

  /** Opens the {@link ChangeScan} of the request's table against {@code other}. */
  public Scan openChangeScan(ScanContext context, ScanRequest request, Table other) {
    return ChangeScan.openScan(
        context,
        openReservedView(context, request.table()),
        openReservedView(context, other),
        request);
  }

  public FragmentScans getFragmentScans() {
    return fragmentScans;
  }

  private TableWatch watchTable(Table table) {
    Map<TableName, TableWatch> watches =
        followers
            .computeIfAbsent(
                Identifiers.normalize(table.getName().dataset()),
                _ ->
                    new CommitFollower(
                        store, index, this::createBackgroundContext, this::runInBackground, clock))
            .getWatches();
    TableWatch watch = watches.get(table.getName());
    if (watch == null || watch.getTableId() != table.getId()) {
      watch =
          new TableWatch(
              clock, localShards, residentTables, watchedPredicates, index.openView(table));
      watches.put(table.getName(), watch);
      watch.recordPredicateBytes();
    }
    return watch;
  }

  private void removeWatch(TableWatch watch) {
    followers.values().forEach(follower -> follower.getWatches().values().remove(watch));
  }

  private TableView openReservedView(ScanContext context, Table table) {
    TableView view = index.openView(table);
    view.reservePredicates(context);
    return view;
  }

  private ScanContext createBackgroundContext() {
    return new BackgroundContext(clock, sweeper::isShutdown);
  }

  private void runInBackground(Runnable task) {
    backgroundTaskCount.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } finally {
            backgroundTaskCount.decrementAndGet();
          }
        });
  }

  @Override
  public BatchSource openFiles(
      ScanContext context, List<Column> columns, Collection<FileEntry> entries) {
    return new RawFileReader(context, store, columns, entries);
  }

  /** Returns whether {@code table} was scanned recently, so that its commits are followed. */
  public boolean isFollowed(Table table) {
    return isFollowed(table.getName());
  }

  public boolean isFollowed(TableName name) {
    CommitFollower follower = followers.get(Identifiers.normalize(name.dataset()));
    return (follower != null && follower.getWatches().containsKey(name))
        || residentTables.isResident(name);
  }

  /** Returns whether resident rows answer the scans that would read a table's newest files. */
  public boolean ignoresCompaction(TableName name) {
    return residentTables.isResident(name) && findPreparedWatch(name) == null;
  }

  /** Returns null unless scans are likely to read the files that the table gets next. */
  private @Nullable TableWatch findPreparedWatch(TableName name) {
    CommitFollower follower = followers.get(Identifiers.normalize(name.dataset()));
    TableWatch watch = follower == null ? null : follower.getWatches().get(name);
    return watch != null
            && residentTables.needsNewFiles(name)
            && (residentTables.isResident(name) ? watch.readsNewFiles() : watch.isWorthPreparing())
        ? watch
        : null;
  }

  private boolean preparesCommits(TableName name) {
    TableWatch watch = findPreparedWatch(name);
    return watch != null && !watch.defersCommits();
  }

  /** Fetches the first packed files of several scans, with one request for those of one pack. */
  public void loadPackedFiles(ScanContext context, List<ScanRequest> requests) {
    Set<FileRange> ranges = new LinkedHashSet<>();
    for (ScanRequest request : requests) {
      request
          .table()
          .listEntries(
              summary ->
                  summary.oldestPackedVersion() != Long.MAX_VALUE
                      && request.filter().mayMatch(summary.bounds()),
              entry -> entry.content().mayMatch(request.filter()),
              MAX_EAGER_FILES_PER_SCAN)
          .stream()
          .flatMap(entry -> entry.content().findFile().stream())
          .filter(
              file ->
                  file.location().isPacked()
                      && !isCached(file)
                      && context.findLocalFile(file.location()).isEmpty())
          .map(file -> store.getSharedHandle(request.table().getId(), file))
          .forEach(handle -> ranges.addAll(handle.listRequiredRanges()));
    }
    store.loadRanges(context, List.copyOf(ranges));
  }

  /** Keeps a small file in memory, unless {@code content} does not match its checksum. */
  public void offerFile(FileLocation location, byte[] content) {
    store.offerFile(location, content);
  }

  /** Returns whether {@code file} is small and on this node. */
  public boolean isCached(DataFile file) {
    return store.containsWholeFile(file.location());
  }

  /**
   * Decodes the recently read columns of {@code files}, which are about to be added to {@code
   * table}.
   */
  public void preloadFiles(TableName table, List<DataFile> files) {
    TableWatch watch = findPreparedWatch(table);
    if (watch != null) {
      new TablePreparer(createBackgroundContext(), store, watch, watch.getPrepared().view())
          .decodeFiles(
              Lists.transform(files, file -> store.getSharedHandle(watch.getTableId(), file)));
    }
  }

  /**
   * Prepares the recently queried ones of {@code tables} for reads at {@code snapshot}. Returns at
   * once.
   */
  public void followTables(Snapshot snapshot, Collection<TableName> tables) {
    if (snapshot.isProvisional()) {
      return;
    }
    residentTables.followTables(snapshot, tables);
    Multimaps.index(Iterables.filter(tables, this::preparesCommits), TableName::dataset)
        .asMap()
        .forEach(
            (dataset, names) ->
                findFollower(dataset)
                    .ifPresent(follower -> follower.followTables(snapshot, names)));
  }

  /** Like {@link #followTables}, for every table of {@code dataset}. */
  public void followDataset(Snapshot snapshot, String dataset) {
    Set<TableName> tables = new HashSet<>(residentTables.listTables(dataset));
    findFollower(dataset).ifPresent(follower -> tables.addAll(follower.getWatches().keySet()));
    followTables(snapshot, tables);
  }

  private Optional<CommitFollower> findFollower(String dataset) {
    return Optional.ofNullable(followers.get(Identifiers.normalize(dataset)));
  }

  @Override
  public void setShardFinder(Function<String, @Nullable ShardAssignment> finder) {
    localShards.setFinder(finder);
  }

  /** Lets the node keep the groups of materialized views resident. */
  public void setViewDecoder(BiFunction<Rollup, TableSchema, ViewAggregator> decoder) {
    residentTables.setViewDecoder(decoder);
  }

  @Override
  public boolean isShardCold(String dataset) {
    return localShards.isCold(dataset);
  }

  @Override
  public boolean applyShardAssignment(String dataset) {
    return residentTables.applyAssignment(dataset);
  }

  @Override
  public Map<TableName, TableShard> listScannedShards(String dataset) {
    return residentTables.listScannedTables(dataset).stream()
        .collect(toMap(Table::getName, localShards::findShard, (first, _) -> first));
  }

  public OptionalInt findLookupColumn(long tableId) {
    return lookupColumns.findColumn(tableId);
  }

  public boolean hasBackgroundWork() {
    return backgroundTaskCount.get() > 0 || disk.hasPendingTasks();
  }

  public ScanCounters getTotals() {
    return store.getTotals();
  }

  /** Lowers the capacity of the memory cache by {@code byteCount}, which requests need. */
  public void setBorrowedBytes(long byteCount) {
    // The heap that was set aside for small files is always free.
    memory.setBorrowedBytes(Math.max(0, byteCount - offHeapBytes));
  }

  public long getMemoryCacheBytes() {
    return memory.getUsedBytes() + smallFiles.getUsedBytes();
  }

  /** See {@link ResidentTables#setMaxBytes}. */
  public void setMaxResidentBytes(long byteCount) {
    residentTables.setMaxBytes(byteCount);
  }

  public long getResidentBytes() {
    return residentTables.getUsedBytes();
  }

  public long getDiskCacheBytes() {
    return disk.getBudget().getUsedBytes();
  }

  @Override
  public void close() {
    sweeper.shutdownNow();
    residentTables.evictTables();
    disk.close();
  }
}
