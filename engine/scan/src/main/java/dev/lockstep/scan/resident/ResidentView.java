package dev.lockstep.scan.resident;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.ViewAggregator;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.table.LiveRowScan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups of one materialized view, for the keys of a resident table. They are loaded once from
 * the partial aggregates, and then follow users' commits, so compaction changes nothing for them. A
 * scan adds the resident rows of the commits since their last update. See
 * journal/resident-views.md. Thread-safe.
 */
final class ResidentView {
  private static final Logger LOG = LoggerFactory.getLogger(ResidentView.class);

  /** Each update merges groups, and each scan reads the rows since the last. */
  private static final int TICKS_PER_UPDATE = 6;

  /** The groups cover at least this many of the latest time buckets. */
  private static final int MIN_BUCKET_COUNT = 100;

  /** The statements of an overloaded shard are up to this many updates late. */
  private static final int SHARD_VERSION_COUNT = 5;

  /** After this long without an update, the next one does not yield to statements. */
  private static final Duration MAX_YIELDING_AGE = Duration.ofSeconds(15);

  private static final int MAX_SAMPLE_COUNT = 64;

  /** Files serve a view well unless it is scanned often. */
  private static final int MIN_SCAN_COUNT = 8;

  /** One view takes at most this fraction of the memory cache. */
  private static final int BUDGET_DIVISOR = 6;

  private static final int SLOT_BYTES = 1 << 10;

  /** With longer conditions, deletes count as those of all keys. */
  private static final int MAX_DELETE_TERM_COUNT = 256;

  /** Loads take at most about the inverse of this as their share of the time. */
  private static final int MIN_DELAY_PER_LOAD_TIME = 3;

  private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_FAILURE_DELAY = Duration.ofMinutes(10);
  private static final Duration APPLY_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_APPLY_POLL_COUNT = 200;

  /** All groups of {@code shard} from {@code floor} on, at content version {@code version}. */
  record Groups(long version, TableShard shard, long floor, List<GroupChunk> chunks) {}

  /** Statements that began before an update need the groups before it. The latest are first. */
  private record State(Groups current, List<Groups> versions) {}

  private final ResidentEnvironment environment;
  private final ResidentTable resident;
  private final Supplier<Table> newestTable;
  private final long rollupId;
  private final ViewAggregator aggregator;
  private final int keyColumnId;
  private final int timeColumnId;
  private final OptionalLong bucketLength;
  private final CacheSlot<State> slot;
  private final ViewDemand demand;
  private final LoadGate gate = new LoadGate();
  private final AtomicBoolean isUpdating = new AtomicBoolean();
  private volatile boolean isDropped;
  private volatile long nextLoadNanos;
  private volatile long failureDelayNanos;

  // Guarded by this.
  private final Deque<Long> sampledMinTimes = new ArrayDeque<>();
  private long lastScanNanos;

  // Only the thread that updates uses these.
  private long updateNanos;
  private boolean hasFailed;

  private int tickCount;

  ResidentView(
      ResidentEnvironment environment,
      ResidentTable resident,
      Supplier<Table> newestTable,
      long rollupId,
      ViewAggregator aggregator) {
    this.environment = environment;
    this.resident = resident;
    this.newestTable = newestTable;
    this.rollupId = rollupId;
    this.demand =
        new ViewDemand(
            resident::getAppliedRowCount,
            () -> environment.store().getTotals().get(ScanCounters.Counter.APPLIED_ROWS));
    this.aggregator = aggregator;
    RowLayout layout = resident.getLayout();
    this.keyColumnId = layout.getColumnId(layout.getLookupColumn());
    this.timeColumnId = layout.getColumnId(layout.getTimeColumn());
    this.bucketLength = aggregator.findBucketLength(timeColumnId);
    this.slot = new CacheSlot<>(environment.store().getMemoryBudget());
    this.lastScanNanos = environment.clock().getNanos();
    this.nextLoadNanos = lastScanNanos;
  }

  /** Returns the groups that a scan of {@code filter} at {@code version} can use, or null. */
  @Nullable Groups findGroups(long version, Filter filter) {
    State state = slot.get();
    Groups groups =
        state == null
            ? null
            : Iterables.find(state.versions, kept -> kept.version <= version, null);
    return groups != null && TimeRange.of(filter, timeColumnId).min() >= groups.floor
        ? groups
        : null;
  }

  /** Scans those of {@code groups} that {@code request} selects. It has the view's columns. */
  Scan openGroups(ScanContext context, Groups groups, ScanRequest request) {
    Filter keys = request.filter().restrictTo(List.of(keyColumnId));
    List<FileHandle> levels = new ArrayList<>();
    for (GroupChunk chunk : groups.chunks) {
      if (chunk.filter().mayOverlap(keys)) {
        levels.addAll(chunk.levels());
      }
    }
    return LiveRowScan.openGroups(
        context, environment.index(), aggregator.getGroupSchema(), levels, request);
  }

  /** Returns a filter on the key that covers what {@code commits} delete of {@code rows}. */
  Filter findStaleKeys(CommitRange commits, Filter rows) {
    List<Filter> deletes = commits.listDeletes(rows);
    if (deletes.isEmpty()) {
      return Filter.none();
    }
    Filter keys = Filter.or(deletes).restrictTo(List.of(keyColumnId));
    return keys.countTerms() <= MAX_DELETE_TERM_COUNT ? keys : Filter.all();
  }

  /** Notes a scan. If it {@code awaitsLoad}, it blocks during a load. */
  void recordScan(ScanContext context, Filter filter, boolean awaitsLoad) {
    int sampleCount = addSample(TimeRange.of(filter, timeColumnId).min());
    boolean isEager = environment.limits().isEager();
    if (slot.peek() == null
        && (awaitsLoad
            || isEager
            || (sampleCount >= MIN_SCAN_COUNT && isWorthUpdating(/* isLoaded= */ false)))) {
      requestUpdate();
      if (awaitsLoad) {
        var _ = gate.waitUntilOpen(context);
      }
    }
  }

  private synchronized int addSample(long minTime) {
    if (sampledMinTimes.size() == MAX_SAMPLE_COUNT) {
      sampledMinTimes.remove();
    }
    sampledMinTimes.add(minTime);
    demand.recordScan();
    lastScanNanos = environment.clock().getNanos();
    return sampledMinTimes.size();
  }

  /** A shard has too many files to read for each scan, whatever its updates cost. */
  private boolean isWorthUpdating(boolean isLoaded) {
    return demand.isWorthUpdating(isLoaded)
        || environment.limits().isEager()
        || environment.assignments().isSharded(newestTable.get().getName());
  }

  /** Loads the groups at the applied {@code table}, before any scan can ask for them. */
  void preloadGroups(ScanContext context, Table table) {
    tryUpdateGroups(context, table);
  }

  /** Keeps the groups although no scan has asked for them yet. */
  synchronized void expectScans() {
    lastScanNanos = environment.clock().getNanos();
  }

  synchronized boolean isIdle() {
    return environment.clock().hasElapsed(lastScanNanos, TableDemand.MAX_IDLE_TIME);
  }

  boolean isLoaded() {
    return slot.peek() != null;
  }

  boolean isLoading() {
    return gate.isClosed();
  }

  /** One thread at a time calls it, about once a second. */
  void runTick() {
    demand.runTick();
    if (!isWorthUpdating(/* isLoaded= */ true)) {
      slot.clear();
    }
    State state = slot.peek();
    long appliedVersion = resident.getAppliedVersion();
    if (state == null || state.current.version >= appliedVersion) {
      return;
    }
    CommitRange commits = resident.findCommits(state.current.version, appliedVersion);
    if (commits == null) {
      slot.clear(); // The next scan loads the groups, and later ones wait for that.
    } else if (++tickCount >= TICKS_PER_UPDATE
        || environment.limits().isEager()
        || !commits.areResident()
        || !commits.listDeletes(selectRows(state.current.shard, state.current.floor)).isEmpty()) {
      tickCount = 0;
      requestUpdate();
    }
  }

  void dropGroups() {
    isDropped = true;
    slot.clear();
  }

  private boolean mayLoad() {
    return environment.clock().getNanos() - nextLoadNanos >= 0;
  }

  private void requestUpdate() {
    if ((slot.peek() == null && !mayLoad()) || !isUpdating.compareAndSet(false, true)) {
      return;
    }
    // After several failures, the next load is likely to fail too.
    if (slot.peek() == null && failureDelayNanos <= 2 * FAILURE_DELAY.toNanos()) {
      gate.close();
    }
    Executor executor = environment.limits().isEager() ? Runnable::run : environment.executor();
    executor.execute(this::runUpdate);
  }

  private void runUpdate() {
    int permitCount = slot.peek() == null ? 1 : 0;
    environment.loadPermits().acquireUninterruptibly(permitCount);
    try {
      Table table = awaitAppliedTable();
      if (table != null) {
        // A cold shard would yield its core only to statements that read the same files.
        boolean isAwaited =
            (gate.isClosed() || environment.clock().hasElapsed(updateNanos, MAX_YIELDING_AGE))
                && environment.assignments().isSharded(table.getName());
        tryUpdateGroups(
            isAwaited ? new WriterContext(environment) : environment.contexts().get(), table);
      }
    } finally {
      environment.loadPermits().release(permitCount);
      gate.open();
      isUpdating.set(false);
    }
  }

  private void tryUpdateGroups(ScanContext context, Table table) {
    try {
      updateGroups(context, table);
      failureDelayNanos = 0;
    } catch (RuntimeException e) {
      LOG.debug(
          "rollupId={} of table={} is not resident", rollupId, newestTable.get().getName(), e);
      // While the store is unavailable, the groups still answer for all other keys.
      if (!(e instanceof LockstepException failure && failure.getCode().isRetryable())) {
        slot.clear();
        hasFailed = true;
      }
      failureDelayNanos =
          Math.clamp(2 * failureDelayNanos, FAILURE_DELAY.toNanos(), MAX_FAILURE_DELAY.toNanos());
      nextLoadNanos = environment.clock().getNanos() + failureDelayNanos;
    }
  }

  /** Returns a recent version whose commits are applied, or null if the table stays behind. */
  private @Nullable Table awaitAppliedTable() {
    Table table = newestTable.get();
    int pollCount = environment.limits().isEager() ? 0 : MAX_APPLY_POLL_COUNT;
    for (; pollCount > 0 && !resident.hasApplied(table) && !isDropped; pollCount--) {
      Uninterruptibles.sleepUninterruptibly(APPLY_POLL_INTERVAL);
    }
    return resident.hasApplied(table) && !isDropped ? table : null;
  }

  private void updateGroups(ScanContext context, Table table) {
    State state = slot.peek();
    Groups old = state == null ? null : state.current;
    TableShard shard = resident.getRows().getShard();
    long floor = chooseFloor(old);
    Filter rows = selectRows(shard, floor);
    CommitRange commits =
        old == null || floor < old.floor
            ? null
            : resident.findCommits(old.version, table.getContentVersion());
    Filter staleKeys = commits == null ? Filter.all() : findStaleKeys(commits, rows);
    List<GroupChunk> chunks;
    if (old != null && commits != null && !staleKeys.isAll()) {
      GroupEditor editor = createEditor(context, table, old.chunks, rows);
      if (!shard.equals(old.shard)) {
        editor.removeKeys(shard.toFilter().negate());
      }
      editor.removeKeys(staleKeys);
      editor.addRows(
          commits.openScan(
              context, createRequest(table, rows).withAddedFilter(staleKeys.negate())));
      if (!staleKeys.equals(Filter.none())) {
        addStoredGroups(context, table, Filter.and(List.of(rows, staleKeys)), editor);
      }
      chunks = editor.finishChunks();
    } else if (mayLoad()) {
      chunks = loadGroups(context, table, rows);
    } else {
      slot.clear();
      return;
    }
    Groups updated = new Groups(table.getContentVersion(), shard, floor, chunks);
    List<Groups> versions =
        Stream.concat(Stream.of(updated), state == null ? Stream.empty() : state.versions.stream())
            .limit(shard.isWhole() ? 2 : SHARD_VERSION_COUNT)
            .toList();
    updateNanos = environment.clock().getNanos();
    slot.set(new State(updated, versions), SLOT_BYTES + GroupEditor.countBytes(chunks));
    // A large scan must not evict the groups before their first statement.
    var _ = slot.get();
    if (isDropped) {
      slot.clear();
    }
  }

  private List<GroupChunk> loadGroups(ScanContext context, Table table, Filter rows) {
    long startNanos = environment.clock().getNanos();
    GroupEditor editor = createEditor(context, table, List.of(), rows);
    addStoredGroups(context, table, rows, editor);
    List<GroupChunk> chunks = editor.finishChunks();
    long endNanos = environment.clock().getNanos();
    nextLoadNanos =
        environment.limits().isEager()
            ? endNanos
            : endNanos + MIN_DELAY_PER_LOAD_TIME * (endNanos - startNanos);
    environment.store().getTotals().add(ScanCounters.Counter.RESIDENT_VIEW_LOADS, 1);
    return chunks;
  }

  private GroupEditor createEditor(
      ScanContext context, Table table, List<GroupChunk> chunks, Filter rows) {
    long maxByteCount = environment.store().getMemoryBudget().getCapacityBytes() / BUDGET_DIVISOR;
    return new GroupEditor(
        environment, context, table, aggregator, keyColumnId, chunks, rows, maxByteCount);
  }

  private ScanRequest createRequest(Table table, Filter rows) {
    return ScanRequest.of(table, aggregator.getSourceColumns(), rows);
  }

  /** {@code rows} selects whole groups, so it applies to the partial aggregates too. */
  private void addStoredGroups(ScanContext context, Table table, Filter rows, GroupEditor editor) {
    TableSchema schema = aggregator.getGroupSchema();
    RollupRequest rollup =
        new RollupRequest(
            rollupId,
            schema,
            aggregator.getGroupedColumnIds(),
            schema.columns(),
            rows,
            (_, _, _) -> Optional.empty(),
            /* usesCachedPartials= */ false);
    try (Scan files = environment.internalScanner().apply(context, createRequest(table, rows))) {
      RollupSplit split = files.splitByRollup(rollup).orElse(null);
      if (split != null) {
        split.groups().expectFullRead();
        editor.addGroups(split.groups());
      }
      Scan rawRows = split == null ? files : split.rows();
      rawRows.expectFullRead();
      editor.addRows(rawRows);
    }
  }

  /** {@code floor} is the start of a bucket, so rows and groups agree on it. */
  private Filter selectRows(TableShard shard, long floor) {
    return floor == ResidentRows.NO_FLOOR
        ? shard.toFilter()
        : Filter.and(List.of(shard.toFilter(), resident.getLayout().selectTimesFrom(floor)));
  }

  /**
   * The floor covers the latest buckets, and the recent scans unless a load has failed. It falls,
   * which takes a load, only for a quarter of the scans.
   */
  private long chooseFloor(@Nullable Groups old) {
    long recentTime = resident.getRecentTime().getTime();
    if (bucketLength.isEmpty() || recentTime == RecentTime.UNKNOWN) {
      return old == null ? ResidentRows.NO_FLOOR : old.floor;
    }
    long length = bucketLength.orElseThrow();
    long latestStart = LongMath.saturatedSubtract(recentTime, MIN_BUCKET_COUNT * length);
    long[] minTimes = hasFailed ? new long[0] : listSortedMinTimes();
    long frequentStart =
        minTimes.length == 0 ? Long.MAX_VALUE : roundDown(minTimes[minTimes.length / 4], length);
    if (old == null || (frequentStart < old.floor && mayLoad())) {
      return Math.min(frequentStart, roundDown(latestStart, length));
    }
    long earliestStart = minTimes.length == 0 ? latestStart : Math.min(latestStart, minTimes[0]);
    return Math.max(old.floor, roundDown(earliestStart, length));
  }

  private synchronized long[] listSortedMinTimes() {
    return sampledMinTimes.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private static long roundDown(long time, long length) {
    return time < 0 ? ResidentRows.NO_FLOOR : time - time % length;
  }
}
