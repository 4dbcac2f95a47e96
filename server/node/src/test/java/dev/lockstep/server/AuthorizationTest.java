package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.http.Route;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A token for one dataset can neither read nor change another. */
class AuthorizationTest extends SingleNodeTest {
  private final String other = createDataset();
  private final TestClient writer = createClient("write");
  private final TestClient reader = createClient("read");

  private TestClient createClient(String right) {
    String request = "{\"name\": \"test\", \"%s\": [\"%s\"]}".formatted(right, dataset);
    return client.withToken(
        client.send("POST", "/v1/tokens", request).expectOk().path("token").asText());
  }

  @Test
  void requiresATokenOnEveryOperationExceptProbesAndStaticFiles() {
    Set<String> publicPaths =
        Set.of("/health", "/ready", "/openapi.yaml", "/ui", "/ui/", "/ui/main.js");
    for (Route route : cluster.getNode(0).getRoutes()) {
      String path = route.template().replace("{file}", "main.js").replaceAll("\\{\\w+}", "x");
      for (String token : List.of("", "not-a-token")) {
        ApiResponse response = client.withToken(token).send(route.method(), path, "");
        if (publicPaths.contains(path)) {
          assertThat(response.getStatus()).isEqualTo(200);
        } else {
          response.expectError(ErrorCode.UNAUTHENTICATED);
        }
      }
    }
  }

  @Test
  void letsAReaderReadButNotWrite() {
    writer.append(events, "[{\"id\": 1}]").expectOk();

    assertThat(reader.query("SELECT id FROM " + events).expectRows()).isEqualTo("[[1]]");
    reader.append(events, "[{\"id\": 2}]").expectError(ErrorCode.PERMISSION_DENIED);
    reader.commitSql("DROP TABLE " + events).expectError(ErrorCode.PERMISSION_DENIED);
    reader
        .send("POST", "/v1/intents", "", "Idempotency-Key", dataset)
        .expectError(ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM OTHER.events",
        "SELECT * FROM OTHER.missing",
        "SELECT (SELECT max(id) FROM OTHER.events) FROM OWN.events",
        "WITH e AS (FROM OTHER.events) FROM e",
        "SELECT * FROM OWN.other_events",
        "DESCRIBE OTHER.events",
        "EXPLAIN SELECT * FROM OTHER.events"
      })
  void refusesQueriesOnAnotherDataset(String sql) {
    client
        .commitSql(
            "CREATE VIEW %s.other_events AS SELECT * FROM %s.events".formatted(dataset, other))
        .expectOk();

    writer.query(substituteNames(sql)).expectError(ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op': 'append', 'table': 'OTHER.events', 'rows': [{'id': 1}]}",
        "{'op': 'delete', 'table': 'OTHER.events', 'where': 'true'}",
        "{'op': 'restore', 'table': 'OTHER.events', 'version': 1}",
        "{'op': 'import', 'table': 'OTHER.events', 'uris': ['s3://bucket/a.parquet']}",
        "{'op': 'delete', 'table': 'OWN.events', 'where': 'id IN (SELECT id FROM OTHER.events)'}",
        "{'op': 'sql', 'sql': 'INSERT INTO OWN.events SELECT * FROM OTHER.events'}",
        "{'op': 'sql', 'sql': 'CREATE TABLE OWN.copy1 AS SELECT * FROM OTHER.events'}",
        "{'op': 'sql', 'sql': 'UPDATE OTHER.events SET amount = 0'}",
        "{'op': 'sql', 'sql': 'DROP SCHEMA OTHER CASCADE'}",
        "{'op': 'sql', 'sql': 'CREATE SCHEMA OTHER_new'}",
        "{'op': 'append', 'table': 'OWN.events', 'rows': []}], 'reads': [{'table': 'OTHER.events'}"
      })
  void refusesCommitsThatTouchAnotherDataset(String operation) {
    long version = client.append(other + ".events", "[{\"id\": 1}]").expectVersion();
    String body = "{'base_version': %d, 'operations': [%s]}".formatted(version, operation);

    writer
        .commit(substituteNames(body).replace('\'', '"'))
        .expectError(ErrorCode.PERMISSION_DENIED);

    assertThat(client.get("/v1/status").expectVersion()).isEqualTo(version);
  }

  @Test
  void hidesAnotherDatasetInSystemTablesAndHistory() {
    long before = client.get("/v1/status").expectVersion();
    client
        .commit(
            substituteNames(
                """
                { "operations": [
                  {"op": "append", "table": "OWN.events", "rows": [{"id": 1}]},
                  {"op": "append", "table": "OTHER.events", "rows": [{"id": 1}]}]}
                """))
        .expectOk();

    for (ApiResponse response :
        List.of(
            reader.query("SELECT * FROM information_schema.columns"),
            reader.query("SHOW ALL TABLES"),
            reader.get("/v1/log"),
            reader.get("/v1/tables"),
            reader.get("/v1/datasets"),
            reader.get("/v1/diff?from_version=" + before))) {
      assertThat(response.expectOk().toString()).contains(dataset).doesNotContain(other);
    }
    reader.get("/v1/tables/%s/events".formatted(other)).expectError(ErrorCode.PERMISSION_DENIED);
    reader.get("/v1/tables?dataset=" + other).expectError(ErrorCode.PERMISSION_DENIED);
    reader.get("/v1/log?table=%s.events".formatted(other)).expectError(ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/tokens, ''",
    "POST, /v1/tokens, '{\"name\": \"x\", \"admin\": true}'",
    "DELETE, /v1/tokens/0123456789abcdef, ''",
    "GET, /v1/intents, ''",
    "PUT, /v1/retention, '{\"period_ms\": 1000}'",
    "PUT, /v1/tags/x, ''",
    "DELETE, /v1/tags/x, ''",
    "POST, /v1/gc, ''",
    "POST, /v1/cache/clear, ''",
    "POST, /v1/verify, ''"
  })
  void refusesWarehouseWideOperations(String method, String path, String body) {
    writer.send(method, path, body).expectError(ErrorCode.PERMISSION_DENIED);
  }

  private String substituteNames(String text) {
    return text.replace("OWN", dataset).replace("OTHER", other);
  }
}
