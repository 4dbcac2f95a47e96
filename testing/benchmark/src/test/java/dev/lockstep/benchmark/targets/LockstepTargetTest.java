package dev.lockstep.benchmark.targets;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.benchmark.TestSettings;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.workload.DatasetLayout;
import dev.lockstep.benchmark.workload.RetailWorkload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockstepTargetTest {
  private final Dataset dataset =
      DatasetLayout.createDatasets(TestSettings.createWorkload(new RetailWorkload(), false))
          .getFirst();
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void resendsCommitToNextNodeWithSameKeyAndBody() throws Exception {
    List<Integer> contactedNodes = new CopyOnWriteArrayList<>();
    List<URI> urls = new ArrayList<>();
    for (int node : List.of(0, 1)) {
      urls.add(
          startNode(
              () -> {
                contactedNodes.add(node);
                return contactedNodes.size() == 1 ? 503 : 200;
              },
              "{\"version\": 42}"));
    }
    Operation delete =
        new Operation.Overwrite(dataset.getFactTable(), Scope.ofTenant(3), List.of());

    try (LockstepTarget target =
        new LockstepTarget(urls, urls, "token", true, QueryProtocol.JSON)) {
      CommitOutcome outcome =
          target.commit(
              new Commit("key-1", dataset, OptionalLong.of(41), List.of(3), List.of(delete)));

      assertThat(contactedNodes).containsExactlyInAnyOrder(0, 1);
      assertThat(outcome).isEqualTo(new CommitOutcome.Committed(42, contactedNodes.getLast()));
      assertThat(target.listProbes().getFirst().readValues())
          .containsEntry(Probe.CLIENT_RETRIES, 1.0);
    }
    String expected =
        """
        key-1 {"base_version":41,"operations":[{"op":"delete","table":"test_000.order_lines_0",\
        "where":"shop_code IN ('münchen-1000003')"}]}\
        """;
    assertThat(requests).containsExactly(expected, expected);
  }

  /** Status zero closes the connection without a response. */
  @ParameterizedTest
  @CsvSource({
    "429, absent, Failed",
    "429, committed, Committed",
    "503, pending, Unknown",
    "500, refused, Failed",
    "0, absent, Unknown",
    "0, committed, Committed"
  })
  void looksUpKeyAfterRetryTimeout(int status, String state, String expectedOutcome)
      throws IOException {
    List<URI> queryUrls =
        List.of(startNode(200, "{\"state\": \"%s\", \"version\": 9}".formatted(state)));
    List<URI> commitUrls = List.of(startNode(status, "{}"));

    try (LockstepTarget target =
        new LockstepTarget(
            queryUrls,
            commitUrls,
            "token",
            true,
            QueryProtocol.JSON,
            CommitFormat.JSON,
            Duration.ZERO)) {
      CommitOutcome outcome =
          target.commit(new Commit("key-1", dataset, OptionalLong.empty(), List.of(), List.of()));

      assertThat(outcome.getClass().getSimpleName()).isEqualTo(expectedOutcome);
    }
  }

  @Test
  void sendsQueryToNodeOtherThanExcludedOne() throws IOException {
    List<URI> urls =
        List.of(
            startNode(400, "{}"),
            startNode(
                200,
                "{\"version\": 7, \"results\": [{\"rows\": [[12345678901234567890, \"1.50\"]], \"stats\": {\"file_count\": 3, \"executor\": \"duckdb\", \"fallback_reason\": \"window\"}}]}"));

    try (LockstepTarget target =
        new LockstepTarget(urls, urls, "token", true, QueryProtocol.JSON)) {
      assertThat(target.query(dataset, List.of(), 0))
          .isEqualTo(
              new Target.QueryResult(
                  7,
                  List.of(ResultTable.ofRow("12345678901234567890", "1.50")),
                  3,
                  0,
                  List.of("duckdb"),
                  List.of("window"),
                  Map.of()));
    }
  }

  @Test
  void findsNodesThatReceiveNoRequests() throws IOException {
    List<URI> urls =
        List.of(
            startNode(
                200,
"""
{"nodes": [{"url": "http://a.test", "duties": ["query", "sequencer"]},
           {"url": "http://b.test", "duties": ["sequencer"]}]}
"""));

    try (LockstepTarget target =
        new LockstepTarget(urls, urls, "token", false, QueryProtocol.JSON)) {
      assertThat(target.fetchBackgroundNodeUrls()).containsExactly(URI.create("http://b.test"));
    }
  }

  @Test
  void avoidsSilentNodeUntilItResponds() {
    AtomicLong nowNanos = new AtomicLong();
    NodePool pool =
        new NodePool(
            List.of(URI.create("http://a.test"), URI.create("http://b.test")),
            _ -> true,
            _ -> {},
            nowNanos::get);
    IntSupplier chooser = () -> pool.chooseNode(List.of(0), List.of(1), _ -> false);

    pool.recordRequestStart(0);
    assertThat(chooser.getAsInt()).isZero();
    nowNanos.set(Duration.ofMillis(300).toNanos());
    assertThat(chooser.getAsInt()).isOne();
    pool.recordRequestEnd(0);
    assertThat(chooser.getAsInt()).isZero();
  }

  @Test
  @Timeout(30)
  void reportsNodeThatStaysSilent() throws InterruptedException {
    AtomicLong nowNanos = new AtomicLong();
    SynchronousQueue<Integer> silentNodes = new SynchronousQueue<>();
    NodePool pool =
        new NodePool(
            List.of(URI.create("http://a.test"), URI.create("http://b.test")),
            _ -> true,
            node -> Uninterruptibles.putUninterruptibly(silentNodes, node),
            nowNanos::get);

    pool.recordRequestStart(1);
    nowNanos.set(Duration.ofSeconds(1).toNanos());

    assertThat(pool.chooseNode(List.of(1), List.of(0), _ -> false)).isZero();
    assertThat(silentNodes.take()).isOne();
  }

  @Test
  @Timeout(30)
  void avoidsFailedNodeUntilItIsReady() throws InterruptedException {
    AtomicLong nowNanos = new AtomicLong();
    SynchronousQueue<Boolean> readiness = new SynchronousQueue<>();
    NodePool pool =
        new NodePool(
            List.of(URI.create("http://a.test"), URI.create("http://b.test")),
            _ -> Uninterruptibles.takeUninterruptibly(readiness),
            _ -> {},
            nowNanos::get);
    IntSupplier chooser = () -> pool.chooseNode(List.of(0), List.of(1), _ -> false);

    pool.suspendNode(0);
    for (boolean isReady : List.of(false, false, true)) {
      nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
      assertThat(chooser.getAsInt()).isOne();
      readiness.put(isReady);
    }

    while (chooser.getAsInt() != 0) {
      Thread.sleep(1);
    }
  }

  private URI startNode(int status, String responseBody) throws IOException {
    return startNode(() -> status, responseBody);
  }

  private URI startNode(IntSupplier statuses, String responseBody) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(
                exchange.getRequestHeaders().getFirst("Idempotency-Key")
                    + " "
                    + new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            int status = statuses.getAsInt();
            if (status == 0) {
              return;
            }
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(responseBody.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
