package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.lockstep.commit.UnconfirmedSnapshot;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.server.json.JsonResultWriter;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.transaction.Transaction;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A page that this node executes, from its admission to its last row. */
final class LocalPage implements PageSource {
  private static final Duration MAX_SAMPLED_CPU_TIME = Duration.ofMillis(100);
  private static final Duration REFUSED_PAGE_TIME = Duration.ofMillis(250);
  private static final int ROWS_PER_CHECKPOINT = 1024;

  private final LocalExecutor executor;
  final Caller caller;
  final TenantShare tenant;
  final QueryRequest request;
  final List<String> datasets;
  final Deque<Runnable> cleanups = new ArrayDeque<>(4);
  final long shape;
  private final List<TableScan> scans = new ArrayList<>();
  private Duration duckDbCpuTime = Duration.ZERO;
  private Duration cpuTime = Duration.ZERO;
  Duration snapshotTime = Duration.ZERO;
  @Nullable QueryContext context;
  private @Nullable QueryResult result;
  private SlotScheduler.@Nullable Slot slot;

  /** Returns or throws the outcome of the first statement, if that has already run. */
  private @Nullable Supplier<ColumnarResult> speculativeOutcome;

  private Duration staleness = Duration.ZERO;
  private @Nullable Dataset unconfirmedInput;
  private boolean isRefusedAfterStart;
  private int statementIndex;
  long statementStartNanos = MonotonicClock.SYSTEM.getNanos();
  private long rowCount;
  private long admissionNanos;
  private boolean hasFailed;
  boolean isFragment;
  UnaryOperator<Snapshot> snapshotAdapter = UnaryOperator.identity();
  private boolean isVersionConfirmed = true;

  LocalPage(
      LocalExecutor executor,
      Caller caller,
      QueryRequest request,
      List<String> datasets,
      long shape) {
    this.executor = executor;
    this.shape = shape;
    this.caller = caller;
    this.request = request;
    this.datasets = datasets;
    this.tenant =
        hasClient()
            ? executor.tenantShares.getShare(caller.principal().tenantId())
            : TenantShare.UNATTRIBUTED;
    executor.openPageCount.increment();
    cleanups.push(executor.openPageCount::decrement);
    if (hasClient()) {
      executor.clientPageCount.increment();
    }
  }

  private boolean hasClient() {
    return !caller.connection().equals(ReplicaWarmer.CONNECTION);
  }

  /** Opens a version that the page depends on, within the staleness that its caller allows. */
  SnapshotSource.OpenSnapshot openSnapshot(VersionSelector selector) {
    // The witnesses spare a fragment's check of the policies the root manifest.
    List<String> expected = isFragment ? request.guessDatasets() : datasets;
    return recordStaleness(executor.snapshots.openSnapshot(selector, expected, getMaxStaleness()));
  }

  private Duration getMaxStaleness() {
    return caller.principal().grants().maxStaleness();
  }

  private SnapshotSource.OpenSnapshot recordStaleness(SnapshotSource.OpenSnapshot opened) {
    staleness = Comparators.max(staleness, opened.lease().getStaleness());
    return opened;
  }

  @Override
  public Duration getStaleness() {
    return staleness;
  }

  /** Runs the first statement on {@code recent}, and keeps its outcome if that is up to date. */
  void runSpeculatively(
      UnconfirmedSnapshot recent, Duration expectedTime, boolean isConfirmedByCaller) {
    admitPage(expectedTime);
    try (var check =
        isConfirmedByCaller
            ? null
            : executor.snapshots.startVersionCheck(datasets, getMaxStaleness())) {
      isVersionConfirmed = false;
      Supplier<ColumnarResult> outcome = computeOutcome(recent.getSnapshot());
      isVersionConfirmed = true;
      Dataset input = outcome == null ? null : recent.findOnlyInput().orElse(null);
      if (isConfirmedByCaller && input != null && result != null) {
        speculativeOutcome = outcome;
        unconfirmedInput = input;
        return;
      }
      if (input == null && result != null) {
        executor.speculation.excludeShape(shape);
      }
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      var latest =
          requireNonNull(slot)
              .waitWithoutCore(
                  () ->
                      check == null
                          ? openSnapshot(new VersionSelector.Latest())
                          : recordStaleness(check.awaitSnapshot()));
      cleanups.push(latest::close);
      snapshotTime = MonotonicClock.SYSTEM.getElapsedSince(startNanos);
      setLatestSnapshot(latest.snapshot());
      if (input != null) {
        boolean isConfirmed = executor.snapshots.getFeed().hasDataset(getRoot(), input);
        executor.speculation.recordOutcome(isConfirmed);
        speculativeOutcome = isConfirmed ? outcome : null;
      }
      if (speculativeOutcome == null) {
        closeResult();
        checkSchemas();
      }
    }
  }

  /** Returns null if the first statement has not run. */
  private @Nullable Supplier<ColumnarResult> computeOutcome(Snapshot snapshot) {
    setLatestSnapshot(snapshot);
    try {
      request.expectedSchemas().checkSnapshot(executor.engine, requireNonNull(context));
    } catch (LockstepException _) {
      return null; // The check is repeated at the confirmed version.
    }
    SqlStatement statement = request.statements().getFirst();
    try {
      ColumnarResult computed =
          executor
              .engine
              .computeResult(requireNonNull(context), statement.sql(), statement.parameters())
              .orElse(null);
      if (computed == null) {
        executor.speculation.excludeShape(shape);
        return null;
      }
      result = computed;
      return () -> computed;
    } catch (LockstepException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void setLatestSnapshot(Snapshot snapshot) {
    setContext(
        QueryContext.of(snapshot, caller.principal().grants().toAccessPolicy(() -> snapshot)));
  }

  void admitPage(Duration expectedTime) {
    SlotScheduler.Slot slot =
        executor.scheduler.admitStatement(tenant, caller.cancellation(), expectedTime);
    this.slot = slot;
    admissionNanos =
        MonotonicClock.SYSTEM.getNanos() - statementStartNanos - snapshotTime.toNanos();
    cleanups.push(
        () -> {
          slot.close();
          // A statement that was refused memory or DuckDB is large, however early it ended.
          executor.slotTimes.recordLatency(
              shape,
              isRefusedAfterStart ? REFUSED_PAGE_TIME : slot.getUsedTime().plus(duckDbCpuTime));
          if (statementIndex == request.statements().size()) {
            executor.successes.recordLatency(
                ShapeHistory.computeIdentity(request), slot.getUsedTime());
          }
          // Counting the queries that warm a new replica would ask for more new replicas.
          if (!datasets.isEmpty() && hasClient()) {
            executor.membership.recordQueryTime(
                datasets.getFirst(), slot.getUsedTime().plus(duckDbCpuTime));
          }
        });
  }

  void setContext(QueryContext baseContext) {
    context =
        baseContext.toBuilder()
            .setDefaultDataset(request.defaultDataset())
            .setTimeout(request.timeout())
            .setNow(request.now() != null ? request.now() : baseContext.now())
            .setCancellation(caller.cancellation())
            .setLiveRows(
                hasClient()
                    ? executor.recorder.systemTables().apply(caller.principal())
                    : (_, _) -> List.of())
            .setScheduling(tenant, requireNonNull(slot)::yieldIfDue)
            .setFragmentCluster(openFragmentCluster(baseContext.snapshot()))
            .build();
  }

  /** Only this node has uncommitted rows, and a warm-up is for this node's caches. */
  private @Nullable FragmentCluster openFragmentCluster(Snapshot snapshot) {
    return executor.fragments == null
            || isFragment
            || !hasClient()
            || request.source() instanceof ReadSource.Uncommitted
        ? null
        : executor.fragments.openCluster(
            caller.principal(), request, isVersionConfirmed ? snapshot : null);
  }

  void checkSchemas() {
    try {
      request.expectedSchemas().checkSnapshot(executor.engine, requireNonNull(context));
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public Optional<Dataset> findUnconfirmedInput() {
    return Optional.ofNullable(unconfirmedInput);
  }

  @Override
  public long getVersion() {
    return request.source() instanceof ReadSource.Uncommitted(Transaction transaction)
        ? transaction.getBaseVersion()
        : requireNonNull(context).snapshot().getVersion();
  }

  @Override
  public NodeRef getRoot() {
    return requireNonNull(context).snapshot().getRootRef();
  }

  @Override
  public Duration getSnapshotTime() {
    return snapshotTime;
  }

  @Override
  public void writeResults(OutputStream output) throws IOException {
    if (request.format() == ResultFormat.ARROW) {
      SqlStatement statement = request.statements().getFirst();
      try {
        if (speculativeOutcome != null) {
          ColumnarResult computed = speculativeOutcome.get();
          executor.engine.writeArrow(computed, output);
          finishStatement(computed.getStats());
          return;
        }
        finishStatement(
            executor.engine.writeArrow(
                requireNonNull(context), statement.sql(), statement.parameters(), output));
      } catch (RuntimeException e) {
        throw translateFailure(e);
      }
      return;
    }
    JsonResultWriter writer =
        new JsonResultWriter(output, /* showsCosts= */ !caller.principal().grants().hasClaims());
    while (statementIndex < request.statements().size()) {
      writer.startResult(readColumns());
      if (result instanceof ColumnarResult batches) {
        for (Batch batch = readBatch(batches); batch != null; batch = readBatch(batches)) {
          writer.writeBatch(batches.getTypes(), batch);
        }
      } else {
        for (var row = readRow(); row != null; row = readRow()) {
          writer.writeRow(row);
        }
      }
      writer.finishResult(requireNonNull(result).getStats());
    }
    writer.finishResults();
  }

  @Override
  public List<ResultColumn> readColumns() {
    if (statementIndex > 0) {
      closeResult();
      requireNonNull(context).runCheckpoint();
    }
    SqlStatement statement = request.statements().get(statementIndex);
    try {
      result =
          statementIndex == 0 && speculativeOutcome != null
              ? speculativeOutcome.get()
              : executor.engine.execute(
                  requireNonNull(context), statement.sql(), statement.parameters());
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
    if (request.source() instanceof ReadSource.Uncommitted(Transaction transaction)) {
      transaction.recordScans(result.getScans());
    }
    scans.addAll(result.getScans());
    return result.getColumns();
  }

  @Override
  public @Nullable List<@Nullable Object> readRow() {
    if ((rowCount + 1) % ROWS_PER_CHECKPOINT == 0) {
      requireNonNull(context).runCheckpoint();
    }
    try {
      List<@Nullable Object> row = requireNonNull(result).readRow();
      if (row == null) {
        finishStatement(result.getStats());
      } else {
        rowCount++;
      }
      return row;
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  private @Nullable Batch readBatch(ColumnarResult batches) {
    if (rowCount >= ROWS_PER_CHECKPOINT) {
      requireNonNull(context).runCheckpoint();
    }
    try {
      Batch batch = batches.readBatch();
      if (batch == null) {
        finishStatement(batches.getStats());
      } else {
        rowCount += batch.rowCount();
      }
      return batch;
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  private RuntimeException translateFailure(RuntimeException failure) {
    isRefusedAfterStart |=
        failure instanceof LockstepException error && error.getCode() == ErrorCode.OVERLOADED;
    RuntimeException translated = executor.snapshots.translateFailure(getVersion(), failure);
    recordFailure(translated);
    return translated;
  }

  void recordFailure(RuntimeException failure) {
    if (!hasFailed && statementIndex < request.statements().size()) {
      hasFailed = true;
      recordStatement(RunningStatement.describeFailure(failure), null, /* resultRowCount= */ -1);
    }
  }

  private void recordStatement(String outcome, @Nullable QueryStats stats, long resultRowCount) {
    long nowNanos = MonotonicClock.SYSTEM.getNanos();
    if (hasClient() && !isFragment) {
      executor.recorder.recordStatement(
          caller.principal(),
          request.statements().get(statementIndex).sql(),
          datasets.isEmpty() ? "" : datasets.getFirst(),
          stats == null ? 0 : getVersion(),
          new FinishedStatement(
              tenant.getTenantId(),
              caller.principal().tokenId(),
              request.defaultDataset(),
              outcome,
              nowNanos - statementStartNanos,
              statementIndex == 0 ? snapshotTime.toNanos() : 0,
              statementIndex == 0 ? admissionNanos : 0,
              stats,
              resultRowCount),
          this::isDataset);
    }
    statementStartNanos = nowNanos;
  }

  private boolean isDataset(String dataset) {
    return requireNonNull(context).snapshot().findDataset(dataset).isPresent();
  }

  private void finishStatement(QueryStats stats) {
    recordStatement(
        RunningStatement.SUCCESS,
        stats,
        request.format() == ResultFormat.ARROW ? stats.resultRowCount() : rowCount);
    rowCount = 0;
    statementIndex++;
    cpuTime = cpuTime.plus(stats.timings().executeCpu());
    if (!datasets.isEmpty()) {
      if (stats.fallbackReason() != null) {
        duckDbCpuTime = duckDbCpuTime.plus(stats.timings().executeCpu());
      }
      for (String joinedDataset : datasets.subList(1, datasets.size())) {
        executor.membership.recordJoin(datasets.getFirst(), joinedDataset);
      }

      if (statementIndex == request.statements().size() && hasClient()) {
        executor.keyVoter.recordPage(
            datasets.getFirst(), requireNonNull(context).accessPolicy(), request, scans);
      }
      if (statementIndex == request.statements().size()
          && cpuTime.compareTo(MAX_SAMPLED_CPU_TIME) < 0) {
        if (hasClient()) {
          executor.workingSets.recordQuery(datasets.getFirst(), caller.principal(), request, scans);
        }
        if (duckDbCpuTime.isZero()) {
          executor.portableQueries.recordQuery(shape, caller.principal(), request, scans);
        }
      }
    }
  }

  private void closeResult() {
    if (result != null) {
      result.close();
      result = null;
    }
  }

  @Override
  public void close() {
    try {
      if (!hasFailed && statementIndex < request.statements().size()) {
        recordFailure(new QueryCancelledException());
      }
      closeResult();
    } finally {
      while (!cleanups.isEmpty()) {
        cleanups.pop().run();
      }
    }
  }
}
