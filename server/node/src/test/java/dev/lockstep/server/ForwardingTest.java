package dev.lockstep.server;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.rpc.ResponseSink;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.Quota;
import dev.lockstep.server.metrics.DatasetMetrics;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.ForwardedStatement;
import dev.lockstep.server.proto.ResultBatch;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.query.ExpectedSchemas;
import dev.lockstep.server.query.ForwardedQueryHandler;
import dev.lockstep.server.query.LocalExecutor;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.QueryLog;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.QueryService;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.query.ReplicaWarmer;
import dev.lockstep.server.query.SlowQueryLog;
import dev.lockstep.server.query.SqlStatement;
import dev.lockstep.server.query.StatementRecorder;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.QueryQueue;
import dev.lockstep.server.service.QuotaLimiter;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.server.service.StarvationLimit;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A query service whose replicas are mocks. */
class ForwardingTest extends SingleNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(40);
  private static final RpcSecurity SECURITY = new RpcSecurity("secret", null);
  private static final RpcMethod<ForwardedQuery, ResultBatch> STREAM_PAGE =
      new RpcMethod<>(
          "StreamPage",
          Codec.forMessage(ForwardedQuery.parser()),
          Codec.forMessage(ResultBatch.parser()));

  private enum Behavior {
    ANSWER,
    REFUSE,
    DRAIN,
    STALL,
    CRASH
  }

  private final Queue<Behavior> behaviors = new ConcurrentLinkedQueue<>();
  private final Queue<Boolean> fatalFlags = new ConcurrentLinkedQueue<>();
  private final AtomicInteger cancelCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> carriers = CompletableFuture.completedFuture(true);

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService eventLoop = Executors.newSingleThreadScheduledExecutor();

  @AutoClose
  private final QueryQueue queryQueue =
      QueryQueue.start(
          new SlotScheduler(1, MonotonicClock.SYSTEM),
          StarvationLimit.createForProcess(),
          task -> {
            var _ = carriers.thenRunAsync(task, Futures.VIRTUAL_THREADS);
          },
          eventLoop);

  private final List<FreezableProxy> proxies = new ArrayList<>();
  private final List<RpcServer> servers = new ArrayList<>();
  private volatile long maxRpcNanos = Long.MAX_VALUE;
  private volatile Quota quota;
  private final MonotonicClock rpcClock =
      () -> Math.min(MonotonicClock.SYSTEM.getNanos(), maxRpcNanos);
  @AutoClose private final RpcClient rpcClient = new RpcClient(SECURITY, rpcClock);
  private QueryService queries =
      createService(List.of(startReplica(), startReplica()), new Random(1));

  @AfterEach
  void stopReplicas() {
    carriers.complete(true);
    cancelCount.incrementAndGet();
    proxies.forEach(FreezableProxy::close);
    servers.forEach(RpcServer::close);
  }

  @Test
  void runsNothingOnAColdNodeWhileReplicasAreOverloaded() {
    behaviors.addAll(List.of(Behavior.REFUSE, Behavior.REFUSE));

    assertThatThrownBy(this::runQuery).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(runQuery()).startsWith("replica");
  }

  @Test
  void triesASecondReplicaAfterARefusal() {
    behaviors.add(Behavior.REFUSE);

    assertThat(runQuery()).startsWith("replica");
  }

  @Test
  void stopsTryingSecondReplicasUntilPagesSucceedAgain() throws InterruptedException {
    behaviors.addAll(Collections.nCopies(100, Behavior.REFUSE));
    for (int pageCount = 0; pageCount < 20; pageCount++) {
      assertThatThrownBy(this::runQuery).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      Thread.sleep(REFUSAL_BACKOFF);
    }
    assertThat(fatalFlags).hasSize(25);

    behaviors.clear();
    TestCluster.waitUntil(
        () -> {
          IntStream.range(0, 100).forEach(_ -> runQuery());
          behaviors.add(Behavior.REFUSE);
          return catchThrowable(this::runQuery) == null;
        });
  }

  @Test
  void runsLocallyOnceEveryReplicaIsUnavailable() {
    behaviors.addAll(List.of(Behavior.DRAIN, Behavior.DRAIN));

    assertThat(runQuery()).isEqualTo("node-0");
  }

  @Test
  void doesNotRepeatANewStatementWhoseNodeDied() {
    behaviors.addAll(List.of(Behavior.CRASH, Behavior.DRAIN));

    assertThatThrownBy(this::runQuery).hasMessageContaining("not repeated");
    assertThat(fatalFlags).containsExactly(false, true);
  }

  @Test
  void doesNotRepeatANewLiteralOfAKnownShapeWhoseNodeDied() {
    String sql = "SELECT repeat('a', %d) FROM " + events;
    client.query(sql.formatted(1)).expectOk();
    // No replica seems silent, so only the second page, whose latency is known, can be hedged.
    maxRpcNanos = MonotonicClock.SYSTEM.getNanos();
    // The other replica then gets that page twice: as a hedge, and after the crash.
    behaviors.addAll(List.of(Behavior.ANSWER, Behavior.CRASH, Behavior.DRAIN, Behavior.DRAIN));
    runQuery(sql.formatted(1));

    assertThatThrownBy(() -> runQuery(sql.formatted(2))).hasMessageContaining("not repeated");
  }

  @Test
  void refusesAPageThatNoReplicaAdmits() {
    // Such replicas answer pings on their event loops, while their handlers wait for a carrier.
    carriers = new CompletableFuture<>();

    assertThat(
            CompletableFuture.supplyAsync(this::runQuery, Futures.VIRTUAL_THREADS)
                .handle(
                    (_, error) ->
                        error.getCause() instanceof LockstepException cause
                            ? cause.getCode()
                            : null))
        .succeedsWithin(Duration.ofSeconds(12))
        .isEqualTo(ErrorCode.OVERLOADED);
    carriers.complete(true);
    servers.forEach(RpcServer::close);
    assertThat(fatalFlags).isEmpty();
    servers.clear();
  }

  @Test
  void registersTheHandlerOfANodeWithAStartTimeout() {
    NodeServices services = cluster.getNode(0).getServices();
    LocalExecutor executor = createExecutor(services);
    ReplicaWarmer warmer = new ReplicaWarmer(executor, services.membership(), rpcClient);
    RpcServer server = servers.getFirst();
    new ForwardedQueryHandler(
            executor,
            warmer,
            new Admission(
                services.admission().getMemoryBudget(),
                queryQueue,
                services.admission().getRequestQueue(),
                new TenantShares(MonotonicClock.SYSTEM)))
        .register(server);
    carriers = new CompletableFuture<>();
    String address = "127.0.0.1:" + server.getPort();
    ForwardedQuery query = ForwardedQuery.getDefaultInstance();

    assertThatThrownBy(() -> rpcClient.call(address, STREAM_PAGE, query, TIMEOUT, TIMEOUT))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  @Test
  void repeatsAStatementOnANodeWhereItHasSucceeded() {
    Member node = cluster.getNode(0).getServices().membership().getSelf();
    ForwardedQuery query =
        ForwardedQuery.newBuilder()
            .setGrants(Grants.ADMIN.toMessage())
            .setMayBeFatal(true)
            .addStatements(
                ForwardedStatement.newBuilder()
                    .setSql("FROM " + vehicles)
                    .setParameters(ByteString.copyFrom(new byte[1])))
            .build();
    try (RpcClient peer =
        new RpcClient(new RpcSecurity(TestCluster.CLUSTER_SECRET, null), MonotonicClock.SYSTEM)) {
      Supplier<ResultBatch> call =
          () -> peer.call(node.rpcAddress(), STREAM_PAGE, query, TIMEOUT, TIMEOUT);
      assertThatThrownBy(call::get).hasMessageContaining("not repeated");

      client.query("FROM " + vehicles).expectOk();

      assertThat(call.get().getIsLast()).isTrue();
    }
  }

  @Test
  void resendsAStatementThatHasSucceededBefore() {
    behaviors.addAll(List.of(Behavior.ANSWER, Behavior.CRASH));
    runQuery();

    assertThat(runQuery()).startsWith("replica");
    assertThat(fatalFlags).containsExactly(false, false, false);
  }

  @Test
  void resendsANewStatementThatReachedNoReplica() {
    servers.forEach(RpcServer::close);

    assertThat(runQuery()).isEqualTo("node-0");
  }

  @Test
  void hedgesAStalledQueryAndCancelsTheLoser() {
    // The replica answers pings, so only a hedge can end the stall.
    IntStream.range(0, 500).forEach(_ -> runQuery());
    behaviors.add(Behavior.STALL);

    assertThat(runQuery()).startsWith("replica");
    TestCluster.waitUntil(() -> cancelCount.get() == 1);
  }

  @Test
  void hedgesNoQueryOfATenantWithAStatementQuota() {
    quota = new Quota("token:admin", null, 1L);
    IntStream.range(0, 500).forEach(_ -> runQuery());
    maxRpcNanos = MonotonicClock.SYSTEM.getNanos();
    behaviors.add(Behavior.STALL);

    var nodeName = CompletableFuture.supplyAsync(this::runQuery, Futures.VIRTUAL_THREADS);

    assertThat(nodeName)
        .failsWithin(Duration.ofSeconds(1))
        .withThrowableOfType(TimeoutException.class);
  }

  @Test
  void hedgesANewShapeAsOneThatMayBeFatal() {
    // Earns back the hedges that the first, slow calls may have used.
    IntStream.range(0, 500).forEach(_ -> runQuery());
    fatalFlags.clear();
    behaviors.add(Behavior.STALL);

    assertThat(runQuery("SELECT 1 FROM " + events)).startsWith("replica");
    assertThat(fatalFlags).containsOnlyOnce(true);
  }

  @Test
  void reachesAThirdReplicaWithNewLiteralsWhileTwoAreFrozen() {
    startReplicasAndFreezeTwo(3);

    for (int literal = 0; literal < 6; literal++) {
      assertThat(runQuery("SELECT %d FROM %s".formatted(literal, events))).isEqualTo("proxy-2");
    }
  }

  @Test
  void hedgesANewLiteralBeforeItsFrozenReplicasAreSuspected() {
    startReplicasAndFreezeTwo(3);
    maxRpcNanos = MonotonicClock.SYSTEM.getNanos();

    var nodeName = CompletableFuture.supplyAsync(this::runQuery, Futures.VIRTUAL_THREADS);

    // Each step is far below SUSPICION_TIMEOUT, so only hedges can reach the next replica.
    for (FreezableProxy proxy : proxies.subList(0, 2)) {
      TestCluster.waitUntil(proxy::hasBlockedBytes);
      maxRpcNanos = rpcClock.getNanos() + Duration.ofMillis(40).toNanos();
    }
    assertThat(nodeName).succeedsWithin(TIMEOUT).isEqualTo("proxy-2");
  }

  @Test
  void usesASubstituteWithoutAnErrorWhenBothReplicasAreFrozen() {
    startReplicasAndFreezeTwo(2);

    assertThat(runQuery()).isEqualTo("node-0");
  }

  /** Queries try the replicas in the order of their names. */
  private void startReplicasAndFreezeTwo(int replicaCount) {
    List<Member> replicas = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      FreezableProxy proxy = new FreezableProxy(servers.getFirst().getPort());
      proxies.add(proxy);
      rpcClient.checkReachable(proxy.getAddress(), TIMEOUT);
      replicas.add(
          new Member("proxy-" + index, proxy.getAddress(), client.url(), Set.of(Duty.QUERY), 1));
    }
    proxies.subList(0, 2).forEach(FreezableProxy::freezeConnections);
    queries = createService(replicas, () -> 0);
  }

  private String runQuery() {
    return runQuery("FROM " + events);
  }

  /** Returns the name of the node that answered. */
  private String runQuery(String sql) {
    Caller caller =
        new Caller(
            new Principal("admin", Grants.ADMIN), ClientConnection.ALWAYS_OPEN, new Cancellation());
    QueryRequest request =
        new QueryRequest(
            List.of(SqlStatement.of(sql)),
            new ReadSource.Selected(new VersionSelector.Latest()),
            ResultFormat.JSON,
            null,
            TIMEOUT,
            ExpectedSchemas.NONE,
            /* now= */ null);
    try (Page page = queries.openPage(caller, request)) {
      return page.getNodeName();
    }
  }

  private QueryService createService(List<Member> replicas, RandomGenerator random) {
    NodeServices services = cluster.getNode(0).getServices();
    ClusterView view = new ClusterView(replicas, Map.of(dataset, replicas), "");
    LocalExecutor executor = createExecutor(services);
    return new QueryService(
        executor,
        new ReplicaWarmer(executor, services.membership(), rpcClient),
        services.statements(),
        new QueryRouter(services.membership().getSelf(), () -> view, (_, _) -> true, random),
        rpcClient,
        () -> false);
  }

  private LocalExecutor createExecutor(NodeServices services) {
    return new LocalExecutor(
        services.engine(),
        services.snapshots(),
        services.scheduler(),
        services.membership(),
        new TenantShares(MonotonicClock.SYSTEM),
        new QuotaLimiter(_ -> quota, MonotonicClock.SYSTEM),
        new StatementRecorder(
            new SlowQueryLog(Duration.ofMinutes(1)),
            new QueryLog("node", InstantSource.system()),
            new DatasetMetrics(),
            new RequestHistory(),
            _ -> (_, _) -> List.of()),
        /* fragments= */ null);
  }

  private Member startReplica() {
    RpcServer server =
        RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
    server.registerStream(
        STREAM_PAGE,
        _ ->
            (handler, refusalHandler) ->
                queryQueue.submitQuery(() -> TenantShare.UNATTRIBUTED, handler, refusalHandler),
        (query, sink) -> {
          fatalFlags.add(query.getMayBeFatal());
          handleQuery(server, sink);
        });
    servers.add(server);
    return new Member(
        "replica-" + servers.size(),
        "127.0.0.1:" + server.getPort(),
        client.url(),
        Set.of(Duty.QUERY),
        1);
  }

  private void handleQuery(RpcServer server, ResponseSink<ResultBatch> sink) {

    switch (requireNonNullElse(behaviors.poll(), Behavior.ANSWER)) {
      case ANSWER -> sink.sendResponse(ResultBatch.newBuilder().setIsLast(true).build());
      case REFUSE -> throw new LockstepException(ErrorCode.OVERLOADED, "overloaded");
      case DRAIN -> throw new LockstepException(ErrorCode.UNAVAILABLE, "draining");
      case STALL -> waitForCancellation(sink);
      case CRASH -> {
        // The interrupt makes the server close its connections without waiting for this call.
        Thread.currentThread().interrupt();
        server.close();
        waitForCancellation(sink);
      }
    }
  }

  private void waitForCancellation(ResponseSink<ResultBatch> sink) {
    sink.addCancelListener(cancelCount::incrementAndGet);
    TestCluster.waitUntil(() -> cancelCount.get() > 0);
  }
}
