package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.RunningJobs;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.system.TableState;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that answers queries, and another that compacts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SystemTablesTest {
  private TestCluster cluster;
  private TestClient gateway;
  private TestClient compactor;
  private TestClient fleetReader;
  private TestClient tenant;
  private long loadedVersion;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    gateway = cluster.startNode();
    compactor = cluster.startNode(Duty.MAINTENANCE);
    TestCluster.waitForMembers(2, gateway, compactor);
    gateway
        .commitSql(
            "CREATE SCHEMA Fleet",
            "CREATE SCHEMA secret",
            "CREATE TABLE fleet.events (depot VARCHAR)",
            "CREATE TABLE fleet.empty (id INT)",
            "CREATE TABLE secret.salaries (amount INT)",
            "CREATE POLICY own ON fleet.events USING (depot = lockstep_claim('tenant'))")
        .expectOk();
    gateway
        .commit(
            "secret-key",
            """
            {"message": "secret raise", "operations": [
              {"op": "append", "table": "secret.salaries", "rows": [{"amount": 1}]}]}""")
        .expectOk();
    loadedVersion =
        gateway
            .commit(
                "both",
                """
                {"message": "batch 7", "operations": [
                  {"op": "append", "table": "fleet.events", "rows": [{"depot": "a"}, {"depot": "b"}]},
                  {"op": "append", "table": "secret.salaries", "rows": [{"amount": 2}]}]}""")
            .expectVersion();
    fleetReader = createClient("\"read\": [\"fleet\"]");
    tenant = createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"a\"}");
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  private TestClient createClient(String grants) {
    JsonNode token =
        gateway.send("POST", "/v1/tokens", "{\"name\": \"test\", " + grants + "}").expectOk();
    return gateway.withToken(token.path("token").asText());
  }

  @ParameterizedTest
  @EnumSource
  void appliesRightsToSqlAndToTheEndpoint(LiveTable table) {
    String sql = "SELECT * FROM information_schema." + table;
    String path = "/v1/system/" + table;
    gateway.query("SELECT * FROM secret.salaries").expectOk();
    // The query log has a token's own attempts to read that dataset.
    TestClient reader = createClient("\"read\": [\"fleet\"]");

    try (var _ = startJob("secret", "salaries")) {
      assertThat(reader.query(sql).expectRows()).doesNotContain("secret");
      JsonNode body = reader.get(path).expectOk();
      assertThat(body.toString()).doesNotContain("secret");
      assertThat(body.path("rows"))
          .allSatisfy(row -> assertThat(row).hasSameSizeAs(table.getColumns()));
    }
    tenant.query(sql).expectError(ErrorCode.PERMISSION_DENIED);
    tenant.query("DESCRIBE information_schema." + table).expectError(ErrorCode.PERMISSION_DENIED);
    tenant.get(path).expectError(ErrorCode.PERMISSION_DENIED);
    gateway
        .commitSql("CREATE TABLE fleet.copy AS " + sql)
        .expectError(ErrorCode.INVALID_SQL, "only by a query");
  }

  @Test
  void showsDefinitionsOnlyOfReadableDatasetsAndNeverToATenant() {
    String listDefinitions = "SELECT * FROM information_schema.definitions";

    assertThat(fleetReader.query(listDefinitions).expectRows())
        .contains("CREATE POLICY")
        .doesNotContain("secret");
    fleetReader.query("SHOW CREATE TABLE secret.salaries").expectError(ErrorCode.PERMISSION_DENIED);
    fleetReader.query("SHOW CREATE TABLE secret.missing").expectError(ErrorCode.PERMISSION_DENIED);
    tenant.query(listDefinitions).expectError(ErrorCode.PERMISSION_DENIED);
    tenant.query("SHOW CREATE TABLE fleet.events").expectError(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void listsCommitsUpToTheVersionBeingRead() {
    String sql =
        "/* lockstep version=%d */ SELECT idempotency_key, message, table_count, table_names FROM information_schema.commits ORDER BY version DESC LIMIT 1";

    assertThat(gateway.query(sql.formatted(loadedVersion)).expectRows())
        .isEqualToIgnoringCase("[[\"both\",\"batch 7\",2,\"fleet.events, secret.salaries\"]]");
    assertThat(fleetReader.query(sql.formatted(loadedVersion)).expectRows())
        .isEqualToIgnoringCase("[[\"both\",\"batch 7\",1,\"fleet.events\"]]");
    assertThat(gateway.query(sql.formatted(loadedVersion - 1)).expectRows())
        .contains("secret raise");
  }

  @Test
  void describesStorageAtTheVersionBeingRead() {
    String sql =
        "/* lockstep version=%d */ SELECT table_name, state, stored_row_count, file_count, stored_bytes > 0, last_commit_version = %d, last_commit_time IS NOT NULL FROM information_schema.table_storage WHERE table_schema = 'Fleet' ORDER BY 1";

    assertThat(gateway.query(sql.formatted(loadedVersion, loadedVersion)).expectRows())
        .isEqualTo(
            "[[\"empty\",\"ok\",0,0,false,false,true],[\"events\",\"ok\",2,1,true,true,true]]");
    assertThat(gateway.query(sql.formatted(loadedVersion - 1, loadedVersion)).expectRows())
        .contains("[\"events\",\"ok\",0,0,false,false,true]");
  }

  @Test
  void givesEachScanOfStorageItsOwnDatasetsAndColumns() {
    assertThat(
            gateway
                .query(
                    """
                    SELECT (SELECT count(backlog) FROM information_schema.table_storage WHERE table_schema = 'Fleet'),
                      (SELECT sum(STORED_ROW_COUNT) FROM information_schema.table_storage WHERE table_schema = 'secret')""")
                .expectRows())
        .isEqualTo("[[2,2]]");
    assertThat(
            gateway
                .query(
                    "SELECT max(t.stored_row_count) FROM (FROM information_schema.table_storage) t")
                .expectRows())
        .isEqualTo("[[2]]");
  }

  @Test
  void listsNodesAndTheirDatasets() {
    assertThat(
            gateway
                .query(
                    "SELECT node, state, duties, is_sequencer, heap_bytes < max_heap_bytes FROM information_schema.nodes ORDER BY 1")
                .expectRows())
        .isEqualTo(
            "[[\"node-0\",\"ready\",\"query,ingest,sequencer\",true,true],[\"node-1\",\"ready\",\"maintenance\",false,true]]");
    assertThat(
            compactor
                .query("SELECT dataset, node, state FROM information_schema.shards ORDER BY 1")
                .expectRows())
        .isEqualTo("[[\"Fleet\",\"node-0\",\"serving\"],[\"secret\",\"node-0\",\"serving\"]]");
  }

  @Test
  void listsAJobUntilItEnds() {
    String sql =
        "SELECT node, table_name, input_file_count, input_bytes FROM information_schema.maintenance_jobs WHERE kind = 'test'";

    try (var _ = startJob("Fleet", "events")) {
      assertThat(fleetReader.query(sql).expectRows()).isEqualTo("[[\"node-1\",\"events\",3,900]]");
    }
    assertThat(fleetReader.query(sql).expectRows()).isEqualTo("[]");
  }

  private RunningJobs.Job startJob(String dataset, String table) {
    return cluster
        .getNode(1)
        .getServices()
        .maintenance()
        .getMetrics()
        .jobs
        .startJob("test", new TableName(dataset, table), 3, 900);
  }

  @Test
  void addsUpTheRequestsOfAllNodes() {
    String sql =
        "SELECT coalesce(sum(success_count), 0) FROM information_schema.request_history WHERE kind = 'commit'";
    finishIntervals();
    long previousCount = gateway.query(sql).expectOk().at("/results/0/rows/0/0").asLong();

    for (TestClient client : List.of(gateway, compactor, compactor)) {
      client.commitSql("CREATE SCHEMA IF NOT EXISTS fleet").expectOk();
    }

    // A node records a request just before it sends the last byte of the response.
    TestCluster.waitUntil(
        () -> {
          finishIntervals();
          return gateway.query(sql).expectRows().equals("[[%d]]".formatted(previousCount + 3));
        });
    assertThat(
            gateway.get("/v1/system/request_history?start_ms=9000000000000").getJson().get("rows"))
        .isEmpty();
  }

  private void finishIntervals() {
    for (int index = 0; index < 2; index++) {
      RequestHistory history = cluster.getNode(index).getServices().metrics().getHistory();
      history.finishInterval(Instant.EPOCH, RequestHistory.INTERVAL, 0, Duration.ZERO);
    }
  }

  @Test
  void takesOnlyATableWithManyCommitsForStalled() {
    gateway.commitSql("CREATE TABLE secret.busy (id INT)").expectOk();
    for (int count = 0; count < 8; count++) {
      gateway.commitSql("DELETE FROM secret.busy WHERE id = " + count).expectOk();
    }
    SnapshotResolver resolver = cluster.getNode(0).getServices().resolver();
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Latest())) {
      VersionIndex versions = resolver.readVersionIndex();
      Table busy = lease.getSnapshot().getTable(new TableName("secret", "busy"));
      Table loadedOnce = lease.getSnapshot().getTable(new TableName("fleet", "events"));
      Instant lastTime = versions.findCommitTime(busy.getContentVersion()).orElseThrow();
      Instant nextDay = lastTime.plus(Duration.ofDays(1));

      assertThat(TableState.classifyTable(busy, versions, lastTime.plusSeconds(30)))
          .isEqualTo(TableState.OK);
      assertThat(TableState.classifyTable(busy, versions, nextDay)).isEqualTo(TableState.STALLED);
      assertThat(TableState.classifyTable(loadedOnce, versions, nextDay)).isEqualTo(TableState.OK);
    } finally {
      gateway.commitSql("DROP TABLE secret.busy").expectOk();
    }
  }

  @Test
  void returnsTheSlowestStatementsFirst() {
    for (int count = 0; count < 5; count++) {
      gateway.query("SELECT count(*) FROM fleet.events").expectOk();
    }
    int elapsedIndex = LiveTable.QUERY_LOG.getColumnIndex("elapsed_ms");

    List<Double> slowest =
        gateway
            .get("/v1/system/query_log?slowest=3")
            .expectOk()
            .path("rows")
            .valueStream()
            .map(row -> row.path(elapsedIndex).asDouble())
            .toList();

    assertThat(
            gateway
                .get("/v1/system/query_log?slowest=3&start_ms=9000000000000")
                .getJson()
                .get("rows"))
        .isEmpty();
    assertThat(slowest)
        .isEqualTo(
            gateway
                .get("/v1/system/query_log")
                .expectOk()
                .path("rows")
                .valueStream()
                .map(row -> row.path(elapsedIndex).asDouble())
                .sorted(Comparator.reverseOrder())
                .limit(3)
                .toList());
  }

  @Test
  void exportsTableMetricsOnlyFromTheCompactor() {
    TestCluster.waitUntil(
        () ->
            compactor
                .get("/metrics")
                .getText()
                .contains("lockstep_table_idle_seconds{dataset=\"secret\",table=\"salaries\"}"));

    assertThat(gateway.get("/metrics").getText()).doesNotContain("lockstep_table_");
    assertThat(compactor.withToken(fleetReader.token()).get("/metrics").getText())
        .contains("lockstep_table_backlog{dataset=\"Fleet\",table=\"empty\"} 0")
        .doesNotContain("secret");
  }
}
