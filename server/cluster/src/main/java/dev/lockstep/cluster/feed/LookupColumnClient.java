package dev.lockstep.cluster.feed;

import com.google.protobuf.Int32Value;
import com.google.protobuf.Int64Value;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Futures;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Lets a compacting node, which may answer no queries, ask a replica what they look up. */
public record LookupColumnClient(Supplier<ClusterView> view, RpcClient rpcClient) {
  private static final RpcMethod<Int64Value, Int32Value> FIND_LOOKUP_COLUMN =
      new RpcMethod<>(
          "FindLookupColumn",
          Codec.forMessage(Int64Value.parser()),
          Codec.forMessage(Int32Value.parser()));
  private static final Duration TIMEOUT = Duration.ofMillis(200);
  private static final int UNKNOWN = -1;

  /** Answers with {@code finder}, which maps a table id to a column id. */
  public static void registerHandler(RpcServer rpcServer, LongFunction<OptionalInt> finder) {
    rpcServer.registerMethod(
        FIND_LOOKUP_COLUMN,
        tableId -> Int32Value.of(finder.apply(tableId.getValue()).orElse(UNKNOWN)));
  }

  /** Returns empty if the replica has no answer, or gives none in time. */
  public OptionalInt findColumn(Table table) {
    return view.get().getOwners(table.getName().dataset()).stream()
        .map(Member::rpcAddress)
        .filter(rpcClient::isResponsive)
        .limit(1)
        .map(
            address ->
                rpcClient.startCall(
                    address, FIND_LOOKUP_COLUMN, Int64Value.of(table.getId()), TIMEOUT))
        .mapToInt(
            call -> Futures.await(call.thenApply(Int32Value::getValue).exceptionally(_ -> UNKNOWN)))
        .filter(columnId -> columnId != UNKNOWN)
        .findFirst();
  }
}
