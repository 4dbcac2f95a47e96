package dev.lockstep.server;

import static dev.lockstep.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleReadTest {
  private static final String ALLOWANCE = "\"max_staleness_ms\": 600000";

  private TestCluster cluster;
  private TestClient first;
  private TestClient second;
  private long version;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    first = cluster.startNode();
    second = cluster.startNode();
    TestCluster.waitForMembers(2, first, second);
    version =
        first
            .commitSql(
                "CREATE SCHEMA shop",
                "CREATE TABLE shop.t AS SELECT * FROM (VALUES ('a', 1), ('b', 2)) v(tenant, amount)",
                "CREATE POLICY p ON shop.t USING (tenant = 'a')")
            .expectVersion();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void answersOnlyReadsThatAllowTheStaleness() {
    TestClient tenant = createTenant(ALLOWANCE);
    TestClient freshTenant = createTenant("\"max_staleness_ms\": 0");
    second.send("PUT", "/v1/tags/release", "{}").expectOk();
    for (TestClient client : List.of(first, second, tenant, freshTenant)) {
      assertThat(sumAmounts(client, ALLOWANCE).expectOk().has("staleness_ms")).isFalse();
    }
    sumAmounts(first, "\"tag\": \"release\"").expectOk();

    cluster.failCatalog(_ -> true);

    // Each refusal waits for the timeout of the witnesses.
    List<CompletableFuture<ApiResponse>> refusals =
        List.of(
            startQuery(first, "\"timeout_ms\": 60000"),
            startQuery(first, "\"max_staleness_ms\": 1"),
            startQuery(first, ALLOWANCE + ", \"min_version\": " + (version + 1)),
            startQuery(tenant, "\"max_staleness_ms\": 0"),
            startQuery(freshTenant, ALLOWANCE));
    for (TestClient client : List.of(first, second)) {
      expectStale(sumAmounts(client, ALLOWANCE), "[[3]]");
      client.get("/ready").expectOk();
    }
    expectStale(sumAmounts(tenant, "\"timeout_ms\": 60000"), "[[1]]");
    for (String selector :
        List.of("\"version\": " + version, "\"min_version\": " + version, "\"tag\": \"release\"")) {
      expectStale(sumAmounts(tenant, selector), "[[1]]");
    }
    ApiResponse arrow =
        tenant.send(
            "POST",
            "/v1/query",
            formatQuery(ALLOWANCE),
            "Accept",
            "application/vnd.apache.arrow.stream");
    assertThat(Long.parseLong(arrow.getHeader("Lockstep-Staleness-Ms"))).isPositive();
    refusals.forEach(refusal -> refusal.join().expectError(ErrorCode.UNAVAILABLE));

    cluster.failCatalog(_ -> false);
    waitUntil(() -> !sumAmounts(tenant, ALLOWANCE).expectOk().has("staleness_ms"));
  }

  @Test
  void failsReadinessOnlyOnTheNodeThatIsCutOff() {
    cluster.failCatalog(index -> index == 1);

    waitUntil(() -> second.get("/ready").getStatus() == 503);

    first.get("/ready").expectOk();
    cluster.failCatalog(_ -> false);
    waitUntil(() -> second.get("/ready").getStatus() == 200);
  }

  @Test
  void refusesStalenessAboveTheLimit() {
    sumAmounts(first, "\"max_staleness_ms\": 86400001")
        .expectError(ErrorCode.INVALID_REQUEST, "24 hours");
  }

  private TestClient createTenant(String option) {
    JsonNode token =
        first
            .send(
                "POST",
                "/v1/tokens",
                "{\"name\": \"t\", \"claims\": {\"tenant\": \"a\"}, %s}".formatted(option))
            .expectOk();
    return second.withToken(token.path("token").asText());
  }

  private void expectStale(ApiResponse response, String expectedRows) {
    assertThat(response.expectRows()).isEqualTo(expectedRows);
    assertThat(response.expectVersion()).isEqualTo(version);
    assertThat(response.getJson().path("staleness_ms").asLong()).isBetween(1L, 600_000L);
  }

  private static CompletableFuture<ApiResponse> startQuery(TestClient client, String fields) {
    return CompletableFuture.supplyAsync(
        () -> sumAmounts(client, fields), Thread::startVirtualThread);
  }

  private static ApiResponse sumAmounts(TestClient client, String fields) {
    return client.postQuery(formatQuery(fields));
  }

  private static String formatQuery(String fields) {
    return "{\"sql\": \"SELECT sum(amount) FROM shop.t\", %s}".formatted(fields);
  }
}
