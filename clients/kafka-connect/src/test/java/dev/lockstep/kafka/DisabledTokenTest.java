package dev.lockstep.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.junit.jupiter.api.Test;

class DisabledTokenTest {
  /** The text of released nodes, which have no other mark for this error. */
  private volatile String message =
      "the token comes from a backup, and is disabled until an admin runs `lockstep token enable 1`";

  @Test
  void waitsForADisabledTokenButFailsOnARevokedOne() throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::refuseToken);
    node.start();
    FakeTopics topics = new FakeTopics();
    topics.addRecord("events", null, "{'id': 1}");
    FakeWorker worker =
        new FakeWorker(
            topics,
            new HashMap<>(
                Map.of(
                    "name",
                    "sink",
                    "consumer.override.isolation.level",
                    "read_committed",
                    "lockstep.url",
                    "http://127.0.0.1:" + node.getAddress().getPort(),
                    "lockstep.token",
                    "token",
                    "lockstep.dataset",
                    "fleet")));
    try {
      worker.pollOnce();
      worker.pollOnce();
      assertThat(worker.pausedPartitions).isEqualTo(topics.logs.keySet());

      message = "the token is unknown or revoked";
      assertThatThrownBy(worker::pollOnce)
          .isInstanceOf(ConnectException.class)
          .hasMessageContaining("revoked");
    } finally {
      worker.loader.close();
      node.stop(0);
    }
  }

  private void refuseToken(HttpExchange exchange) throws IOException {
    byte[] body =
        "{\"error\": {\"code\": \"UNAUTHENTICATED\", \"message\": \"%s\"}}"
            .formatted(message)
            .getBytes(UTF_8);
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAUTHORIZED, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
