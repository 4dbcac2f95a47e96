package dev.lockstep.scan.resident;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.ViewAggregator;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.table.IndexCache;
import dev.lockstep.scan.table.LiveRowScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  private final ResidentEnvironment environment;
  private final ScanOpener opener;
  private final ShardPreloader preloader;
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
            new AtomicLong(Long.MAX_VALUE),
            new AtomicReference<>(),
            new Semaphore(MAX_CONCURRENT_LOADS));
    this.opener =
        new ScanOpener(
            environment,
            fileScanner,
            tablesById::get,
            this::getOrCreateResidency,
            this::requestEviction);
    this.preloader =
        new ShardPreloader(environment, this::streamResidencies, this::getOrCreateResidency);
    this.lastTickNanos = clock.getNanos();
  }

  /** See {@link ScanOpener#openScan}. */
  public Scan openScan(ScanContext context, ScanRequest request) {
    return opener.openScan(context, request);
  }

  /** See {@link ScanOpener#findPeriods}. */
  public Optional<ResidentPeriods> findPeriods(
      ScanContext context, ScanRequest request, long minRowCount) {
    return opener.findPeriods(context, request, minRowCount);
  }

  /** Lets the node keep the groups of materialized views resident. */
  public void setViewDecoder(BiFunction<Rollup, TableSchema, ViewAggregator> decoder) {
    environment.viewDecoder().set(decoder);
  }

  @SuppressWarnings("ReferenceEquality")
  private TableResidency getOrCreateResidency(Table table) {
    TableResidency residency = tablesById.get(table.getId());
    if (residency == null) {
      residency =
          tablesById.computeIfAbsent(
              table.getId(), _ -> new TableResidency(environment, this::tryEvictRows, table));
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

  /** Returns whether scans of a view read resident groups, and so need no partial aggregates. */
  public boolean isViewResident(TableName name, long rollupId) {
    TableResidency residency = tablesByName.get(name);
    ResidentTable resident = residency == null ? null : residency.findResident();
    return resident != null && resident.getViews().isLoaded(rollupId);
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
        runTick(context, entry.getKey(), residency);
      }
    }
    requestEviction();
  }

  /** After a partition, the last known version of a table may have expired. */
  private void runTick(ScanContext context, long tableId, TableResidency residency) {
    try {
      residency.runTick(context);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(ResidentTables.class).debug("tableId={} missed a tick", tableId, e);
      if (!(e instanceof LockstepException failure && failure.getCode().isRetryable())) {
        removeResidency(tableId, residency);
      }
    }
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
