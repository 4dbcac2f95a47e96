package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.MonotonicClock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityCheckTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final RpcSecurity WRONG_SECURITY = new RpcSecurity("other-secret", null);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  @AutoClose private final RpcServer peerServer = startServer(SECURITY);
  @AutoClose private final RpcClient goodClient = new RpcClient(SECURITY, MonotonicClock.SYSTEM);

  @AutoClose
  private final RpcClient wrongClient = new RpcClient(WRONG_SECURITY, MonotonicClock.SYSTEM);

  /** A client reaches this node if it has the secret of the node's server. */
  @ParameterizedTest
  @Timeout(120)
  @CsvSource({
    "false, false, true, true",
    "false, true, true, false",
    "true, false, true, false",
    "false, false, false, false"
  })
  void isUnreachableOnlyIfItsOwnPingAndThatOfAPeerFail(
      boolean reachesItself, boolean isReachedByPeer, boolean hasPeer, boolean expectedVerdict)
      throws InterruptedException {
    RpcClient peerClient = isReachedByPeer == reachesItself ? goodClient : wrongClient;
    try (RpcServer server = startServer(reachesItself ? SECURITY : WRONG_SECURITY);
        Membership membership = createMembership("peer", peerServer);
        var _ = new ReachabilityCheck(getAddress(peerServer), catalog, peerServer, peerClient);
        var check = new ReachabilityCheck(getAddress(server), catalog, server, goodClient)) {
      if (hasPeer) {
        membership.start(() -> false);
        while (check.listMembers().isEmpty()) {
          Thread.sleep(20);
        }
      }

      check.start();

      assertThat(check.isSelfUnreachable()).isEqualTo(expectedVerdict);
    }
  }

  @ParameterizedTest
  @Timeout(120)
  @CsvSource({"true, false, true, true", "false, false, true, false", "true, true, false, false"})
  void isUnreachableIfItReachesItselfButPeersKeepFailing(
      boolean hasSecondPeer,
      boolean isReachedBySecondPeer,
      boolean expectedVerdictOfPeers,
      boolean expectedVerdict)
      throws InterruptedException {
    RpcClient secondClient = isReachedBySecondPeer ? goodClient : wrongClient;
    try (RpcServer server = startServer(SECURITY);
        RpcServer secondServer = startServer(SECURITY);
        Membership first = createMembership("first", peerServer);
        Membership second = createMembership("second", secondServer);
        var _ = new ReachabilityCheck(getAddress(peerServer), catalog, peerServer, wrongClient);
        var _ =
            new ReachabilityCheck(getAddress(secondServer), catalog, secondServer, secondClient);
        var check = new ReachabilityCheck(getAddress(server), catalog, server, goodClient)) {
      first.start(() -> false);
      if (hasSecondPeer) {
        second.start(() -> false);
      }
      while (check.listMembers().size() < (hasSecondPeer ? 2 : 1)) {
        Thread.sleep(20);
      }

      for (int round = 0; round < ReachabilityCheck.MIN_DENIED_ROUND_COUNT; round++) {
        assertThat(check.isUnreachableForPeers()).isFalse();
        check.runRound();
      }

      assertThat(check.isUnreachableForPeers()).isEqualTo(expectedVerdictOfPeers);
      assertThat(check.isSelfUnreachable()).isEqualTo(expectedVerdict);
    }
  }

  private Membership createMembership(String name, RpcServer server) {
    Member member =
        new Member(name, getAddress(server), URI.create("http://127.0.0.1"), Set.of(Duty.QUERY), 1);
    return new Membership(member, catalog.openSession(), server, goodClient, MonotonicClock.SYSTEM);
  }

  private static RpcServer startServer(RpcSecurity security) {
    return RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), security);
  }

  private static String getAddress(RpcServer server) {
    return "127.0.0.1:" + server.getPort();
  }
}
