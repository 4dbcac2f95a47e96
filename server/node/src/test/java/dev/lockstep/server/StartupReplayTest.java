package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.server.proto.ForwardedQuery;
import dev.lockstep.server.proto.WorkingSet;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupReplayTest {
  private static final String PREFIX = "working-sets/";

  @Test
  void replaysTheStoredSetBeforeReadinessAndSkipsDamagedOnes(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.setTuning(new NodeConfig.Tuning(Set.of(), Duration.ofMinutes(1)));
      TestClient first = cluster.startNode();
      first.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t AS SELECT 7 AS id").expectOk();
      ObjectStore store = cluster.getStoreCounter(0);
      TestCluster.waitUntil(
          () ->
              first.query("SELECT sum(id) FROM d.t WHERE id > 1").getStatus() == 200
                  && !listKeys(store).isEmpty());
      // The largest set of a dataset is read first.
      store.putIfAbsent(listKeys(store).getFirst().replace("/0", "/1"), new byte[4096]);
      store.putIfAbsent(PREFIX + "unknown", new byte[1]);
      cluster.getNode(0).close();
      AtomicBoolean hasStartedRead = new AtomicBoolean();
      AtomicBoolean allowsReads = new AtomicBoolean();
      cluster.delayReadsUntil(
          key -> {
            hasStartedRead.compareAndSet(false, key.startsWith(PREFIX));
            return allowsReads.get() || !key.startsWith(PREFIX);
          });

      TestClient second = cluster.startNode();
      try {
        TestCluster.waitUntil(
            () ->
                hasStartedRead.get() && second.get("/ready?allow_standby=true").getStatus() == 200);
        assertThat(second.get("/ready").getText()).contains("warming up");
      } finally {
        allowsReads.set(true);
      }
      TestCluster.waitUntil(() -> second.get("/ready").getStatus() == 200);

      var engine = cluster.getNode(1).getServices().engine();
      var expectedMetrics = engine.getMetrics();
      second.query("SELECT sum(id) FROM d.t WHERE id > 2").expectOk();
      assertThat(engine.getMetrics().planCount()).isEqualTo(expectedMetrics.planCount());
      assertThat(engine.getMetrics().cacheMissCount()).isEqualTo(expectedMetrics.cacheMissCount());
    }
  }

  @Test
  void cancelsAReplayedPageWhoseStatementsEachMeetTheirTimeout(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.setTuning(new NodeConfig.Tuning(Set.of(), Duration.ofMinutes(1)));
      TestClient first = cluster.startNode();
      first.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t AS SELECT 7::BIGINT AS id").expectOk();
      ObjectStore store = cluster.getStoreCounter(0);
      TestCluster.waitUntil(
          () ->
              first.query("SELECT max(md5((a.id * b.id)::TEXT)) FROM d.t a, d.t b").getStatus()
                      == 200
                  && !listKeys(store).isEmpty());
      first.commitSql("INSERT INTO d.t FROM range(2500)").expectOk();
      cluster.getNode(0).close();
      String key = listKeys(store).getFirst();
      WorkingSet.Builder set =
          WorkingSet.parseFrom(PackTrailer.read(key, store.getObject(key))).toBuilder();
      ForwardedQuery.Builder page = set.getQueriesBuilder(0).getQueryBuilder();
      page.addAllStatements(Collections.nCopies(250, page.getStatements(0)));
      store.putIfAbsent(key.replace("/0", "/1"), PackTrailer.encode(set.build().toByteString()));

      TestClient second = cluster.startNode();

      TestCluster.waitUntil(() -> second.readMetric("lockstep_running_queries") == 1);
      TestCluster.waitUntil(() -> second.readMetric("lockstep_running_queries") == 0);
    }
  }

  @Test
  void becomesReadyAtTheDeadlineOfAnUnfinishedReplay(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient client = cluster.startNode();
      TestCluster.waitForMembers(1, client);
      AtomicLong nanos = new AtomicLong();
      var warmer = cluster.getNode(0).getServices().queries().getWarmer();
      warmer.beginStart(Deadline.createAfter(nanos::get, WarmUp.READINESS_TIMEOUT));
      assertThat(client.get("/ready").getText()).contains("warming up");

      nanos.set(WarmUp.READINESS_TIMEOUT.toNanos());

      client.get("/ready").expectOk();
    }
  }

  @Test
  void forwardsToAReadyReplicaDuringTheReplay(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient first = cluster.startNode();
      TestClient second = cluster.startNode();
      TestCluster.waitForMembers(2, first, second);
      first.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t (id BIGINT)").expectOk();
      Deadline deadline = Deadline.createAfter(() -> 0, WarmUp.READINESS_TIMEOUT);

      cluster.getNode(1).getServices().queries().getWarmer().beginStart(deadline);
      // A pause of node-0 can cause a hedge.
      TestCluster.waitUntil(
          () -> second.query("FROM d.t").expectOk().path("node").asText().equals("node-0"));

      cluster.getNode(0).getServices().queries().getWarmer().beginStart(deadline);
      second.query("FROM d.t").expectOk();
    }
  }

  private static List<String> listKeys(ObjectStore store) {
    return store.streamObjects(PREFIX).map(ObjectSummary::key).toList();
  }
}
