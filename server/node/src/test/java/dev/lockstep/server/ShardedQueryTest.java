package dev.lockstep.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.ShardOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Query nodes that divide a dataset by tenant while it is written. Every answer is checked. */
class ShardedQueryTest {
  private static final int TENANT_COUNT = 12;
  private static final int ROWS_PER_TENANT = 10;
  private static final String TOTALS = "SELECT count(*), sum(n) FROM d.t";

  private final List<TestClient> nodes = new ArrayList<>();
  private final List<TestClient> tenants = new ArrayList<>();
  private TestClient gateway;
  private int commitCount;

  private double sumMetric(String name) {
    return nodes.stream().mapToDouble(node -> node.readMetric("lockstep_" + name)).sum();
  }

  /** Appends rows of all tenants, which are then read by a literal, by a claim, and together. */
  private void runRound() {
    gateway
        .append(
            "d.t",
            IntStream.range(0, TENANT_COUNT * ROWS_PER_TENANT)
                .mapToObj(row -> "{\"customer\": %1$d, \"n\": %1$d}".formatted(row % TENANT_COUNT))
                .collect(joining(",", "[", "]")))
        .expectOk();
    int rowCount = ++commitCount * ROWS_PER_TENANT;
    for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
      String expected = "[[%d,%d]]".formatted(rowCount, rowCount * tenant);
      assertThat(gateway.query(TOTALS + " WHERE customer = " + tenant).expectRows())
          .isEqualTo(expected);
      assertThat(tenants.get(tenant).query(TOTALS).expectRows()).isEqualTo(expected);
    }
    assertThat(gateway.query(TOTALS).expectRows())
        .isEqualTo(
            "[[%d,%d]]"
                .formatted(
                    rowCount * TENANT_COUNT, rowCount * IntStream.range(0, TENANT_COUNT).sum()));
  }

  private void runRoundsUntil(BooleanSupplier condition) {
    TestCluster.waitUntil(
        () -> {
          runRound();
          return condition.getAsBoolean();
        });
  }

  /** Runs rounds until the resident rows of shards have answered all lookups of one. */
  private void runRoundsUntilResident() {
    double[] scanCount = {sumMetric("shard_scans_total")};
    runRoundsUntil(
        () -> {
          double previousCount = scanCount[0];
          scanCount[0] = sumMetric("shard_scans_total");
          return scanCount[0] - previousCount >= 2 * TENANT_COUNT + 2;
        });
  }

  @Test
  void answersWhileShardsSplitAndMove(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.setTuning(
          new NodeConfig.Tuning(
              Set.of(Optimization.WARM_UP),
              Duration.ofMinutes(1),
              /* compactedFileBytes= */ 1 << 20,
              /* fragmentRowsPerCore= */ 20,
              new ShardOptions(/* shardBytes= */ 1 << 10, /* keys= */ List.of())));
      gateway = cluster.startNode(Duty.INGEST, Duty.SEQUENCER, Duty.MAINTENANCE);
      Stream.generate(() -> cluster.startNode(Duty.QUERY)).limit(5).forEach(nodes::add);
      TestCluster.waitForMembers(6, gateway);
      gateway
          .commitSql(
              "CREATE SCHEMA d",
              "CREATE TABLE d.t (customer INT, n BIGINT)",
              "CREATE POLICY own ON d.t USING (customer = lockstep_claim('account'))")
          .expectOk();
      for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
        String request =
            """
            {"name": "t%1$d", "read": ["d"], "claims": {"account": "%1$d", "tenant": "x%1$d"}}"""
                .formatted(tenant);
        String token =
            gateway.send("POST", "/v1/tokens", request).getJson().required("token").asText();
        tenants.add(gateway.withToken(token));
      }

      runRoundsUntil(() -> gateway.readMetric("lockstep_shards") == 2);
      runRoundsUntilResident();
      assertThat(
              gateway
                  .query(
                      "SELECT any_value(key_column), count(DISTINCT node) > 1, min(end_key) = min(start_key) FROM information_schema.shards WHERE state = 'serving'")
                  .expectRows())
          .isEqualTo("[[\"customer\",true,true]]");
      assertThat(sumMetric("shard_loads_total")).isPositive();
      assertThat(sumMetric("shard_fragments_total")).isPositive();

      int ownerIndex =
          IntStream.range(0, nodes.size())
              .filter(index -> nodes.get(index).readMetric("lockstep_owned_shards") > 0)
              .findFirst()
              .orElseThrow();
      nodes.remove(ownerIndex);
      cluster.getNode(1 + ownerIndex).close();
      runRoundsUntil(
          () -> nodes.stream().allMatch(node -> node.readMetric("lockstep_owned_shards") == 1));
      runRoundsUntilResident();
    }
  }
}
