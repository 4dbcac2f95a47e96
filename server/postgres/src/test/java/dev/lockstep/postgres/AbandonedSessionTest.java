package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeMessage;
import static dev.lockstep.postgres.TestNodes.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.server.NodeServices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session that ends at any stage leaves no permit, memory, statement, intent or file. */
class AbandonedSessionTest extends EndpointTestBase {
  private static final String ENDLESS_SQL =
      "SELECT max(md5((n + id)::TEXT)) FROM t, generate_series(1, 100000000000) AS s(n)";
  private static final String LARGE_SQL =
      "SELECT md5((n + id)::TEXT) FROM t, generate_series(1, 1500000) AS s(n)";

  enum Stage {
    RUNNING_QUERY,
    RUNNING_WRITE,
    PAUSED_RESULT,
    OPEN_CURSOR,
    OPEN_TRANSACTION,
    PARTIAL_COPY
  }

  enum Ending {
    RESET,
    CLOSE,
    CANCEL_AND_RESET
  }

  private TestNodes.Endpoint entryNode;

  @BeforeAll
  void startEntryNode() {
    entryNode = nodes.startNode(Set.of(Duty.INGEST), null, PostgresServer.MAX_SESSIONS);
    waitUntil(() -> entryNode.node().getServices().membership().getView().getMembers().size() == 2);
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Stage.values())
        .flatMap(
            stage ->
                Stream.of(Ending.values())
                    .flatMap(
                        ending ->
                            Stream.of(false, true)
                                .map(isForwarded -> Arguments.of(stage, ending, isForwarded))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void releasesSessionOfClientThatLeaves(Stage stage, Ending ending, boolean isForwarded)
      throws Exception {
    execute("CREATE TABLE t AS SELECT 1 AS id");
    connection.close();
    TestNodes.Endpoint target = isForwarded ? entryNode : endpoint;

    try (RawClient client = new RawClient(target).logIn(dataset)) {
      reachStage(stage, client, target.node().getServices());
      if (ending == Ending.CANCEL_AND_RESET) {
        try (RawClient canceller = new RawClient(target)) {
          canceller.cancelSession(client);
        }
      }
      if (ending != Ending.CLOSE) {
        client.resetConnection();
      }
    }

    for (TestNodes.Endpoint node : List.of(endpoint, entryNode)) {
      NodeServices services = node.node().getServices();
      waitUntil(() -> hasZeroMetric(services, "postgres_sessions"));
      waitUntil(() -> hasZeroMetric(services, "active_requests"));
      waitUntil(() -> hasZeroMetric(services, "running_queries"));
      waitUntil(() -> hasZeroMetric(services, "request_memory_bytes"));
      waitUntil(() -> services.commits().listIntents().isEmpty());
      try (Stream<Path> files = Files.list(services.uploadDirectory())) {
        assertThat(files).isEmpty();
      }
    }
    connection = connect("");
    assertThat(query("SELECT id FROM t")).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/long-pipeline-hides-disconnect.md",
      withExceptions = AssertionError.class)
  void stopsQueryOfClientThatLeavesBehindALongPipeline() throws Exception {
    execute("CREATE TABLE t AS SELECT 1 AS id");
    NodeServices services = endpoint.node().getServices();
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      client.send(
          encodeMessage('Q', ENDLESS_SQL),
          encodeMessage('Q', "SELECT length('%s')".formatted("x".repeat(50_000))));
      waitUntil(() -> !hasZeroMetric(services, "running_queries"));
    }

    Thread.sleep(Duration.ofSeconds(3));

    List<String> terminations =
        query(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT max%'");
    waitUntil(() -> hasZeroMetric(services, "running_queries"));
    assertThat(terminations).isEmpty();
  }

  @Test
  void answersLongPipelineWithoutParameterStatus() throws Exception {
    execute("CREATE TABLE t AS SELECT 1 AS id");
    try (RawClient client = new RawClient(endpoint).logIn(dataset);
        RawClient canceller = new RawClient(endpoint)) {
      client.send(
          encodeMessage('Q', ENDLESS_SQL),
          encodeMessage('Q', "SELECT length('%s')".formatted("x".repeat(50_000))));
      waitUntil(() -> !hasZeroMetric(endpoint.node().getServices(), "running_queries"));
      // A periodic probe of the client would be sent meanwhile.
      Thread.sleep(Duration.ofSeconds(1));

      canceller.cancelSession(client);

      assertThat(client.readUntil('Z')).doesNotContain("S").endsWith("E:57014", "Z:I");
      assertThat(client.readUntil('Z')).endsWith("D", "C:SELECT 1", "Z:I");
    }
  }

  private static void reachStage(Stage stage, RawClient client, NodeServices services)
      throws IOException {
    switch (stage) {
      case RUNNING_QUERY, RUNNING_WRITE -> {
        client.send(
            encodeMessage(
                'Q',
                stage == Stage.RUNNING_QUERY
                    ? ENDLESS_SQL
                    : "INSERT INTO t SELECT length((%s))".formatted(ENDLESS_SQL)));
        waitUntil(() -> !hasZeroMetric(services, "active_requests"));
      }
      case PAUSED_RESULT -> {
        client.send(encodeMessage('Q', LARGE_SQL));
        assertThat(client.readUntil('D')).hasSize(2);
      }
      case OPEN_CURSOR ->
          runQuery(client, "BEGIN; DECLARE c CURSOR FOR %s; FETCH 1 FROM c".formatted(LARGE_SQL));
      case OPEN_TRANSACTION -> runQuery(client, "BEGIN; INSERT INTO t VALUES (2); SELECT * FROM t");
      case PARTIAL_COPY -> {
        client.send(encodeMessage('Q', "COPY t FROM STDIN"));
        assertThat(client.readUntil('G')).hasSize(1);
        client.send(encodeMessage('d', (Object) "2\n".repeat(1_000_000).getBytes(UTF_8)));
      }
    }
  }

  private static void runQuery(RawClient client, String sql) throws IOException {
    client.send(encodeMessage('Q', sql));
    assertThat(client.readUntil('Z')).noneMatch(response -> response.startsWith("E"));
  }

  private static boolean hasZeroMetric(NodeServices services, String name) {
    return services.metrics().formatText().contains("\nlockstep_%s 0.0\n".formatted(name));
  }
}
