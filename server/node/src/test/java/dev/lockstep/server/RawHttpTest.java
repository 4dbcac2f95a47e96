package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that an HTTP client library would not send. */
class RawHttpTest extends SingleNodeTest {
  static Socket sendCommit(TestClient target, String key, String headers, String body)
      throws IOException {
    Socket socket = new Socket(target.url().getHost(), target.url().getPort());
    writeCommit(socket, target, key, headers, body);
    return socket;
  }

  private static void writeCommit(
      Socket socket, TestClient target, String key, String headers, String body)
      throws IOException {
    String request =
        "POST /v1/commits HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n"
                .formatted(target.token())
            + "Idempotency-Key: %s\r\n%s\r\n\r\n%s".formatted(key, headers, body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\r\nExpect: 100-continue"})
  void refusesAnOversizedBodyBeforeItIsSent(String extraHeader) throws IOException {
    try (Socket socket =
        sendCommit(client, dataset, "Content-Length: 1000000000" + extraHeader, "")) {
      assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void commitsNothingWhenTheClientStopsBeforeTheDeclaredLength() throws IOException {
    String body = TestClient.formatAppend(events, "[{\"id\": 1}]");
    try (Socket socket =
        sendCommit(client, dataset, "Content-Length: " + (body.length() + 10), body)) {
      socket.shutdownOutput();

      assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 400");
    }
    assertThat(client.query("SELECT * FROM " + events).expectRows()).isEqualTo("[]");
  }

  @Test
  void stopsWaitingCommitOfClosedConnectionAndKeepsOpenConnectionUsable() throws IOException {
    String body = TestClient.formatAppend(events, "[{\"id\": 1}]");
    String length = "Content-Length: " + body.length();
    String blockingAttempt =
        client
            .send("POST", "/v1/intents", "", "Idempotency-Key", dataset)
            .expectOk()
            .required("attempt")
            .asText();
    try (Socket open = sendCommit(client, dataset, length, body);
        Socket closed = sendCommit(client, dataset, length, body)) {
      closed.shutdownOutput();
      assertThat(new String(closed.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 503")
          .contains("the client has closed its connection");

      client
          .send("DELETE", "/v1/intents/" + blockingAttempt, "", "Idempotency-Key", dataset)
          .expectOk();
      assertThat(readStatus(open)).isEqualTo("HTTP/1.1 200");
      writeCommit(open, client, dataset, length, body);
      Scanner responses = new Scanner(open.getInputStream(), UTF_8);
      assertThat(responses.findWithinHorizon("HTTP/1.1 \\d{3}", 0)).isEqualTo("HTTP/1.1 200");
    }
  }

  @Test
  void refusesAKeyThatIsNotAscii() throws IOException {
    String body = TestClient.formatAppend(events, "[{\"id\": 1}]");
    try (Socket socket = sendCommit(client, "clé", "Content-Length: " + body.length(), body)) {
      assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 400");
    }
  }

  @Test
  void finishesARequestInProgressWhileDrainingAndRefusesNewOnes(@TempDir Path directory)
      throws Exception {
    try (TestCluster draining = new TestCluster(directory)) {
      TestClient drainingClient = draining.startNode();
      Node node = draining.getNode(0);
      String body = "{\"operations\": [{\"op\": \"sql\", \"sql\": \"CREATE SCHEMA late\"}]}";
      try (Socket socket =
          sendCommit(drainingClient, "late", "Content-Length: " + body.length(), "")) {
        TestCluster.waitUntil(() -> node.getServices().admission().getActiveRequestCount() == 1);
        Thread shutdown = Thread.startVirtualThread(node::close);
        TestCluster.waitUntil(
            () -> drainingClient.get("/ready").getText().contains("shutting down"));

        drainingClient.query("SELECT 1").expectError(ErrorCode.UNAVAILABLE, "shutting down");
        socket.getOutputStream().write(body.getBytes(UTF_8));
        assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 200");
        shutdown.join();
      }
    }
  }
}
