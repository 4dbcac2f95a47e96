package dev.lockstep.cluster;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SlownessDetector;
import dev.lockstep.commit.runtime.SlownessMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Probes the other nodes in turn, and marks this one as impaired while it is much slower than they
 * are. The cost per node does not grow with the cluster.
 */
public final class SlownessCheck implements AutoCloseable {
  private static final RpcMethod<Empty, Int64Value> READ_DELAY =
      new RpcMethod<>("ReadDelay", Codec.EMPTY, Codec.forMessage(Int64Value.parser()));
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final Membership membership;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final SlownessDetector detector;
  private final SlownessMonitor monitor;

  /** Only the monitor's thread uses it. */
  private final List<Member> remainingPeers = new ArrayList<>();

  public SlownessCheck(
      Membership membership, RpcServer server, RpcClient client, Scheduler scheduler) {
    this.membership = membership;
    this.client = client;
    this.scheduler = scheduler;
    this.detector = new SlownessDetector(scheduler);
    this.monitor = new SlownessMonitor(detector, scheduler);
    server.registerNonBlockingMethod(READ_DELAY, _ -> Int64Value.of(detector.getDelay().toNanos()));
  }

  public void start() {
    monitor.start(this::runTick);
  }

  public SlownessDetector getDetector() {
    return detector;
  }

  private void runTick() {
    membership.setSlow(detector.isSlow());
    if (remainingPeers.isEmpty()) {
      remainingPeers.addAll(membership.getView().getMembers());
      remainingPeers.remove(membership.getSelf());
      Collections.shuffle(remainingPeers, scheduler.getRandom());
    }
    if (!remainingPeers.isEmpty()) {
      sendProbe(remainingPeers.removeLast());
    }
  }

  private void sendProbe(Member peer) {
    long startNanos = scheduler.getNanos();
    var _ =
        client
            .startCall(peer.rpcAddress(), READ_DELAY, Empty.getDefaultInstance(), PROBE_TIMEOUT)
            .thenAccept(
                delay ->
                    detector.recordProbe(
                        peer.name(),
                        scheduler.getElapsedSince(startNanos),
                        Duration.ofNanos(delay.getValue())));
  }

  @Override
  public void close() {
    monitor.close();
  }
}
