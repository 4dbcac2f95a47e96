package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

      cluster.holdNewNodesOnStandby();
      TestClient joining = cluster.startNode(Duty.QUERY);
      TestCluster.waitForMembers(2, active, joining);
      BlockingClock clock = new BlockingClock();
      try (WarmUp warmUp =
          new WarmUp(
              TestCluster.createConfig("node-1", directory, Set.of(Duty.QUERY), null),
              cluster.getNode(1).getServices(),
              _ -> SyntheticClient.NONE,
              clock)) {
        warmUp.start();
        try {
          assertThat(listAnsweringNodes(joining)).containsOnly("node-0");
          assertThat(clock.blocked).succeedsWithin(Duration.ofMinutes(5));

          assertThat(listAnsweringNodes(joining)).containsOnly("node-0");
          assertThat(joining.get("/ready").getText()).contains("warming up");
          joining.get("/ready?allow_standby=true").expectOk();
        } finally {
          clock.nextNanos.complete(WarmUp.MAX_SYNTHETIC_TIME.toNanos());
        }
        TestCluster.waitUntil(() -> joining.get("/ready").getStatus() == 200);
      }
      TestCluster.waitUntil(() -> listAnsweringNodes(joining).contains("node-1"));
    }
  }

  @Test
  void joinsOnStandbyWhileItWarmsUp(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient active = cluster.startNode();
      active.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t (id BIGINT)").expectOk();
      Membership membership = cluster.getNode(0).getServices().membership();
      TestCluster.waitUntil(
          () -> active.query("FROM d.t").getStatus() == 200 && membership.getView().hasRoutes());
      AtomicBoolean wasOnStandby = new AtomicBoolean();
      membership.addViewListener(
          view -> {
            if (view.getMembers().stream().anyMatch(view::isStandby)) {
              wasOnStandby.set(true);
            }
          });

      cluster.setTuning(new NodeConfig.Tuning(Set.of(), Duration.ofMinutes(1)));
      var _ = cluster.startNode(Duty.QUERY);

      TestCluster.waitUntil(wasOnStandby::get);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, true", "8, false"})
  void endsSyntheticLoadWhileClientsOnlyAppendRowsUnlessCoresAreSpare(
      int coreCount, boolean expectsEnd, @TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory);
        ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      TestClient client = cluster.startNode();
      client.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t (id BIGINT)").expectOk();
      NodeConfig base = TestCluster.createConfig("node-0", directory, Set.of(Duty.QUERY), null);
      WarmUp warmUp =
          new WarmUp(
              new NodeConfig(
                  base.name(),
                  base.dataDirectory(),
                  base.network(),
                  base.duties(),
                  base.adminToken(),
                  base.retention(),
                  base.importPrefixes(),
                  new NodeConfig.Resources(1 << 20, 1 << 20, coreCount),
                  base.tuning()),
              cluster.getNode(0).getServices(),
              _ -> SyntheticClient.NONE,
              MonotonicClock.SYSTEM);
      AtomicBoolean isWriting = new AtomicBoolean(true);
      for (int index = 0; index < 16; index++) {
        writers.execute(
            () -> {
              while (isWriting.get()) {
                // The node has no compactor, so it refuses later appends. They are load too.
                var _ = client.append("d.t", "[{\"id\": 1}]");
              }
            });
      }

      try {
        int maxRoundCount = expectsEnd ? WarmUp.MAX_SYNTHETIC_ROUNDS : 12;
        assertThat(warmUp.runSyntheticLoad(count -> count == maxRoundCount) < maxRoundCount)
            .isEqualTo(expectsEnd);
      } finally {
        isWriting.set(false);
      }
    }
  }

  @Test
  void endsSyntheticRoundOnceClientsSendQueries(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient client = cluster.startNode();
      client.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t (id BIGINT)").expectOk();
      AtomicInteger syntheticQueryCount = new AtomicInteger();
      SyntheticClient syntheticClient =
          (_, _) -> {
            syntheticQueryCount.incrementAndGet();
            IntStream.range(0, 40).forEach(_ -> client.query("FROM d.t").expectOk());
          };
      WarmUp warmUp =
          new WarmUp(
              TestCluster.createConfig("node-0", directory, Set.of(Duty.QUERY), null),
              cluster.getNode(0).getServices(),
              _ -> syntheticClient,
              () -> 0);

      var _ = warmUp.runSyntheticLoad(_ -> false);

      assertThat(syntheticQueryCount).hasValue(1);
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

  @Test
  void aReplicaPlansAShapeThatIsCommonOnAnotherDataset(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.setTuning(new NodeConfig.Tuning(Set.of(Optimization.ROUTING), Duration.ofMinutes(1)));
      TestClient first = cluster.startNode();
      TestClient second = cluster.startNode(Duty.QUERY);
      first
          .commitSql(
              "CREATE SCHEMA a",
              "CREATE SCHEMA b",
              "CREATE TABLE a.trips AS SELECT 7 AS id",
              "CREATE TABLE b.rides AS SELECT 8 AS id")
          .expectOk();
      // A node with a working set of its own does not load that of its peer.
      second.query("SELECT id FROM a.trips").expectOk();
      second.query("SELECT id FROM b.rides").expectOk();
      var engine = cluster.getNode(1).getServices().engine();
      long expectedPlanCount = engine.getMetrics().planCount() + 1;

      first.query("SELECT max(id) FROM a.trips").expectOk();
      first.query("SELECT sum(id) FROM a.trips WHERE id > 1").expectOk();
      first.query("SELECT sum(id) FROM a.trips WHERE id > 2").expectOk();

      TestCluster.waitUntil(() -> engine.getMetrics().planCount() >= expectedPlanCount);
      second.query("SELECT sum(id) FROM b.rides WHERE id > 3").expectOk();
      assertThat(engine.getMetrics().planCount()).isEqualTo(expectedPlanCount);
    }
  }

  /** Holds a warm-up after its first round, so that it does not end while a test checks it. */
  private static final class BlockingClock implements MonotonicClock {
    final CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    final CompletableFuture<Long> nextNanos = new CompletableFuture<>();

    /** The start, and the check before the first round. */
    private final AtomicInteger unblockedReadCount = new AtomicInteger(2);

    @Override
    public long getNanos() {
      if (unblockedReadCount.getAndDecrement() > 0) {
        return 0;
      }
      blocked.complete(true);
      return nextNanos.join();
    }
  }

  private static List<String> listAnsweringNodes(TestClient client) {
    return DATASETS.stream()
        .map(dataset -> client.query("FROM " + dataset + ".t").expectOk().path("node").asText())
        .toList();
  }
}
