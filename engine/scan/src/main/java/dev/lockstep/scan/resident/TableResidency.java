package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.table.TableView;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoublePredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads, follows, replaces and evicts the resident rows of one table. Thread-safe. */
final class TableResidency {
  private static final Logger LOG = LoggerFactory.getLogger(TableResidency.class);

  /** A statement that is further ahead reads the files, while the background catches up. */
  private static final ResidentTable.GapLimit STATEMENT_GAP =
      new ResidentTable.GapLimit(256, 1 << 21, Duration.ofSeconds(1));

  /** On a shard, it leaves more commits than this to the follower. */
  private static final int MAX_SHARD_STATEMENT_COMMITS = 16;

  /** Beyond this, a new load costs less. */
  private static final ResidentTable.GapLimit BACKGROUND_GAP =
      new ResidentTable.GapLimit(1 << 13, 1 << 25, Duration.ofMinutes(1));

  /** A load stays within these fractions of the capacity. */
  private static final double MAX_LOADED_NODE_FRACTION = 0.85;

  private static final double MAX_LOADED_TABLE_FRACTION = 0.7;

  /** A load takes memory only from tables with this many times its bytes per scan. */
  private static final int MIN_VICTIM_FACTOR = 2;

  private static final double SHRUNK_FRACTION = 0.25;

  /** Bounds how long a deleted row stays in a run whose other rows are live. */
  private static final Duration MAX_AGE = Duration.ofHours(12);

  /** The floor covers the scans of the plans of the last one to two such periods. */
  private static final Duration FLOOR_PERIOD = Duration.ofSeconds(30);

  private static final int TICKS_PER_SWEEP = 5;

  /** The first scans of a large shard wait up to 2 s for others, which show what to load. */
  private static final Duration SAMPLING_STEP = Duration.ofMillis(100);

  private static final int MAX_SAMPLING_STEP_COUNT = 20;

  /** The scans of a smaller table are cheap enough to run beside its load. */
  private static final long MIN_LARGE_ROW_COUNT = 1 << 21;

  /** With this many uncompacted files, the scans of any table cost as much as a keyed one's. */
  private static final int MIN_AWAITED_BACKLOG = 32;

  private final ResidentEnvironment environment;
  private final TableDemand demand;
  private final LoadGate gate = new LoadGate();
  private final LoadGate followerGate = new LoadGate();
  private final DoublePredicate evictor;
  private final AtomicReference<@Nullable ResidentTable> resident = new AtomicReference<>();
  private final AtomicBoolean isFollowing = new AtomicBoolean();
  private final AtomicReference<@Nullable Snapshot> unreadSnapshot = new AtomicReference<>();

  /** Weak, because no budget accounts for the predicates of its deletes. */
  private volatile @Nullable WeakReference<TableView> lastView;

  private volatile TableShard assignedShard;
  private volatile @Nullable RowLayout loadingLayout;
  private volatile long loadNanos;
  private volatile boolean isClosed;
  private long tickCount;

  // Only the thread that plans uses these.
  private long floorPeriodNanos;
  private long currentPeriodFloor = ResidentRows.NO_FLOOR;
  private long previousPeriodFloor = ResidentRows.NO_FLOOR;

  /** {@code evictor} frees memory of a table above some bytes per scan, if there is one. */
  TableResidency(ResidentEnvironment environment, DoublePredicate evictor, Table table) {
    this.evictor = evictor;
    this.assignedShard = environment.assignments().findShard(table);
    this.environment = environment;
    this.demand = new TableDemand(environment.clock(), environment.limits().isEager(), table);
  }

  TableDemand getDemand() {
    return demand;
  }

  /** Returns a view of {@code table} that shares the entries of the previous one. */
  TableView openView(Table table) {
    WeakReference<TableView> reference = lastView;
    TableView previous = reference == null ? null : reference.get();
    TableView view =
        previous == null ? environment.index().openView(table) : previous.reuseFor(table);
    if (view == null) {
      view = environment.index().openView(table, requireNonNull(previous));
    }
    if (previous == null || view.getPackSequence() > previous.getPackSequence()) {
      lastView = new WeakReference<>(view);
    }
    return view;
  }

  @Nullable ResidentTable findResident() {
    return resident.get();
  }

  /**
   * Returns an applied content version of {@code current} that has exactly the rows of {@code
   * request}, or empty if the files must answer. It applies missing commits if they may matter.
   */
  OptionalLong findReadVersion(ScanContext context, ResidentTable current, ScanRequest request) {
    Table table = request.table();
    long version = table.getContentVersion();
    if (current.hasApplied(table) || awaitCatchUp(context, current, table)) {
      return OptionalLong.of(version);
    }
    OptionalLong found = OptionalLong.empty();
    try {
      List<TableChange> changes = current.listMissingChanges(table, STATEMENT_GAP).orElse(null);
      if (changes != null && !current.mayAffect(changes, request.filter())) {
        // Each applied version from the start of these changes on has the same rows.
        found = OptionalLong.of(Math.min(version, current.getAppliedVersion()));
      } else if (changes != null
          && current.applyChanges(
              context, new WriterContext(environment), changes, STATEMENT_GAP)) {
        return OptionalLong.of(version);
      }
    } catch (RuntimeException e) {
      // The files of a commit may have expired, although its rows are still in the table.
      LOG.debug("a statement could not apply the commits of table={}", table.getName(), e);
    }
    if (!evictIfFailed(current) && isFollowing.compareAndSet(false, true)) {
      environment.executor().execute(() -> followCommits(/* mayWait= */ true));
    }
    return found;
  }

  /**
   * Waits for the follower of a shard that has fallen behind, and returns whether it has applied
   * {@code table}. Reading the files instead would keep it behind.
   */
  private boolean awaitCatchUp(ScanContext context, ResidentTable current, Table table) {
    if (environment.limits().isEager()
        || !environment.assignments().isSharded(table.getName())
        || !current.isBehind(table, MAX_SHARD_STATEMENT_COMMITS)) {
      return false;
    }
    // The running pass may have begun before the statement's version existed.
    for (int pass = 0; pass < 2 && !current.hasApplied(table); pass++) {
      followerGate.close();
      if (isFollowing.compareAndSet(false, true)) {
        environment.executor().execute(() -> followCommits(/* mayWait= */ true));
      }
      var _ = followerGate.waitUntilOpen(context);
    }
    return current.hasApplied(table);
  }

  /**
   * Notes a newer {@code snapshot}, and returns whether the caller is to {@link #followCommits}.
   */
  boolean offerSnapshot(Snapshot snapshot) {
    boolean isResident = resident.get() != null;
    if (isResident || loadingLayout != null) {
      unreadSnapshot.set(snapshot);
    }
    return isResident && isFollowing.compareAndSet(false, true);
  }

  /** Applies the known commits. Unless it {@code mayWait}, a fetch moves to another thread. */
  void followCommits(boolean mayWait) {
    do {
      ResidentTable current = resident.get();
      try {
        Table table = readNewestTable();
        if (current != null && !current.hasApplied(table)) {
          List<TableChange> changes =
              current
                  .listMissingChanges(table, BACKGROUND_GAP)
                  .orElseThrow(() -> new IllegalStateException("too many commits are missing"));
          if (!mayWait && !current.areFilesCached(changes)) {
            environment.executor().execute(() -> followCommits(/* mayWait= */ true));
            return;
          }
          ScanContext context = new WriterContext(environment);
          var _ = current.applyChanges(context, context, changes, BACKGROUND_GAP);
          var _ = evictIfFailed(current);
        }
      } catch (RuntimeException e) {
        // While the store is unavailable, the applied versions are all that the node can answer.
        if (!(e instanceof LockstepException failure && failure.getCode().isRetryable())) {
          evictRows(current, e);
        }
      }
      isFollowing.set(false);
      followerGate.open();
    } while (unreadSnapshot.get() != null && isFollowing.compareAndSet(false, true));
  }

  private Table readNewestTable() {
    Snapshot snapshot = unreadSnapshot.getAndSet(null);
    if (snapshot != null) {
      Table known = demand.getNewestTable();
      snapshot
          .findTable(known.getName())
          .filter(table -> table.getId() == known.getId())
          .ifPresent(demand::recordTable);
    }
    return demand.getNewestTable();
  }

  private boolean evictIfFailed(ResidentTable current) {
    RuntimeException failure = current.findFailure();
    if (failure != null) {
      evictRows(current, failure);
    }
    return failure != null;
  }

  private void evictRows(@Nullable ResidentTable current, RuntimeException reason) {
    if (current != null && resident.compareAndSet(current, null)) {
      LOG.debug("table={} is not resident any more", demand.getNewestTable().getName(), reason);
      demand.recordFailure(reason);
      current.close();
    }
  }

  void evictRows() {
    ResidentTable current = resident.getAndSet(null);
    if (current != null) {
      current.close();
    }
  }

  /** Also discards the result of a running load. */
  void close() {
    isClosed = true;
    evictRows();
  }

  double computeBytesPerScan(ResidentTable rows) {
    return rows.getUsedBytes() / (1 + demand.getRecentScanCount());
  }

  /** Drops the keys that the node no longer holds, and starts to load those that it has gained. */
  void applyAssignment() {
    TableShard shard = environment.assignments().findShard(demand.getNewestTable());
    if (!shard.equals(assignedShard)) {
      assignedShard = shard;
      demand.recordReassignment();
    }
    ResidentTable current = resident.get();
    if (current == null || shard.equals(current.getRows().getShard())) {
      return;
    }
    if (shard.isEmpty()) {
      evictRows();
    } else if (current.containsShard(shard)) {
      current.restrictShard(shard);
    } else {
      requestPlan();
    }
  }

  /**
   * Returns whether the table's commits are worth receiving. Every owner of a sharded dataset would
   * otherwise get all the tables that a rare statement reads.
   */
  boolean needsNewFiles() {
    return resident.get() != null
        || demand.isScannedOften()
        || demand.isExpected()
        || !environment.assignments().isSharded(demand.getNewestTable().getName());
  }

  /** Returns whether a load is running, or the resident rows lack keys that the node holds. */
  boolean isLoading() {
    ResidentTable current = resident.get();
    return current == null
        ? demand.isPlanning()
        : !current.containsShard(environment.assignments().findShard(demand.getNewestTable()))
            || current.getViews().isLoading();
  }

  /** Gives up the oldest rows, or else all. */
  void releaseMemory(ScanContext context) {
    ResidentTable current = resident.get();
    demand.recordEviction();
    if (current != null && !current.tryShrinkRows(context, SHRUNK_FRACTION)) {
      evictRows();
    }
  }

  /** One thread at a time calls it, about once a second. */
  void runTick(ScanContext context) {
    demand.recordTick();
    applyAssignment();
    ResidentTable current = resident.get();
    if (current == null || evictIfFailed(current)) {
      return;
    }
    current.expireVersions();
    current.getViews().runTick();
    if (environment.clock().hasElapsed(loadNanos, MAX_AGE.multipliedBy(3).dividedBy(2))) {
      evictRows();
    } else if (++tickCount % TICKS_PER_SWEEP == 0 || environment.limits().isEager()) {
      requestPlan();
      current.sweepRows(context);
    }
  }

  /**
   * Blocks while a large shard loads rows that {@code request} would otherwise read from the files.
   * Returns whether it did.
   */
  boolean awaitLoad(ScanContext context, ScanRequest request) {
    ResidentTable current = resident.get();
    if (current != null) {
      RowLayout next = loadingLayout;
      return next != null
          && next.containsColumns(request)
          && !current.getLayout().containsColumns(request)
          && gate.waitUntilOpen(context);
    }
    if (demand.needsFirstPlan() && isLoadAwaited(request.table()) && demand.tryStartFirstPlan()) {
      gate.close();
      int stepCount = isLarge(request.table()) ? MAX_SAMPLING_STEP_COUNT : 0;
      environment
          .executor()
          .execute(
              () -> {
                for (int step = 0; step < stepCount && !demand.hasEnoughSamples(); step++) {
                  Uninterruptibles.sleepUninterruptibly(SAMPLING_STEP);
                }
                runPlan();
              });
    }
    return gate.waitUntilOpen(context);
  }

  boolean isLoadAwaited(Table table) {
    return !environment.limits().isEager()
        && environment.assignments().isSharded(table.getName())
        && (table.getBacklog() >= MIN_AWAITED_BACKLOG
            || isLarge(table)
            || table.getSchema().hasPrimaryKey());
  }

  static boolean isLarge(Table table) {
    return table.findSummary().map(EntrySummary::rowCount).orElse(0L) >= MIN_LARGE_ROW_COUNT;
  }

  /** Adapts the resident rows to the recent scans, if that is due. */
  void requestPlan() {
    if (demand.tryStartPlan()) {
      Executor executor = environment.limits().isEager() ? Runnable::run : environment.executor();
      executor.execute(this::runPlan);
    }
  }

  private void runPlan() {
    try {
      ResidentTable current = resident.get();
      if (current == null
          && !(demand.mayLoad()
              && demand.hasChangedBetweenScans()
              && (gate.isClosed() || needsNewFiles()))) {
        return;
      }
      ScanContext context = environment.contexts().get();
      Table table = demand.getNewestTable();
      new ResidencyPlanner(
              context,
              table,
              demand.listSamples(),
              environment,
              request -> environment.internalScanner().apply(context, request))
          .createPlan(current, demand.listAddedColumnIds(), demand.getWideColumnIds())
          .ifPresentOrElse(plan -> applyPlan(context, current, plan), this::evictRows);
    } catch (RuntimeException e) {
      LOG.debug("table={} was not loaded", demand.getNewestTable().getName(), e);
      demand.recordFailure(e);
    } finally {
      loadingLayout = null;
      gate.open();
      demand.finishPlan();
    }
  }

  private void applyPlan(
      ScanContext context, @Nullable ResidentTable current, ResidencyPlanner.Plan plan) {
    if (current != null && current.getLayout().hasSameRoles(plan.layout())) {
      raiseFloor(current, plan.getLoadedFloor());
      if (current.getLayout().containsColumns(plan.layout().getColumns())
          && current.containsShard(plan.shard())
          && current.getRows().getPartitionedRows().enclosesShard(plan.partitionedRows())
          && (current.getRows().getFloor() <= plan.floor() || !hasRoomForFloor(current, plan))
          && !environment.clock().hasElapsed(loadNanos, MAX_AGE)) {
        return;
      }
    }
    if (demand.mayLoad()) {
      if (isLoadAwaited(demand.getNewestTable())) {
        loadingLayout = plan.layout();
        gate.close();
      }
      environment.loadPermits().acquireUninterruptibly();
      long startNanos = environment.clock().getNanos();
      try {
        // A cold shard would yield its core only to statements that read the same files.
        boolean isCold =
            current == null
                && environment.assignments().isSharded(demand.getNewestTable().getName());
        if (isCold && !plan.shard().isWhole() && isLarge(demand.getNewestTable())) {
          environment
              .assignments()
              .runColdLoad(
                  demand.getNewestTable().getName(),
                  () -> loadTable(new WriterContext(environment), plan));
        } else {
          loadTable(isCold ? new WriterContext(environment) : context, plan);
        }
      } finally {
        environment.loadPermits().release();
        demand.recordLoad(startNanos);
      }
    }
  }

  /** A load that has to raise its floor again would gain nothing. */
  private boolean hasRoomForFloor(ResidentTable current, ResidencyPlanner.Plan plan) {
    double time = (double) plan.recentTime().getTime();
    double coveredTime = time - (double) current.getRows().getFloor();
    if (plan.shard().isWhole() || plan.floor() == ResidentRows.NO_FLOOR || coveredTime <= 0) {
      return true;
    }
    double requiredBytes = current.getUsedBytes() * (time - (double) plan.floor()) / coveredTime;
    return environment.usedBytes().get() + requiredBytes
        <= MAX_LOADED_NODE_FRACTION * environment.limits().capacityBytes();
  }

  /** Only a load lowers the floor, so it rises no further than all recent plans allow. */
  private void raiseFloor(ResidentTable current, long plannedFloor) {
    if (environment.clock().hasElapsed(floorPeriodNanos, FLOOR_PERIOD)) {
      floorPeriodNanos = environment.clock().getNanos();
      previousPeriodFloor = currentPeriodFloor;
      currentPeriodFloor = plannedFloor;
    }
    currentPeriodFloor = Math.min(currentPeriodFloor, plannedFloor);
    current.getRows().raiseFloor(Math.min(previousPeriodFloor, currentPeriodFloor));
  }

  private void loadTable(ScanContext context, ResidencyPlanner.Plan plan) {
    Table table = demand.getNewestTable();
    RowLayout layout = plan.layout();
    checkState(table.getSchema().equals(layout.getSchema()), "the schema has changed");
    long floor = plan.getLoadedFloor();
    ResidentRows rows =
        new ResidentRows(
            layout,
            new NativeMemory(environment.usedBytes()),
            floor,
            plan.shard(),
            plan.partitionedRows());
    ResidentTable loaded =
        new ResidentTable(
            environment,
            rows,
            plan.recentTime(),
            table.getContentVersion(),
            demand::getNewestTable);
    Filter times = floor == ResidentRows.NO_FLOOR ? Filter.all() : layout.selectTimesFrom(floor);
    Filter filter = Filter.and(List.of(plan.shard().toFilter(), times));
    ResidentTable unused = loaded;
    try (Scan scan =
        environment
            .internalScanner()
            .apply(context, ScanRequest.of(table, layout.getColumns(), filter))) {
      scan.expectFullRead();
      loaded.loadRows(context, scan, () -> limitLoad(context, loaded, scan));
      loaded.getViews().preloadViews(context, catchUpLoad(context, loaded), resident.get());
      var _ = catchUpLoad(context, loaded);
      loadNanos = environment.clock().getNanos();
      floorPeriodNanos = loadNanos;
      currentPeriodFloor = floor;
      previousPeriodFloor = floor;
      unused = resident.getAndSet(loaded);
    } finally {
      if (unused != null) {
        unused.close();
      }
    }
    environment.store().getTotals().add(ScanCounters.Counter.RESIDENT_LOADS, 1);
    if (isClosed) {
      evictRows();
    }
  }

  private void limitLoad(ScanContext context, ResidentTable loaded, Scan scan) {
    long maxBytes = (long) (MAX_LOADED_TABLE_FRACTION * environment.limits().capacityBytes());
    while (environment.exceedsCapacity(MAX_LOADED_NODE_FRACTION)
        || loaded.getUsedBytes() > maxBytes) {
      if (loaded.getUsedBytes() <= maxBytes
          && evictor.test(MIN_VICTIM_FACTOR * computeBytesPerScan(loaded))) {
        continue;
      }
      demand.recordEviction();
      checkState(loaded.tryShrinkRows(context, SHRUNK_FRACTION), "the table does not fit");
      scan.narrow(loaded.getLayout().selectTimesFrom(loaded.getRows().getFloor()));
    }
  }

  /**
   * Statements would otherwise wait for the commits that arrived during the load. Returns the
   * applied version.
   */
  private Table catchUpLoad(ScanContext context, ResidentTable loaded) {
    // The follower of the resident rows takes its snapshots itself.
    Table table = resident.get() == null ? readNewestTable() : demand.getNewestTable();
    List<TableChange> changes =
        loaded
            .listMissingChanges(table, BACKGROUND_GAP)
            .orElseThrow(() -> new IllegalStateException("too many commits overtook the load"));
    if (!loaded.applyChanges(context, new WriterContext(environment), changes, BACKGROUND_GAP)) {
      throw requireNonNull(loaded.findFailure());
    }
    return table;
  }
}
