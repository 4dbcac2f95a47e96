package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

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
    return writer.send("POST", "/v1/intents", "", "Idempotency-Key", key);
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
