package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.rpc.PeerUnavailableException;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.service.QuotaLimiter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point for the queries of all protocols. It runs each page on a replica of its dataset,
 * where caches are warm. See journal/forwarding.md. Thread-safe.
 *
 * <p>A page goes to another node only if every replica has failed. An overloaded replica has not:
 * running its pages with cold caches would multiply the load.
 */
public final class QueryService {
  /** Bounds the nodes that one page can overload or kill. */
  private static final int MAX_EXECUTIONS = 2;

  /** Also counts the nodes that were frozen before the page reached them. */
  private static final int MAX_ATTEMPTS = 3;

  /** How often a page checks its calls while a hedge is possible. Each check may send a ping. */
  private static final Duration HEDGE_POLL_INTERVAL = Duration.ofMillis(10);

  /** Leaves a live replica at least 20 ms to answer the first ping. */
  private static final Duration HEDGE_SILENCE_TIMEOUT = Duration.ofMillis(30);

  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(2);

  /** A page is hedged after this multiple of its shape's usual latency. */
  private static final int HEDGE_DELAY_FACTOR = 3;

  /** Or this long after that latency, if that is sooner. */
  private static final Duration MAX_HEDGE_MARGIN = Duration.ofMillis(20);

  /** A hedge of a slower page costs too much, unless its replica is silent. */
  private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(50);

  /** This node may be cut off from the witnesses, while the replica is not. */
  private static final Duration VERSION_CHECK_TIMEOUT = Duration.ofMillis(100);

  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;

  private final LocalExecutor executor;
  private final SpeculationPolicy speculation;
  private final SnapshotSource snapshots;
  private final ReplicaWarmer warmer;
  private final StatementRegistry registry;
  private final QueryRouter router;
  private final RpcClient rpcClient;
  private final BooleanSupplier hasQueuedQueries;
  private final ShapeHistory shapes = new ShapeHistory();
  private final ShapeHistory successes = new ShapeHistory();
  private final RefusalBackoff refusals = new RefusalBackoff(CLOCK);

  /**
   * Hedges and refused forwards use this up. Retries and optional forwards stop when it is empty.
   */
  private final AttemptBudget extraAttempts = new AttemptBudget();

  /** Separate, because overload does not make a replica silent, and must not slow a failover. */
  private final AttemptBudget silentReplicaHedges = new AttemptBudget();

  private final LongAdder forwardedCount = new LongAdder();
  private final LongAdder failedForwardCount = new LongAdder();
  private final LongAdder hedgeCount = new LongAdder();

  public QueryService(
      LocalExecutor executor,
      ReplicaWarmer warmer,
      StatementRegistry registry,
      QueryRouter router,
      RpcClient rpcClient,
      BooleanSupplier hasQueuedQueries) {
    this.hasQueuedQueries = hasQueuedQueries;
    this.executor = executor;
    this.speculation = executor.getSpeculationPolicy();
    this.snapshots = executor.getSnapshots();
    this.warmer = warmer;
    this.registry = registry;
    this.router = router;
    this.rpcClient = rpcClient;
  }

  public void registerMetrics(NodeMetrics metrics) {
    metrics.addGauge("running_queries", "Pages that run on this node", executor::getOpenPageCount);
    metrics.addCounter("forwarded_queries", "Pages that another node ran", forwardedCount::sum);
    metrics.addCounter(
        "failed_forwards", "Pages that a replica did not answer", failedForwardCount::sum);
    metrics.addCounter("hedged_queries", "Pages also sent to a second replica", hedgeCount::sum);
    speculation.registerMetrics(metrics);
  }

  public ReplicaWarmer getWarmer() {
    return warmer;
  }

  /** Starts {@code request}, whose statements all read one version. */
  public Page openPage(Caller caller, QueryRequest request) {
    // The names reach the routes of the whole cluster.
    List<String> datasets =
        request.source() instanceof ReadSource.Uncommitted
            ? List.of()
            : request.guessDatasets().stream()
                .filter(caller.principal().grants()::canRead)
                .toList();
    RunningStatement statement =
        registry.addStatement(caller, request.listSqlTexts(), request.timeout());
    try {
      if (datasets.isEmpty()) {
        return new Page(executor.openPage(caller, request, datasets), statement, List::of);
      }
      Map<String, String> claims = caller.principal().grants().claims();
      QueryRouter.Route route =
          router.findRoute(
              datasets.getFirst(),
              shards -> request.guessKey(shards.key(), shards.claim(), claims));
      return new Page(
          dispatchPage(statement, request, datasets, route),
          statement,
          () -> router.getPreferredUrls(route));
    } catch (RuntimeException e) {
      if (!datasets.isEmpty()
          && e instanceof LockstepException error
          && error.getCode() == ErrorCode.OVERLOADED
          && !QuotaLimiter.isRefusal(error)) {
        executor.recordRefusal(datasets.getFirst());
      }
      statement.recordFailure(e);
      statement.close();
      throw e;
    }
  }

  /** Admits a query that its caller runs in an engine session, or throws its quota's refusal. */
  public SessionQuery admitSessionQuery(
      Principal principal,
      String sql,
      @Nullable String defaultDataset,
      QuotaLimiter.Enforcement enforcement) {
    return executor.admitSessionQuery(principal, sql, defaultDataset, enforcement);
  }

  private PageSource dispatchPage(
      RunningStatement statement,
      QueryRequest request,
      List<String> datasets,
      QueryRouter.Route route) {
    speculation.recordPage();
    // Only the last statement would show whether a page has read anything but its dataset.
    if (request.statements().size() == 1
        && snapshots.hasWitnesses()
        && executor.allowsDiscardedCalls(statement.getCaller())
        && speculation.allowsRequest(request, datasets)) {
      Optional<PageSource> page =
          new Dispatch(statement, request, datasets, route, /* checksVersion= */ true)
              .openConfirmedPage();
      if (page.isPresent()) {
        return page.get();
      }
    }
    return new Dispatch(statement, request, datasets, route, /* checksVersion= */ false).openPage();
  }

  /** Overloaded replicas that exchanged their pages would only add the cost of forwarding. */
  private boolean prefersOtherReplica() {
    return (executor.isBusy() || hasQueuedQueries.getAsBoolean())
        && extraAttempts.hasAttempt()
        && !refusals.hasRecentRefusal();
  }

  /** The attempts of one page, until a node begins to answer. */
  private final class Dispatch {
    private final RunningStatement statement;
    private final QueryRequest request;
    private final List<String> datasets;
    private final QueryRouter.Route route;
    private final List<RemotePage> calls = new ArrayList<>(MAX_ATTEMPTS);
    private final Semaphore events = new Semaphore(0);
    private final boolean checksVersion;
    private SnapshotSource.@Nullable VersionCheck versionCheck;
    private long shape;
    private int lostCount;
    private int lostExecutionCount;
    private int failedCallCount;
    private boolean mayBeFatal;
    private @Nullable LockstepException refusal;

    Dispatch(
        RunningStatement statement,
        QueryRequest request,
        List<String> datasets,
        QueryRouter.Route route,
        boolean checksVersion) {
      this.route = route;
      this.checksVersion = checksVersion;
      this.statement = statement;
      this.request = request;
      this.datasets = datasets;
    }

    /** Checks the version while a replica runs the page. Empty if the replica was out of date. */
    Optional<PageSource> openConfirmedPage() {
      try {
        PageSource page = openPage();
        return page instanceof RemotePage remote && !tryConfirmPage(remote)
            ? Optional.empty()
            : Optional.of(page);
      } finally {
        if (versionCheck != null) {
          versionCheck.close();
        }
      }
    }

    /** Returns whether {@code page} is valid at the latest version, and closes it if not. */
    private boolean tryConfirmPage(RemotePage page) {
      Optional<Dataset> input = page.findUnconfirmedInput();
      if (input.isEmpty()) {
        return true;
      }
      boolean isConfirmed = false;
      try {
        if (requireNonNull(versionCheck).waitForWitnesses(VERSION_CHECK_TIMEOUT)) {
          try (var latest = versionCheck.awaitSnapshot()) {
            isConfirmed =
                snapshots.getFeed().hasDataset(latest.snapshot().getRootRef(), input.get());
            page.setConfirmedSnapshot(latest.snapshot());
          }
        }
        speculation.recordOutcome(isConfirmed);
        return isConfirmed;
      } finally {
        if (!isConfirmed) {
          page.close();
        }
      }
    }

    PageSource openPage() {
      String dataset = datasets.getFirst();
      try {
        List<Member> replicas = router.rankReplicas(route, prefersOtherReplica());
        if (request.source() instanceof ReadSource.Leased leased) {
          replicas =
              replicas.stream()
                  .sorted(
                      Comparator.comparing(
                          replica -> !replica.name().equals(leased.resolverName())))
                  .toList();
        }
        if (warmer.isWarming(dataset)) {
          replicas = replicas.stream().sorted(Comparator.comparing(router::isSelf)).toList();
        }
        Optional<PageSource> page = tryTargets(replicas);
        if (page.isEmpty() && refusal == null) {
          for (Member substitute : router.rankSubstitutes(route)) {
            page = page.isEmpty() && refusal == null ? tryTargets(List.of(substitute)) : page;
          }
        }
        return page.orElseThrow(
            () ->
                refusal != null
                    ? refusal
                    : new LockstepException(
                        ErrorCode.UNAVAILABLE,
                        "this node cannot reach a replica of dataset %s; retry on another node"
                            .formatted(dataset)));
      } finally {
        calls.forEach(RemotePage::close);
      }
    }

    private Optional<PageSource> tryTargets(List<Member> members) {
      Deque<Member> targets = new ArrayDeque<>(members);
      Optional<PageSource> page = Optional.empty();
      while (page.isEmpty() && !targets.isEmpty()) {
        Member target = targets.removeFirst();
        statement.setNodeName(target.name());
        page = router.isSelf(target) ? tryLocally() : tryRemotely(target, targets);
      }
      page.ifPresent(_ -> extraAttempts.recordPage());
      return page;
    }

    private Optional<PageSource> tryLocally() {
      if (mayBeFatal) {
        executor.checkRepeatable(request);
      }
      try {
        return Optional.of(executor.openPage(statement.getCaller(), request, datasets));
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.OVERLOADED || QuotaLimiter.isRefusal(e)) {
          throw e;
        }
        recordRefusal(e);
        return Optional.empty();
      }
    }

    private Optional<PageSource> tryRemotely(Member target, Deque<Member> alternatives) {
      if (refusal != null && !extraAttempts.hasAttempt()) {
        return Optional.empty();
      }
      Optional<LockstepException> recentRefusal =
          refusals.findRefusal(
              target.name(),
              getTenantId(),
              router.getMemberCount(),
              /* isFirstAttempt= */ refusal == null);
      if (recentRefusal.isPresent()) {
        refusal = recentRefusal.get();
        return Optional.empty();
      }
      long startNanos = CLOCK.getNanos();
      var _ =
          startCall(
              target,
              mayBeFatal,
              /* acceptsColdReplica= */ refusal != null
                  || failedCallCount >= MAX_EXECUTIONS
                  || alternatives.isEmpty());
      shape = ShapeHistory.computeShape(request.listSqlTexts());
      Hedges hedges = new Hedges(alternatives, getHedgeDelay());
      while (!calls.isEmpty()) {
        if (Uninterruptibles.tryAcquireUninterruptibly(events, hedges.getWaitTime())) {
          Optional<PageSource> page = pollCalls();
          if (page.isPresent()) {
            forwardedCount.increment();
            silentReplicaHedges.recordPage();
            shapes.recordLatency(shape, CLOCK.getElapsedSince(startNanos));
            successes.recordLatency(ShapeHistory.computeIdentity(request), Duration.ZERO);
            return page;
          }
          continue;
        }
        removeSilentCalls(alternatives);
        hedges.startHedgeIfDue();
      }
      return Optional.empty();
    }

    /** One of hundreds of entry nodes knows few shapes, so a new one counts as average. */
    private Duration getHedgeDelay() {
      Duration latency = shapes.findLatency(shape).orElse(shapes.getMeanLatency());
      return latency.isZero()
          ? QueryRouter.FAILURE_TIMEOUT
          : Comparators.max(
              MIN_HEDGE_DELAY,
              Comparators.min(
                  latency.multipliedBy(HEDGE_DELAY_FACTOR), latency.plus(MAX_HEDGE_MARGIN)));
    }

    /** The further calls of a page whose replica is slow or silent. */
    private final class Hedges {
      private final Deque<Member> alternatives;
      private final Duration delay;
      private final List<Member> slowHedgeTargets = new ArrayList<>();
      private final List<Member> silentHedgeTargets = new ArrayList<>();

      Hedges(Deque<Member> alternatives, Duration delay) {
        this.alternatives = alternatives;
        this.delay = delay;
      }

      Duration getWaitTime() {
        Duration elapsedTime = calls.getLast().getElapsedTime();
        if (elapsedTime.compareTo(MAX_HEDGE_DELAY) > 0) {
          return RemotePage.POLL_INTERVAL;
        }
        Duration remainingDelay = delay.minus(elapsedTime);
        return remainingDelay.isPositive()
            ? Comparators.min(remainingDelay, HEDGE_POLL_INTERVAL)
            : HEDGE_POLL_INTERVAL;
      }

      void startHedgeIfDue() {
        if (calls.isEmpty()
            || calls.size() + lostCount >= MAX_ATTEMPTS
            || lostExecutionCount > 0
            || refusal != null
            || !executor.allowsDiscardedCalls(statement.getCaller())) {
          return;
        }
        long executionCount = calls.stream().filter(call -> !wasFrozenBefore(call)).count();
        if (executionCount >= MAX_EXECUTIONS) {
          return;
        }
        boolean isSuspect = executionCount > 0 && !hasSucceeded();
        if (calls.stream().allMatch(Dispatch.this::isSilent)) {
          takeTarget(silentHedgeTargets, MAX_ATTEMPTS - 1)
              .filter(
                  _ -> silentReplicaHedges.tryAcquireAttempt() || extraAttempts.tryAcquireAttempt())
              .ifPresent(target -> startHedge(target, isSuspect));
        } else if (delay.compareTo(
                Comparators.min(MAX_HEDGE_DELAY, calls.getLast().getElapsedTime()))
            <= 0) {
          takeTarget(slowHedgeTargets, calls.size())
              .filter(
                  target ->
                      !router.isSelf(target)
                          && !refusals.hasRecentRefusal()
                          && extraAttempts.tryAcquireAttempt())
              .ifPresent(target -> startHedge(target, isSuspect));
        }
      }

      /** Returns an alternative without a call, and adds it to {@code usedTargets}. */
      private Optional<Member> takeTarget(List<Member> usedTargets, int maxTargetCount) {
        Optional<Member> target =
            alternatives.stream()
                .filter(
                    member -> usedTargets.size() < maxTargetCount && !usedTargets.contains(member))
                .filter(member -> calls.stream().noneMatch(call -> call.getTarget().equals(member)))
                .findFirst();
        target.ifPresent(usedTargets::add);
        return target;
      }

      private void startHedge(Member target, boolean isSuspect) {
        hedgeCount.increment();
        if (router.isSelf(target)) {
          // This thread cannot both wait for the calls and run the page.
          List.copyOf(calls).forEach(Dispatch.this::removeCall);
          alternatives.remove(target);
          alternatives.addFirst(target);
        } else {
          var _ = startCall(target, isSuspect, /* acceptsColdReplica= */ false);
        }
      }
    }

    private boolean isSilent(RemotePage call) {
      return !rpcClient.isResponsive(call.getTarget().rpcAddress(), HEDGE_SILENCE_TIMEOUT);
    }

    /** A node that a statement exhausts still answers the first ping after it. */
    private boolean wasFrozenBefore(RemotePage call) {
      return call.getStream().isSilentSinceRequest() && isSilent(call);
    }

    private RemotePage startCall(Member target, boolean isSuspect, boolean acceptsColdReplica) {
      Caller caller = statement.getCaller();
      ForwardedQuery.Builder query =
          ForwardedQueries.encodeQuery(caller.principal(), request).toBuilder()
              .setMayBeFatal(isSuspect)
              .setAcceptsColdReplica(acceptsColdReplica)
              .setIsConfirmedBySender(checksVersion);
      if (request.source() instanceof ReadSource.Leased leased) {
        // The replica may not know this root, if only this node has checked the version.
        snapshots
            .getFeed()
            .findHint(leased.root(), datasets.getFirst())
            .map(ForwardedQueries::encodeDataset)
            .ifPresent(query::setLeasedDataset);
      }
      var stream =
          rpcClient.openStream(
              target.rpcAddress(), ForwardedQueryHandler.STREAM_PAGE, query.build(), events);
      RemotePage call =
          new RemotePage(
              target, stream, events, caller.cancellation(), router, executor.openLease(caller));
      calls.add(call);
      if (checksVersion && versionCheck == null) {
        versionCheck = snapshots.startVersionCheck(datasets, Duration.ZERO);
      }
      return call;
    }

    private Optional<PageSource> pollCalls() {
      for (RemotePage call : List.copyOf(calls)) {
        try {
          if (call.pollBatch()) {
            calls.remove(call);
            statement.setNodeName(call.getTarget().name());
            return Optional.of(call);
          }
        } catch (PeerUnavailableException e) {
          mayBeFatal |= call.getStream().isRequestSent() && !hasSucceeded();
          recordLoss(call, e, /* mayHaveExecuted= */ true);
        } catch (LockstepException e) {
          if (QuotaLimiter.isRefusal(e) && calls.size() > 1) {
            // A quota applies on each node, so the other call may have been admitted.
            removeCall(call);
            continue;
          }
          if (!e.getCode().isRetryable() || QuotaLimiter.isRefusal(e)) {
            throw e;
          }
          removeCall(call);
          if (e.getCode() == ErrorCode.OVERLOADED) {
            var _ = extraAttempts.tryAcquireAttempt();
            refusals.recordRefusal(call.getTarget().name(), getTenantId(), router.getMemberCount());
          }
          // A draining node fails at once. A slow failure is that of a backend, which all share.
          if (e.getCode() == ErrorCode.OVERLOADED
              || statement.getElapsedTime().compareTo(QueryRouter.FAILURE_TIMEOUT) > 0) {
            recordRefusal(e);
          }
        }
      }
      return Optional.empty();
    }

    /** A silent node is paused or cut off. One that a statement has killed closes its sockets. */
    private void removeSilentCalls(Deque<Member> alternatives) {
      for (RemotePage call : List.copyOf(calls)) {
        boolean isLastReplica = alternatives.stream().allMatch(call.getTarget()::equals);
        try {
          call.getStream()
              .checkResponsive(
                  isLastReplica ? QueryRouter.FAILURE_TIMEOUT : RpcClient.SUSPICION_TIMEOUT);
        } catch (PeerUnavailableException e) {
          alternatives.remove(call.getTarget());
          recordLoss(call, e, /* mayHaveExecuted= */ !wasFrozenBefore(call));
        }
      }
    }

    private String getTenantId() {
      return statement.getCaller().principal().tenantId();
    }

    private boolean hasSucceeded() {
      return successes.findLatency(ShapeHistory.computeIdentity(request)).isPresent();
    }

    private void recordLoss(
        RemotePage call, PeerUnavailableException error, boolean mayHaveExecuted) {
      removeCall(call);
      if (!call.getStream().isRequestSent()) {
        return;
      }
      if (mayHaveExecuted && ++lostExecutionCount == MAX_EXECUTIONS) {
        successes.removeShape(ShapeHistory.computeIdentity(request));
        throw error;
      }
      if (++lostCount == MAX_ATTEMPTS) {
        throw error;
      }
    }

    private void recordRefusal(LockstepException error) {
      if (refusal != null && calls.isEmpty()) {
        throw error;
      }
      refusal = error;
    }

    private void removeCall(RemotePage call) {
      calls.remove(call);
      call.close();
      failedCallCount++;
      failedForwardCount.increment();
    }
  }
}
