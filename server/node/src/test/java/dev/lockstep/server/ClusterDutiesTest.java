package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.feed.FilePusher;
import dev.lockstep.cluster.feed.Pusher;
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
import java.nio.file.Path;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterDutiesTest {
  private static final RpcSecurity SECURITY = new RpcSecurity(TestCluster.CLUSTER_SECRET, null);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  @AutoClose private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  @AutoClose private final RpcServer ownServer = startServer();
  @AutoClose private final RpcServer otherServer = startServer();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverDatasetOfUnreachableCompactorThatIsStillInView(boolean hasQueryDuty) {
    Set<Duty> duties =
        hasQueryDuty ? Set.of(Duty.MAINTENANCE, Duty.QUERY) : Set.of(Duty.MAINTENANCE);
    try (Membership self = createMembership("self", ownServer, duties);
        Membership other = createMembership("other", otherServer, duties)) {
      self.start(() -> true);
      other.start(() -> false);
      TestCluster.waitUntil(() -> self.getView().getMembers().size() == 2);
      String dataset =
          IntStream.range(0, 100)
              .mapToObj(index -> "d" + index)
              .filter(
                  name -> self.getView().listCompactors(name, _ -> true).contains(other.getSelf()))
              .findFirst()
              .orElseThrow();
      Pusher pusher = new Pusher(client, ownServer, self.getSelf().rpcAddress());
      ClusterDuties clusterDuties =
          new ClusterDuties(
              self, new FilePusher(self::getView, pusher, MonotonicClock.SYSTEM), client);
      TestCluster.waitUntil(() -> !clusterDuties.ownsDataset(dataset));

      otherServer.close();

      TestCluster.waitUntil(() -> clusterDuties.ownsDataset(dataset));
      assertThat(self.getView().getMembers()).hasSize(2);
    }
  }

  @Test
  void movesAllMaintenanceFromTheOnlyNodeThatCannotReachTheStore(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient faulty = cluster.startNode(Duty.values());
      TestClient healthy = cluster.startNode(Duty.QUERY, Duty.MAINTENANCE);
      TestCluster.waitForMembers(2, faulty, healthy);
      Membership membership = cluster.getNode(1).getServices().membership();
      BooleanSupplier isCollector =
          () -> membership.getView().findCollector().orElseThrow().equals(membership.getSelf());
      assertThat(isCollector.getAsBoolean()).isFalse();

      cluster.failStoreLookups(Set.of(0));
      TestCluster.waitUntil(isCollector);
      for (int index = 0; index < 20; index++) {
        assertThat(membership.getView().listCompactors("d" + index, _ -> true))
            .containsExactly(membership.getSelf());
      }
      TestCluster.waitUntil(
          () -> faulty.get("/ready").getText().contains("cannot reach the store or the sequencer"));

      cluster.failStoreLookups(Set.of(0, 1));
      TestCluster.waitUntil(() -> !isCollector.getAsBoolean());
      TestCluster.waitUntil(() -> faulty.get("/ready").getStatus() == 200);
      healthy.get("/ready").expectOk();

      cluster.failStoreLookups(Set.of(1));
      TestCluster.waitUntil(() -> healthy.get("/ready").getStatus() == 503);
      cluster.failStoreLookups(Set.of());
      TestCluster.waitUntil(() -> healthy.get("/ready").getStatus() == 200);
    }
  }

  @Test
  void failsReadinessOfTheOnlyQueryNodeThatCannotReachTheStore(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient healthy = cluster.startNode(Duty.values());
      TestClient faulty = cluster.startNode(Duty.QUERY);
      TestCluster.waitForMembers(2, faulty, healthy);

      cluster.failStoreLookups(Set.of(1));
      TestCluster.waitUntil(
          () -> faulty.get("/ready").getText().contains("cannot reach the store or the sequencer"));

      cluster.failStoreLookups(Set.of(0, 1));
      TestCluster.waitUntil(() -> faulty.get("/ready").getStatus() == 200);
      TestCluster.waitUntil(() -> healthy.get("/ready").getStatus() == 200);
    }
  }

  @Test
  void unreachableNodeIsReadyOnlyWhileItIsTheSequencer(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient sequencer = cluster.startUnreachableNode();
      TestCluster.waitUntil(cluster.getNode(0).getServices().commits()::isSequencer);
      cluster.startNode(Duty.INGEST);
      TestCluster.waitUntil(cluster.getNode(0).getServices().peers()::isSelfUnreachable);

      TestCluster.waitUntil(() -> sequencer.get("/ready").getStatus() == 200);
      sequencer.commitSql("CREATE SCHEMA d").expectOk();

      cluster.startNode(Duty.SEQUENCER);
      TestCluster.waitUntil(cluster.getNode(2).getServices().commits()::isSequencer);
      TestCluster.waitUntil(() -> sequencer.get("/ready").getStatus() == 503);
    }
  }

  private static RpcServer startServer() {
    return RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
  }

  private Membership createMembership(String name, RpcServer server, Set<Duty> duties) {
    Member member =
        new Member(
            name, "127.0.0.1:" + server.getPort(), URI.create("http://127.0.0.1"), duties, 1);
    return new Membership(member, catalog.openSession(), server, client, MonotonicClock.SYSTEM);
  }
}
