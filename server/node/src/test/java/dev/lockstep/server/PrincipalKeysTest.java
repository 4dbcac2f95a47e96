package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.common.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each principal has its own idempotency keys over HTTP. */
class PrincipalKeysTest extends SingleNodeTest {
  private static final String KEY_HEADER = "Idempotency-Key";

  private final TestClient first = createWriter("\"first\"");
  private final TestClient second = createWriter("\"second\"");
  private final TestClient shared = createWriter("null");
  private final String append = TestClient.formatAppend(events, "[{\"id\": 1}]");

  @Test
  void commitsOneKeyOncePerPrincipalAcrossRotations() {
    String key = Strings.padEnd(dataset, ScopedKey.MAX_KEY_LENGTH, 'k');
    long sharedVersion = shared.commit(key, append).expectVersion();
    assertThat(getState(first, key)).isEqualTo("absent");
    long firstVersion = first.commit(key, append).expectVersion();
    long secondVersion = second.commit(key, append).expectVersion();

    assertThat(createWriter("\"FIRST\"").commit(key, append).expectVersion())
        .isEqualTo(firstVersion);
    assertThat(client.commit(key, append).expectVersion()).isEqualTo(sharedVersion);
    assertThat(second.get("/v1/commits/" + key).expectVersion()).isEqualTo(secondVersion);
    first
        .commit(key, TestClient.formatAppend(events, "[{\"id\": 2}]"))
        .expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED, "'" + key + "'");
    assertThat(client.query("SELECT count(*) FROM " + events).expectRows()).isEqualTo("[[3]]");
    assertThat(client.get("/v1/log?limit=3&table=" + events).expectOk().path("commits"))
        .map(commit -> commit.path("principal").asText() + ":" + commit.path("key").asText())
        .containsExactly("second:" + key, "first:" + key, ":" + key);
  }

  @Test
  void keepsAnIntentFromOtherPrincipals() {
    String attempt = sendIntent(first, "POST", "").path("attempt").asText();
    String commit = "{\"attempt\": \"%s\", %s".formatted(attempt, append.strip().substring(1));
    String query = "{\"sql\": \"SELECT id FROM %s\", \"pending\": %s}".formatted(events, commit);
    assertThat(client.get("/v1/intents").expectOk().path("intents"))
        .filteredOn(intent -> intent.path("key").asText().equals(dataset))
        .map(intent -> intent.path("principal").asText())
        .containsExactly("first");

    for (TestClient other : List.of(second, shared)) {
      assertThat(getState(other, dataset)).isEqualTo("absent");
      assertThat(sendIntent(other, "DELETE", "/" + attempt).path("state").asText())
          .isEqualTo("discarded");
      other.commit(dataset, commit).expectError(ErrorCode.ATTEMPT_DISCARDED);
      other
          .send("POST", "/v1/query", query, KEY_HEADER, dataset)
          .expectError(ErrorCode.ATTEMPT_DISCARDED);
      String otherAttempt = sendIntent(other, "POST", "").required("attempt").asText();
      sendIntent(other, "DELETE", "/" + otherAttempt);
      assertThat(getState(other, dataset)).isEqualTo("absent");
    }

    assertThat(sendIntent(first, "PUT", "/" + attempt).path("state").asText()).isEqualTo("open");
    assertThat(first.send("POST", "/v1/query", query, KEY_HEADER, dataset).expectRows())
        .isEqualTo("[[1]]");
    first.commit(dataset, commit).expectOk();
    assertThat(sendIntent(first, "PUT", "/" + attempt).path("state").asText())
        .isEqualTo("committed");
  }

  @Test
  void keepsTheRefusalOfARunFromOtherPrincipals() {
    String upsert =
        """
        {"base_version": %d, "operations": [{"op": "upsert", "table": "%s", "rows": [{"id": 1}]}]}
        """
            .formatted(client.get("/v1/status").expectVersion(), vehicles);
    first.commit(upsert).expectOk();
    first.commit(dataset + "#0", upsert).expectError(ErrorCode.CONFLICT);

    second.commit(dataset + "#0", append).expectOk();

    assertThat(List.of(first, second, shared))
        .map(writer -> getState(writer, dataset + "%230"))
        .containsExactly("refused", "committed", "absent");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a b", "a\\u0000b", "é", "a#1"})
  void refusesAnInvalidPrincipal(String name) {
    client
        .send("POST", "/v1/tokens", "{\"name\": \"job\", \"principal\": \"%s\"}".formatted(name))
        .expectError(ErrorCode.INVALID_REQUEST, "principal must have");
  }

  private TestClient createWriter(String principalJson) {
    String request =
        "{\"name\": \"job\", \"write\": [\"%s\"], \"principal\": %s}"
            .formatted(dataset, principalJson);
    return client.withToken(
        client.send("POST", "/v1/tokens", request).expectOk().path("token").asText());
  }

  @CanIgnoreReturnValue
  private JsonNode sendIntent(TestClient writer, String method, String pathSuffix) {
    return writer.send(method, "/v1/intents" + pathSuffix, "", KEY_HEADER, dataset).expectOk();
  }

  private static String getState(TestClient writer, String escapedKey) {
    return writer.get("/v1/commits/" + escapedKey).expectOk().path("state").asText();
  }
}
