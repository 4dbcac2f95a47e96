package dev.lockstep.server.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.ValueCodec;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.NodeRowsRequest;
import dev.lockstep.server.proto.QueryLogPart;
import dev.lockstep.server.query.QueryLog;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the {@link NodeRows} of all nodes, with one concurrent call to each. */
final class ClusterRows {
  private static final RpcMethod<NodeRowsRequest, QueryLogPart> READ_NODE_ROWS =
      new RpcMethod<>(
          "ReadNodeRows",
          Codec.forMessage(NodeRowsRequest.parser()),
          Codec.forMessage(QueryLogPart.parser()));

  /** The nodes contribute equal parts. */
  private static final int MAX_LOG_ROW_COUNT = 20_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int ELAPSED_INDEX = LiveTable.QUERY_LOG.getColumnIndex("elapsed_ms");

  private final Supplier<Collection<Member>> members;
  private final RpcClient rpcClient;

  ClusterRows(
      Function<NodeRowsRequest, List<List<@Nullable Object>>> ownRows,
      Supplier<Collection<Member>> members,
      RpcServer rpcServer,
      RpcClient rpcClient) {
    this.members = members;
    this.rpcClient = rpcClient;
    rpcServer.registerMethod(READ_NODE_ROWS, request -> encodeRows(ownRows.apply(request)));
  }

  static QueryLogPart encodeRows(List<List<@Nullable Object>> rows) {
    return QueryLogPart.newBuilder()
        .addAllRows(Lists.transform(rows, ValueCodec::encodeValues))
        .build();
  }

  List<List<@Nullable Object>> readNodes(Principal principal) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    collectRows(
        createRequest(principal, LiveTable.NODES),
        rows::add,
        member -> rows.add(NodeRows.describeUnreachableNode(member)));
    return rows;
  }

  List<List<@Nullable Object>> readJobs(Principal principal) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    collectRows(createRequest(principal, LiveTable.MAINTENANCE_JOBS), rows::add, _ -> {});
    return rows;
  }

  List<List<@Nullable Object>> readRequestHistory(Principal principal, Instant startTime) {
    MergedHistory history = new MergedHistory();
    collectRows(
        createRequest(principal, LiveTable.REQUEST_HISTORY)
            .setStartMillis(startTime.toEpochMilli()),
        history::addNodeRow,
        _ -> {});
    return history.listRows();
  }

  List<List<@Nullable Object>> readQueryLog(Principal principal) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    collectRows(
        createRequest(principal, LiveTable.QUERY_LOG)
            .setMaxRowCount(MAX_LOG_ROW_COUNT / members.get().size()),
        rows::add,
        member -> rows.add(QueryLog.describeUnreachableNode(member.name())));
    return rows;
  }

  List<List<@Nullable Object>> readSlowestQueries(
      Principal principal, Instant startTime, int maxRowCount) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    collectRows(
        createRequest(principal, LiveTable.QUERY_LOG)
            .setMaxRowCount(Math.min(maxRowCount, MAX_LOG_ROW_COUNT / members.get().size()))
            .setStartMillis(startTime.toEpochMilli())
            .setSelectsSlowest(true),
        rows::add,
        _ -> {});
    rows.sort(Comparator.comparingDouble(row -> -(Double) requireNonNull(row.get(ELAPSED_INDEX))));
    return rows.subList(0, Math.min(maxRowCount, rows.size()));
  }

  private static NodeRowsRequest.Builder createRequest(Principal principal, LiveTable table) {
    return NodeRowsRequest.newBuilder()
        .setTable(table.name())
        .setTokenId(principal.tokenId())
        .setGrants(principal.grants().toMessage());
  }

  /** Passes on the rows in the order of the nodes' names. */
  private void collectRows(
      NodeRowsRequest.Builder request,
      Consumer<List<@Nullable Object>> rowConsumer,
      Consumer<Member> unreachableConsumer) {
    Map<Member, CompletableFuture<QueryLogPart>> responses =
        new TreeMap<>(Comparator.comparing(Member::name));
    for (Member member : members.get()) {
      responses.put(
          member,
          rpcClient.startCall(member.rpcAddress(), READ_NODE_ROWS, request.build(), TIMEOUT));
    }
    responses.forEach(
        (member, response) -> {
          try {
            Futures.await(response)
                .getRowsList()
                .forEach(row -> rowConsumer.accept(ValueCodec.decodeValues(row)));
          } catch (LockstepException _) {
            unreachableConsumer.accept(member);
          }
        });
  }
}
