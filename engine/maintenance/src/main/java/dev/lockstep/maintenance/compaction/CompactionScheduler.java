package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.maintenance.PointerTimeline;
import dev.lockstep.maintenance.compaction.DatasetCompactor.RoundResult;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node's tables are compacted. Those of one dataset share a minor round, and have
 * one at a time.
 */
public final class CompactionScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionScheduler.class);

  /** A round starts once any table has gained this many uncompacted entries. */
  private static final int TRIGGER_BACKLOG = 32;

  /** A round costs much the same for any backlog. See journal/ingest-cost.md. */
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofSeconds(5);

  /** From this many new entries in a table, a round does not wait for that interval. */
  private static final int URGENT_BACKLOG = 128;

  /** Tables with fewer uncompacted entries wait for a full round. */
  private static final int MIN_BACKLOG = 6;

  /** For busy datasets, and again for all others. */
  static final int MAX_CONCURRENT_ROUNDS = 16;

  /**
   * A dataset is busy for this long after {@link #isBusy}. It would reach the throttle's limit
   * behind the rounds of hundreds of others; see journal/bugs/busiest-dataset-starves.md.
   */
  private static final Duration BUSY_PERIOD = Duration.ofMinutes(2);

  private static final Duration MAX_FULL_ROUND_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MIN_PACK_AGE = Duration.ofMinutes(1);
  private static final Duration MAX_POINTER_AGE = Duration.ofSeconds(1);

  /** Several times a writer's usual interval, and the duration of a seal step. */
  private static final Duration MAX_SEAL_PAUSE = Duration.ofSeconds(10);

  /** The longest time for which a new dataset has no compactor. */
  private static final Duration MAX_LISTING_INTERVAL = Duration.ofSeconds(5);

  /**
   * A dataset's new compactor may have just started, with a cold JVM and empty caches. For this
   * long, the previous one also runs rounds while a table has {@link #HANDOVER_BACKLOG} entries.
   */
  private static final Duration HANDOVER_PERIOD = Duration.ofSeconds(30);

  static final int HANDOVER_BACKLOG = BacklogThrottle.MAX_BACKLOG / 4;

  /** Plain fields are confined to the dataset's one running task. */
  private static final class DatasetState {
    final AtomicBoolean running = new AtomicBoolean();
    volatile long backlog;
    volatile List<Long> tableIds = List.of();

    /** Includes the tables of other compactors, whose runs this node shares. */
    volatile List<TableName> tablesWithLargeCommits = List.of();

    long lastRoundNanos;
    long lastFullRoundNanos;
    long lastMajorCheckNanos;
    long busyAtNanos;
    volatile long dueLargeFileCount;

    // Confined to the thread that starts rounds.
    boolean isOwned;
    long ownedAtNanos;

    /** The dataset as of the last check that included its large files. */
    @Nullable Dataset checked;

    /** The dataset as of a full round that found nothing left to compact at any age. */
    @Nullable Dataset settled;

    /** By table id, the backlog that the last round left, such as deletes on large files. */
    final Map<Long, Long> residualBacklogs = new HashMap<>();

    void updateBacklog(List<Table> tables) {
      backlog = tables.stream().mapToLong(Table::getBacklog).sum() + dueLargeFileCount;
    }

    long getNewBacklog(Table table) {
      // Near the throttle's limit, deletes must retire as soon as major steps have applied them.
      return table.getBacklog() > BacklogThrottle.MAX_BACKLOG / 2
          ? table.getBacklog()
          : table.getBacklog() - residualBacklogs.getOrDefault(table.getId(), 0L);
    }
  }

  private final MaintenanceContext context;
  private final DatasetCompactor compactor;
  private final TableOwnership ownership;
  private final MaintenanceMetrics metrics;
  private final LargeRewrites largeRewrites;
  private final TierSteps tierSteps;
  private final PointerTimeline timeline;
  private final Map<String, DatasetState> states = new HashMap<>();
  private final Semaphore roundPermits = new Semaphore(MAX_CONCURRENT_ROUNDS, true);
  private final Semaphore busyRoundPermits = new Semaphore(MAX_CONCURRENT_ROUNDS, true);
  private List<String> datasetNames = List.of();
  private long listedAtNanos;
  private long refreshedAtNanos;
  private long lastSequence;

  public CompactionScheduler(
      MaintenanceContext context,
      DatasetCompactor compactor,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this.context = context;
    this.compactor = compactor;
    this.ownership = new TableOwnership(duties, context.scheduler());
    this.metrics = metrics;
    this.largeRewrites = new LargeRewrites(context, compactor, ownership, duties, metrics);
    this.tierSteps =
        new TierSteps(
            context,
            compactor.getTierMerger(),
            ownership,
            largeRewrites::areSealsBehind,
            duties,
            metrics);
    this.listedAtNanos = context.scheduler().getNanos() - MAX_LISTING_INTERVAL.toNanos();
    this.timeline = new PointerTimeline(context.scheduler(), getIdleAge(RetentionPolicy.DEFAULT));
  }

  /**
   * Starts a background check of each owned dataset that has none running. Call it from one thread.
   */
  public void startDueRounds() {
    Scheduler scheduler = context.scheduler();
    boolean isListingDue = scheduler.hasElapsed(listedAtNanos, getListingInterval());
    updateOwnership();
    if (states.isEmpty() && !isListingDue) {
      publishMetrics();
      return;
    }
    RootPointer pointer = getRecentPointer();
    timeline.record(pointer);
    compactor.setPausedVersion(timeline.getVersionOlderThan(MAX_SEAL_PAUSE));
    Snapshot snapshot = Snapshot.open(context.nodes(), pointer);
    if (isListingDue) {
      datasetNames =
          snapshot.listDatasets().stream()
              .map(dataset -> Identifiers.normalize(dataset.name()))
              .toList();
      listedAtNanos = scheduler.getNanos();
      ownership.startStallCheck(snapshot, datasetNames);
      updateOwnership();
    }
    for (String name : List.copyOf(states.keySet())) {
      Optional<Dataset> dataset = snapshot.findDataset(name);
      DatasetState state = requireNonNull(states.get(name));
      if (dataset.isEmpty()) {
        states.remove(name);
      } else if (state.isOwned || (isListingDue && hasHandoverBacklog(snapshot, dataset.get()))) {
        state.tablesWithLargeCommits.forEach(largeRewrites::requestSealSteps);
        if (state.running.compareAndSet(false, true)) {
          startCheck(dataset.get(), state);
        } else if (isListingDue) {
          // A round that is slow or blocked must not hide the backlog that grows meanwhile.
          state.updateBacklog(selectOwnedTables(name, snapshot.listTables(dataset.get())));
        }
      }
    }
    publishMetrics();
  }

  /** A node that is handing a dataset over helps with all its tables. */
  private List<Table> selectOwnedTables(String dataset, List<Table> tables) {
    if (!ownership.ownsDataset(dataset)) {
      return tables;
    }
    Predicate<String> isOwned = ownership.createTableFilter(dataset);
    return tables.stream().filter(table -> isOwned.test(table.getName().name())).toList();
  }

  private static boolean hasHandoverBacklog(Snapshot snapshot, Dataset dataset) {
    return snapshot.listTables(dataset).stream()
        .anyMatch(table -> table.getBacklog() >= HANDOVER_BACKLOG);
  }

  private void publishMetrics() {
    List<DatasetState> ownedStates =
        states.values().stream().filter(state -> state.isOwned).toList();
    metrics.backlog.set(
        ownedStates.stream()
            .mapToLong(state -> state.backlog + tierSteps.countDueFiles(state.tableIds))
            .sum());
    // This node cannot resolve the failures of a table that was dropped or has another compactor.
    metrics.failingTableCount.set(
        ownedStates.stream()
            .flatMap(state -> state.tableIds.stream())
            .filter(compactor.listFailingTableIds()::contains)
            .count());
  }

  /**
   * Returns the pointer that the change feed or a query has cached. It reads the catalog only while
   * that pointer does not advance, as on a node that follows no dataset.
   */
  private RootPointer getRecentPointer() {
    RootPointer pointer = context.heads().readAtLeast(0);
    if (pointer.getSequence() == lastSequence) {
      if (!context.scheduler().hasElapsed(refreshedAtNanos, MAX_POINTER_AGE)) {
        return pointer;
      }
      pointer = context.heads().readLatest();
    }
    lastSequence = pointer.getSequence();
    refreshedAtNanos = context.scheduler().getNanos();
    return pointer;
  }

  /** Does no I/O, so that every call can notice the failure of another compactor. */
  private void updateOwnership() {
    Scheduler scheduler = context.scheduler();
    states.values().forEach(state -> state.isOwned = false);
    for (String name : datasetNames) {
      if (ownership.ownsDataset(name)) {
        DatasetState state = states.computeIfAbsent(name, _ -> createState());
        state.isOwned = true;
        state.ownedAtNanos = scheduler.getNanos();
      }
    }
    states.values().removeIf(state -> scheduler.hasElapsed(state.ownedAtNanos, HANDOVER_PERIOD));
  }

  private DatasetState createState() {
    DatasetState state = new DatasetState();
    // A random phase keeps the full rounds of different datasets apart.
    state.lastFullRoundNanos =
        context.scheduler().getNanos()
            - context.scheduler().getRandom().nextLong(getFullRoundInterval().toNanos());
    state.lastMajorCheckNanos = state.lastFullRoundNanos;
    state.lastRoundNanos = state.lastFullRoundNanos;
    state.busyAtNanos = context.scheduler().getNanos() - BUSY_PERIOD.toNanos();
    return state;
  }

  private void startCheck(Dataset dataset, DatasetState state) {
    boolean fullRound =
        context.scheduler().hasElapsed(state.lastFullRoundNanos, getFullRoundInterval());
    if (dataset.equals(fullRound ? state.settled : state.checked)
        && tierSteps.countDueFiles(state.tableIds) == 0
        && !context
            .scheduler()
            .hasElapsed(state.lastFullRoundNanos, DatasetCompactor.ERASURE_CHECK_INTERVAL)) {
      state.running.set(false);
      return;
    }
    Semaphore permits =
        context.scheduler().hasElapsed(state.busyAtNanos, BUSY_PERIOD)
            ? roundPermits
            : busyRoundPermits;
    context
        .scheduler()
        .execute(
            () -> {
              permits.acquireUninterruptibly();
              try (SnapshotLease lease =
                  context.snapshots().openSnapshot(new VersionSelector.AtLeast(0))) {
                Snapshot snapshot = lease.getSnapshot();
                snapshot
                    .findDataset(dataset.name())
                    .ifPresent(current -> checkDataset(snapshot, current, state, fullRound));
              } catch (RuntimeException e) {
                metrics.failureCount.increment();
                LOG.warn("compaction of dataset {} stopped and will run again", dataset.name(), e);
                context.scheduler().sleep(getFullRoundInterval().dividedBy(10));
              } finally {
                permits.release();
                state.running.set(false);
              }
            });
  }

  private void checkDataset(
      Snapshot snapshot, Dataset dataset, DatasetState state, boolean fullRound) {
    List<Table> allTables = snapshot.listTables(dataset);
    List<Table> tables = selectOwnedTables(Identifiers.normalize(dataset.name()), allTables);
    state.tableIds = tables.stream().map(Table::getId).toList();
    long agedVersion = getAgedVersion(tables);
    long startNanos = context.scheduler().getNanos();
    List<Table> urgentTables = List.of();
    if (fullRound
        || context.scheduler().hasElapsed(state.lastMajorCheckNanos, getListingInterval())) {
      if (fullRound || state.checked == null) {
        Table.prefetchGroups(snapshot.getReader(), allTables);
      }
      List<Table> largeTables = fullRound ? allTables : compactor.selectLargeTables(allTables);
      List<Table> ownedLargeTables = largeTables.stream().filter(tables::contains).toList();
      urgentTables = compactor.selectUrgentTables(ownedLargeTables);
      urgentTables.forEach(table -> largeRewrites.requestMajorSteps(table.getName(), agedVersion));

      state.lastMajorCheckNanos = startNanos;
      state.dueLargeFileCount = requestMajorSteps(ownedLargeTables, agedVersion, fullRound);
      state.tablesWithLargeCommits =
          largeTables.stream().filter(compactor::hasLargeCommits).map(Table::getName).toList();
      state.tablesWithLargeCommits.forEach(largeRewrites::requestSealSteps);
      ownedLargeTables.forEach(tierSteps::requestTable);
      state.checked = dataset;
    }
    state.updateBacklog(tables);
    if (isBusy(tables, state)) {
      state.busyAtNanos = startNanos;
    }
    if (fullRound) {
      // Set first, so that a failed round is not repeated at once.
      state.lastFullRoundNanos = startNanos;
      state.residualBacklogs.clear();
      RoundResult result = runRound(snapshot, tables, agedVersion, state);
      if (!result.unfinishedTableIds().isEmpty()) {
        state.lastFullRoundNanos = startNanos - getFullRoundInterval().toNanos();
      } else if (result.isIdle()
          && state.backlog + tierSteps.countDueFiles(state.tableIds) == 0
          && areSettled(allTables)) {
        // The tables of other nodes count, because they can move here without a commit.
        state.settled = dataset;
      }
    } else if (isRoundDue(tables, state)) {
      List<Table> busyTables =
          tables.stream().filter(table -> state.getNewBacklog(table) >= MIN_BACKLOG).toList();
      runRound(snapshot, busyTables, agedVersion, state);
    } else if (!urgentTables.isEmpty()) {
      // Only a round retires the deletes that major steps have applied.
      runRound(snapshot, urgentTables, agedVersion, state);
    }
  }

  /** A backlog that has grown slowly, while the round waited, does not count. */
  private boolean isBusy(List<Table> tables, DatasetState state) {
    long backlog = tables.stream().mapToLong(state::getNewBacklog).max().orElse(0);
    return backlog >= HANDOVER_BACKLOG
        || (backlog >= URGENT_BACKLOG
            && !context.scheduler().hasElapsed(state.lastRoundNanos, MIN_ROUND_INTERVAL));
  }

  private boolean isRoundDue(List<Table> tables, DatasetState state) {
    long backlog = tables.stream().mapToLong(state::getNewBacklog).max().orElse(0);
    return backlog >= URGENT_BACKLOG
        || (backlog >= TRIGGER_BACKLOG
            && context.scheduler().hasElapsed(state.lastRoundNanos, MIN_ROUND_INTERVAL));
  }

  /** Returns the number of large files that are due. */
  private long requestMajorSteps(List<Table> tables, long agedVersion, boolean fullRound) {
    List<CompletableFuture<Long>> dueCounts = tables.stream().map(this::startCounting).toList();
    long totalCount = 0;
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      long dueCount = context.scheduler().getResult(dueCounts.get(index));
      totalCount += dueCount;
      if (fullRound
          || dueCount > 0
          || table.getBacklog() > BacklogThrottle.MAX_BACKLOG / 8
          || PendingDeletes.hasDeletes(table)) {
        largeRewrites.requestMajorSteps(table.getName(), agedVersion);
      }
    }
    return totalCount;
  }

  /**
   * The count reads the whole backlog of {@code table}, from the store if this node has just taken
   * over. The minor round waits for all counts, and throttled writers wait for that round.
   */
  private CompletableFuture<Long> startCounting(Table table) {
    return table.getBacklog() >= URGENT_BACKLOG
        ? context.scheduler().startTask(() -> compactor.countDueLargeFiles(table))
        : CompletableFuture.completedFuture(compactor.countDueLargeFiles(table));
  }

  private RoundResult runRound(
      Snapshot snapshot, List<Table> tables, long agedVersion, DatasetState state) {
    state.lastRoundNanos = context.scheduler().getNanos();
    Table.prefetchGroups(snapshot.getReader(), tables);
    RoundResult result = compactor.compactTables(snapshot, tables, agedVersion);
    for (Table table : tables) {
      state.residualBacklogs.put(
          table.getId(),
          result.unfinishedTableIds().contains(table.getId())
              ? 0
              : table.getBacklog() - result.removedBacklogs().getOrDefault(table.getId(), 0L));
    }
    return result;
  }

  private boolean areSettled(List<Table> tables) {
    Set<Long> failingTableIds = compactor.listFailingTableIds();
    return tables.stream()
        .allMatch(table -> !failingTableIds.contains(table.getId()) && isSettled(table));
  }

  /** Returns what runs the merges that other nodes delegate to this one. */
  public MergeHelper getMergeHelper() {
    return task ->
        switch (task.kind()) {
          case SEAL -> largeRewrites.runDelegatedStep(task);
          case TIER -> tierSteps.runDelegatedStep(task);
        };
  }

  /** Starts no further seal, major or tier step. */
  public void close() {
    largeRewrites.close();
    tierSteps.close();
  }

  private Duration getFullRoundInterval() {
    return Comparators.min(MAX_FULL_ROUND_INTERVAL, getIdleAge(context.getIntervalPolicy()));
  }

  private Duration getListingInterval() {
    return Comparators.min(MAX_LISTING_INTERVAL, getFullRoundInterval());
  }

  private static Duration getIdleAge(RetentionPolicy policy) {
    return policy.period().dividedBy(4);
  }

  private long getAgedVersion(List<Table> tables) {
    RetentionPolicy policy = context.getIntervalPolicy();
    Duration packAge = Comparators.max(MIN_PACK_AGE, policy.getRotationInterval());
    long idleVersion = timeline.getVersionOlderThan(getIdleAge(policy));
    boolean idle = tables.stream().allMatch(table -> table.getContentVersion() <= idleVersion);
    return idle ? Long.MAX_VALUE - 1 : timeline.getVersionOlderThan(packAge);
  }

  private static boolean isSettled(Table table) {
    return table
        .findSummary()
        .filter(
            summary ->
                summary.deleteCount() > 0
                    || !summary.deletions().isEmpty()
                    || summary.oldestPackedVersion() != Long.MAX_VALUE)
        .isEmpty();
  }
}
