package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.ShardOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four query nodes, which share each aggregation of more than a few hundred rows. */
class FragmentedQueryTest {
  private static final String TOTALS =
      "SELECT tenant, count(*), sum(n) FROM d.t JOIN d.tenants USING (tenant) GROUP BY 1 ORDER BY 1";
  private static final String ALL_ROWS = "[[1,1200,719400],[2,400,559800]]";

  private TestCluster cluster;
  private TestClient gateway;
  private List<TestClient> nodes;
  private long loadedVersion;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    cluster.setTuning(
        new NodeConfig.Tuning(
            Set.of(Optimization.WARM_UP, Optimization.RESIDENT_TABLES),
            Duration.ofMinutes(1),
            /* compactedFileBytes= */ 1 << 20,
            /* fragmentRowsPerCore= */ 20,
            ShardOptions.DEFAULT));
    gateway = cluster.startNode(Duty.INGEST, Duty.SEQUENCER);
    nodes = Stream.generate(() -> cluster.startNode(Duty.QUERY)).limit(4).toList();
    TestCluster.waitForMembers(
        5, Stream.concat(Stream.of(gateway), nodes.stream()).toArray(TestClient[]::new));
    gateway
        .commitSql(
            "CREATE SCHEMA d",
            "CREATE TABLE d.t (tenant INT, n BIGINT)",
            "CREATE TABLE d.tenants AS FROM (VALUES (1), (2)) v(tenant)")
        .expectOk();
    for (int file = 0; file < 16; file++) {
      loadedVersion =
          gateway
              .commitSql(
                  "INSERT INTO d.t SELECT %d, range FROM range(%d, %d)"
                      .formatted(file < 12 ? 1 : 2, 100 * file, 100 * file + 100))
              .expectVersion();
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static int getNodeCount(ApiResponse response) {
    return response.expectOk().requiredAt("/results/0/stats/node_count").asInt();
  }

  private double sumMetric(String name) {
    return nodes.stream().mapToDouble(node -> node.readMetric(name)).sum();
  }

  @Test
  void readsOneVersionOnAllNodesUnderTheLatestPolicy() {
    ApiResponse first = gateway.query(TOTALS);
    assertThat(first.expectRows()).isEqualTo(ALL_ROWS);
    assertThat(getNodeCount(first)).isGreaterThan(1);
    assertThat(sumMetric("lockstep_fragment_metadata_nodes_total")).isPositive();

    gateway.commitSql("DELETE FROM d.t WHERE n % 2 = 1").expectOk();
    assertThat(gateway.query(TOTALS).expectRows()).isEqualTo("[[1,600,359400],[2,200,279800]]");
    String oldRead = "{\"sql\": \"%s\", \"version\": %d}".formatted(TOTALS, loadedVersion);
    ApiResponse old = gateway.postQuery(oldRead);
    assertThat(old.expectRows()).isEqualTo(ALL_ROWS);
    assertThat(getNodeCount(old)).isGreaterThan(1);

    gateway
        .commitSql(
            "CREATE POLICY shared ON d.t USING (true)",
            "CREATE POLICY own ON d.tenants USING (tenant = lockstep_claim('tenant'))")
        .expectOk();
    double previousCount = sumMetric("lockstep_fragments_total");
    assertThat(createTenant().postQuery(oldRead).expectRows()).isEqualTo("[[1,1200,719400]]");
    assertThat(sumMetric("lockstep_fragments_total")).isGreaterThan(previousCount);
    assertThat(sumMetric("lockstep_failed_fragments_total")).isZero();
    assertThat(
            gateway
                .query("SELECT count(*) FROM information_schema.query_log WHERE outcome <> 'OK'")
                .expectRows())
        .isEqualTo("[[0]]");
  }

  @Test
  void dividesTheRowsOfALargeTenant() {
    gateway
        .commitSql("CREATE POLICY own ON d.t USING (tenant = lockstep_claim('tenant'))")
        .expectOk();
    ApiResponse response = createTenant().query("SELECT n % 2, count(*) FROM d.t GROUP BY 1");

    assertThat(response.expectRows()).isEqualTo("[[0,600],[1,600]]");
    assertThat(response.getJson().requiredAt("/results/0/stats"))
        .hasToString("{\"executor\":\"java\"}");
    assertThat(sumMetric("lockstep_fragments_total")).isPositive();
    assertThat(sumMetric("lockstep_failed_fragments_total")).isZero();
  }

  private TestClient createTenant() {
    String request = "{\"name\": \"one\", \"read\": [\"d\"], \"claims\": {\"tenant\": \"1\"}}";
    return gateway.withToken(
        gateway.send("POST", "/v1/tokens", request).getJson().required("token").asText());
  }

  @Test
  void answersWhileNodesStop() {
    assertThat(getNodeCount(gateway.query(TOTALS))).isGreaterThan(1);

    for (int index = 1; index <= 3; index++) {
      cluster.getNode(index).close();
      assertThat(nodes.getLast().query(TOTALS).expectRows()).isEqualTo(ALL_ROWS);
    }
  }
}
