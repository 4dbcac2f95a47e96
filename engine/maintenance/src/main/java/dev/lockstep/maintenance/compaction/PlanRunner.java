package dev.lockstep.maintenance.compaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the inputs of plans, and commits the outputs with one data pack. That conflicts with no
 * user's commit: the outputs are ordered before everything that was committed meanwhile.
 */
record PlanRunner(
    MaintenanceContext context,
    QueryEngine engine,
    Path scratchDirectory,
    MaintenanceDuties duties,
    MaintenanceMetrics metrics,
    FileWeights weights,
    MergeMemory memory,
    SortOrders sortOrders,
    InputClaims claims) {
  private static final Logger LOG = LoggerFactory.getLogger(PlanRunner.class);
  private static final Duration TABLE_TIMEOUT = Duration.ofMinutes(30);

  /** A plan whose outputs are staged. Its changes must commit together. */
  private record Rewrite(CompactionPlan plan, List<Change.Compact> changes) {
    /** Returns the outputs that are new, or have new partial aggregates. */
    List<DataFile> listFilesToPreload() {
      Set<FileLocation> inputs =
          plan.listInputs().stream()
              .flatMap(input -> FileWeights.getFile(input).listLocations().stream())
              .collect(Collectors.toSet());
      return streamOutputs()
          .filter(
              file ->
                  Iterables.any(
                      file.listLocations(),
                      location -> !inputs.contains(location) && !location.isImported()))
          .toList();
    }

    long countNewVectors() {
      return streamOutputs()
          .flatMap(file -> Stream.ofNullable(file.deletionVector()))
          .filter(vector -> vector.objectVersion() == 0)
          .count();
    }

    private Stream<DataFile> streamOutputs() {
      return changes.stream()
          .flatMap(change -> change.contents().stream())
          .flatMap(content -> content.findFile().stream());
    }

    List<DataFile> listWrittenFiles() {
      Set<FileLocation> inputs =
          plan.listInputs().stream()
              .map(input -> FileWeights.getFile(input).location())
              .collect(Collectors.toSet());
      return streamOutputs()
          .filter(file -> !inputs.contains(file.location()) && !file.location().isImported())
          .toList();
    }
  }

  /**
   * Returns a plan whose inputs are claimed and have known weights, or empty if nothing is due or
   * planning failed. Pass the plan to {@link #commitPlans}, and then release the claim.
   */
  Optional<CompactionPlan> claimPlan(
      Snapshot snapshot, Table table, Supplier<Optional<CompactionPlan>> planner) {
    List<FileEntry> unmeasured = List.of();
    try {
      for (var plan = planner.get(); plan.isPresent(); plan = planner.get()) {
        unmeasured =
            plan.get().listInputs().stream()
                .filter(input -> weights.getDecodedBytes(input) == 0)
                .toList();
        if (!unmeasured.isEmpty() && plan.get().needsDecodedSizes()) {
          try (InternalSession session = engine.openSession(createQueryContext(snapshot))) {
            weights.measureFiles(session, table.getSchema(), unmeasured);
          }
        } else if (claims.tryClaim(plan.get())) {
          return plan;
        }
      }
    } catch (RuntimeException e) {
      reportFailure(table, unmeasured, e);
    }
    return Optional.empty();
  }

  /** Claims a plan, and returns the result of {@code step} for it, or false if nothing is due. */
  boolean runStep(
      Snapshot snapshot,
      Table table,
      Supplier<Optional<CompactionPlan>> planner,
      Predicate<CompactionPlan> step) {
    Optional<CompactionPlan> plan = claimPlan(snapshot, table, planner);
    try {
      return plan.filter(step).isPresent();
    } finally {
      plan.ifPresent(claims::releaseClaim);
    }
  }

  /** Has {@code helper} run the claimed {@code plan}, and returns whether it committed. */
  boolean delegatePlan(
      Snapshot snapshot, CompactionPlan plan, MergeHelper.Kind kind, MergeHelper helper) {
    long entryId = plan.listInputs().getFirst().id();
    boolean isCommitted =
        helper.runMerge(
            new MergeHelper.Task(kind, plan.table().getName(), snapshot.getVersion(), entryId));
    if (isCommitted) {
      claims.recordSuccess(plan);
    }
    return isCommitted;
  }

  /** Runs the plan of a large rewrite on this thread, and returns whether it committed. */
  boolean commitPlan(Snapshot snapshot, CompactionPlan plan) {
    try (ScratchCopies copies = new ScratchCopies(context.store(), scratchDirectory)) {
      ObjectStore store = context.store();
      if (plan.writesKeyRanges()) {
        copies.downloadFiles(plan.listInputs(), context.scheduler());
        store = plan.table().getSchema().rollups().isEmpty() ? store : copies.wrapUploads(store);
      }
      BackgroundUploads uploads = new BackgroundUploads(store, BackgroundUploads.MAX_BYTES);
      return !commitPlans(
              snapshot,
              List.of(plan),
              Runnable::run,
              file -> uploads.findContent(file).or(() -> copies.findContent(file)),
              uploads)
          .isEmpty();
    }
  }

  /**
   * Runs {@code plans}, which belong to one dataset, on {@code executor}, and returns those that
   * were committed. A failed rewrite is reported, and does not affect the others.
   */
  List<CompactionPlan> commitPlans(
      Snapshot snapshot, List<CompactionPlan> plans, Executor executor) {
    // An upload in the background could not fail only its own rewrite.
    return commitPlans(
        snapshot,
        plans,
        executor,
        _ -> Optional.empty(),
        new BackgroundUploads(context.store(), /* maxBytes= */ 0));
  }

  private List<CompactionPlan> commitPlans(
      Snapshot snapshot,
      List<CompactionPlan> plans,
      Executor executor,
      Function<FileLocation, Optional<ByteBuffer>> copies,
      BackgroundUploads uploads) {
    Scheduler scheduler = context.scheduler();
    Map<FileLocation, byte[]> inputs = fetchInputs(plans);
    QueryContext queryContext =
        createQueryContext(snapshot).toBuilder()
            .setLocalFiles(
                file ->
                    Optional.ofNullable(inputs.get(file))
                        .map(ByteBuffer::wrap)
                        .or(() -> copies.apply(file)))
            .build();
    try (Attempt attempt = context.committer().openMaintenanceAttempt()) {
      Stager stager =
          new Stager(uploads, attempt.getStagingPrefix(), scratchDirectory, scheduler.getRandom());
      List<Rewrite> rewrites =
          plans.stream()
              .map(
                  plan ->
                      CompletableFuture.supplyAsync(
                          () -> rewriteTable(plan, queryContext, stager, uploads), executor))
              .toList()
              .stream()
              .flatMap(rewrite -> scheduler.getResult(rewrite).stream())
              .toList();
      return !rewrites.isEmpty() && commitRewrites(attempt, stager, rewrites)
          ? Lists.transform(rewrites, Rewrite::plan)
          : List.of();
    }
  }

  private Map<FileLocation, byte[]> fetchInputs(List<CompactionPlan> plans) {
    return FetchedInputs.fetch(
        plans.stream()
            .filter(plan -> plan.readsInputs() && !plan.writesKeyRanges())
            .flatMap(plan -> plan.listRemovedEntries().stream())
            .flatMap(entry -> entry.content().findFile().stream())
            .filter(file -> !engine.isCached(file)),
        context.store(),
        context.scheduler());
  }

  static QueryContext createQueryContext(Snapshot snapshot) {
    return QueryContext.builder(snapshot, AccessPolicy.ALLOW_ALL).setTimeout(TABLE_TIMEOUT).build();
  }

  private Optional<Rewrite> rewriteTable(
      CompactionPlan plan, QueryContext queryContext, Stager stager, BackgroundUploads uploads) {
    try (var _ = plan.startJob(metrics.jobs);
        InternalSession session = engine.openSession(queryContext)) {
      long version =
          Math.min(
              queryContext.snapshot().getVersion(),
              Sequences.getVersion(plan.table().getMaxSequence()));
      List<Change.Compact> changes = new ArrayList<>();
      PartialAggregates partials =
          new PartialAggregates(plan.table(), version, session, stager, memory);
      for (CompactionPlan.Merge merge : plan.merges()) {
        if (plan.readsInputs()) {
          ImportChecksums.storeChecksums(merge.inputs(), context.store(), scratchDirectory);
        }
        if (merge.output() == CompactionPlan.Output.AGGREGATED_INPUT) {
          changes.add(partials.aggregateEntry(merge.inputs().getFirst()));
          continue;
        }
        if (merge.output() == CompactionPlan.Output.MARKED_INPUTS) {
          changes.addAll(
              new VectorWriter(plan.table(), version, session, stager, partials)
                  .markFiles(
                      merge.inputs(), writeOutputs(queryContext, plan, merge, session, stager)));
          continue;
        }
        if (merge.output() == CompactionPlan.Output.RESOLVED_INPUT) {
          changes.add(
              ConditionalEntries.resolveEntry(
                  plan.table(),
                  merge.inputs().getFirst(),
                  step ->
                      writeOutputs(queryContext, step, step.merges().getFirst(), session, stager)));
          continue;
        }
        List<EntryContent> outputs =
            writeOutputs(queryContext, plan, merge, session, stager).stream()
                .map(
                    output ->
                        ImportChecksums.addChecksums(output, context.store(), scratchDirectory))
                .map(
                    output ->
                        ImportBounds.eraseDroppedColumns(output, plan.table().getRewriteSchema()))
                .map(partials::aggregateOutput)
                .toList();
        changes.add(
            createChange(
                plan.table(), version, merge.inputs(), outputs, plan.getPositionStride(merge)));
      }
      if (!plan.retiredDeletes().isEmpty()) {
        changes.add(
            createChange(
                plan.table(), version, plan.retiredDeletes(), List.of(), /* positionStride= */ 0));
      }
      for (FileEntry delete : plan.movedDeletes()) {
        changes.add(PackedDeletes.stageCopy(plan.table(), delete, context.store(), stager));
      }
      uploads.awaitUploads();
      return Optional.of(new Rewrite(plan, changes));
    } catch (RuntimeException e) {
      uploads.awaitCompletion();
      reportFailure(plan.table(), plan.listClaimedEntries(), e);
      return Optional.empty();
    }
  }

  private List<EntryContent> writeOutputs(
      QueryContext queryContext,
      CompactionPlan plan,
      CompactionPlan.Merge merge,
      InternalSession session,
      Stager stager) {
    List<Column> sortColumns =
        !merge.sortColumns().isEmpty()
            ? merge.sortColumns()
            : sortOrders.chooseColumns(queryContext.snapshot(), plan.table(), merge.inputs());
    return new TableRewriter(
            plan,
            merge,
            sortColumns,
            weights,
            memory,
            session,
            () -> engine.openSession(queryContext),
            stager)
        .writeOutputs();
  }

  private static Change.Compact createChange(
      Table table,
      long snapshotVersion,
      List<FileEntry> removed,
      List<EntryContent> outputs,
      int positionStride) {
    return new Change.Compact(
        TableTarget.of(table),
        snapshotVersion,
        Lists.transform(removed, FileEntry::getKey),
        outputs,
        positionStride);
  }

  private boolean commitRewrites(Attempt attempt, Stager stager, List<Rewrite> rewrites) {
    Multimap<TableName, FileLocation> outputs = ArrayListMultimap.create();
    for (Rewrite rewrite : rewrites) {
      outputs.putAll(
          rewrite.plan.table().getName(),
          Lists.transform(rewrite.listWrittenFiles(), DataFile::location));
    }
    duties.offerFiles(outputs, stager.getPackedFiles());
    // Without a change set in the pack, recovery discards the attempt; a later round redoes it.
    stager.finish(ByteString.EMPTY);
    List<Long> writtenBytes = context.scheduler().mapConcurrently(rewrites, this::preloadOutputs);
    List<Change> changes =
        rewrites.stream().<Change>flatMap(rewrite -> rewrite.changes.stream()).toList();
    if (!context.submit(attempt, new ChangeSet(changes, ReadSet.EMPTY, "compaction"))) {
      return false;
    }
    metrics.compactionCount.increment();
    writtenBytes.forEach(metrics.compactionBytesWritten::add);
    for (Rewrite rewrite : rewrites) {
      claims.recordSuccess(rewrite.plan);
      metrics.deletionVectorCount.add(rewrite.countNewVectors());
      metrics.tierMergeCount.add(rewrite.plan.isTierMerge() ? 1 : 0);
      metrics.outlierFileCount.add(
          OutlierFiles.countFiles(rewrite.plan.table(), rewrite.listWrittenFiles()));
      metrics.compactedEntryCount.add(rewrite.plan.listRemovedEntries().size());
    }
    return true;
  }

  /** Returns the size of the outputs. */
  private long preloadOutputs(Rewrite rewrite) {
    duties.preloadFiles(rewrite.plan.table().getName(), rewrite.listFilesToPreload());
    return rewrite.listWrittenFiles().stream().mapToLong(file -> file.location().length()).sum();
  }

  void reportFailure(Table table, List<FileEntry> inputs, RuntimeException cause) {
    claims.recordFailure(table, inputs);
    metrics.failureCount.increment();
    LOG.warn(
        "compaction of table {} failed; its {} input files will be retried",
        table.getName(),
        inputs.size(),
        cause);
  }
}
