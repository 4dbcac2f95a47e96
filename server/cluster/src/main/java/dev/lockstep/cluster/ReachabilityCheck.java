package dev.lockstep.cluster;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's advertised address is useless, as with a wrong certificate or a
 * firewall rule. That takes two failures: a node behind NAT may be unable to reach only itself, and
 * a peer that cannot reach it may have the fault. Thread-safe.
 */
public final class ReachabilityCheck implements ClusterPeers, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReachabilityCheck.class);
  private static final RpcMethod<StringValue, BoolValue> PING_ADDRESS =
      new RpcMethod<>(
          "PingAddress",
          Codec.forMessage(StringValue.parser()),
          Codec.forMessage(BoolValue.parser()));
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_PEER_COUNT = 3;

  private final String selfAddress;
  private final Catalog catalog;
  private final RpcClient client;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("reachability").factory());
  private volatile boolean isSelfUnreachable;

  public ReachabilityCheck(
      String selfAddress, Catalog catalog, RpcServer server, RpcClient client) {
    this.selfAddress = selfAddress;
    this.catalog = catalog;
    this.client = client;
    server.registerMethod(
        PING_ADDRESS, address -> BoolValue.of(findPingFailure(address.getValue()).isEmpty()));
  }

  /** Checks once before it returns, which also loads Netty before a peer is waiting for it. */
  public void start() {
    Optional<String> failure = findPingFailure(selfAddress);
    failure.ifPresent(
        message ->
            LOG.warn("this node cannot reach itself; check advertised-host and TLS: {}", message));
    updateVerdict(failure);
    var _ =
        executor.scheduleWithFixedDelay(
            () -> updateVerdict(findPingFailure(selfAddress)),
            INTERVAL.toMillis(),
            INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  @Override
  public List<NodeIdentity> listMembers() {
    return Membership.listRegisteredMembers(catalog).stream()
        .map(member -> new NodeIdentity(member.name(), member.rpcAddress()))
        .toList();
  }

  @Override
  public boolean isSelfUnreachable() {
    return isSelfUnreachable;
  }

  private void updateVerdict(Optional<String> ownFailure) {
    try {
      boolean isUnreachable = ownFailure.isPresent() && isUnreachableForPeers();
      if (isUnreachable && !isSelfUnreachable) {
        LOG.error("no node can reach this one, so it is not ready: {}", ownFailure.orElseThrow());
      }
      isSelfUnreachable = isUnreachable;
    } catch (LockstepException e) {
      LOG.debug("cannot list the peers", e);
    }
  }

  /** Returns false if no peer answers. */
  private boolean isUnreachableForPeers() {
    List<NodeIdentity> peers = new ArrayList<>(listMembers());
    peers.removeIf(peer -> peer.address().equals(selfAddress));
    Collections.shuffle(peers);
    List<CompletableFuture<Optional<Boolean>>> calls =
        peers.stream().limit(MAX_PEER_COUNT).map(this::requestPing).toList();
    List<Boolean> results = calls.stream().flatMap(call -> call.join().stream()).toList();
    return !results.isEmpty() && !results.contains(true);
  }

  private CompletableFuture<Optional<Boolean>> requestPing(NodeIdentity peer) {
    return client
        .startCall(
            peer.address(), PING_ADDRESS, StringValue.of(selfAddress), PING_TIMEOUT.plus(INTERVAL))
        .handle((response, _) -> Optional.ofNullable(response).map(BoolValue::getValue));
  }

  private Optional<String> findPingFailure(String address) {
    try {
      client.checkReachable(address, PING_TIMEOUT);
      return Optional.empty();
    } catch (LockstepException e) {
      return Optional.of(e.toString());
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
