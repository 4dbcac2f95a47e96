package dev.lockstep.scan.resident;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.service.LookupColumns;
import dev.lockstep.scan.table.IndexCache;
import dev.lockstep.scan.table.LiveRowScan;
import dev.lockstep.scan.table.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The resident tables of one node, which it chooses from the scans that it sees. Thread-safe. */
public final class ResidentTables {
  /** The interval between the calls of {@link #runTick}. */
  public static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** Eviction starts at the first of these fractions of the capacity, and ends at the second. */
  private static final double HIGH_FRACTION = 0.9;

  private static final double LOW_FRACTION = 0.8;

  /** A load mostly waits for the store. */
  private static final int MAX_CONCURRENT_LOADS = 4;

  /** In a larger table, files find the first rows of all keys sooner than a sort of its runs. */
  private static final long MAX_SORTED_BYTES = 4 << 20;

  private final ResidentEnvironment environment;
  private final BiFunction<ScanContext, ScanRequest, LiveRowScan> fileScanner;
  private final ShardPreloader preloader;
  private final Semaphore loadPermits = new Semaphore(MAX_CONCURRENT_LOADS);
  private final Map<Long, TableResidency> tablesById = new ConcurrentHashMap<>();
  private final Map<TableName, TableResidency> tablesByName = new ConcurrentHashMap<>();
  private final AtomicBoolean isEvicting = new AtomicBoolean();
  private long lastTickNanos;

  /**
   * Creates the tables of a node.
   *
   * @param contexts supplies a context for each task that no statement waits for
   * @param executor runs such tasks
   * @param fileScanner reads the files for a statement
   * @param internalScanner reads the files without affecting what the node follows
   */
  public ResidentTables(
      ResidentLimits limits,
      LocalShards assignments,
      FileStore store,
      IndexCache index,
      MonotonicClock clock,
      Supplier<ScanContext> contexts,
      Executor executor,
      BiFunction<ScanContext, ScanRequest, LiveRowScan> fileScanner,
      BiFunction<ScanContext, ScanRequest, Scan> internalScanner) {
    this.environment =
        new ResidentEnvironment(
            limits,
            store,
            index,
            clock,
            contexts,
            executor,
            internalScanner,
            assignments,
            new AtomicLong(),
            new AtomicLong(Long.MAX_VALUE));
    this.fileScanner = fileScanner;
    this.preloader =
        new ShardPreloader(environment, this::streamResidencies, this::getOrCreateResidency);
    this.lastTickNanos = clock.getNanos();
  }

  /** Scans a committed table, in its resident rows as far as they cover {@code request}. */
  public Scan openScan(ScanContext context, ScanRequest request) {
    Table table = request.table();
    if (environment.limits().capacityBytes() == 0 || table.getMaxSequence() != Long.MAX_VALUE) {
      return fileScanner.apply(context, request);
    }
    TableSchema schema = table.getSchema();
    return schema.rollups().isEmpty()
        ? openRows(context, request, schema)
        : new DeferredScan(
            () -> openRows(context, request, schema),
            rollup -> splitByRollup(context, request, rollup));
  }

  /** Reads the rows of uncompacted commits from the resident table, if it has them. */
  private Optional<RollupSplit> splitByRollup(
      ScanContext context, ScanRequest request, RollupRequest rollup) {
    LiveRowScan files = fileScanner.apply(context, request);
    if (LookupColumns.findLookup(request.filter()).isEmpty() && !readsOwnShard(request)) {
      return files.splitByRollup(rollup);
    }
    TableResidency residency = getOrCreateResidency(request.table());
    ScanSample sample = ScanSample.of(request, request.table().getSchema());
    if (sample.timeColumnId() != 0 && readsOwnShard(request)) {
      // A shard has too many uncompacted files to read for each lookup.
      residency.getDemand().recordScan(request.table(), sample.withoutHistory());
      residency.requestPlan();
    } else {
      residency.getDemand().recordViewScan(request.table(), sample);
    }
    var _ = residency.awaitLoad(context, request);
    List<Scan> replacements = new ArrayList<>(1);
    return files
        .splitByRollup(
            rollup,
            rawFiles -> replaceFiles(context, request, residency, rawFiles, replacements::add))
        .map(
            split ->
                replacements.isEmpty()
                    ? split
                    : new RollupSplit(
                        split.groups(),
                        new UnionScan(replacements.getFirst(), split.rows()),
                        split.aggregatedFileCount(),
                        split.rawFileCount()));
  }

  private boolean readsOwnShard(ScanRequest request) {
    TableShard shard = environment.assignments().findShard(request.table());
    return !shard.isWhole() && shard.coversFilter(request.filter());
  }

  /** Returns some of {@code files}, and passes a scan of their rows to {@code consumer}. */
  private List<FileEntry> replaceFiles(
      ScanContext context,
      ScanRequest request,
      TableResidency residency,
      List<FileEntry> files,
      Consumer<Scan> consumer) {
    ResidentTable resident = findTableWithColumns(residency, request);
    if (resident == null
        || files.isEmpty()
        || resident.getRows().getFirstWholeVersion() == Runs.LIVE) {
      return List.of();
    }
    RunRange range =
        openRange(
            context, request, residency, resident, requested -> isSelective(resident, requested));
    WholeCommits.Replacement replacement =
        range == null
            ? null
            : resident.findReplacement(files, request.filter(), range.version()).orElse(null);
    if (range == null || replacement == null) {
      return List.of();
    }
    environment
        .store()
        .addCount(context, ScanCounters.Counter.REPLACED_FILES, replacement.entries().size());
    consumer.accept(
        createScan(
            context,
            resident.getRows(),
            request.withEntries(replacement.entries()),
            range.withCommits(replacement.commits())));
    return replacement.entries();
  }

  /** The files of such a scan hold mostly other keys, so it reads resident rows where it can. */
  private static boolean isSelective(ResidentTable resident, RunRange range) {
    return range.partitions() != null || !resident.getRows().getShard().isWhole();
  }

  private Scan openRows(ScanContext context, ScanRequest request, TableSchema schema) {
    TableShard shard = environment.assignments().findShard(request.table());
    // A lookup of another shard's key still shows what the scans of this one will read.
    if (!shard.coversFilter(request.filter())
        && (shard.isEmpty() || LookupColumns.findLookup(request.filter()).isEmpty())) {
      return fileScanner.apply(context, request);
    }
    TableResidency residency = getOrCreateResidency(request.table());
    residency.getDemand().recordScan(request.table(), ScanSample.of(request, schema));
    Scan scan = tryOpenResidentRows(context, request, residency);
    if (scan instanceof ResidentScan) {
      return scan;
    }
    boolean hasWaited = scan == null && residency.awaitLoad(context, request);
    residency.requestPlan();
    if (hasWaited || (scan == null && environment.limits().isEager())) {
      scan = tryOpenResidentRows(context, request, residency);
    }
    return scan == null ? openFiles(context, request, residency) : scan;
  }

  /**
   * The late rows of a commit make its files match any range of times, and a lookup would decode
   * all of their rows. So it reads those commits from the resident table.
   */
  private Scan openFiles(ScanContext context, ScanRequest request, TableResidency residency) {
    LiveRowScan files = fileScanner.apply(context, request);
    ResidentTable resident = findTableWithColumns(residency, request);
    if (resident == null
        || resident.getRows().getFirstWholeVersion() == Runs.LIVE
        || request.orderHint() != null
        || LookupColumns.findLookup(request.filter()).isEmpty()) {
      return files;
    }
    List<Scan> replacements = new ArrayList<>(1);
    LiveRowScan rest =
        files.omitFiles(
            commits -> replaceFiles(context, request, residency, commits, replacements::add));
    return replacements.isEmpty() ? rest : new UnionScan(replacements.getFirst(), rest);
  }

  @SuppressWarnings("ReferenceEquality")
  private TableResidency getOrCreateResidency(Table table) {
    TableResidency residency = tablesById.get(table.getId());
    if (residency == null) {
      residency =
          tablesById.computeIfAbsent(
              table.getId(),
              _ -> new TableResidency(environment, loadPermits, this::tryEvictRows, table));
    }
    TableResidency named = tablesByName.get(table.getName());
    // A read of an old version must not take the name from the table that has it now.
    if (named != residency
        && (named == null
            || named.getDemand().getNewestTable().getContentVersion()
                <= table.getContentVersion())) {
      tablesByName.put(table.getName(), residency);
    }
    return residency;
  }

  private static @Nullable ResidentTable findTableWithColumns(
      TableResidency residency, ScanRequest request) {
    ResidentTable resident = residency.findResident();
    return resident != null && resident.getLayout().containsColumns(request) ? resident : null;
  }

  /** Returns the range of {@code request} at an applied version, or null. It may block. */
  private @Nullable RunRange openRange(
      ScanContext context,
      ScanRequest request,
      TableResidency residency,
      ResidentTable resident,
      Predicate<RunRange> isSuitable) {
    int requestedVersion = resident.getRowVersion(request.table().getContentVersion());
    RunRange range = RunRange.of(resident.getLayout(), requestedVersion, request.filter());
    if (!isSuitable.test(range)
        || !resident.getRows().getShard().coversFilter(request.filter())
        || !resident.getRows().retainsVersion(requestedVersion)) {
      return null;
    }
    OptionalLong version = residency.findReadVersion(context, resident, request);
    requestEviction();
    return version.isEmpty()
        ? null
        : range.withVersion(resident.getRowVersion(version.orElseThrow()));
  }

  private @Nullable Scan tryOpenResidentRows(
      ScanContext context, ScanRequest request, TableResidency residency) {
    ResidentTable resident = findTableWithColumns(residency, request);
    if (resident == null) {
      return null;
    }
    RowLayout layout = resident.getLayout();
    ResidentRows rows = resident.getRows();
    long floor = rows.getFloor();
    boolean sortsManyRuns =
        request.orderHint() != null && resident.getUsedBytes() > MAX_SORTED_BYTES;
    RunRange range =
        openRange(
            context,
            request,
            residency,
            resident,
            requested ->
                isSelective(resident, requested)
                    ? requested.times().min() >= floor || requested.times().max() > floor
                    : requested.times().min() >= floor && !sortsManyRuns);
    if (range == null) {
      return null;
    }
    if (range.times().min() >= floor) {
      return createScan(context, rows, request, range);
    }
    ScanRequest recent = request.withAddedFilter(layout.selectTimesFrom(floor));
    return new UnionScan(
        createScan(context, rows, recent, range.withFilter(layout, recent.filter())),
        openFiles(context, request.withAddedFilter(layout.selectTimesBelow(floor)), residency));
  }

  private Scan createScan(
      ScanContext context, ResidentRows rows, ScanRequest request, RunRange range) {
    return new ResidentScan(
        context,
        rows,
        request,
        range,
        fileRequest ->
            (fileRequest.entries() == null ? fileScanner : environment.internalScanner())
                .apply(context, fileRequest),
        isRestricted -> {
          // A tenant gets no counts of files, and a view's scan counts them itself.
          if (!isRestricted && request.entries() == null) {
            countFiles(context, request);
          }
          environment.store().addCount(context, ScanCounters.Counter.SCANS, 1);
          environment.store().addCount(context, ScanCounters.Counter.RESIDENT_SCANS, 1);
          if (!rows.getShard().isWhole()) {
            environment.store().addCount(context, ScanCounters.Counter.SHARD_SCANS, 1);
          }
        });
  }

  /** A statement reports the files that remain after pruning, however it gets their rows. */
  private void countFiles(ScanContext context, ScanRequest request) {
    Table table = request.table();
    TableResidency residency = tablesById.get(table.getId());
    TableView view =
        residency == null ? environment.index().openView(table) : residency.openView(table);
    view.countSelectedFiles(context.getCounters(), request.filter());
  }

  public boolean isResident(TableName name) {
    TableResidency residency = tablesByName.get(name);
    return residency != null && residency.findResident() != null;
  }

  /** Returns the names under which tables of {@code dataset} have been scanned. */
  public List<TableName> listTables(String dataset) {
    return tablesByName.keySet().stream()
        .filter(
            name -> Identifiers.normalize(name.dataset()).equals(Identifiers.normalize(dataset)))
        .toList();
  }

  /** Returns false for a table of a sharded dataset that is neither resident nor scanned often. */
  public boolean needsNewFiles(TableName name) {
    TableResidency residency = tablesByName.get(name);
    return residency == null
        ? !environment.assignments().isSharded(name)
        : residency.needsNewFiles();
  }

  /** Returns the newest known version of each table of {@code dataset} that needs its new files. */
  public List<Table> listScannedTables(String dataset) {
    return streamResidencies(dataset)
        .filter(TableResidency::needsNewFiles)
        .map(residency -> residency.getDemand().getNewestTable())
        .toList();
  }

  /** Adapts the tables of {@code dataset} to their keys, and returns whether one is loading. */
  public boolean applyAssignment(String dataset) {
    streamResidencies(dataset).forEach(TableResidency::applyAssignment);
    return streamResidencies(dataset).anyMatch(TableResidency::isLoading);
  }

  private Stream<TableResidency> streamResidencies(String dataset) {
    return listTables(dataset).stream().flatMap(name -> Stream.ofNullable(tablesByName.get(name)));
  }

  /** Applies the commits of the resident ones of {@code names} in the background. */
  public void followTables(Snapshot snapshot, Collection<TableName> names) {
    if (environment.limits().capacityBytes() > 0) {
      preloader.offerTables(snapshot, names);
    }
    List<TableResidency> changed = new ArrayList<>();
    for (TableName name : names) {
      TableResidency residency = tablesByName.get(name);
      if (residency != null && residency.offerSnapshot(snapshot)) {
        changed.add(residency);
      }
    }
    if (!changed.isEmpty()) {
      environment
          .executor()
          .execute(
              () -> {
                changed.forEach(residency -> residency.followCommits(/* mayWait= */ false));
                requestEviction();
              });
    }
  }

  /** Evicts rows until the tables fit into {@code byteCount}, and keeps them within it. */
  public void setMaxBytes(long byteCount) {
    environment.maxBytes().set(byteCount);
    requestEviction();
  }

  private void requestEviction() {
    if (environment.exceedsCapacity(HIGH_FRACTION) && isEvicting.compareAndSet(false, true)) {
      environment.executor().execute(this::evictRows);
    }
  }

  /** Takes memory from the table that has the most of it per scan, if that exceeds a minimum. */
  private boolean tryEvictRows(double minBytesPerScan) {
    TableResidency victim = null;
    double maxBytesPerScan = minBytesPerScan;
    for (TableResidency residency : tablesById.values()) {
      ResidentTable resident = residency.findResident();
      if (resident != null && residency.computeBytesPerScan(resident) > maxBytesPerScan) {
        victim = residency;
        maxBytesPerScan = residency.computeBytesPerScan(resident);
      }
    }
    if (victim != null) {
      victim.releaseMemory(environment.contexts().get());
    }
    return victim != null;
  }

  private void evictRows() {
    try {
      boolean hasEvicted = true;
      while (hasEvicted && environment.exceedsCapacity(LOW_FRACTION)) {
        hasEvicted = tryEvictRows(0);
      }
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(ResidentTables.class).debug("evicting resident rows failed", e);
    } finally {
      isEvicting.set(false);
    }
  }

  /** Expires old versions, raises floors and frees rows. */
  public synchronized void runTick() {
    if (!environment.clock().hasElapsed(lastTickNanos, TICK_INTERVAL.dividedBy(2))) {
      return;
    }
    lastTickNanos = environment.clock().getNanos();
    ScanContext context = environment.contexts().get();
    for (Map.Entry<Long, TableResidency> entry : tablesById.entrySet()) {
      TableResidency residency = entry.getValue();
      if (residency.getDemand().isIdle()) {
        removeResidency(entry.getKey(), residency);
      } else {
        residency.runTick(context);
      }
    }
    requestEviction();
  }

  private void removeResidency(long tableId, TableResidency residency) {
    tablesById.remove(tableId, residency);
    tablesByName.values().removeIf(residency::equals);
    residency.close();
  }

  /** Drops the copies of rows that buffers still hold. */
  public void discardBuffers() {
    Workspace.discardIdleWorkspaces();
  }

  public long getUsedBytes() {
    return environment.usedBytes().get();
  }

  /** Evicts all tables, and forgets their scans. Later scans start anew. */
  public void evictTables() {
    tablesById.forEach(this::removeResidency);
  }
}
