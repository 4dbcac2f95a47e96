package dev.lockstep.cluster;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds out whether this node cannot read the catalog although another can. If none can, the nodes
 * must stay ready, because the witnesses may still let them answer queries. Thread-safe.
 */
public final class CatalogAccessCheck {
  private static final RpcMethod<Empty, BoolValue> PROBE_CATALOG =
      new RpcMethod<>(
          "ProbeCatalog", Codec.forMessage(Empty.parser()), Codec.forMessage(BoolValue.parser()));
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_PEER_COUNT = 3;

  private final Catalog catalog;
  private final Membership membership;
  private final RpcClient client;
  private final AtomicBoolean isChecking = new AtomicBoolean();
  private volatile boolean hasOwnFault;

  public CatalogAccessCheck(
      Catalog catalog, Membership membership, RpcServer server, RpcClient client) {
    this.catalog = catalog;
    this.membership = membership;
    this.client = client;
    server.registerMethod(PROBE_CATALOG, _ -> BoolValue.of(canReadCatalog()));
  }

  /** Returns the last verdict, and starts another check, which can take several seconds. */
  public boolean pollOwnFault() {
    if (isChecking.compareAndSet(false, true)) {
      Futures.VIRTUAL_THREADS.execute(
          () -> {
            try {
              checkAccess();
            } finally {
              isChecking.set(false);
            }
          });
    }
    return hasOwnFault;
  }

  void checkAccess() {
    // The catalog may have recovered between this node's first read and that of the peer.
    hasOwnFault = !canReadCatalog() && canPeerReadCatalog() && !canReadCatalog();
  }

  private boolean canReadCatalog() {
    try {
      var _ = catalog.readStale(RootEntry.PATH);
      return true;
    } catch (LockstepException _) {
      return false;
    }
  }

  private boolean canPeerReadCatalog() {
    List<Member> peers = new ArrayList<>(membership.getView().getMembers());
    peers.remove(membership.getSelf());
    Collections.shuffle(peers);
    List<CompletableFuture<Boolean>> calls =
        peers.stream().limit(MAX_PEER_COUNT).map(this::requestProbe).toList();
    return calls.stream().anyMatch(CompletableFuture::join);
  }

  private CompletableFuture<Boolean> requestProbe(Member peer) {
    return client
        .startCall(peer.rpcAddress(), PROBE_CATALOG, Empty.getDefaultInstance(), PEER_TIMEOUT)
        .handle((response, _) -> response != null && response.getValue());
  }
}
