package dev.lockstep.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs against fake nodes that all advertise one replica. */
@Timeout(60)
class ClusterHttpClientTest {
  private static final ClusterHttpClient.RetryPolicy POLICY =
      new ClusterHttpClient.RetryPolicy(
          Duration.ofMinutes(5),
          null,
          Duration.ZERO,
          1,
          new Backoff(Duration.ofMillis(1), Duration.ofMillis(1)));

  @AutoClose private final FakeNode entry = new FakeNode("entry");
  @AutoClose private final FakeNode replica = new FakeNode("replica");

  ClusterHttpClientTest() throws IOException {}

  @Test
  void declaresItsProtocolVersion() throws IOException {
    try (ClusterHttpClient client = createClient(entry)) {
      assertThat(sendQuery(client, "fleet")).isEqualTo("entry");
      assertThat(entry.protocolVersion).isEqualTo("1");
    }
  }

  @Test
  void sendsLaterQueriesOfTheDatasetToItsReplica() throws IOException {
    try (ClusterHttpClient client = createClient(entry, replica)) {
      assertThat(sendQuery(client, "fleet")).isEqualTo("entry");
      waitUntilRouted(client);

      assertThat(sendQuery(client, "other")).isEqualTo("entry");
    }
  }

  @Test
  void returnsToTheConfiguredNodeWhenTheReplicaStops() throws IOException {
    try (ClusterHttpClient client = createClient(entry, replica)) {
      waitUntilRouted(client);
      replica.close();

      assertThat(sendQuery(client, "fleet")).isEqualTo("entry");
    }
  }

  @Test
  void abandonsFrozenReplicaBeforeTheRequestTimeout() throws IOException {
    try (ClusterHttpClient client = createClient(entry, replica)) {
      waitUntilRouted(client);
      replica.isFrozen = true;
      int requestCount = replica.tokenCount.get();

      assertThat(sendQuery(client, "fleet")).isEqualTo("entry");
      assertThat(sendQuery(client, "fleet")).isEqualTo("entry");
      assertThat(replica.tokenCount).hasValue(requestCount + 1);
    }
  }

  @Test
  void leavesAFrozenNodeUntilItAnswersAgain() throws IOException {
    try (ClusterHttpClient client = createClient(entry, replica)) {
      entry.isFrozen = true;
      assertThat(sendCommit(client)).isEqualTo("replica");

      // Each refusal moves on to the next node, which is not the frozen one.
      replica.refusalCount.set(1);
      assertThat(sendCommit(client)).isEqualTo("replica");
      assertThat(entry.tokenCount).hasValue(1);

      entry.isFrozen = false;
      do {
        replica.refusalCount.set(1);
      } while (!sendCommit(client).equals("entry"));
    }
  }

  @Test
  void keepsARequestWhileNoOtherNodeAnswers() throws IOException {
    try (ClusterHttpClient client = createClient(entry, replica)) {
      replica.isFrozen = true;
      entry.isFrozen = true;
      CompletableFuture<String> name = CompletableFuture.supplyAsync(() -> sendCommit(client));

      // The second check of the other node follows the timeout of the first.
      replica.probes.acquireUninterruptibly(2);
      entry.sendName(entry.heldRequest.join());

      assertThat(name.join()).isEqualTo("entry");
      assertThat(replica.tokenCount).hasValue(0);
    }
  }

  @Test
  void sendsNoTokenToPlainTextAddressThatIsNotConfigured() throws IOException {
    try (ClusterHttpClient client = createClient(entry)) {
      for (int index = 0; index < 20; index++) {
        assertThat(sendQuery(client, "fleet")).isEqualTo("entry");
      }
      assertThat(replica.tokenCount).hasValue(0);
    }
  }

  @Test
  void retriesConnectionThatClosesDuringTheTlsHandshake() throws IOException {
    ClusterHttpClient.RetryPolicy policy =
        new ClusterHttpClient.RetryPolicy(
            Duration.ofMinutes(5),
            null,
            Duration.ofMinutes(5),
            3,
            new Backoff(Duration.ofMillis(1), Duration.ofMillis(1)));
    try (ServerSocket balancer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ClusterHttpClient client =
            new ClusterHttpClient(
                List.of(URI.create("https://127.0.0.1:" + balancer.getLocalPort())),
                "token",
                null,
                MonotonicClock.SYSTEM,
                new Random(1))) {
      new Thread(() -> closeConnections(balancer)).start();

      assertThatThrownBy(
              () ->
                  client.sendRequest(
                      HttpRequest.newBuilder(),
                      "/v1/query",
                      "SELECT 1",
                      BodyHandlers.ofInputStream(),
                      policy))
          .hasMessageContaining("failed 3 times");
    }
  }

  /** Reads each connection to its end, because unread bytes would turn the close into a reset. */
  private static void closeConnections(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket connection = server.accept()) {
        connection.shutdownOutput();
        connection.getInputStream().readAllBytes();
      } catch (IOException e) {
        // The client has reset the connection, or the test has closed the server.
      }
    }
  }

  private static ClusterHttpClient createClient(FakeNode... nodes) {
    return new ClusterHttpClient(
        Stream.of(nodes).map(node -> URI.create(node.getUrl())).toList(),
        "token",
        null,
        MonotonicClock.SYSTEM,
        new Random(1));
  }

  private static void waitUntilRouted(ClusterHttpClient client) throws IOException {
    while (!sendQuery(client, "fleet").equals("replica")) {
      Thread.onSpinWait();
    }
  }

  /** Returns the name of the node that answers. */
  private static String sendQuery(ClusterHttpClient client, String dataset) throws IOException {
    String sql = "SELECT extract(day FROM e.ts) FROM " + dataset + ".events e";
    try (InputStream body =
        client
            .sendRequest(
                HttpRequest.newBuilder(), "/v1/query", sql, BodyHandlers.ofInputStream(), POLICY)
            .body()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private static String sendCommit(ClusterHttpClient client) {
    try (InputStream body =
        client
            .sendRequest(
                HttpRequest.newBuilder(), "/v1/commits", "", BodyHandlers.ofInputStream(), POLICY)
            .body()) {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class FakeNode implements AutoCloseable {
    private final String name;
    private final HttpServer server;
    private final AtomicInteger tokenCount = new AtomicInteger();
    private final AtomicInteger refusalCount = new AtomicInteger();
    private final Semaphore probes = new Semaphore(0);
    private final CompletableFuture<HttpExchange> heldRequest = new CompletableFuture<>();
    private volatile boolean isFrozen;
    private volatile String protocolVersion = "";

    FakeNode(String name) throws IOException {
      this.name = name;
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", this::answerRequest);
      server.start();
    }

    String getUrl() {
      return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
      tokenCount.addAndGet(exchange.getRequestHeaders().containsKey("Authorization") ? 1 : 0);
      protocolVersion = String.valueOf(exchange.getRequestHeaders().getFirst("Lockstep-Protocol"));
      boolean isProbe = exchange.getRequestURI().getPath().equals("/health");
      probes.release(isProbe ? 1 : 0);
      if (isFrozen) {
        heldRequest.complete(exchange);
      } else if (!isProbe && refusalCount.getAndDecrement() > 0) {
        exchange.sendResponseHeaders(503, -1);
        exchange.close();
      } else {
        sendName(exchange);
      }
    }

    private void sendName(HttpExchange exchange) throws IOException {
      try (exchange) {
        exchange.getResponseHeaders().add("Lockstep-Preferred-Nodes", replica.getUrl());
        exchange.sendResponseHeaders(200, name.length());
        exchange.getResponseBody().write(name.getBytes(UTF_8));
      }
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
