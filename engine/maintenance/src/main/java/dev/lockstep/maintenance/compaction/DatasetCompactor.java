package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.query.QueryEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs the four kinds of compaction, which never share an input file. A minor round merges the
 * small files of a dataset's tables. A seal step merges large commits of one table into a final
 * file. A major step rewrites some large files of one table. A tier step merges sealed files into a
 * time partition that is divided by key. Thread-safe.
 */
public final class DatasetCompactor {
  public static final long DEFAULT_MAX_OUTPUT_BYTES = 64 << 20;

  static final Duration ERASURE_CHECK_INTERVAL = Duration.ofHours(1);

  /** Keeps the change set, and the sequencer's time to apply it, small. */
  private static final int MAX_ENTRIES_PER_COMMIT = 2_048;

  /** Keeps one table's long rewrite from delaying the other tables' commit. */
  private static final long MAX_WEIGHT_PER_COMMIT = 16 << 20;

  /** A commit mostly waits for the store, and a hot dataset needs several per second. */
  private static final int MAX_CONCURRENT_COMMITS = 4;

  private final Scheduler scheduler;
  private final FileWeights weights;
  private final MergeMemory memory;

  /** Apart from {@link #memory}, which the merges of a round reserve while it holds this. */
  private final MergeMemory predicateMemory = new MergeMemory(Runtime.getRuntime().maxMemory() / 8);

  private final InputClaims claims;
  private final SmallTables smallTables;
  private final PlanRunner runner;
  private final TierMerger tierMerger;
  private final OversizedFiles oversizedFiles;
  private final MisdescribedFiles misdescribedFiles;
  private final Executor minorPool;

  /** See {@link #setPausedVersion}. */
  private volatile long pausedVersion = Long.MAX_VALUE;

  /** A dropped column stays in {@code rewriteColumnIds} while a delete compares it. */
  private record ErasureCheck(long tableId, int schemaId, List<Integer> rewriteColumnIds) {}

  /** The recent checks that found no replaced rows or bounds of dropped columns due. */
  private final Cache<ErasureCheck, Boolean> erasureChecks;

  /** The ids of the tables in which a recent search found no file without block checksums. */
  private final Cache<Long, Boolean> checksumChecks;

  /** The ids of the tables in which a recent search found no oversized file, or failed. */
  private final Cache<Long, Boolean> sizeChecks;

  /** The same for files with a false description. */
  private final Cache<Long, Boolean> descriptionChecks;

  public DatasetCompactor(
      MaintenanceContext context,
      QueryEngine engine,
      Path scratchDirectory,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this(context, engine, scratchDirectory, duties, metrics, DEFAULT_MAX_OUTPUT_BYTES);
  }

  /** Creates a compactor whose size thresholds are all proportional to {@code maxOutputBytes}. */
  public DatasetCompactor(
      MaintenanceContext context,
      QueryEngine engine,
      Path scratchDirectory,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics,
      long maxOutputBytes) {
    this.scheduler = context.scheduler();
    this.memory =
        new MergeMemory(Runtime.getRuntime().maxMemory() / 8, engine::isServingShortStatements);
    this.minorPool = RewritePools.createMinorPool(duties.isOnlyDuty());
    this.weights = new FileWeights(maxOutputBytes);
    var cacheBuilder =
        Caffeine.newBuilder()
            .ticker(scheduler::getNanos)
            .executor(Runnable::run)
            .expireAfterWrite(ERASURE_CHECK_INTERVAL);
    this.erasureChecks = cacheBuilder.build();
    this.checksumChecks = cacheBuilder.build();
    this.sizeChecks = cacheBuilder.build();
    this.descriptionChecks = cacheBuilder.build();
    this.oversizedFiles = new OversizedFiles(context.store(), engine);
    this.misdescribedFiles = new MisdescribedFiles(context.store(), scratchDirectory, engine);
    this.smallTables = new SmallTables(weights);
    this.claims = new InputClaims(scheduler);
    SortOrders sortOrders =
        new SortOrders(table -> engine.findLookupColumn(table.getId()), duties::findLookupColumn);
    this.runner =
        new PlanRunner(
            context,
            engine,
            scratchDirectory,
            duties,
            metrics,
            weights,
            memory,
            sortOrders,
            claims);
    this.tierMerger = new TierMerger(runner);
  }

  /** Runs another component's {@code rewrite} of {@code inputs} within the heap of the merges. */
  public <T> T runRewrite(List<FileEntry> inputs, Supplier<T> rewrite) {
    LongSummaryStatistics sizes =
        inputs.stream().mapToLong(weights::getDecodedBytes).summaryStatistics();
    if (sizes.getMin() == 0) {
      // The stored size of a file says nothing about the length of its values.
      return memory.runWithReservation(
          MergeMemory.SCAN_COPY_COUNT * RowGroupLimits.MAX_BYTES, rewrite);
    }
    return sizes.getSum() <= TableRewriter.MAX_SMALL_MERGE_BYTES
        ? rewrite.get()
        : memory.runWithReservation(weights.estimateScanBytes(inputs, sizes.getSum()), rewrite);
  }

  /**
   * What a minor round did.
   *
   * @param isIdle whether nothing was due
   * @param unfinishedTableIds the tables in which more may be due at once
   * @param removedBacklogs by table id, the backlog entries that the round removed
   */
  public record RoundResult(
      boolean isIdle, Set<Long> unfinishedTableIds, Map<Long, Long> removedBacklogs) {}

  /**
   * Runs a minor round on {@code tables}, which belong to one dataset of {@code snapshot}.
   *
   * @param agedVersion packed files and deletes from this version or before must go
   */
  public RoundResult compactTables(Snapshot snapshot, List<Table> tables, long agedVersion) {
    boolean isIdle = true;
    Set<Long> unfinishedTableIds = new HashSet<>();
    Map<Long, Long> removedBacklogs = new HashMap<>();
    for (PredicateGroup group :
        PredicateGroup.partitionTables(Lists.transform(tables, DatasetCompactor::loadEntries))) {
      Supplier<RoundResult> round = () -> compactGroup(snapshot, group.tables(), agedVersion);
      RoundResult result =
          group.heapBytes() == 0
              ? round.get()
              : predicateMemory.runWithReservation(group.heapBytes(), round);
      isIdle &= result.isIdle();
      unfinishedTableIds.addAll(result.unfinishedTableIds());
      removedBacklogs.putAll(result.removedBacklogs());
    }
    return new RoundResult(isIdle, unfinishedTableIds, removedBacklogs);
  }

  /** The planners and the merge of a minor round list a table's entries eight times. */
  private static Table loadEntries(Table table) {
    try {
      return table.loadUnindexedEntries();
    } catch (RuntimeException e) {
      // The planner reports the failure, for this table alone.
      return table;
    }
  }

  private RoundResult compactGroup(Snapshot snapshot, List<Table> tables, long agedVersion) {
    List<CompactionPlan> plans =
        scheduler
            .mapConcurrently(tables, table -> claimMinorPlan(snapshot, table, agedVersion))
            .stream()
            .flatMap(Optional::stream)
            .sorted(Comparator.comparingLong(plan -> weights.sumWeights(plan.listInputs())))
            .toList();
    Set<Long> unfinishedTableIds =
        new HashSet<>(Lists.transform(plans, plan -> plan.table().getId()));
    Map<Long, Long> removedBacklogs = new HashMap<>();
    try {
      for (var batches : Lists.partition(partitionPlans(plans), MAX_CONCURRENT_COMMITS)) {
        for (CompactionPlan plan :
            Iterables.concat(
                scheduler.mapConcurrently(
                    batches, batch -> runner.commitPlans(snapshot, batch, minorPool)))) {
          removedBacklogs.put(
              plan.table().getId(),
              plan.listRemovedEntries().stream().filter(FileEntry::isBacklog).count());
          if (!MinorPlanner.isFull(plan, weights)) {
            unfinishedTableIds.remove(plan.table().getId());
          }
        }
      }
    } finally {
      plans.forEach(claims::releaseClaim);
    }
    return new RoundResult(plans.isEmpty(), unfinishedTableIds, removedBacklogs);
  }

  private Optional<CompactionPlan> claimMinorPlan(
      Snapshot snapshot, Table table, long agedVersion) {
    return runner.claimPlan(
        snapshot,
        table,
        () -> {
          Predicate<FileEntry> isAvailable = createAvailabilityFilter(table, agedVersion);
          Table prefix = new ConditionalEntries(table, weights).getMergeablePrefix(isAvailable);
          return new MinorPlanner(prefix, weights, isAvailable, agedVersion).findPlan();
        });
  }

  private Predicate<FileEntry> createAvailabilityFilter(Table table, long agedVersion) {
    Predicate<FileEntry> isReserved =
        new SealPlanner(table, weights).createReservationFilter(agedVersion, pausedVersion);
    return claims.createAvailabilityFilter(table).and(isReserved.negate());
  }

  private List<List<CompactionPlan>> partitionPlans(List<CompactionPlan> plans) {
    List<List<CompactionPlan>> batches = new ArrayList<>();
    long batchEntryCount = 0;
    long batchWeight = 0;
    for (CompactionPlan plan : plans) {
      int entryCount = plan.listRemovedEntries().size();
      long weight = weights.sumWeights(plan.listInputs());
      if (batches.isEmpty()
          || batchEntryCount + entryCount > MAX_ENTRIES_PER_COMMIT
          || batchWeight + weight > MAX_WEIGHT_PER_COMMIT) {
        batches.add(new ArrayList<>());
        batchEntryCount = 0;
        batchWeight = 0;
      }
      batches.getLast().add(plan);
      batchEntryCount += entryCount;
      batchWeight += weight;
    }
    return batches;
  }

  /**
   * Runs the next major step of {@code table} on this thread, and returns false if none was due.
   *
   * @param agedVersion only deletes from this version or before can be due for their age
   * @param claimListener runs once the inputs are claimed, so that another step can start
   */
  public boolean compactLargeFiles(
      Snapshot snapshot, Table table, long agedVersion, Runnable claimListener) {
    return runStep(
        snapshot, table, () -> findMajorPlan(snapshot, table, agedVersion), claimListener);
  }

  /**
   * Sets the latest version that is several commit intervals old. A table without a later commit
   * has paused, and a run that starts at or before it is overdue.
   */
  void setPausedVersion(long version) {
    pausedVersion = version;
  }

  /** Returns whether {@code table} has large commits that no merge has reached. */
  boolean hasLargeCommits(Table table) {
    try {
      return new SealPlanner(table, weights).hasRuns();
    } catch (RuntimeException e) {
      // The table's compactor reports the failure.
      return false;
    }
  }

  /**
   * Seals a run of large commits of {@code table} on this thread, and returns false if none was
   * due.
   *
   * @param isAssigned tests the id of the first entry of a run
   * @param takesOverdueRuns whether overdue runs of other nodes follow once the assigned ones have
   *     started
   * @param claimListener runs once the inputs are claimed, so that another step can start
   */
  public boolean sealRun(
      Snapshot snapshot,
      Table table,
      LongPredicate isAssigned,
      boolean takesOverdueRuns,
      Runnable claimListener) {
    LongPredicate isOverdue =
        entryId -> takesOverdueRuns && Sequences.getVersion(entryId) <= pausedVersion;
    Predicate<FileEntry> isAvailable = claims.createAvailabilityFilter(table);
    return runStep(
        snapshot,
        table,
        () -> {
          SealPlanner planner = new SealPlanner(table, weights);
          return planner
              .findPlan(isAssigned, isAvailable)
              .or(() -> planner.findPlan(isOverdue, isAvailable));
        },
        () -> {
          runner.metrics().sealStepCount.increment();
          claimListener.run();
        });
  }

  /** Returns the complete runs of {@code table} that pass {@code isAssigned} and have no step. */
  int countWaitingRuns(Table table, LongPredicate isAssigned) {
    return new SealPlanner(table, weights)
        .countRuns(isAssigned, claims.createAvailabilityFilter(table));
  }

  /** Gives a run of {@code table} to {@code helper}, and returns whether it committed. */
  boolean delegateRun(
      Snapshot snapshot, Table table, LongPredicate isAssigned, MergeHelper helper) {
    return runner.runStep(
        snapshot,
        table,
        () -> findSealPlan(table, isAssigned),
        plan -> runner.delegatePlan(snapshot, plan, MergeHelper.Kind.SEAL, helper));
  }

  /** Seals the run that another node has delegated, and returns whether it committed. */
  boolean sealDelegatedRun(Snapshot snapshot, Table table, long entryId) {
    return runner.runStep(
        snapshot,
        table,
        () -> findSealPlan(table, id -> id == entryId),
        plan -> {
          runner.metrics().sealStepCount.increment();
          return runner.commitPlan(snapshot, plan);
        });
  }

  private Optional<CompactionPlan> findSealPlan(Table table, LongPredicate isAssigned) {
    return new SealPlanner(table, weights)
        .findPlan(isAssigned, claims.createAvailabilityFilter(table));
  }

  /** Returns the steps that merge the sealed files of unkeyed tables. */
  public TierMerger getTierMerger() {
    return tierMerger;
  }

  private boolean runStep(
      Snapshot snapshot,
      Table table,
      Supplier<Optional<CompactionPlan>> planner,
      Runnable claimListener) {
    return runner.runStep(
        snapshot,
        table,
        planner,
        plan -> {
          claimListener.run();
          runner.commitPlan(snapshot, plan);
          return true;
        });
  }

  private Optional<CompactionPlan> findMajorPlan(Snapshot snapshot, Table table, long agedVersion) {
    ConditionalEntries conditionalEntries = new ConditionalEntries(table, weights);
    Table prefix = conditionalEntries.getResolvedPrefix();
    var planner = new MajorPlanner(prefix, weights, createAvailabilityFilter(table, agedVersion));
    return conditionalEntries
        .findResolutionPlan(planner.isAvailable())
        .or(() -> planner.findPlan(agedVersion, scheduler.getWallTime()))
        .or(() -> findChecksumPlan(planner))
        .or(() -> findErasurePlan(planner))
        .or(() -> findSplitPlan(snapshot, planner))
        .or(() -> findCorrectionPlan(planner))
        .or(
            () ->
                new AggregationPlanner(prefix)
                    .findPlan(weights, planner.isAvailable(), scheduler.getWallTime()));
  }

  /** Summaries of earlier releases exclude no file, so a search can read the whole manifest. */
  private Optional<CompactionPlan> findChecksumPlan(MajorPlanner planner) {
    Table table = planner.table();
    if (table.getSchema().hasPrimaryKey() || checksumChecks.getIfPresent(table.getId()) != null) {
      return Optional.empty();
    }
    Optional<CompactionPlan> plan = ImportChecksums.findPlan(table, weights, planner.isAvailable());
    if (plan.isEmpty()
        && table.findSummary().filter(summary -> summary.layout().mayLackChecksums()).isPresent()
        && ImportChecksums.listFiles(table, _ -> true, /* limit= */ 1).isEmpty()) {
      checksumChecks.put(table.getId(), true);
    }
    return plan;
  }

  private Optional<CompactionPlan> findErasurePlan(MajorPlanner planner) {
    Table table = planner.table();
    ErasureCheck check =
        new ErasureCheck(
            table.getId(), table.getSchema().id(), table.getRewriteSchema().getColumnIds());
    if (erasureChecks.getIfPresent(check) != null) {
      return Optional.empty();
    }
    Optional<CompactionPlan> plan = planner.findErasurePlan(scheduler.getWallTime());
    // The plan omits the imports that another step has claimed.
    if (plan.isEmpty() && ImportBounds.listOutdatedFiles(table, _ -> true).isEmpty()) {
      erasureChecks.put(check, true);
    }
    return plan;
  }

  private Optional<CompactionPlan> findSplitPlan(Snapshot snapshot, MajorPlanner planner) {
    return findRewritePlan(
        planner,
        sizeChecks,
        () -> oversizedFiles.findFile(snapshot, planner.table(), planner.isAvailable()));
  }

  private Optional<CompactionPlan> findCorrectionPlan(MajorPlanner planner) {
    return findRewritePlan(
        planner,
        descriptionChecks,
        () -> misdescribedFiles.findFile(planner.table(), planner.isAvailable()));
  }

  private static Optional<CompactionPlan> findRewritePlan(
      MajorPlanner planner,
      Cache<Long, Boolean> recentChecks,
      Supplier<Optional<FileEntry>> search) {
    long tableId = planner.table().getId();
    if (recentChecks.asMap().putIfAbsent(tableId, true) != null) {
      return Optional.empty();
    }
    Optional<FileEntry> file = search.get();
    file.ifPresent(_ -> recentChecks.invalidate(tableId));
    return file.map(planner::planRewrite);
  }

  /**
   * Omits the tables that need nothing but minor rounds. It reads few entries, whereas the planners
   * of the other steps list all of them a dozen times.
   */
  List<Table> selectLargeTables(List<Table> tables) {
    return tables.stream().filter(this::mayBeLarge).toList();
  }

  private boolean mayBeLarge(Table table) {
    try {
      return !smallTables.isSmall(table);
    } catch (RuntimeException e) {
      // The planners report the failure.
      return true;
    }
  }

  /** Returns those of {@code tables} whose large deletes are about to be throttled. */
  List<Table> selectUrgentTables(List<Table> tables) {
    List<Table> urgentTables = new ArrayList<>();
    for (Table table : tables) {
      try {
        if (PendingDeletes.hasUrgentSize(table)) {
          urgentTables.add(table);
        }
      } catch (RuntimeException e) {
        runner.reportFailure(table, List.of(), e);
      }
    }
    return urgentTables;
  }

  /** Returns how many files of {@code table} await a major step, other than for deletes. */
  public long countDueLargeFiles(Table table) {
    try {
      ConditionalEntries conditionalEntries = new ConditionalEntries(table, weights);
      Table prefix = conditionalEntries.getResolvedPrefix();
      return conditionalEntries.listBlockingEntries().size()
          + new MajorPlanner(prefix, weights, _ -> true).countDueFiles()
          + new AggregationPlanner(prefix).listUnaggregatedFiles(_ -> true).size();
    } catch (RuntimeException e) {
      runner.reportFailure(table, List.of(), e);
      return 0;
    }
  }

  /** Returns the ids of the tables with a file whose last compaction failed. */
  public Set<Long> listFailingTableIds() {
    return claims.listFailingTableIds();
  }
}
