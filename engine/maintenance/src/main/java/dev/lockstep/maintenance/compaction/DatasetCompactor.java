package dev.lockstep.maintenance.compaction;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.Stager;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs one round of compaction on a dataset, and commits it with one data pack. It conflicts with
 * no user's commit: its outputs are ordered before everything that was committed while it ran.
 */
public final class DatasetCompactor {
  private static final Duration TABLE_TIMEOUT = Duration.ofMinutes(30);

  /** Keeps the change set, and the sequencer's time to apply it, small. */
  private static final int MAX_ENTRIES_PER_COMMIT = 2_048;

  /** Keeps one table's large rewrite from delaying the other tables' commit. */
  private static final long MAX_BYTES_PER_COMMIT = 16 << 20;

  private final MaintenanceContext context;
  private final QueryEngine engine;
  private final Path scratchDirectory;
  private final MaintenanceDuties duties;
  private final MaintenanceMetrics metrics;

  /**
   * Platform threads, because a virtual thread queues behind a saturated node's requests each time
   * it wakes, and late compaction makes those requests more expensive. See
   * journal/write-overload.md.
   */
  private final Executor rewritePool = createRewritePool();

  public DatasetCompactor(
      MaintenanceContext context,
      QueryEngine engine,
      Path scratchDirectory,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics) {
    this.context = context;
    this.engine = engine;
    this.scratchDirectory = scratchDirectory;
    this.duties = duties;
    this.metrics = metrics;
  }

  private static Executor createRewritePool() {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("compaction-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** How much of the work that was due a round did. */
  public enum Progress {
    NOTHING_DUE,
    COMPLETE,
    /** Large rewrites may remain for the next round. */
    PARTIAL
  }

  /**
   * Compacts {@code tables}, which belong to one dataset of {@code snapshot}.
   *
   * @param agedVersion packed files and deletes from this version or before must go
   */
  public Progress compactTables(Snapshot snapshot, List<Table> tables, long agedVersion) {
    List<CompactionPlan> duePlans = planTables(tables, agedVersion);
    CompactionRound round = CompactionRound.select(duePlans, context.scheduler().getRandom());
    List<CompactionPlan> plans = new ArrayList<>(round.plans());
    plans.addAll(
        planTables(
            round.deferredPlans().stream().map(CompactionPlan::table).toList(),
            CompactionPlanner.NO_AGED_VERSION));
    plans.sort(Comparator.comparingLong(CompactionPlan::getInputBytes));
    commitInBatches(snapshot, plans);
    if (duePlans.isEmpty()) {
      return Progress.NOTHING_DUE;
    }
    return round.hasUsedBudget() ? Progress.PARTIAL : Progress.COMPLETE;
  }

  private List<CompactionPlan> planTables(List<Table> tables, long agedVersion) {
    return context
        .scheduler()
        .mapConcurrently(tables, table -> CompactionPlanner.plan(table, agedVersion))
        .stream()
        .filter(plan -> !plan.isEmpty())
        .toList();
  }

  private void commitInBatches(Snapshot snapshot, List<CompactionPlan> plans) {
    List<CompactionPlan> batch = new ArrayList<>();
    long entryCount = 0;
    long inputBytes = 0;
    for (CompactionPlan plan : plans) {
      entryCount += plan.streamRemovedEntries().count();
      inputBytes += plan.getInputBytes();
      if (!batch.isEmpty()
          && (entryCount > MAX_ENTRIES_PER_COMMIT || inputBytes > MAX_BYTES_PER_COMMIT)) {
        commitPlans(snapshot, List.copyOf(batch));
        batch.clear();
        entryCount = plan.streamRemovedEntries().count();
        inputBytes = plan.getInputBytes();
      }
      batch.add(plan);
    }
    if (!batch.isEmpty()) {
      commitPlans(snapshot, batch);
    }
  }

  private void commitPlans(Snapshot snapshot, List<CompactionPlan> plans) {
    Scheduler scheduler = context.scheduler();
    Map<FileLocation, byte[]> inputs =
        PackedInputs.fetch(
            plans.stream()
                .flatMap(CompactionPlan::streamRemovedEntries)
                .flatMap(entry -> entry.content().findFile().stream())
                .filter(file -> !engine.isCached(file)),
            context.store(),
            scheduler);
    QueryContext queryContext =
        QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL)
            .withTimeout(TABLE_TIMEOUT)
            .withLocalFiles(file -> Optional.ofNullable(inputs.get(file)));
    try (Attempt attempt = context.committer().openMaintenanceAttempt()) {
      Stager stager =
          new Stager(
              context.store(), attempt.getStagingPrefix(), scratchDirectory, scheduler.getRandom());
      List<Change> changes =
          plans.stream()
              .map(
                  plan ->
                      CompletableFuture.supplyAsync(
                          () -> rewriteTable(plan, queryContext, stager), rewritePool))
              .toList()
              .stream()
              .flatMap(rewrite -> scheduler.getResult(rewrite).stream())
              .toList();
      duties.offerFiles(
          Identifiers.normalize(plans.getFirst().table().getName().dataset()),
          stager.getPackedFiles());
      // Without a change set in the pack, recovery discards the attempt; a later round redoes it.
      stager.finish(ByteString.EMPTY);
      var _ = scheduler.mapConcurrently(changes, change -> preloadOutputs((Change.Compact) change));
      if (context.submit(attempt, new ChangeSet(changes, ReadSet.EMPTY, "compaction"))) {
        metrics.compactionCount.increment();
        for (Change change : changes) {
          Change.Compact compact = (Change.Compact) change;
          metrics.compactedEntryCount.add(compact.removed().size());
          metrics.compactionBytesWritten.add(CompactionPlan.sumBytes(compact.contents().stream()));
        }
      }
    }
  }

  private boolean preloadOutputs(Change.Compact compact) {
    duties.preloadFiles(
        compact.target().name(),
        compact.contents().stream().flatMap(content -> content.findFile().stream()).toList());
    return true;
  }

  private List<Change> rewriteTable(CompactionPlan plan, QueryContext queryContext, Stager stager) {
    try (InternalSession session = engine.openSession(queryContext)) {
      return TableRewriter.rewrite(plan, queryContext.snapshot().getVersion(), session, stager);
    }
  }
}
