package dev.lockstep.cluster;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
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
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's advertised address is useless, as with a wrong certificate or a
 * firewall rule. That takes two failures: a node behind NAT may be unable to reach only itself, and
 * a peer that cannot reach it may have the fault. Its own ping passes a firewall that blocks only
 * other hosts, so it always asks a peer too. Thread-safe.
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

  /** Consecutive rounds of failed pings by peers that outweigh this node's own successful ping. */
  @VisibleForTesting static final int MIN_DENIED_ROUND_COUNT = 3;

  private final String selfAddress;
  private final Catalog catalog;
  private final RpcClient client;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("reachability").factory());
  private volatile boolean isSelfUnreachable;
  private volatile int deniedRoundCount;

  /** Asked first, so that a healthy node needs one connection and no listing of the members. */
  private @Nullable NodeIdentity confirmingPeer;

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
        message -> {
          LOG.warn("this node cannot reach itself; check advertised-host and TLS: {}", message);
          updateVerdict(failure);
        });
    var _ =
        executor.scheduleWithFixedDelay(
            this::runRound, INTERVAL.toMillis(), INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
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

  @Override
  public boolean isUnreachableForPeers() {
    return isSelfUnreachable || deniedRoundCount >= MIN_DENIED_ROUND_COUNT;
  }

  @VisibleForTesting
  void runRound() {
    updateVerdict(findPingFailure(selfAddress));
  }

  private void updateVerdict(Optional<String> ownFailure) {
    try {
      int denialCount = countDenials();
      deniedRoundCount = denialCount == 0 ? 0 : deniedRoundCount + 1;
      boolean isUnreachable =
          ownFailure.isPresent()
              ? denialCount >= 1
              : denialCount >= 2 && deniedRoundCount >= MIN_DENIED_ROUND_COUNT;
      if (isUnreachable && !isSelfUnreachable) {
        LOG.error(
            "no node can reach this one, so it is not ready: {}",
            ownFailure.orElse("only its own connections to " + selfAddress + " succeed"));
      }
      isSelfUnreachable = isUnreachable;
    } catch (LockstepException e) {
      LOG.debug("cannot list the peers", e);
    }
  }

  /** Returns how many peers answer that they cannot reach this node, or 0 if one can. */
  private int countDenials() {
    if (confirmingPeer != null && requestPing(confirmingPeer).join().orElse(false)) {
      return 0;
    }
    confirmingPeer = null;
    List<NodeIdentity> peers = new ArrayList<>(listMembers());
    peers.removeIf(peer -> peer.address().equals(selfAddress));
    Collections.shuffle(peers);
    Map<NodeIdentity, CompletableFuture<Optional<Boolean>>> callsByPeer =
        Maps.toMap(Iterables.limit(peers, MAX_PEER_COUNT), this::requestPing);
    int denialCount = 0;
    for (var call : callsByPeer.entrySet()) {
      Optional<Boolean> isReached = call.getValue().join();
      if (isReached.orElse(false)) {
        confirmingPeer = call.getKey();
        return 0;
      }
      denialCount += isReached.isPresent() ? 1 : 0;
    }
    return denialCount;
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
