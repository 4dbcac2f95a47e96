package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.rpc.ResponseStream;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.proto.SchemaProtos;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.query.fragment.FragmentRows;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ForwardedFragment;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.FragmentAnswer;
import dev.lockstep.server.proto.ResultBatch;
import dev.lockstep.server.proto.ResultFormat;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the fragments of a page's statements to other nodes, as forwarded pages of their own. */
public final class RemoteFragments {
  private final String ownName;
  private final Supplier<ClusterView> view;
  private final RpcClient rpcClient;
  private final NodeCache nodeCache;
  private final LongAdder receivedNodeCount = new LongAdder();
  private volatile @Nullable FragmentWorkers latestWorkers;

  public RemoteFragments(
      String ownName, Supplier<ClusterView> view, RpcClient rpcClient, NodeCache nodeCache) {
    this.ownName = ownName;
    this.nodeCache = nodeCache;
    this.view = view;
    this.rpcClient = rpcClient;
  }

  void register(RpcServer rpcServer) {
    CoordinatorMetadata.register(rpcServer, nodeCache);
  }

  CoordinatorMetadata openMetadata(String coordinatorAddress) {
    return new CoordinatorMetadata(nodeCache, rpcClient, coordinatorAddress, receivedNodeCount);
  }

  /** Returns the metadata nodes that this node has read from coordinators. */
  public long getReceivedNodeCount() {
    return receivedNodeCount.sum();
  }

  /**
   * Returns the cluster for the statements of {@code request}.
   *
   * @param snapshot a version whose lease this node holds, or null if it is not confirmed yet
   */
  FragmentCluster openCluster(
      Principal principal, QueryRequest request, @Nullable Snapshot snapshot) {
    return new FragmentCluster() {
      private final Supplier<FragmentWorkers> workers =
          Suppliers.memoize(RemoteFragments.this::getWorkers);

      @Override
      public String getOwnName() {
        return ownName;
      }

      @Override
      public List<String> listNodes() {
        return workers.get().listNames();
      }

      @Override
      public List<Shard> listShards(Table table) {
        return workers.get().listShards(table);
      }

      @Override
      public boolean isResponsive(String node) {
        return rpcClient.isResponsive(getAddress(node)) && !workers.get().isImpaired(node);
      }

      @Override
      public boolean hasConfirmedVersion() {
        return snapshot != null;
      }

      @Override
      public Call startCall(String node, FragmentRequest fragment, Semaphore events) {
        ForwardedQuery query =
            encodeQuery(
                principal,
                request,
                requireNonNull(snapshot),
                fragment,
                workers.get().getOwnAddress());
        return new RemoteCall(
            rpcClient.openStream(
                getAddress(node), ForwardedQueryHandler.STREAM_PAGE, query, events));
      }

      private String getAddress(String node) {
        return workers.get().getAddress(node);
      }
    };
  }

  private FragmentWorkers getWorkers() {
    ClusterView current = view.get();
    FragmentWorkers workers = latestWorkers;
    if (workers == null || !workers.isOf(current)) {
      workers = new FragmentWorkers(current, ownName);
      latestWorkers = workers;
    }
    return workers;
  }

  private static ForwardedQuery encodeQuery(
      Principal principal,
      QueryRequest page,
      Snapshot snapshot,
      FragmentRequest fragment,
      String ownAddress) {
    QueryRequest request =
        new QueryRequest(
            List.of(SqlStatement.of(fragment.sql(), List.of())),
            new ReadSource.Leased(snapshot.getVersion(), snapshot.getRootRef(), null),
            ResultFormat.ROWS,
            page.defaultDataset(),
            page.timeout(),
            ExpectedSchemas.NONE,
            fragment.now());
    ForwardedFragment.Builder encoded =
        ForwardedFragment.newBuilder()
            .setCoordinatorAddress(ownAddress)
            .addAllParameters(fragment.parameters())
            .setPlanFingerprint(fragment.planFingerprint())
            .setNodeIndex(fragment.task().nodeIndex())
            .setTableIndex(fragment.task().tableIndex())
            .setMaxResultBytes(fragment.task().maxResultBytes());
    switch (fragment.rows()) {
      case FragmentRows.Keys(RowPredicate range) ->
          encoded.setKeyRange(range.toProto().toByteString());
      case FragmentRows.Files(List<FileSlice> slices, boolean reusesResults) -> {
        encoded.setReusesResults(reusesResults);
        slices.forEach(
            slice ->
                encoded
                    .addSlicesBuilder()
                    .setEntryId(slice.entryId())
                    .setIndex(slice.index())
                    .setCount(slice.count()));
      }
    }
    ForwardedQuery.Builder query =
        ForwardedQueries.encodeQuery(principal, request).toBuilder().setFragment(encoded);
    // A worker knows at most the roots at which this dataset changed, and would read the store.
    request.guessDatasets().stream()
        .limit(1)
        .flatMap(name -> snapshot.findDataset(name).stream())
        .forEach(dataset -> query.setLeasedDataset(ForwardedQueries.encodeDataset(dataset)));
    return query.build();
  }

  private static FragmentRows decodeRows(ForwardedFragment fragment) {
    if (!fragment.hasKeyRange()) {
      return new FragmentRows.Files(
          fragment.getSlicesList().stream()
              .map(slice -> new FileSlice(slice.getEntryId(), slice.getIndex(), slice.getCount()))
              .toList(),
          fragment.getReusesResults());
    }
    try {
      return new FragmentRows.Keys(
          RowPredicate.fromProto(SchemaProtos.RowPredicate.parseFrom(fragment.getKeyRange())));
    } catch (InvalidProtocolBufferException e) {
      throw new LockstepException(ErrorCode.INTERNAL, "malformed key range of a fragment", e);
    }
  }

  static FragmentRequest decodeRequest(QueryRequest request, ForwardedFragment fragment) {
    return new FragmentRequest(
        request.statements().getFirst().sql(),
        fragment.getParametersList(),
        requireNonNull(request.now()),
        fragment.getPlanFingerprint(),
        new FragmentRunner.Task(
            fragment.getNodeIndex(), fragment.getTableIndex(), fragment.getMaxResultBytes()),
        decodeRows(fragment));
  }

  static FragmentAnswer encodeResult(FragmentResult result) {
    return FragmentAnswer.newBuilder()
        .setGroups(result.groups())
        .setRefusal(Strings.nullToEmpty(result.refusal()))
        .setCpuNanos(result.cpuTime().toNanos())
        .setCacheHitCount(result.cacheHitCount())
        .setCacheMissCount(result.cacheMissCount())
        .setFetchedBytes(result.fetchedBytes())
        .build();
  }

  private static FragmentResult decodeResult(ByteString bytes) {
    try {
      FragmentAnswer answer = FragmentAnswer.parseFrom(bytes);
      return new FragmentResult(
          answer.getGroups(),
          Strings.emptyToNull(answer.getRefusal()),
          Duration.ofNanos(answer.getCpuNanos()),
          answer.getCacheHitCount(),
          answer.getCacheMissCount(),
          answer.getFetchedBytes());
    } catch (InvalidProtocolBufferException e) {
      throw new LockstepException(ErrorCode.INTERNAL, "malformed answer to a fragment", e);
    }
  }

  private static final class RemoteCall implements FragmentCluster.Call {
    private final ResponseStream<ResultBatch> stream;
    private ByteString content = ByteString.EMPTY;

    RemoteCall(ResponseStream<ResultBatch> stream) {
      this.stream = stream;
    }

    @Override
    public @Nullable FragmentResult pollResult() {
      for (ResultBatch batch = stream.pollResponse();
          batch != null;
          batch = stream.pollResponse()) {
        content = content.concat(batch.getContent());
        if (batch.getIsLast()) {
          return decodeResult(content);
        }
      }
      stream.checkResponsive(QueryRouter.FAILURE_TIMEOUT);
      return null;
    }

    @Override
    public void close() {
      stream.close();
    }
  }
}
