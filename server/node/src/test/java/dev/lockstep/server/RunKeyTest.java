package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of transaction functions replay only the writes that they committed. */
class RunKeyTest extends SingleNodeTest {
  private final String key = dataset + "#0";

  @Test
  void comparesRerunWithPlainCommitOfEarlierBase() {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    client.append(events, "[{\"id\": 0}]").expectOk();
    long version = client.commit(key, formatRun(base, "", 1)).expectVersion();
    String compare = "\"compare\": \"operations\",";

    assertThat(client.commit(key, formatRun(version - 1, compare, 1)).expectVersion())
        .isEqualTo(version);
    client
        .commit(key, formatRun(version - 1, compare, 2))
        .expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED);
    client
        .commit(key, "{\"content_digest\": \"a\", \"operations\": []}")
        .expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED);
  }

  /** A 0.1.0 client returns a version from its lookup as a replay, without sending any rows. */
  @ParameterizedTest
  @ValueSource(strings = {"", "\"compare\": \"operations\",", "\"content_digest\": \"a\","})
  void refusesLookupOfCommittedRunOnlyToOutdatedClients(String comparison) throws IOException {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    long version = client.commit(key, formatRun(base, comparison, 1)).expectVersion();
    String pythonHeaders = "Content-Type: application/json\r\n";

    assertThat(lookUpRun(pythonHeaders))
        .contains("INVALID_REQUEST", "upgrade the client", "as version " + version);
    client
        .send("POST", "/v1/intents", "{}", "Idempotency-Key", key)
        .expectError(ErrorCode.INVALID_REQUEST, "upgrade the client");

    for (String headers :
        List.of(
            "",
            pythonHeaders + "User-Agent: lockstep-python\r\n",
            pythonHeaders + "Lockstep-Protocol: 1\r\n")) {
      assertThat(lookUpRun(headers)).contains("\"version\":" + version);
    }
    assertThat(openAttempt(client).expectVersion()).isEqualTo(version);
    assertThat(
            client
                .send("POST", "/v1/intents", "{}", "Idempotency-Key", key, "Lockstep-Protocol", "1")
                .expectVersion())
        .isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1000", "0", "one"})
  void refusesUnsupportedProtocolVersion(String protocolVersion) {
    String body = TestClient.formatAppend(events, "[{\"id\": 1}]");

    client
        .send(
            "POST",
            "/v1/commits",
            body,
            "Idempotency-Key",
            key,
            "Lockstep-Protocol",
            protocolVersion)
        .expectError(ErrorCode.INVALID_REQUEST, "Lockstep-Protocol=" + protocolVersion);

    assertThat(client.query("SELECT id FROM " + events).expectRows()).isEqualTo("[]");
  }

  private String lookUpRun(String headers) throws IOException {
    try (Socket socket = new Socket(client.url().getHost(), client.url().getPort())) {
      String request =
          "GET /v1/commits/%s%%230 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\n"
              .formatted(dataset, client.token(), headers);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new Scanner(socket.getInputStream(), UTF_8).useDelimiter("}").next();
    }
  }

  @Test
  void refusesLookupByTokenThatCannotHaveCommitted() {
    TestClient owner = createWriter(dataset);
    TestClient other = createWriter(createDataset());
    long version =
        owner.commit(key, TestClient.formatAppend(events, "[{\"id\": 1}]")).expectVersion();
    String path = "/v1/commits/" + dataset + "%230";

    assertThat(owner.get(path).expectVersion()).isEqualTo(version);
    assertThat(openAttempt(owner).expectVersion()).isEqualTo(version);
    other.get(path).expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED, "may not write");
    openAttempt(other).expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED, "may not write");
  }

  private ApiResponse openAttempt(TestClient writer) {
    return writer.send(
        "POST", "/v1/intents", "", "Idempotency-Key", key, "User-Agent", "lockstep-java");
  }

  private TestClient createWriter(String writableDataset) {
    String request = "{\"name\": \"job\", \"write\": [\"%s\"]}".formatted(writableDataset);
    return client.withToken(
        client.send("POST", "/v1/tokens", request).expectOk().path("token").asText());
  }

  private String formatRun(long baseVersion, String extraField, int rowId) {
    return """
    {"base_version": %d, %s "operations": [{"op": "append", "table": "%s", "rows": [{"id": %d}]}]}
    """
        .formatted(baseVersion, extraField, events, rowId);
  }
}
