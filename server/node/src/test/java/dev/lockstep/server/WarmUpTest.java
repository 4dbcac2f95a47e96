package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private static final List<String> DATASETS =
      IntStream.range(0, 8).mapToObj(i -> "d" + i).toList();

  @Test
  void forwardsQueriesOnStandbyAndAnswersThemAfterwards(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient active = cluster.startNode();
      for (String dataset : DATASETS) {
        active
            .commitSql("CREATE SCHEMA " + dataset, "CREATE TABLE " + dataset + ".t (id BIGINT)")
            .expectOk();
      }
      Membership membership = cluster.getNode(0).getServices().membership();
      // Only a cluster that has planned routes for its load has standby nodes.
      TestCluster.waitUntil(
          () -> listAnsweringNodes(active).contains("node-0") && membership.getView().hasRoutes());

      cluster.setTuning(new NodeConfig.Tuning(Set.of(), Duration.ofMinutes(1)));
      TestClient joining = cluster.startNode(Duty.QUERY);
      NodeServices services = cluster.getNode(1).getServices();
      TestCluster.waitForMembers(2, active, joining);
      assertThat(listAnsweringNodes(joining)).containsOnly("node-0");

      assertThat(joining.get("/ready").getText()).contains("warming up");
      joining.get("/ready?allow_standby=true").expectOk();
      services.membership().endStandby();
      joining.get("/ready").expectOk();
      TestCluster.waitUntil(() -> listAnsweringNodes(joining).contains("node-1"));
    }
  }

  @Test
  void aNewReplicaLoadsWhatItsPeerHasRecentlyRead(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient first = cluster.startNode();
      first.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t AS SELECT 7 AS id").expectOk();
      String sql = "SELECT sum(id) FROM d.t";
      Membership membership = cluster.getNode(0).getServices().membership();
      TestCluster.waitUntil(
          () -> first.query(sql).getStatus() == 200 && membership.getView().hasRoutes());

      TestClient second = cluster.startNode(Duty.QUERY);

      var engine = cluster.getNode(1).getServices().engine();
      TestCluster.waitUntil(() -> engine.getMetrics().cacheMissCount() > 0);
      TestCluster.waitUntil(
          () -> second.query(sql).expectOk().path("node").asText().equals("node-1"));
      assertThat(engine.getMetrics().cacheMissCount()).isOne();
    }
  }

  private static List<String> listAnsweringNodes(TestClient client) {
    return DATASETS.stream()
        .map(dataset -> client.query("FROM " + dataset + ".t").expectOk().path("node").asText())
        .toList();
  }
}
