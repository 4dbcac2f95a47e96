package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.UnconfirmedSnapshot;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.json.JsonResultWriter;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.service.QuotaLimiter;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.server.service.SqlCost;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.transaction.Transaction;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes pages on this node, and accounts for their load. Thread-safe. */
public final class LocalExecutor {
  private static final Duration MAX_SAMPLED_CPU_TIME = Duration.ofMillis(100);
  private static final Duration REFUSED_PAGE_TIME = Duration.ofMillis(250);
  private static final int ROWS_PER_CHECKPOINT = 1024;

  private final QueryEngine engine;
  private final SnapshotSource snapshots;
  private final SlotScheduler scheduler;
  private final Membership membership;
  private final TenantShares tenantShares;
  private final QuotaLimiter quotas;
  private final StatementRecorder recorder;

  private final WorkingSets workingSets = new WorkingSets(InstantSource.system());
  private final ShapeHistory slotTimes = new ShapeHistory();
  private final ShapeHistory successes = new ShapeHistory();
  private final PortableQueries portableQueries = new PortableQueries();
  private final SpeculationPolicy speculation = new SpeculationPolicy();
  private final LongAdder openPageCount = new LongAdder();
  private final LongAdder clientPageCount = new LongAdder();

  public LocalExecutor(
      QueryEngine engine,
      SnapshotSource snapshots,
      SlotScheduler scheduler,
      Membership membership,
      TenantShares tenantShares,
      QuotaLimiter quotas,
      StatementRecorder recorder) {
    this.tenantShares = tenantShares;
    this.engine = engine;
    this.snapshots = snapshots;
    this.scheduler = scheduler;
    this.membership = membership;
    this.quotas = quotas;
    this.recorder = recorder;
  }

  public long getOpenPageCount() {
    return openPageCount.sum();
  }

  long getClientPageCount() {
    return clientPageCount.sum();
  }

  SpeculationPolicy getSpeculationPolicy() {
    return speculation;
  }

  SnapshotSource getSnapshots() {
    return snapshots;
  }

  WorkingSets getWorkingSets() {
    return workingSets;
  }

  PortableQueries getPortableQueries() {
    return portableQueries;
  }

  /** Opens a lease in the share of the tenant of {@code caller}. */
  MemoryBudget.Lease openLease(Caller caller) {
    MemoryBudget.Lease lease = engine.getMemoryBudget().openLease();
    lease.setTenant(tenantShares.getShare(caller.principal().tenantId()));
    return lease;
  }

  SessionQuery admitSessionQuery(
      Principal principal,
      String sql,
      @Nullable String defaultDataset,
      QuotaLimiter.Enforcement enforcement) {
    SessionQuery query =
        new SessionQuery(
            principal,
            tenantShares.getShare(principal.tenantId()),
            sql,
            defaultDataset,
            recorder.queryLog());
    query.acquireQuota(quotas, enforcement);
    return query;
  }

  /** A discarded call ends asynchronously, and until then would count toward such a quota. */
  boolean allowsDiscardedCalls(Caller caller) {
    return !quotas.limitsConcurrentStatements(caller.principal().tenantId());
  }

  void recordRefusal(String dataset) {
    membership.recordRefusal(dataset);
  }

  boolean isBusy() {
    return scheduler.hasWaiters();
  }

  /** Throws unless {@code request}, during which a node died, has succeeded here. */
  void checkRepeatable(QueryRequest request) {
    if (successes.findLatency(ShapeHistory.computeIdentity(request)).isEmpty()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "a node failed while it ran the statement, which was not repeated because it may be the cause");
    }
  }

  /** Opens the version of {@code request}, and waits for a slot. */
  PageSource openPage(Caller caller, QueryRequest request, List<String> datasets) {
    return openPage(caller, request, datasets, /* isConfirmedByCaller= */ false);
  }

  /** With {@code isConfirmedByCaller}, see {@link PageSource#findUnconfirmedInput}. */
  PageSource openPage(
      Caller caller, QueryRequest request, List<String> datasets, boolean isConfirmedByCaller) {
    caller.cancellation().checkActive();
    long shape = ShapeHistory.computeShape(request.listSqlTexts());
    Duration expectedTime =
        Comparators.max(
            slotTimes.findLatency(shape).orElse(Duration.ZERO),
            SqlCost.estimateTime(request.getSqlLength()));
    Grants grants = caller.principal().grants();
    Supplier<Snapshot> latest = Suppliers.memoize(() -> snapshots.readLatest(datasets));
    LocalPage page = new LocalPage(caller, request, datasets, shape);
    try {
      // A cancelled page leaves its quota before it has
      // stopped.
      Runnable quotaRelease = quotas.admitPage(page.tenant)::close;
      caller.cancellation().addListener(quotaRelease);
      page.cleanups.push(quotaRelease);
      page.cleanups.push(() -> caller.cancellation().removeListener(quotaRelease));
      scheduler.checkAdmissible(page.tenant, expectedTime);
      page.cleanups.push(
          SqlCost.openLease(engine.getMemoryBudget(), request.getSqlLength())::close);
      Optional<SnapshotSource.OpenSnapshot> checked =
          caller.receivedNanos().isPresent()
                  && request.source() instanceof ReadSource.Selected(VersionSelector.Latest _)
              ? snapshots.tryOpenLatest(caller.receivedNanos().getAsLong(), datasets)
              : Optional.empty();
      // A busy node shares version checks instead, and its feed may lag.
      if (checked.isEmpty()
          && (isConfirmedByCaller
              || (!isBusy()
                  && snapshots.hasWitnesses()
                  && speculation.allowsRequest(request, datasets)))
          && speculation.allowsShape(shape, expectedTime)) {
        Optional<UnconfirmedSnapshot> recent =
            snapshots.getFeed().openUnconfirmed(datasets.getFirst());
        if (recent.isPresent()) {
          page.runSpeculatively(recent.get(), expectedTime, isConfirmedByCaller);
          return page;
        }
      }
      QueryContext context =
          switch (request.source()) {
            case ReadSource.Selected(VersionSelector selector) -> {
              var opened =
                  checked.isPresent() ? checked.get() : snapshots.openSnapshot(selector, datasets);
              page.cleanups.push(opened::close);
              yield QueryContext.of(
                  opened.snapshot(),
                  grants.toAccessPolicy(
                      selector instanceof VersionSelector.Latest ? opened::snapshot : latest));
            }
            case ReadSource.Leased leased ->
                QueryContext.of(snapshots.openLeased(leased), grants.toAccessPolicy(latest));
            case ReadSource.Uncommitted(Transaction transaction) -> transaction.getQueryContext();
          };
      // Waiting for the latest policies must not hold a slot.
      var _ = context.accessPolicy().findTenant().map(tenant -> tenant.latestSnapshot().get());
      page.snapshotTime = MonotonicClock.SYSTEM.getElapsedSince(page.statementStartNanos);
      page.admitPage(expectedTime);
      page.setContext(context);
      page.checkSchemas();
      return page;
    } catch (RuntimeException e) {
      page.recordFailure(e);
      page.close();
      throw e;
    }
  }

  private final class LocalPage implements PageSource {
    private final Caller caller;
    private final TenantShare tenant;
    private final QueryRequest request;
    private final List<String> datasets;
    private final Deque<Runnable> cleanups = new ArrayDeque<>(4);
    private final long shape;
    private final List<TableScan> scans = new ArrayList<>();
    private Duration duckDbCpuTime = Duration.ZERO;
    private Duration cpuTime = Duration.ZERO;
    private Duration snapshotTime = Duration.ZERO;
    private @Nullable QueryContext context;
    private @Nullable QueryResult result;
    private SlotScheduler.@Nullable Slot slot;

    /** Returns or throws the outcome of the first statement, if that has already run. */
    private @Nullable Supplier<ColumnarResult> speculativeOutcome;

    private @Nullable Dataset unconfirmedInput;
    private boolean isRefusedAfterStart;
    private int statementIndex;
    private long statementStartNanos = MonotonicClock.SYSTEM.getNanos();
    private long rowCount;
    private long admissionNanos;
    private boolean hasFailed;

    LocalPage(Caller caller, QueryRequest request, List<String> datasets, long shape) {
      this.shape = shape;
      this.caller = caller;
      this.request = request;
      this.datasets = datasets;
      this.tenant =
          hasClient()
              ? tenantShares.getShare(caller.principal().tenantId())
              : TenantShare.UNATTRIBUTED;
      openPageCount.increment();
      cleanups.push(openPageCount::decrement);
      if (hasClient()) {
        clientPageCount.increment();
      }
    }

    private boolean hasClient() {
      return !caller.connection().equals(ReplicaWarmer.CONNECTION);
    }

    /** Runs the first statement on {@code recent}, and keeps its outcome if that is up to date. */
    void runSpeculatively(
        UnconfirmedSnapshot recent, Duration expectedTime, boolean isConfirmedByCaller) {
      admitPage(expectedTime);
      try (var check = isConfirmedByCaller ? null : snapshots.startVersionCheck(datasets)) {
        Supplier<ColumnarResult> outcome = computeOutcome(recent.getSnapshot());
        Dataset input = outcome == null ? null : recent.findOnlyInput().orElse(null);
        if (isConfirmedByCaller && input != null && result != null) {
          speculativeOutcome = outcome;
          unconfirmedInput = input;
          return;
        }
        if (input == null && result != null) {
          speculation.excludeShape(shape);
        }
        long startNanos = MonotonicClock.SYSTEM.getNanos();
        var latest =
            requireNonNull(slot)
                .waitWithoutCore(
                    () ->
                        check == null
                            ? snapshots.openSnapshot(new VersionSelector.Latest(), datasets)
                            : check.awaitSnapshot());
        cleanups.push(latest::close);
        snapshotTime = MonotonicClock.SYSTEM.getElapsedSince(startNanos);
        setLatestSnapshot(latest.snapshot());
        if (input != null) {
          boolean isConfirmed = snapshots.getFeed().hasDataset(getRoot(), input);
          speculation.recordOutcome(isConfirmed);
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
        request.expectedSchemas().checkSnapshot(engine, requireNonNull(context));
      } catch (LockstepException _) {
        return null; // The check is repeated at the confirmed version.
      }
      SqlStatement statement = request.statements().getFirst();
      try {
        ColumnarResult computed =
            engine
                .computeResult(requireNonNull(context), statement.sql(), statement.parameters())
                .orElse(null);
        if (computed == null) {
          speculation.excludeShape(shape);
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
          scheduler.admitStatement(tenant, caller.cancellation(), expectedTime);
      this.slot = slot;
      admissionNanos =
          MonotonicClock.SYSTEM.getNanos() - statementStartNanos - snapshotTime.toNanos();
      cleanups.push(
          () -> {
            slot.close();
            // A statement that was refused memory or DuckDB is large, however early it ended.
            slotTimes.recordLatency(
                shape,
                isRefusedAfterStart ? REFUSED_PAGE_TIME : slot.getUsedTime().plus(duckDbCpuTime));
            if (statementIndex == request.statements().size()) {
              successes.recordLatency(ShapeHistory.computeIdentity(request), slot.getUsedTime());
            }
            // Counting the queries that warm a new replica would ask for more new replicas.
            if (!datasets.isEmpty() && hasClient()) {
              membership.recordQueryTime(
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
              .setQueryLog(hasClient() ? recorder.clusterLog().apply(caller.principal()) : List::of)
              .setScheduling(tenant, requireNonNull(slot)::yieldIfDue)
              .build();
    }

    void checkSchemas() {
      try {
        request.expectedSchemas().checkSnapshot(engine, requireNonNull(context));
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
            engine.writeArrow(computed, output);
            finishStatement(computed.getStats());
            return;
          }
          finishStatement(
              engine.writeArrow(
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
                : engine.execute(requireNonNull(context), statement.sql(), statement.parameters());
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
      RuntimeException translated = snapshots.translateFailure(getVersion(), failure);
      recordFailure(translated);
      return translated;
    }

    private void recordFailure(RuntimeException failure) {
      if (!hasFailed && statementIndex < request.statements().size()) {
        hasFailed = true;
        recordStatement(RunningStatement.describeFailure(failure), null, /* resultRowCount= */ -1);
      }
    }

    private void recordStatement(String outcome, @Nullable QueryStats stats, long resultRowCount) {
      long nowNanos = MonotonicClock.SYSTEM.getNanos();
      if (hasClient()) {
        recorder.recordStatement(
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
          membership.recordJoin(datasets.getFirst(), joinedDataset);
        }

        if (statementIndex == request.statements().size()
            && cpuTime.compareTo(MAX_SAMPLED_CPU_TIME) < 0) {
          if (hasClient()) {
            workingSets.recordQuery(datasets.getFirst(), caller.principal(), request, scans);
          }
          if (duckDbCpuTime.isZero()) {
            portableQueries.recordQuery(shape, caller.principal(), request, scans);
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
}
