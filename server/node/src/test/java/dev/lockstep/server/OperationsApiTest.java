package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperationsApiTest extends SingleNodeTest {
  @Test
  void setsRetentionPeriodWithinItsLimits() {
    client.send("PUT", "/v1/retention", "{\"period_ms\": 1800000}").expectOk();
    for (String body : List.of("{}", "{\"period_ms\": 999}", "{\"period_ms\": 9000000000000000}")) {
      client.send("PUT", "/v1/retention", body).expectError(ErrorCode.INVALID_REQUEST);
    }

    assertThat(client.get("/v1/retention").expectOk().path("period_ms").asLong())
        .isEqualTo(1_800_000);
  }

  @Test
  void documentsExactlyTheOperationsAndErrorCodesOfTheServer() {
    List<String> documented = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : OpenApiDocument.ROOT.path("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        // The module server/iceberg adds the operations with its tag.
        if (operation.getValue().has("operationId")
            && !operation.getValue().at("/tags/0").asText().equals("iceberg")) {
          documented.add(
              "%s %s %s"
                  .formatted(
                      Ascii.toUpperCase(operation.getKey()),
                      path.getKey(),
                      !operation.getValue().has("security")));
        }
      }
    }

    assertThat(cluster.getNode(0).getRoutes())
        .map(route -> "%s %s %s".formatted(route.method(), route.template(), route.requiresToken()))
        .containsExactlyInAnyOrderElementsOf(documented);
    assertThat(OpenApiDocument.ROOT.at("/components/schemas/Error/properties/code/enum"))
        .map(code -> ErrorCode.valueOf(code.asText()))
        .containsExactlyInAnyOrder(ErrorCode.values());
  }

  @Test
  void reportsStatusAndMetrics() {
    long version = client.append(events, "[{\"id\": 1}]").expectVersion();
    client.query("SELECT * FROM " + events).expectOk();

    JsonNode status = client.get("/v1/status").expectOk();

    assertThat(status.path("version").asLong()).isEqualTo(version);
    assertThat(status.path("sequencer").asText()).isEqualTo("node-0");
    assertThat(client.get("/metrics").getText())
        .contains("lockstep_request_seconds_count{operation=\"POST /v1/commits\",status=\"200\"}")
        .contains("lockstep_store_requests_total{type=\"PUT\"}", "jvm_memory_used_bytes")
        .doesNotContainPattern("(?m)^(?!lockstep_dataset_).*" + dataset);
  }

  @Test
  void echoesAWellFormedRequestIdAndReplacesAnyOther() {
    assertThat(client.send("GET", "/health", "", "X-Request-Id", "job-7").getHeader("X-Request-Id"))
        .isEqualTo("job-7");
    assertThat(
            client.send("GET", "/health", "", "X-Request-Id", "a b=\"").getHeader("X-Request-Id"))
        .matches("[0-9a-f]{16}");
  }

  @Test
  void answersUnknownOperationsWithJsonErrors() {
    assertThat(client.get("/v1/missing").getStatus()).isEqualTo(404);
    assertThat(client.get("/v1/query").getStatus()).isEqualTo(405);
  }

  @Test
  void servesOnlyTheFilesOfTheConsole() {
    TestClient anonymous = client.withToken("");

    assertThat(anonymous.get("/ui").getHeader("Content-Security-Policy"))
        .contains("default-src 'none'");
    assertThat(anonymous.get("/ui/main.js").getHeader("Content-Type"))
        .startsWith("text/javascript");
    for (String name : List.of("missing.js", "rows.d.ts", "..%2Fopenapi.yaml")) {
      assertThat(anonymous.get("/ui/" + name).getStatus()).isEqualTo(404);
    }
  }

  @Test
  void describesATable() {
    JsonNode table = client.get("/v1/tables/%s/VEHICLES".formatted(dataset)).expectOk();

    assertThat(table.path("table").asText()).isEqualTo(vehicles);
    assertThat(table.path("primary_key")).hasToString("[\"id\"]");
    assertThat(table.at("/columns/1"))
        .hasToString("{\"name\":\"depot\",\"type\":\"VARCHAR\",\"nullable\":true}");
    client.get("/v1/tables/%s/missing".formatted(dataset)).expectError(ErrorCode.TABLE_NOT_FOUND);
  }

  @Test
  void opensRenewsAndAbandonsAClientAttempt() {
    String attempt = sendIntentRequest("POST", "/v1/intents").path("attempt").asText();
    String path = "/v1/intents/" + attempt;

    assertThat(client.get("/v1/intents").expectOk().at("/intents/0/key").asText())
        .isEqualTo(dataset);
    assertThat(client.get("/v1/commits/" + dataset).expectOk())
        .hasToString("{\"state\":\"pending\"}");
    assertThat(sendIntentRequest("PUT", path)).hasToString("{\"state\":\"open\"}");
    assertThat(sendIntentRequest("DELETE", path)).hasToString("{\"state\":\"discarded\"}");
    assertThat(sendIntentRequest("PUT", path)).hasToString("{\"state\":\"discarded\"}");
  }

  @Test
  void createsListsAndDeletesATag() {
    long version = client.send("PUT", "/v1/tags/" + dataset, "").expectVersion();

    assertThat(client.get("/v1/tags").expectOk().path("tags"))
        .hasToString("[{\"tag\":\"%s\",\"version\":%d}]".formatted(dataset, version));
    assertThat(client.send("DELETE", "/v1/tags/" + dataset, "").getStatus()).isEqualTo(204);
    assertThat(client.get("/v1/tags").expectOk().path("tags")).isEmpty();
  }

  private JsonNode sendIntentRequest(String method, String path) {
    return client.send(method, path, "", "Idempotency-Key", dataset).expectOk();
  }
}
