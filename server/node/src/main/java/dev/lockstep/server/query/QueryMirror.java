package dev.lockstep.server.query;

import com.google.protobuf.Empty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ForwardedQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends copies of finished pages to standby nodes, which execute them and discard the results. That
 * fills their caches and compiles their code before a client waits for them. Thread-safe.
 */
public final class QueryMirror {
  private static final RpcMethod<ForwardedQuery, Empty> MIRROR_PAGE =
      new RpcMethod<>("MirrorPage", Codec.forMessage(ForwardedQuery.parser()), Codec.EMPTY);

  /** A slower page would occupy the standby node, and is unlikely to be repeated. */
  private static final Duration MAX_PAGE_TIME = Duration.ofMillis(250);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A page that misses the caches mostly waits for the store. */
  private static final int PAGES_PER_CORE = 2;

  private final LocalExecutor executor;
  private final QueryRouter router;
  private final RpcClient rpcClient;
  private final Semaphore permits;
  private final LongAdder executedCount = new LongAdder();

  public QueryMirror(
      LocalExecutor executor, QueryRouter router, RpcClient rpcClient, int coreCount) {
    this.executor = executor;
    this.router = router;
    this.rpcClient = rpcClient;
    this.permits = new Semaphore(PAGES_PER_CORE * coreCount);
  }

  /** Accepts copies from other nodes. */
  public void register(RpcServer rpcServer) {
    rpcServer.registerMethod(MIRROR_PAGE, this::executeCopy);
  }

  /** Returns the number of copies that this node has executed. */
  public long getExecutedCount() {
    return executedCount.sum();
  }

  /** Offers a page that took {@code pageTime} on this node to the standby owners. Never blocks. */
  void offerPage(Principal principal, QueryRequest request, String dataset, Duration pageTime) {
    List<Member> targets = router.listMirrorTargets(dataset);
    if (targets.isEmpty() || pageTime.compareTo(MAX_PAGE_TIME) > 0) {
      return;
    }
    ForwardedQuery query =
        ForwardedQueries.encodeQuery("", principal, request)
            .setTimeoutMillis(TIMEOUT.toMillis())
            .build();
    for (Member target : targets) {
      var _ = rpcClient.startCall(target.rpcAddress(), MIRROR_PAGE, query, TIMEOUT);
    }
  }

  private Empty executeCopy(ForwardedQuery query) {
    if (permits.tryAcquire()) {
      try {
        QueryRequest request = ForwardedQueries.decodeRequest(query);
        executor.executePage(
            ForwardedQueries.decodePrincipal(query),
            request,
            request.guessDatasets(),
            new ForwardedPages.Encoder());
      } catch (LockstepException | ForwardedPages.PageTooLargeException _) {
        // No client waits for a copy, and the work up to the failure has filled the caches.
      } finally {
        executedCount.increment();
        permits.release();
      }
    }
    return Empty.getDefaultInstance();
  }
}
