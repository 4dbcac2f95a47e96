package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.client.http.NodeWatchdog;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the client against fake nodes. A handler that never responds stands for a frozen node. */
@Timeout(60)
class ApiClientTest {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);
  private static final String BODY = "{\"version\":7}";

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void movesToTheNextNodeWhenOneIsFrozen() throws IOException {
    URI frozen = startNode(_ -> {}, _ -> {});
    URI healthy = startNode(ApiClientTest::sendBody, ApiClientTest::sendBody);

    try (ApiClient client = createClient(frozen, healthy)) {
      assertThat(client.get("/v1/status")).hasToString(BODY);
    }
  }

  @Test
  void reportsUnknownOutcomeWhenTheOnlyNodeIsFrozen() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();

    try (ApiClient client = createClient(startNode(_ -> requestCount.incrementAndGet(), _ -> {}))) {
      assertThatThrownBy(() -> client.sendCommit("k1", "application/json", BodyPublishers.noBody()))
          .hasMessageContainingAll("--node-timeout", "--key k1")
          .hasMessageNotContaining("Exception");
    }
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void failsWhenTheNodeFreezesWithinTheBody() throws IOException {
    HttpHandler sendPartialBody =
        exchange -> {
          exchange.sendResponseHeaders(200, BODY.length());
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        };

    try (ApiClient client = createClient(startNode(sendPartialBody, _ -> {}))) {
      assertThatThrownBy(() -> client.get("/v1/status")).hasMessageContaining("--node-timeout");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesToTheNextNodeWhenOneFailsWithinTheBody(boolean closesConnection) throws IOException {
    HttpHandler sendPartialBody =
        exchange -> {
          exchange.sendResponseHeaders(200, BODY.length());
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
          if (closesConnection) {
            throw new IOException("the server closes the connection of a failed handler");
          }
        };
    URI failing = startNode(sendPartialBody, _ -> {});
    URI healthy = startNode(ApiClientTest::sendBody, ApiClientTest::sendBody);

    try (ApiClient client = createClient(failing, healthy)) {
      assertThat(client.send("POST", "/v1/query", ApiClient.JSON.createObjectNode()))
          .hasToString(BODY);
    }
  }

  @Test
  void waitsBeyondTheTimeoutWhileTheNodeAnswersHealthChecks() throws IOException {
    CountDownLatch probes = new CountDownLatch(NodeWatchdog.PROBES_PER_TIMEOUT * 3 / 2);
    URI slow =
        startNode(
            exchange -> {
              Uninterruptibles.awaitUninterruptibly(probes);
              sendBody(exchange);
            },
            exchange -> {
              probes.countDown();
              sendBody(exchange);
            });

    try (ApiClient client = createClient(slow)) {
      assertThat(client.get("/v1/status")).hasToString(BODY);
    }
  }

  @Test
  void refusesAClusterWithoutNodes() {
    assertThatThrownBy(() -> createClient().get("/v1/status")).hasMessageContaining("no nodes");
  }

  private URI startNode(HttpHandler apiHandler, HttpHandler healthHandler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Futures.VIRTUAL_THREADS);
    server.createContext("/v1", apiHandler);
    server.createContext("/health", healthHandler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static ApiClient createClient(URI... urls) {
    return new ApiClient(List.of(urls), "token", null, NODE_TIMEOUT);
  }

  private static void sendBody(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, BODY.length());
      exchange.getResponseBody().write(BODY.getBytes(UTF_8));
    }
  }
}
