package dev.lockstep.server.query;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.PortableQuery;
import dev.lockstep.server.proto.PortableQueryList;
import dev.lockstep.server.proto.PortableQueryRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the shapes that are common on other replicas once on this node's own tables, and discards
 * the results. The first page of a shape waits for its plan, its columns and the JIT compiler, and
 * a replica with one query a second would meet new shapes for many minutes. See journal/warm-up.md.
 */
public final class ShapeGossip implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShapeGossip.class);
  private static final RpcMethod<PortableQueryRequest, PortableQueryList> LIST_COMMON_QUERIES =
      new RpcMethod<>(
          "ListCommonQueries",
          Codec.forMessage(PortableQueryRequest.parser()),
          Codec.forMessage(PortableQueryList.parser()));
  private static final Duration MIN_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Each round without a new shape lengthens the interval, up to this multiple. */
  private static final int MAX_INTERVAL_FACTOR = 60;

  /** After this many, a node runs one shape per idle round, however many clients invent. */
  private static final int MAX_BURST_SHAPES = 512;

  private final LocalExecutor executor;
  private final PortableQueries queries;
  private final ReplicaWarmer warmer;
  private final Membership membership;
  private final RpcClient rpcClient;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private int shapeCredit = MAX_BURST_SHAPES;

  public ShapeGossip(
      LocalExecutor executor, ReplicaWarmer warmer, Membership membership, RpcClient rpcClient) {
    this.executor = executor;
    this.queries = executor.getPortableQueries();
    this.warmer = warmer;
    this.membership = membership;
    this.rpcClient = rpcClient;
  }

  public void start(RpcServer rpcServer) {
    rpcServer.registerMethod(LIST_COMMON_QUERIES, queries::listCommonQueries);
    Thread.ofVirtual().name("shape-gossip").start(this::runRounds);
  }

  private void runRounds() {
    int intervalFactor = 1;
    while (!Uninterruptibles.awaitUninterruptibly(
        stopSignal, MIN_INTERVAL.multipliedBy(intervalFactor))) {
      ClusterView view = membership.getView();
      Set<String> datasets = view.listRoutedDatasets(membership.getSelf());
      if (datasets.isEmpty()) {
        intervalFactor = 4;
      } else {
        boolean hasLearned = runShapes(fetchQueries(view, datasets), datasets);
        intervalFactor =
            hasLearned && shapeCredit > 0 ? 1 : Math.min(intervalFactor + 1, MAX_INTERVAL_FACTOR);
        shapeCredit = Math.min(shapeCredit + 1, MAX_BURST_SHAPES);
      }
    }
  }

  private List<PortableQuery> fetchQueries(ClusterView view, Set<String> datasets) {
    List<Member> replicas = view.listRoutedMembers();
    Member peer = replicas.get(ThreadLocalRandom.current().nextInt(replicas.size()));
    try {
      return rpcClient
          .call(
              peer.rpcAddress(),
              LIST_COMMON_QUERIES,
              queries.createRequest(datasets),
              CALL_TIMEOUT,
              CALL_TIMEOUT)
          .getQueriesList();
    } catch (RuntimeException e) {
      LOG.debug("node={} did not send its common queries", peer.name(), e);
      return List.of();
    }
  }

  /**
   * Returns whether it ran all of at least one query. Those that a busy node skips are fetched
   * again.
   */
  private boolean runShapes(List<PortableQuery> newQueries, Set<String> datasets) {
    for (PortableQuery query : newQueries) {
      if (shapeCredit == 0 || executor.isBusy() || stopSignal.getCount() == 0) {
        return false;
      }
      shapeCredit--;
      Optional<ForwardedQuery> bound = queries.bindQuery(query, datasets);
      if (bound.isPresent() && warmer.runQuery(bound.get())) {
        queries.addCommonQuery(query);
      }
    }
    return !newQueries.isEmpty();
  }

  @Override
  public void close() {
    stopSignal.countDown();
  }
}
