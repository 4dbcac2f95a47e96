package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After each test, both nodes must have released everything that its requests held. */
class AbandonedRequestTest {
  private static final String ARROW_HEADER = "Accept: application/vnd.apache.arrow.stream\r\n";
  private static final String ENDLESS_SQL =
      "SELECT max(md5((range + id)::TEXT)) FROM d.t, range(100000000000)";
  private static final String LARGE_SQL = "SELECT md5((range + id)::TEXT) FROM d.t, range(1500000)";

  enum Stage {
    PARTIAL_BODY,
    PARTIAL_UPLOAD,
    RUNNING_QUERY,
    RUNNING_QUERY_BEFORE_PIPELINED_REQUEST,
    RUNNING_COMMIT,
    PAUSED_JSON,
    PAUSED_STREAM
  }

  enum Ending {
    RESET,
    CLOSE
  }

  private static TestCluster cluster;
  private static TestClient replica;
  private static TestClient entryNode;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    replica = cluster.startNode();
    entryNode = cluster.startNode(Duty.INGEST);
    TestCluster.waitForMembers(2, replica, entryNode);
    replica.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t AS SELECT 1 AS id").expectOk();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void waitForRelease() throws IOException {
    for (TestClient client : List.of(replica, entryNode)) {
      NodeServices services = getServices(client);
      TestCluster.waitUntil(() -> client.get("/v1/queries").expectOk().path("queries").isEmpty());
      TestCluster.waitUntil(() -> services.admission().getActiveRequestCount() == 0);
      TestCluster.waitUntil(() -> services.admission().getMemoryBudget().getUsedBytes() == 0);
      TestCluster.waitUntil(() -> client.readMetric("lockstep_running_queries") == 0);
      TestCluster.waitUntil(() -> services.commits().listIntents().isEmpty());
      try (Stream<Path> files = Files.list(services.uploadDirectory())) {
        assertThat(files).isEmpty();
      }
    }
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
  void releasesRequestOfClientThatLeaves(Stage stage, Ending ending, boolean isForwarded)
      throws IOException {
    TestClient client = isForwarded ? entryNode : replica;
    try (Socket socket = sendRequest(client, formatRequest(stage))) {
      switch (stage) {
        case PARTIAL_BODY, PARTIAL_UPLOAD ->
            TestCluster.waitUntil(
                () -> getServices(client).admission().getActiveRequestCount() == 1);
        case RUNNING_QUERY, RUNNING_QUERY_BEFORE_PIPELINED_REQUEST, RUNNING_COMMIT ->
            TestCluster.waitUntil(() -> client.get("/v1/queries").getText().contains("md5"));
        case PAUSED_JSON, PAUSED_STREAM ->
            assertThat(RawHttpTest.readStatus(socket)).isEqualTo("HTTP/1.1 200");
      }
      socket.setSoLinger(ending == Ending.RESET, 0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/long-pipeline-hides-disconnect.md",
      withExceptions = AssertionError.class)
  void stopsQueryOfClientThatLeavesBehindALongPipeline() throws Exception {
    String pipelined = formatQuery("SELECT '%s'".formatted("x".repeat(256 << 10)), "");
    try (var _ = sendRequest(replica, formatQuery(ENDLESS_SQL, "") + pipelined)) {
      TestCluster.waitUntil(() -> replica.get("/v1/queries").getText().contains("md5"));
    }

    Thread.sleep(Duration.ofSeconds(3));

    JsonNode queries = replica.get("/v1/queries").expectOk().path("queries");
    queries.forEach(
        query -> replica.send("DELETE", "/v1/queries/" + query.path("id").asText(), ""));
    assertThat(queries).isEmpty();
  }

  @Test
  void answersLongPipelineWithoutInterimResponses() throws Exception {
    String pipelined =
        formatQuery("SELECT length('%s')".formatted("x".repeat(200_000)), "Connection: close\r\n");
    try (Socket socket = sendRequest(replica, formatQuery(ENDLESS_SQL, "") + pipelined)) {
      TestCluster.waitUntil(() -> replica.get("/v1/queries").getText().contains("md5"));
      JsonNode query = replica.get("/v1/queries").expectOk().path("queries").path(0);
      // A periodic probe of the client would be sent meanwhile.
      Thread.sleep(Duration.ofSeconds(1));

      replica.send("DELETE", "/v1/queries/" + query.path("id").asText(), "");

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .matches("(?s)HTTP/1.1 4.*HTTP/1.1 200.*\\[\\[200000]].*");
    }
  }

  @Test
  void releasesRequestsThatAreResetWhileTheyAreAnswered() throws IOException {
    String request = formatQuery("SELECT 1", "");
    for (int index = 0; index < 300; index++) {
      try (Socket socket =
          sendRequest(
              replica, index % 2 == 0 ? request : request.replace(replica.token(), "wrong"))) {
        socket.setSoLinger(true, 0);
      }
    }

    assertThat(replica.query("SELECT 1").expectRows()).isEqualTo("[[1]]");
  }

  @Test
  void reservesTheWindowOfForwardedResultThatIsNotRead() throws IOException {
    try (Socket socket = sendRequest(entryNode, formatRequest(Stage.PAUSED_STREAM))) {
      assertThat(RawHttpTest.readStatus(socket)).isEqualTo("HTTP/1.1 200");

      assertThat(entryNode.readMetric("lockstep_request_memory_bytes")).isGreaterThan(2 << 20);
    }
  }

  @Test
  void refusesOnlyLargeForwardedResultsWhileTheBudgetIsFull() throws IOException {
    MemoryBudget budget = getServices(entryNode).admission().getMemoryBudget();
    List<MemoryBudget.Lease> leases = new ArrayList<>();
    try {
      do {
        leases.add(budget.openLease());
      } while (leases.getLast().tryReserveBytes(128 << 10));

      entryNode
          .send(
              "POST",
              "/v1/query",
              "{\"sql\": \"%s\"}".formatted(LARGE_SQL),
              "Accept",
              "application/vnd.apache.arrow.stream")
          .expectError(ErrorCode.OVERLOADED);
      assertThat(entryNode.query("FROM d.t").expectRows()).isEqualTo("[[1]]");
    } finally {
      leases.forEach(MemoryBudget.Lease::close);
    }
  }

  @Test
  void refusesLargeForwardedResultsBeforeTheBudgetIsFull() {
    MemoryBudget budget = getServices(entryNode).admission().getMemoryBudget();
    List<MemoryBudget.Lease> leases = new ArrayList<>();
    try {
      while (budget.getUsedBytes() < Runtime.getRuntime().maxMemory() / 32 * 7) {
        leases.add(budget.openLease());
        leases.getLast().reserveBytes(1 << 20);
      }

      entryNode
          .send(
              "POST",
              "/v1/query",
              "{\"sql\": \"%s\"}".formatted(LARGE_SQL),
              "Accept",
              "application/vnd.apache.arrow.stream")
          .expectError(ErrorCode.OVERLOADED);
      entryNode.query("SELECT repeat('x', 100000) FROM d.t").expectOk();
    } finally {
      leases.forEach(MemoryBudget.Lease::close);
    }
  }

  private static NodeServices getServices(TestClient client) {
    return cluster.getNode(client.equals(replica) ? 0 : 1).getServices();
  }

  private static Socket sendRequest(TestClient client, String request) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(client.url().getHost(), client.url().getPort()));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static String formatRequest(Stage stage) {
    String keyHeader = "Idempotency-Key: %s\r\n".formatted(UUID.randomUUID());
    return switch (stage) {
      case PARTIAL_BODY -> formatHead("/v1/query", "", 100) + "{";
      case PARTIAL_UPLOAD ->
          formatHead(
                  "/v1/commits",
                  keyHeader + "Content-Type: multipart/form-data; boundary=b\r\n",
                  100_000_000)
              + """
              --b
              Content-Disposition: form-data; name="commit"

              {"operations": [{"op": "append", "table": "d.t", "part": "rows"}]}
              --b
              Content-Disposition: form-data; name="rows"
              Content-Type: application/x-ndjson

              """
                  .replace("\n", "\r\n")
              + "{\"id\": 1}\n".repeat(1_000_000);
      case RUNNING_QUERY -> formatQuery(ENDLESS_SQL, "");
      case RUNNING_QUERY_BEFORE_PIPELINED_REQUEST ->
          formatQuery(ENDLESS_SQL, "") + formatQuery("SELECT 1", "");
      case RUNNING_COMMIT -> {
        String body =
            "{\"operations\": [{\"op\": \"sql\", \"sql\": \"CREATE TABLE d.u AS %s\"}]}"
                .formatted(ENDLESS_SQL.replace(" FROM", " AS hash FROM"));
        yield formatHead("/v1/commits", keyHeader, body.length()) + body;
      }
      case PAUSED_JSON -> formatQuery("SELECT repeat('x', 12000000) FROM d.t", "");
      case PAUSED_STREAM -> formatQuery(LARGE_SQL, ARROW_HEADER);
    };
  }

  private static String formatQuery(String sql, String headers) {
    String body = "{\"sql\": \"%s\"}".formatted(sql);
    return formatHead("/v1/query", headers, body.length()) + body;
  }

  private static String formatHead(String path, String headers, int bodyLength) {
    return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n"
        .formatted(path, TestCluster.ADMIN_TOKEN, headers, bodyLength);
  }
}
