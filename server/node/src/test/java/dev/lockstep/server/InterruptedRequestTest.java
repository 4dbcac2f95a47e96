package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Requests whose token, disk or reader fails while they run. */
class InterruptedRequestTest extends SingleNodeTest {
  @Test
  void stopsALoadWhoseTokenIsRevoked() {
    JsonNode token =
        client.send("POST", "/v1/tokens", "{\"name\": \"job\", \"write\": [\"*\"]}").expectOk();
    String attempt =
        client
            .send("POST", "/v1/intents", "", "Idempotency-Key", dataset)
            .expectOk()
            .required("attempt")
            .asText();
    // The load waits for the open attempt of its key.
    CompletableFuture<ApiResponse> load =
        CompletableFuture.supplyAsync(
            () ->
                client
                    .withToken(token.path("token").asText())
                    .commit(dataset, TestClient.formatAppend(events, "[{\"id\": 1}]")),
            Futures.VIRTUAL_THREADS);
    TestCluster.waitUntil(
        () -> load.isDone() || client.get("/v1/queries").getText().contains("LOAD " + events));
    CompletableFuture<ApiResponse> query =
        CompletableFuture.supplyAsync(
            () ->
                client
                    .withToken(token.path("token").asText())
                    .query("SELECT max(md5(range::TEXT)) FROM range(10000000000)"),
            Futures.VIRTUAL_THREADS);
    TestCluster.waitUntil(() -> client.get("/v1/queries").getText().contains("md5"));

    client.send("DELETE", "/v1/tokens/" + token.path("id").asText(), "");
    // The watchdog looks at both statements together.
    query.join().expectError(ErrorCode.UNAUTHENTICATED);
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    client.send("DELETE", "/v1/intents/" + attempt, "", "Idempotency-Key", dataset);

    load.join().expectError(ErrorCode.UNAUTHENTICATED);
    assertThat(client.query("FROM " + events).expectRows()).isEqualTo("[]");
  }

  @Test
  void answersARetryableErrorIfAnUploadCannotBeSpooled() throws IOException {
    Path directory = cluster.getNode(0).getServices().uploadDirectory();
    uploadRows("committed").expectOk();
    Files.delete(directory);
    try {
      uploadRows("committed").expectError(ErrorCode.UNAVAILABLE, "disk");
      uploadRows("new").expectError(ErrorCode.UNAVAILABLE, "disk");
    } finally {
      Files.createDirectory(directory);
    }

    assertThat(uploadRows("committed").expectOk().path("replayed").asBoolean()).isTrue();
    assertThat(client.query("SELECT count(*) FROM " + events).expectRows())
        .isEqualTo("[[1000000]]");
  }

  @Test
  void releasesACancelledStreamThatItsClientDoesNotRead() throws IOException {
    String body = "{\"sql\": \"SELECT md5(range::TEXT) FROM range(100000000)\"}";
    String request =
        "POST /v1/query HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nAccept: application/vnd.apache.arrow.stream\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(client.token(), body.length(), body);
    try (Socket socket = new Socket(client.url().getHost(), client.url().getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(RawHttpTest.readStatus(socket)).isEqualTo("HTTP/1.1 200");
      // By then the stream has filled the socket's buffers.
      TestCluster.waitUntil(() -> listQueries().path(0).path("elapsed_ms").asLong() > 4000);

      client.send("DELETE", "/v1/queries/" + listQueries().path(0).path("id").asText(), "");

      TestCluster.waitUntil(() -> listQueries().isEmpty());
      assertThat(client.readMetric("lockstep_running_queries")).isZero();
    }
  }

  @Test
  void sendsALargeJsonResultWholeAndKeepsTheConnectionUsable() {
    for (int index = 0; index < 2; index++) {
      ApiResponse response = client.query("SELECT repeat('a', 3000000)");

      assertThat(response.expectRows()).hasSize(3000006);
      assertThat(response.getHeader("Content-Length")).isEqualTo("" + response.getText().length());
    }
  }

  private JsonNode listQueries() {
    return client.get("/v1/queries").expectOk().path("queries");
  }

  /** Sends 10 MB, because a part of up to 8 MiB stays in memory. */
  private ApiResponse uploadRows(String key) {
    String body =
        """
        --b
        Content-Disposition: form-data; name="commit"

        {"operations": [{"op": "append", "table": "%s", "part": "rows"}]}
        --b
        Content-Disposition: form-data; name="rows"
        Content-Type: application/x-ndjson

        %s
        --b--
        """
            .replace("\n", "\r\n")
            .formatted(events, "{\"id\": 1}\n".repeat(1_000_000));
    return client.send(
        "POST",
        "/v1/commits",
        body,
        "Idempotency-Key",
        dataset + key,
        "Content-Type",
        "multipart/form-data; boundary=b");
  }
}
