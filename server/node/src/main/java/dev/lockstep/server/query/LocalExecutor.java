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
import dev.lockstep.common.TenantShares;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.query.fragment.FragmentRows;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.service.QuotaLimiter;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.server.service.SqlCost;
import dev.lockstep.transaction.Transaction;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes pages on this node, and accounts for their load. Thread-safe. */
public final class LocalExecutor {

  final QueryEngine engine;
  final SnapshotSource snapshots;
  final SlotScheduler scheduler;
  final Membership membership;
  final TenantShares tenantShares;
  private final QuotaLimiter quotas;
  final StatementRecorder recorder;
  final @Nullable RemoteFragments fragments;

  final WorkingSets workingSets = new WorkingSets(InstantSource.system());
  final ShardKeyVoter keyVoter;
  final ShapeHistory slotTimes = new ShapeHistory();
  final ShapeHistory successes = new ShapeHistory();
  final PortableQueries portableQueries = new PortableQueries();
  final SpeculationPolicy speculation = new SpeculationPolicy();
  final LongAdder openPageCount = new LongAdder();
  final LongAdder clientPageCount = new LongAdder();

  public LocalExecutor(
      QueryEngine engine,
      SnapshotSource snapshots,
      SlotScheduler scheduler,
      Membership membership,
      TenantShares tenantShares,
      QuotaLimiter quotas,
      StatementRecorder recorder,
      @Nullable RemoteFragments fragments) {
    this.fragments = fragments;
    this.tenantShares = tenantShares;
    this.engine = engine;
    this.snapshots = snapshots;
    this.scheduler = scheduler;
    this.membership = membership;
    this.keyVoter = new ShardKeyVoter(membership.getShardReporter());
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

  /**
   * Computes a part of another node's statement, under the quota of its tenant. Only a key range is
   * load on a dataset, and only the coordinator logs the statement.
   */
  FragmentResult computeFragment(
      Caller caller, QueryRequest request, FragmentRequest fragment, String coordinatorAddress) {
    LocalPage page =
        new LocalPage(
            this,
            caller,
            request,
            fragment.rows() instanceof FragmentRows.Keys ? request.guessDatasets() : List.of(),
            ShapeHistory.computeShape(request.listSqlTexts()) + 1);
    page.isFragment = true;
    if (fragments != null && !coordinatorAddress.isEmpty()) {
      CoordinatorMetadata metadata = fragments.openMetadata(coordinatorAddress);
      page.cleanups.push(metadata::close);
      page.snapshotAdapter = snapshot -> snapshots.replaceReader(snapshot, metadata);
    }
    try (var _ = startPage(page, /* isConfirmedByCaller= */ false)) {
      return engine.computeFragment(requireNonNull(page.context), fragment);
    }
  }

  /** With {@code isConfirmedByCaller}, see {@link PageSource#findUnconfirmedInput}. */
  PageSource openPage(
      Caller caller, QueryRequest request, List<String> datasets, boolean isConfirmedByCaller) {
    caller.cancellation().checkActive();
    return startPage(
        new LocalPage(
            this, caller, request, datasets, ShapeHistory.computeShape(request.listSqlTexts())),
        isConfirmedByCaller);
  }

  private PageSource startPage(LocalPage page, boolean isConfirmedByCaller) {
    Caller caller = page.caller;
    QueryRequest request = page.request;
    List<String> datasets = page.datasets;
    long shape = page.shape;
    Duration expectedTime =
        Comparators.max(
            slotTimes.findLatency(shape).orElse(Duration.ZERO),
            SqlCost.estimateTime(request.getSqlLength()));
    Grants grants = caller.principal().grants();
    Supplier<Snapshot> latest =
        Suppliers.memoize(
            () -> {
              try (var opened = page.openSnapshot(new VersionSelector.Latest())) {
                return page.snapshotAdapter.apply(opened.snapshot());
              }
            });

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
              var opened = checked.isPresent() ? checked.get() : page.openSnapshot(selector);
              page.cleanups.push(opened::close);
              yield QueryContext.of(
                  opened.snapshot(),
                  grants.toAccessPolicy(
                      selector instanceof VersionSelector.Latest ? opened::snapshot : latest));
            }
            case ReadSource.Leased leased ->
                QueryContext.of(
                    page.snapshotAdapter.apply(snapshots.openLeased(leased)),
                    grants.toAccessPolicy(latest));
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
}
