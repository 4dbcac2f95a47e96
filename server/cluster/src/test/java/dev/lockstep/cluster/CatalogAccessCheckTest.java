package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogAccessCheckTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final Catalog UNAVAILABLE_CATALOG =
      Reflection.newProxy(
          Catalog.class,
          (_, _, _) -> {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
          });

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  @AutoClose private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  @AutoClose private final RpcServer ownServer = startServer();
  @AutoClose private final RpcServer peerServer = startServer();

  @ParameterizedTest
  @Timeout(120)
  @CsvSource({"false, true, true", "false, false, false", "true, false, false"})
  void reportsAFaultOnlyIfAPeerCanReadTheCatalog(
      boolean canRead, boolean canPeerRead, boolean expectedVerdict) throws InterruptedException {
    try (Membership self = createMembership("self", ownServer);
        Membership peer = createMembership("peer", peerServer)) {
      self.start(() -> true);
      peer.start(() -> false);
      while (self.getView().getMembers().size() < 2) {
        Thread.sleep(20);
      }
      var _ =
          new CatalogAccessCheck(
              canPeerRead ? catalog : UNAVAILABLE_CATALOG, peer, peerServer, client);
      var check =
          new CatalogAccessCheck(canRead ? catalog : UNAVAILABLE_CATALOG, self, ownServer, client);

      check.checkAccess();

      // A loaded machine can exceed the peer's timeout, so a fault may take several checks.
      while (expectedVerdict && !check.pollOwnFault()) {
        Thread.sleep(20);
      }
      assertThat(check.pollOwnFault()).isEqualTo(expectedVerdict);
    }
  }

  private Membership createMembership(String name, RpcServer server) {
    String address = "127.0.0.1:" + server.getPort();
    Member member =
        new Member(name, address, URI.create("http://127.0.0.1"), Set.of(Duty.QUERY), 1);
    return new Membership(member, catalog.openSession(), server, client, MonotonicClock.SYSTEM);
  }

  private static RpcServer startServer() {
    return RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
  }
}
