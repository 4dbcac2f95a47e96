package dev.lockstep.server.query;

import com.google.common.collect.Maps;
import com.google.protobuf.BoolValue;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.StatementInfo;
import dev.lockstep.server.proto.StatementList;
import dev.lockstep.server.proto.StatementRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Lists and cancels the statements of all nodes. Only an admin reaches those of other tokens. */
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

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The running statements, oldest first, and the nodes whose statements are missing. */
  public record Listing(List<StatementInfo> statements, List<String> unreachableNodes) {}

  private final Membership membership;
  private final RpcClient rpcClient;

  public ClusterStatements(
      StatementRegistry registry, Membership membership, RpcServer rpcServer, RpcClient rpcClient) {
    this.membership = membership;
    this.rpcClient = rpcClient;
    rpcServer.registerMethod(
        LIST_STATEMENTS,
        request ->
            StatementList.newBuilder()
                .addAllStatements(registry.listStatements(decodePrincipal(request)))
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

  /** Returns the members in no order. A starting node is not in its own view yet. */
  public static Collection<Member> listMembers(Membership membership) {
    Map<String, Member> membersByName = new HashMap<>();
    membership.getView().getMembers().forEach(member -> membersByName.put(member.name(), member));
    membersByName.put(membership.getSelf().name(), membership.getSelf());
    return membersByName.values();
  }

  /** Returns RPC addresses by node name. */
  private Map<String, String> getAddresses() {
    return listMembers(membership).stream()
        .collect(Collectors.toMap(Member::name, Member::rpcAddress));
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
