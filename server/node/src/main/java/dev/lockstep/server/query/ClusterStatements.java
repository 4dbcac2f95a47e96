package dev.lockstep.server.query;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.BoolValue;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.QueryLogPart;
import dev.lockstep.server.proto.StatementInfo;
import dev.lockstep.server.proto.StatementList;
import dev.lockstep.server.proto.StatementRequest;
import java.time.Duration;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists and cancels the statements of all nodes, and reads their query logs. Only an admin reaches
 * those of other tokens.
 */
public final class ClusterStatements {
  private static final RpcMethod<StatementRequest, StatementList> LIST_STATEMENTS =
      new RpcMethod<>(
          "ListStatements",
          Codec.forMessage(StatementRequest.parser()),
          Codec.forMessage(StatementList.parser()));
  private static final RpcMethod<StatementRequest, BoolValue> CANCEL_STATEMENT =
      new RpcMethod<>(
          "CancelStatement",
          Codec.forMessage(StatementRequest.parser()),
          Codec.forMessage(BoolValue.parser()));
  private static final RpcMethod<StatementRequest, QueryLogPart> READ_QUERY_LOG =
      new RpcMethod<>(
          "ReadQueryLog",
          Codec.forMessage(StatementRequest.parser()),
          Codec.forMessage(QueryLogPart.parser()));

  /** The nodes contribute equal parts. */
  private static final int MAX_LOG_ROW_COUNT = 20_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The running statements, oldest first, and the nodes whose statements are missing. */
  public record Listing(List<StatementInfo> statements, List<String> unreachableNodes) {}

  private final Membership membership;
  private final RpcClient rpcClient;

  public ClusterStatements(
      StatementRegistry registry,
      QueryLog queryLog,
      Membership membership,
      RpcServer rpcServer,
      RpcClient rpcClient) {
    this.membership = membership;
    this.rpcClient = rpcClient;
    rpcServer.registerMethod(
        LIST_STATEMENTS,
        request ->
            StatementList.newBuilder()
                .addAllStatements(registry.listStatements(decodePrincipal(request)))
                .build());
    rpcServer.registerMethod(
        READ_QUERY_LOG,
        request ->
            QueryLogPart.newBuilder()
                .addAllRows(
                    Lists.transform(
                        queryLog.listRows(decodePrincipal(request), request.getMaxRowCount()),
                        ValueCodec::encodeValues))
                .build());
    rpcServer.registerMethod(
        CANCEL_STATEMENT,
        request ->
            BoolValue.of(
                registry.cancelStatement(
                    decodePrincipal(request), request.getId(), request.getTerminatesSession())));
  }

  public Listing listStatements(Principal principal) {
    var responses = startCalls(getAddresses(), LIST_STATEMENTS, encodeRequest(principal, ""));
    List<StatementInfo> statements = new ArrayList<>();
    List<String> unreachableNodes = new ArrayList<>();
    responses.forEach(
        (name, response) -> {
          try {
            statements.addAll(Futures.await(response).getStatementsList());
          } catch (LockstepException _) {
            unreachableNodes.add(name);
          }
        });
    statements.sort(Comparator.comparingLong(StatementInfo::getElapsedMillis).reversed());
    return new Listing(statements, unreachableNodes);
  }

  /** Returns the rows of all query logs, and one for each node that does not answer. */
  public List<List<@Nullable Object>> readQueryLog(Principal principal) {
    Map<String, String> addresses = getAddresses();
    StatementRequest request =
        encodeRequest(principal, "").toBuilder()
            .setMaxRowCount(MAX_LOG_ROW_COUNT / addresses.size())
            .build();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    startCalls(addresses, READ_QUERY_LOG, request)
        .forEach(
            (name, response) -> {
              try {
                rows.addAll(
                    Lists.transform(
                        Futures.await(response).getRowsList(), ValueCodec::decodeValues));
              } catch (LockstepException _) {
                rows.add(
                    FinishedStatement.UNREACHABLE_NODE.toRow(
                        InstantSource.system().instant().truncatedTo(ChronoUnit.MILLIS), name, ""));
              }
            });
    return rows;
  }

  private <R> Map<String, CompletableFuture<R>> startCalls(
      Map<String, String> addresses,
      RpcMethod<StatementRequest, R> method,
      StatementRequest request) {
    return new TreeMap<>(
        Maps.transformValues(
            addresses, address -> rpcClient.startCall(address, method, request, TIMEOUT)));
  }

  /** Returns whether the statement was running and visible to {@code principal}. */
  public boolean cancelStatement(Principal principal, String id, boolean terminatesSession) {
    String address = getAddresses().get(StatementRegistry.parseNodeName(id));
    return address != null
        && rpcClient
            .call(
                address,
                CANCEL_STATEMENT,
                encodeRequest(principal, id).toBuilder()
                    .setTerminatesSession(terminatesSession)
                    .build(),
                TIMEOUT,
                TIMEOUT)
            .getValue();
  }

  /** Returns RPC addresses by node name. A starting node is not in its own view yet. */
  private Map<String, String> getAddresses() {
    Map<String, String> addresses = new HashMap<>();
    membership
        .getView()
        .getMembers()
        .forEach(member -> addresses.put(member.name(), member.rpcAddress()));
    addresses.put(membership.getSelf().name(), membership.getSelf().rpcAddress());
    return addresses;
  }

  private static StatementRequest encodeRequest(Principal principal, String id) {
    return StatementRequest.newBuilder()
        .setTokenId(principal.tokenId())
        .setGrants(principal.grants().toMessage())
        .setId(id)
        .build();
  }

  private static Principal decodePrincipal(StatementRequest request) {
    return new Principal(request.getTokenId(), Grants.fromMessage(request.getGrants()));
  }
}
