package dev.lockstep.server.query;

import com.google.protobuf.StringValue;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.proto.WorkingSet;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the caches of a new replica by running the recent queries of a warm one. That loads their
 * plans, metadata and columns, and starts to follow their tables. Thread-safe.
 */
public final class ReplicaWarmer {
  /** Identifies the queries that have no client. */
  static final ClientConnection CONNECTION = () -> true;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaWarmer.class);
  private static final RpcMethod<StringValue, WorkingSet> READ_WORKING_SET =
      new RpcMethod<>(
          "ReadWorkingSet",
          Codec.forMessage(StringValue.parser()),
          Codec.forMessage(WorkingSet.parser()));
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_STANDBY_PASSES = 20;

  private final LocalExecutor executor;
  private final Membership membership;
  private final RpcClient rpcClient;
  private final Map<String, CompletableFuture<Void>> loadsByDataset = new ConcurrentHashMap<>();

  public ReplicaWarmer(LocalExecutor executor, Membership membership, RpcClient rpcClient) {
    this.executor = executor;
    this.membership = membership;
    this.rpcClient = rpcClient;
  }

  public void register(RpcServer rpcServer) {
    rpcServer.registerMethod(
        READ_WORKING_SET,
        dataset ->
            WorkingSet.newBuilder()
                .addAllQueries(
                    isWarming(dataset.getValue())
                        ? List.of()
                        : executor.getWorkingSets().listQueries(dataset.getValue()))
                .build());
    membership.addViewListener(this::startLoads);
  }

  /**
   * Loads the datasets that a standby node is about to serve. It repeats their queries, so that the
   * JVM compiles the operators that they use.
   */
  void loadAll() {
    startLoads(membership.getView());
    loadsByDataset.values().forEach(CompletableFuture::join);
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    for (int pass = 0;
        pass < MAX_STANDBY_PASSES
            && membership.isOnStandby()
            && !MonotonicClock.SYSTEM.hasElapsed(startNanos, TIMEOUT);
        pass++) {
      ClusterView view = membership.getView();
      view.listRoutedDatasets(membership.getSelf())
          .forEach(dataset -> loadDataset(view, dataset, startNanos));
    }
  }

  /** Returns whether another replica should answer for {@code dataset}. */
  boolean isWarming(String dataset) {
    CompletableFuture<Void> load = loadsByDataset.get(dataset);
    return (load != null && !load.isDone()) || membership.isOnStandby();
  }

  private void startLoads(ClusterView view) {
    Set<String> datasets = view.listRoutedDatasets(membership.getSelf());
    loadsByDataset.keySet().retainAll(datasets);
    for (String dataset : datasets) {
      var _ =
          loadsByDataset.computeIfAbsent(
              dataset,
              _ ->
                  executor.getWorkingSets().listQueries(dataset).isEmpty()
                      ? CompletableFuture.runAsync(
                          () -> loadDataset(view, dataset, MonotonicClock.SYSTEM.getNanos()),
                          Futures.VIRTUAL_THREADS)
                      : CompletableFuture.completedFuture(null));
    }
  }

  private void loadDataset(ClusterView view, String dataset, long startNanos) {
    for (ForwardedQuery query : fetchQueries(view, dataset)) {
      if (MonotonicClock.SYSTEM.hasElapsed(startNanos, TIMEOUT)) {
        return;
      }
      var _ = runQuery(query);
    }
  }

  private List<ForwardedQuery> fetchQueries(ClusterView view, String dataset) {
    for (Member peer : view.getActiveOwners(dataset)) {
      try {
        WorkingSet found =
            rpcClient.call(
                peer.rpcAddress(),
                READ_WORKING_SET,
                StringValue.of(dataset),
                TIMEOUT,
                RpcClient.SUSPICION_TIMEOUT);
        if (found.getQueriesCount() > 0) {
          return found.getQueriesList();
        }
      } catch (LockstepException e) {
        LOG.debug("node={} did not send its working set", peer.name(), e);
      }
    }
    return List.of();
  }

  /** Runs {@code query} at the latest version, and returns whether it succeeded. */
  boolean runQuery(ForwardedQuery query) {
    QueryRequest original = ForwardedQueries.decodeRequest(query);
    QueryRequest request =
        new QueryRequest(
            original.statements(),
            new ReadSource.Selected(new VersionSelector.Latest()),
            ResultFormat.JSON,
            original.defaultDataset(),
            TIMEOUT,
            original.expectedSchemas(),
            /* now= */ null);
    Caller caller =
        new Caller(ForwardedQueries.decodePrincipal(query), CONNECTION, new Cancellation());
    try (PageSource page = executor.openPage(caller, request, request.guessDatasets())) {
      page.writeResults(OutputStream.nullOutputStream());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.debug(
          "a query that warms datasets={} failed with {}", request.guessDatasets(), e.getClass());
      return false;
    }
  }
}
