package dev.lockstep.server.query;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.routing.QueryRouter.LocalLoad;
import dev.lockstep.cluster.routing.QueryRouter.Route;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.proto.ForwardedPage;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.Limits;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.MDC;

/**
 * Runs pages on an owner of their dataset, where caches are warm. Thread-safe.
 *
 * <p>A page is read-only, so if an owner is dead or frozen, it simply runs again on the next one,
 * and finally on this node. It waits in at most one queue, that of an owner: running it on a node
 * with cold caches would multiply the load of an overloaded cluster. A forwarded page is never
 * forwarded again.
 */
public final class QueryService {
  private static final RpcMethod<ForwardedQuery, ForwardedPage> EXECUTE_PAGE =
      new RpcMethod<>(
          "ExecutePage",
          Codec.forMessage(ForwardedQuery.parser()),
          Codec.forMessage(ForwardedPage.parser()));

  private static final RpcMethod<StringValue, Empty> CANCEL_PAGE =
      new RpcMethod<>(
          "CancelPage", Codec.forMessage(StringValue.parser()), Codec.forMessage(Empty.parser()));
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);

  /** The owner enforces statement timeouts, and pings detect its failure. */
  private static final Duration FORWARD_TIMEOUT =
      Duration.ofMillis(Limits.MAX_TIMEOUT_MS.getValue());

  private final String nodeName;
  private final LocalExecutor executor;
  private final QueryRouter router;
  private final QueryMirror mirror;
  private final RpcClient rpcClient;
  private final Admission admission;
  private final MonotonicClock clock;
  private final AtomicLong lastPageNumber = new AtomicLong();
  private final Map<String, Cancellation> cancellationsByPageId = new ConcurrentHashMap<>();
  private final LongAdder forwardedCount = new LongAdder();
  private final LongAdder failedForwardCount = new LongAdder();

  public QueryService(
      String nodeName,
      LocalExecutor executor,
      QueryRouter router,
      QueryMirror mirror,
      RpcClient rpcClient,
      Admission admission,
      MonotonicClock clock) {
    this.nodeName = nodeName;
    this.executor = executor;
    this.router = router;
    this.mirror = mirror;
    this.rpcClient = rpcClient;
    this.admission = admission;
    this.clock = clock;
  }

  /** Accepts pages from other nodes, and exposes the forwarding counters. */
  public void register(RpcServer rpcServer, NodeMetrics metrics) {
    rpcServer.registerMethod(EXECUTE_PAGE, this::executeForwardedPage);
    rpcServer.registerMethod(CANCEL_PAGE, this::cancelForwardedPage);
    metrics.addCounter("forwarded_queries", "Pages that another node ran", forwardedCount::sum);
    metrics.addCounter(
        "failed_forwards", "Pages that an owner did not answer", failedForwardCount::sum);
  }

  /** Runs all statements of {@code request} at one version. */
  public PageSummary executePage(Principal principal, QueryRequest request, PageWriter writer) {
    long startNanos = clock.getNanos();
    List<String> datasets = request.guessDatasets();
    List<URI> preferredUrls = List.of();
    if (!datasets.isEmpty()) {
      preferredUrls = router.getPreferredUrls(datasets.getFirst());
      Route route = router.chooseRoute(datasets.getFirst(), executor.getLoad());
      for (Member target : route.targets()) {
        boolean requiresFreeSlot =
            route.isLocalOwner() || !target.equals(route.targets().getLast());
        Optional<ForwardedPage> page = forwardPage(target, principal, request, requiresFreeSlot);
        if (page.isEmpty()) {
          continue;
        }
        if (page.get().getTooLarge()) {
          break;
        }
        ForwardedPages.replayPage(page.get(), writer);
        forwardedCount.increment();
        Duration snapshotTime = Duration.ofNanos(page.get().getSnapshotNanos());
        return new PageSummary(
            target.name(), snapshotTime, clock.getElapsedSince(startNanos), preferredUrls);
      }
    }
    Duration snapshotTime = executeLocally(principal, request, datasets, writer);
    return new PageSummary(
        nodeName, snapshotTime, clock.getElapsedSince(startNanos), preferredUrls);
  }

  private Duration executeLocally(
      Principal principal, QueryRequest request, List<String> datasets, PageWriter writer) {
    long startNanos = clock.getNanos();
    Duration snapshotTime = executor.executePage(principal, request, datasets, writer);
    if (!datasets.isEmpty()) {
      mirror.offerPage(principal, request, datasets.getFirst(), clock.getElapsedSince(startNanos));
    }
    return snapshotTime;
  }

  /** Returns empty if the page should run elsewhere. An error in the page itself is thrown. */
  private Optional<ForwardedPage> forwardPage(
      Member target, Principal principal, QueryRequest request, boolean requiresFreeSlot) {
    String pageId = nodeName + "/" + lastPageNumber.incrementAndGet();
    Runnable canceller = () -> Futures.VIRTUAL_THREADS.execute(() -> sendCancel(target, pageId));
    request.cancellation().addListener(canceller);
    try {
      return Optional.of(
          rpcClient.call(
              target.rpcAddress(),
              EXECUTE_PAGE,
              ForwardedQueries.encodeQuery(pageId, principal, request)
                  .setRequiresFreeSlot(requiresFreeSlot)
                  .build(),
              FORWARD_TIMEOUT,
              RpcClient.SUSPICION_TIMEOUT));
    } catch (LockstepException e) {
      if (request.cancellation().isCancelled()) {
        throw new QueryCancelledException();
      }
      if (!e.getCode().isRetryable()
          || (e.getCode() == ErrorCode.OVERLOADED && !requiresFreeSlot)) {
        throw e;
      }
      failedForwardCount.increment();
      return Optional.empty();
    } finally {
      request.cancellation().removeListener(canceller);
    }
  }

  /** If the cancellation is lost or overtakes its page, the page runs to its end. */
  private void sendCancel(Member target, String pageId) {
    try {
      rpcClient.call(
          target.rpcAddress(),
          CANCEL_PAGE,
          StringValue.of(pageId),
          CANCEL_TIMEOUT,
          RpcClient.SUSPICION_TIMEOUT);
    } catch (LockstepException e) {
      failedForwardCount.increment();
    }
  }

  private Empty cancelForwardedPage(StringValue pageId) {
    Optional.ofNullable(cancellationsByPageId.get(pageId.getValue()))
        .ifPresent(Cancellation::cancel);
    return Empty.getDefaultInstance();
  }

  private ForwardedPage executeForwardedPage(ForwardedQuery query) {
    if (query.getRequiresFreeSlot() && executor.getLoad() == LocalLoad.FULL) {
      throw new LockstepException(
          ErrorCode.OVERLOADED, "node=%s has no free slot".formatted(nodeName));
    }
    try (var _ = admission.admitRequest();
        var _ = MDC.putCloseable(Admission.REQUEST_ID_KEY, query.getRequestId())) {
      QueryRequest request = ForwardedQueries.decodeRequest(query);
      cancellationsByPageId.put(query.getPageId(), request.cancellation());
      ForwardedPages.Encoder encoder = new ForwardedPages.Encoder();
      Principal principal = ForwardedQueries.decodePrincipal(query);
      return encoder.finishPage(
          executeLocally(principal, request, request.guessDatasets(), encoder));
    } catch (ForwardedPages.PageTooLargeException e) {
      return ForwardedPage.newBuilder().setTooLarge(true).build();
    } finally {
      cancellationsByPageId.remove(query.getPageId());
    }
  }
}
