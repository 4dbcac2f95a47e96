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
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.proto.SampledQuery;
import dev.lockstep.server.proto.WorkingSet;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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

  private final LocalExecutor executor;
  private final Membership membership;
  private final RpcClient rpcClient;
  private final Map<String, CompletableFuture<Void>> loadsByDataset = new ConcurrentHashMap<>();
  private final Cancellation shutdown = new Cancellation();
  private volatile @Nullable Deadline startDeadline;
  private volatile Predicate<String> coldShards = _ -> false;

  public ReplicaWarmer(LocalExecutor executor, Membership membership, RpcClient rpcClient) {
    this.executor = executor;
    this.membership = membership;
    this.rpcClient = rpcClient;
  }

  public void register(RpcServer rpcServer) {
    rpcServer.registerMethod(
        READ_WORKING_SET,
        dataset ->
            isWarming(dataset.getValue())
                ? WorkingSet.getDefaultInstance()
                : executor.getWorkingSets().getWorkingSet(dataset.getValue()));
    membership.addViewListener(this::startLoads);
  }

  /** Makes {@link #isStarting} true until {@code deadline}, or until {@link #finishStart}. */
  public void beginStart(Deadline deadline) {
    startDeadline = deadline;
  }

  public void finishStart() {
    startDeadline = null;
  }

  /** Returns whether this node is not ready, because its {@link StartupReplay} has not ended. */
  public boolean isStarting() {
    Deadline deadline = startDeadline;
    return deadline != null && !deadline.hasPassed();
  }

  /** Cancels the running queries of this class, and all later ones. */
  public void cancelQueries() {
    shutdown.cancel();
  }

  boolean isCancelled() {
    return shutdown.isCancelled();
  }

  /** Lists the working sets in {@code store}. */
  public StartupReplay prepareReplay(ObjectStore store) {
    return new StartupReplay(executor, this, membership, new WorkingSetStore(store));
  }

  /** Returns the number of pages that this node has run, without replays. */
  public long getClientPageCount() {
    return executor.getClientPageCount();
  }

  /** {@code isShardCold} accepts the datasets whose statements would wait for a load here. */
  void setColdShards(Predicate<String> isShardCold) {
    coldShards = isShardCold;
  }

  /** Returns whether another replica should answer for {@code dataset}. */
  boolean isWarming(String dataset) {
    CompletableFuture<Void> load = loadsByDataset.get(dataset);
    return (load != null && !load.isDone())
        || isStarting()
        || membership.isOnStandby()
        || coldShards.test(dataset);
  }

  private void startLoads(ClusterView view) {
    if (isStarting()) {
      return;
    }
    Set<String> datasets = view.listRoutedDatasets(membership.getSelf());
    loadsByDataset.keySet().retainAll(datasets);
    for (String dataset : datasets) {
      var _ =
          loadsByDataset.computeIfAbsent(
              dataset,
              _ ->
                  executor.getWorkingSets().getWorkingSet(dataset).getQueriesCount() == 0
                      ? CompletableFuture.runAsync(
                          () -> loadDataset(view, dataset), Futures.VIRTUAL_THREADS)
                      : CompletableFuture.completedFuture(null));
    }
  }

  private void loadDataset(ClusterView view, String dataset) {
    Deadline deadline = Deadline.createAfter(MonotonicClock.SYSTEM, TIMEOUT);
    WorkingSet workingSet = fetchWorkingSet(view, dataset).orElse(WorkingSet.getDefaultInstance());
    for (SampledQuery query : workingSet.getQueriesList()) {
      if (deadline.hasPassed()) {
        return;
      }
      var _ = runQuery(query.getQuery());
    }
  }

  Optional<WorkingSet> fetchWorkingSet(ClusterView view, String dataset) {
    return fetchWorkingSet(view.getActiveOwners(dataset), dataset);
  }

  Optional<WorkingSet> fetchWorkingSet(List<Member> peers, String dataset) {
    for (Member peer : peers) {
      try {
        WorkingSet found =
            rpcClient.call(
                peer.rpcAddress(),
                READ_WORKING_SET,
                StringValue.of(dataset),
                TIMEOUT,
                RpcClient.SUSPICION_TIMEOUT);
        if (found.getQueriesCount() > 0) {
          return Optional.of(found);
        }
      } catch (LockstepException e) {
        LOG.debug("node={} did not send its working set", peer.name(), e);
      }
    }
    return Optional.empty();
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
    // The timeout of the request applies to each statement of its page.
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        end.completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                hasEnded -> {
                  if (!hasEnded) {
                    Futures.VIRTUAL_THREADS.execute(caller.cancellation()::cancel);
                  }
                });
    Runnable canceller = caller.cancellation()::cancel;
    shutdown.addListener(canceller);
    try (PageSource page = executor.openPage(caller, request, request.guessDatasets())) {
      page.writeResults(OutputStream.nullOutputStream());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.debug(
          "a query that warms datasets={} failed with {}", request.guessDatasets(), e.getClass());
      return false;
    } finally {
      end.complete(true);
      shutdown.removeListener(canceller);
    }
  }
}
