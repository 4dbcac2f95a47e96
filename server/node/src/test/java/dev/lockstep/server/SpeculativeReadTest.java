package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.query.ExpectedSchemas;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.query.QueryRequest;
import dev.lockstep.server.query.ReadSource;
import dev.lockstep.server.query.SqlStatement;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Without the change feed, a replica first runs each statement on the version before a commit. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SpeculativeReadTest {
  private TestCluster cluster;
  private TestClient gateway;
  private TestClient replica;
  private int datasetCount;
  private String dataset;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    cluster.setTuning(
        new NodeConfig.Tuning(
            Set.of(Optimization.CHANGE_FEED, Optimization.WARM_UP), Duration.ofMinutes(1)));
    gateway = cluster.startNode(Duty.INGEST, Duty.SEQUENCER);
    replica = cluster.startNode(Duty.QUERY);
    TestCluster.waitForMembers(2, replica, gateway);
  }

  @BeforeEach
  void createDataset() {
    dataset = "fleet" + ++datasetCount;
    commitSql("CREATE SCHEMA %s");
    commitSql("CREATE TABLE %s.events AS SELECT 1 AS id");
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  Stream<TestClient> listEntryNodes() {
    return Stream.of(replica, gateway);
  }

  @ParameterizedTest
  @MethodSource("listEntryNodes")
  void discardsTheResultOfAnEarlierVersion(TestClient entry) {
    String sql = "SELECT count(*) FROM %s.events".formatted(dataset);
    repeatUntilSpeculative(entry, () -> entry.query(sql));

    long version = commitSql("INSERT INTO %s.events VALUES (2)");

    ApiResponse response = entry.query(sql);
    assertThat(response.expectRows()).isEqualTo("[[2]]");
    assertThat(response.expectVersion()).isEqualTo(version);
  }

  @Test
  void sharesOnlyAVersionCheckThatBeganAfterTheRequestArrived() {
    String sql = "SELECT count(*) FROM %s.events".formatted(dataset);
    repeatUntilSpeculative(replica, () -> replica.query(sql));
    // A pause of the test makes the check too old to share.
    TestCluster.waitUntil(
        () -> {
          long earlyNanos = System.nanoTime();
          long checkedVersion = replica.query(sql).expectVersion();
          long lateNanos = System.nanoTime();
          long version = commitSql("INSERT INTO %s.events VALUES (2)");

          boolean isShared = readVersion(sql, earlyNanos) == checkedVersion;
          assertThat(readVersion(sql, lateNanos)).isEqualTo(version);
          return isShared;
        });
  }

  @Test
  void seesACommitBetweenTheHeadersAndTheBody() throws IOException {
    String sql = "SELECT count(*) FROM %s.events".formatted(dataset);
    String body = "{\"sql\": \"%s\"}".formatted(sql);
    String headers =
        "POST /v1/query HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(TestCluster.ADMIN_TOKEN, body.length());
    try (Socket socket = new Socket(replica.url().getHost(), replica.url().getPort())) {
      socket.getOutputStream().write(headers.getBytes(UTF_8));
      repeatUntilSpeculative(replica, () -> replica.query(sql));
      commitSql("INSERT INTO %s.events VALUES (2)");

      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(socket.getInputStream()).asString(UTF_8).contains("[[2]]");
    }
  }

  private long readVersion(String sql, long receivedNanos) {
    Caller caller =
        new Caller(
            new Principal("admin", Grants.ADMIN), ClientConnection.ALWAYS_OPEN, new Cancellation());
    QueryRequest request =
        new QueryRequest(
            List.of(SqlStatement.of(sql)),
            new ReadSource.Selected(new VersionSelector.Latest()),
            ResultFormat.ROWS,
            null,
            null,
            ExpectedSchemas.NONE,
            null);
    try (Page page =
        cluster
            .getNode(1)
            .getServices()
            .queries()
            .openPage(caller.withReceivedNanos(receivedNanos), request)) {
      return page.getVersion();
    }
  }

  @ParameterizedTest
  @MethodSource("listEntryNodes")
  void reportsTheLatestVersionAfterACommitToAnotherDataset(TestClient entry) {
    String sql = "SELECT id FROM %s.events".formatted(dataset);
    repeatUntilSpeculative(entry, () -> entry.query(sql));

    long version = commitSql("CREATE SCHEMA %s_other");

    assertThat(entry.query(sql).expectVersion()).isEqualTo(version);
  }

  @ParameterizedTest
  @MethodSource("listEntryNodes")
  void discardsAResultThatDependsOnMoreThanItsDataset(TestClient entry) {
    commitSql("CREATE SCHEMA %s_other");
    commitSql("CREATE TABLE %s_other.events AS SELECT 1 AS id");
    // Digits are no part of a shape, and an excluded shape would not run speculatively.
    String view = dataset + (entry.equals(replica) ? ".local" : ".forwarded");
    for (String definition :
        List.of(
            "SELECT lockstep_version() AS version",
            "SELECT count(*) AS row_count FROM %s_other.events")) {
      view += "_view";
      commitSql("CREATE VIEW " + view + " AS " + definition);
      repeatUntilSpeculative(entry, () -> entry.query("FROM %s.events".formatted(dataset)));

      for (int round = 0; round < 20; round++) {
        long version = commitSql("INSERT INTO %s_other.events VALUES (1)");

        assertThat(entry.query("FROM " + view).expectRows())
            .isEqualTo(
                entry
                    .query("FROM %s -- lockstep version=%d".formatted(view, version))
                    .expectRows());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listEntryNodes")
  void reportsOnlyErrorsOfTheLatestVersion(TestClient entry) {
    String sql = "SELECT max(id) FROM %s.events".formatted(dataset);
    repeatUntilSpeculative(entry, () -> entry.query(sql));

    commitSql("DROP TABLE %s.events");
    entry.query(sql).expectError(ErrorCode.TABLE_NOT_FOUND);
    commitSql("CREATE TABLE %s.events AS SELECT 5 AS id");

    assertThat(entry.query(sql).expectRows()).isEqualTo("[[5]]");
  }

  @ParameterizedTest
  @MethodSource("listEntryNodes")
  void appliesTheLatestPolicy(TestClient entry) {
    commitSql("CREATE POLICY own ON %s.events USING (id = 1)");
    String body =
        "{\"name\": \"%1$s\", \"read\": [\"%1$s\"], \"claims\": {\"tenant\": \"1\"}}"
            .formatted(dataset);
    TestClient tenant =
        entry.withToken(
            gateway.send("POST", "/v1/tokens", body).getJson().required("token").asText());
    String sql = "SELECT sum(id) FROM %s.events".formatted(dataset);
    repeatUntilSpeculative(entry, () -> tenant.query(sql));

    commitSql("DROP POLICY own ON %s.events");
    commitSql("CREATE POLICY own ON %s.events USING (id = 2)");

    assertThat(tenant.query(sql).expectRows()).isEqualTo("[[null]]");
  }

  @Test
  void runsAllStatementsOfAPageAtOneVersion() {
    String statement = "{\"sql\": \"SELECT count(*) FROM %s.events\"}".formatted(dataset);
    String body = "{\"statements\": [%1$s, %1$s]}".formatted(statement);
    repeatUntilSpeculative(replica, () -> replica.postQuery(body));

    commitSql("INSERT INTO %s.events VALUES (2)");

    assertThat(replica.postQuery(body).expectOk().findValues("rows"))
        .map(JsonNode::toString)
        .containsExactly("[[2]]", "[[2]]");
  }

  @ParameterizedTest
  @MethodSource("listEntryNodes")
  void limitsRerunsWhileEveryResultIsOutOfDate(TestClient entry) {
    String sql = "SELECT min(id) FROM %s.events".formatted(dataset);
    repeatUntilSpeculative(entry, () -> entry.query(sql));
    double discardedCount = countOutcomes(entry, "discarded");

    for (int round = 0; round < 50; round++) {
      gateway.append(dataset + ".events", "[{\"id\": 2}]").expectOk();
      entry.query(sql).expectOk();
    }

    assertThat(countOutcomes(entry, "discarded") - discardedCount).isBetween(1.0, 12.0);
  }

  @CanIgnoreReturnValue
  private long commitSql(String template) {
    return gateway.commitSql(template.formatted(dataset)).expectVersion();
  }

  private static void repeatUntilSpeculative(TestClient entry, Supplier<ApiResponse> query) {
    double confirmedCount = countOutcomes(entry, "confirmed");
    TestCluster.waitUntil(
        () -> {
          query.get().expectOk();
          return countOutcomes(entry, "confirmed") > confirmedCount;
        });
  }

  private static double countOutcomes(TestClient node, String outcome) {
    return node.readMetric("lockstep_speculative_queries_total{outcome=\"%s\"}".formatted(outcome));
  }
}
