package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void failsUnmarkedRunOnlyIfItsRowsDiffer() throws IOException {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();

    assertThat(commitWithoutUserAgent(formatRun(base, "", 1))).endsWith("200");
    assertThat(commitWithoutUserAgent(formatRun(base + 1, "", 1))).endsWith("200");
    assertThat(commitWithoutUserAgent(formatRun(base, "", 2))).endsWith("400");
    assertThat(client.query("SELECT id FROM %s ORDER BY 1".formatted(events)).expectRows())
        .isEqualTo("[[0],[1]]");
  }

  @Test
  void makesUnmarkedClientSendItsRowsUnlessItComparesThem() throws IOException {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    String compare = "\"compare\": \"operations\",";
    assertThat(commitWithoutUserAgent(formatRun(base, "", 1))).endsWith("200");
    long version = client.commit(key, formatRun(base, compare, 1)).expectVersion();
    client.commit(dataset + "#1", formatRun(version, compare, 2)).expectOk();

    assertThat(lookUpWithoutUserAgent(0)).contains("\"committed\"").doesNotContain("\"version\"");
    assertThat(lookUpWithoutUserAgent(1)).contains("\"committed\"", "\"version\"");
    assertThat(client.get("/v1/commits/" + dataset + "%230").expectVersion()).isEqualTo(version);
  }

  @Test
  void refusesIntentOfUnmarkedClientUnlessTheCommitHasADigest() {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    client.commit(key, formatRun(base, "", 1)).expectOk();
    String digestKey = dataset + "#1";
    long version =
        client.commit(digestKey, formatRun(base, "\"content_digest\": \"a\",", 2)).expectVersion();

    client
        .send("POST", "/v1/intents", "{}", "Idempotency-Key", key)
        .expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED, "upgrade");
    assertThat(
            client.send("POST", "/v1/intents", "{}", "Idempotency-Key", digestKey).expectVersion())
        .isEqualTo(version);
  }

  /** A 0.1.0 client returns a version from its lookup as a replay, without sending any rows. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-client-replays-newer-commit.md",
      withExceptions = AssertionError.class)
  void withholdsVersionOfNewerClientsCommitFromUnmarkedClient() throws IOException {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    client.commit(key, formatRun(base, "\"compare\": \"operations\",", 1)).expectOk();

    assertThat(lookUpWithoutUserAgent(0)).doesNotContain("\"version\"");
  }

  private String lookUpWithoutUserAgent(int runIndex) throws IOException {
    try (Socket socket = new Socket(client.url().getHost(), client.url().getPort())) {
      String request =
          "GET /v1/commits/%s%%23%d HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(dataset, runIndex, client.token());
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

  private String commitWithoutUserAgent(String body) throws IOException {
    try (Socket socket =
        RawHttpTest.sendCommit(client, key, "Content-Length: " + body.length(), body)) {
      return RawHttpTest.readStatus(socket);
    }
  }

  private String formatRun(long baseVersion, String extraField, int rowId) {
    return """
    {"base_version": %d, %s "operations": [{"op": "append", "table": "%s", "rows": [{"id": %d}]}]}
    """
        .formatted(baseVersion, extraField, events, rowId);
  }
}
