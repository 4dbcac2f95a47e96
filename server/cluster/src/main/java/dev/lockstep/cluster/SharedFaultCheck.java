package dev.lockstep.cluster;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether other nodes cannot confirm the latest version either. A balancer would then
 * gain nothing from dropping this node, which still answers reads that allow staleness.
 * Thread-safe.
 */
public final class SharedFaultCheck {
  private static final RpcMethod<Empty, BoolValue> PROBE_VERSION =
      new RpcMethod<>("ProbeVersion", Codec.EMPTY, Codec.forMessage(BoolValue.parser()));
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  /** Two of each of three zones: those of one zone are no half, and those of two are. */
  private static final int MAX_PEER_COUNT = 6;

  private final BooleanSupplier canConfirm;
  private final Membership membership;
  private final RpcClient client;

  // Guarded by this.
  private @Nullable CompletableFuture<Boolean> previousVerdict;
  private @Nullable CompletableFuture<Boolean> verdict;

  public SharedFaultCheck(
      BooleanSupplier canConfirm, Membership membership, RpcServer server, RpcClient client) {
    this.canConfirm = canConfirm;
    this.membership = membership;
    this.client = client;
    server.registerMethod(PROBE_VERSION, _ -> BoolValue.of(canConfirm.getAsBoolean()));
  }

  /**
   * Returns whether this node cannot confirm the latest version, while a peer can or most peers are
   * out of reach. Only the first calls of a fault wait for the peers.
   */
  public boolean hasOwnFault() {
    if (canConfirm.getAsBoolean()) {
      clearVerdicts();
      return false;
    }
    // The witnesses may have recovered between this node's check and that of a peer.
    return !startCheck().join() && !canConfirm.getAsBoolean();
  }

  private synchronized void clearVerdicts() {
    previousVerdict = null;
    verdict = null;
  }

  /** Returns the newest complete verdict of this fault, or else the first one. */
  private synchronized CompletableFuture<Boolean> startCheck() {
    if (verdict == null || verdict.isDone()) {
      previousVerdict = verdict;
      verdict = askPeers();
    }
    return previousVerdict == null ? verdict : previousVerdict;
  }

  /** Returns whether the peers share the fault. */
  private CompletableFuture<Boolean> askPeers() {
    List<Member> peers = new ArrayList<>(membership.getView().getMembers());
    peers.remove(membership.getSelf());
    Collections.shuffle(peers);
    List<CompletableFuture<Optional<Boolean>>> calls =
        Zones.interleave(peers, Member::zone).stream()
            .limit(MAX_PEER_COUNT)
            .map(this::requestProbe)
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              List<Boolean> answers = calls.stream().flatMap(call -> call.join().stream()).toList();
              return !answers.contains(true) && 2 * answers.size() >= calls.size();
            });
  }

  private CompletableFuture<Optional<Boolean>> requestProbe(Member peer) {
    return client
        .startCall(peer.rpcAddress(), PROBE_VERSION, Empty.getDefaultInstance(), PEER_TIMEOUT)
        .handle((response, _) -> Optional.ofNullable(response).map(BoolValue::getValue));
  }
}
