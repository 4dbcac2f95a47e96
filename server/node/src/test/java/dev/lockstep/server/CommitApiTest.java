package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import java.util.Collections;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitApiTest extends SingleNodeTest {
  private String formatUpsert(Object baseVersion, String depot) {
    return """
    {"base_version": %s, "operations": [
      {"op": "upsert", "table": "%s", "rows": [{"id": 7, "depot": "%s"}]}]}
    """
        .formatted(baseVersion, vehicles, depot);
  }

  private String readState(String key) {
    return client.get("/v1/commits/" + key).expectOk().path("state").asText();
  }

  @Test
  void appliesAllOperationsAsOneVersion() {
    long before = client.append(events, "[{\"id\": 1}, {\"id\": 2}, {\"id\": 3}]").expectVersion();

    ApiResponse response =
        client.commit(
            """
            {"base_version": %3$d, "message": "batch 7", "operations": [
              {"rows": [{"id": 4, "amount": 40}], "table": "%1$s", "op": "append"},
              {"op": "upsert", "table": "%2$s", "rows": [{"id": 7, "depot": "North"}]},
              {"op": "overwrite", "table": "%1$s", "where": "id = 1", "rows": [{"id": 1, "amount": 9}]},
              {"op": "delete", "table": "%1$s", "where": "id = 2"},
              {"op": "sql", "sql": "ALTER TABLE %1$s ADD COLUMN fuel DOUBLE"}],
             "reads": [{"table": "%1$s", "where": "id < 10"}]}
            """
                .formatted(events, vehicles, before));

    assertThat(response.expectOk())
        .hasToString("{\"version\":%d,\"replayed\":false}".formatted(before + 1));
    assertThat(client.query("SELECT * FROM %s ORDER BY id".formatted(events)).expectRows())
        .isEqualTo("[[1,9,null],[3,null,null],[4,40,null]]");
    assertThat(client.query("SELECT * FROM " + vehicles).expectRows()).isEqualTo("[[7,\"North\"]]");
  }

  @Test
  void replaysARetryAndRefusesOtherContentUnderTheSameKey() {
    String key = dataset + "/a b+c;d%";
    String body = TestClient.formatAppend(events, "[{\"id\": 1}]");
    long version = client.commit(key, body).expectVersion();

    JsonNode replay = client.commit(key, body.replace(" ", "\n")).expectOk();
    JsonNode error =
        client
            .commit(key, TestClient.formatAppend(events, "[{\"id\": 2}]"))
            .expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED);

    String outcome = "{\"state\":\"committed\",\"version\":%d}".formatted(version);
    assertThat(replay).hasToString("{\"version\":%d,\"replayed\":true}".formatted(version));
    assertThat(error.path("outcome")).hasToString(outcome);
    assertThat(client.get("/v1/commits/" + dataset + "%2Fa%20b+c;d%25").expectOk())
        .hasToString(outcome);
    assertThat(client.query("SELECT id FROM " + events).expectRows()).isEqualTo("[[1]]");
  }

  @Test
  void recordsAConflictAsTheFinalOutcome() {
    long base = client.commit(formatUpsert("\"latest\"", "North")).expectVersion();
    long winner = client.commit(formatUpsert(base, "South")).expectVersion();

    for (int attempt = 0; attempt < 2; attempt++) {
      client
          .commit(dataset, formatUpsert(base, "West"))
          .expectError(ErrorCode.CONFLICT, vehicles, Long.toString(winner));
    }
    assertThat(readState(dataset)).isEqualTo("refused");
    client.commit(formatUpsert("null", "West")).expectError(ErrorCode.BASE_VERSION_REQUIRED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"op": "append", "table": "T", "rows": [{"id": }]}               | INVALID_REQUEST | line 1
          {"op": "apend", "table": "T", "rows": []}                        | INVALID_REQUEST | apend
          {"op": "append", "table": "T"}                                   | INVALID_REQUEST | rows
          {"op": "append", "table": "T", "rows": [], "where": "true"}      | INVALID_REQUEST | where
          {"op": "append", "table": "T", "table": "T", "rows": []}         | INVALID_REQUEST | twice
          {"op": "append", "table": "T", "part": "file"}                   | INVALID_REQUEST | file
          {"op": "delete", "table": "T", "were": "id = 1"}                 | INVALID_REQUEST | /operations/1/were
          {"op": "append", "table": "T_missing", "rows": [{"id": 1}]}      | TABLE_NOT_FOUND | events_missing
          {"op": "append", "table": "T", "rows": [{"id": 1, "color": 1}]}  | INVALID_DATA    | color
          {"op": "append", "table": "T", "rows": [{"id": "one"}]}          | INVALID_DATA    | id
          {"op": "append", "table": "T", "rows": [{"id": 1.5}]}            | INVALID_DATA    | id
          {"op": "append", "table": "T", "rows": [{"amount": 1}]}          | INVALID_DATA    | id
          {"op": "append", "table": "T", "rows": [{"id": 1, "amount": 32768}]} | INVALID_DATA | amount
          {"op": "append", "table": "T", "rows": [{"id": 9223372036854775808}]} | INVALID_DATA | id
          {"op": "sql", "sql": "CREATE TABLE"}                             | INVALID_SQL     | position
          """)
  void appliesNothingAndLeavesTheKeyUnusedAfterBadInput(
      String operation, ErrorCode code, String messagePart) {
    String body =
        "{\"operations\": [{\"op\": \"append\", \"table\": \"T\", \"rows\": [{\"id\": 1}]}, %s]}"
            .formatted(operation)
            .replace("\"T", "\"" + events);

    client.commit(dataset, body).expectError(code, messagePart);

    assertThat(client.query("SELECT * FROM " + events).expectRows()).isEqualTo("[]");
    assertThat(readState(dataset)).isEqualTo("absent");
    assertThat(client.get("/v1/status").expectOk().path("open_intent_count").asInt()).isZero();
  }

  @Test
  void refusesRequestsPastTheLimits() {
    client
        .send("POST", "/v1/commits", "{}")
        .expectError(ErrorCode.INVALID_REQUEST, "Idempotency-Key");
    client
        .append(events, "[{\"id\": " + "[".repeat(100))
        .expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_JSON_DEPTH");
    client
        .commitSql(Collections.nCopies(10_001, "CREATE SCHEMA x").toArray(String[]::new))
        .expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_OPERATIONS");
    client
        .commit(" ".repeat((64 << 20) + 1))
        .expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_JSON_BODY_BYTES");
  }

  @Test
  void loadsMultipartFilesAndReplaysThemUnderAnotherBoundary() {
    long version = sendMultipart("first", "--first--\r\n").expectVersion();

    assertThat(sendMultipart("second", "--second--").expectOk())
        .hasToString("{\"version\":%d,\"replayed\":true}".formatted(version));
    assertThat(client.query("SELECT * FROM %s ORDER BY id".formatted(events)).expectRows())
        .isEqualTo("[[1,10],[2,null],[3,30]]");
  }

  @Test
  void limitsFilePartsOnlyByTheOperationCount() {
    sendFileParts(10_001).expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_OPERATIONS");
    sendFileParts(600).expectVersion();

    assertThat(client.query("SELECT count(*) FROM " + events).expectRows()).isEqualTo("[[600]]");
  }

  private ApiResponse sendFileParts(int partCount) {
    String partStart = "--b\r\nContent-Disposition: form-data; name=";
    StringBuilder body = new StringBuilder();
    StringJoiner commit = new StringJoiner(",", "{\"operations\": [", "]}");
    for (int index = 0; index < partCount; index++) {
      body.append(
          "%sp%d; filename=part-of-a-directory.csv\r\nContent-Type: text/csv\r\n\r\nid\n1\r\n"
              .formatted(partStart, index));
      commit.add(
          "{\"op\": \"append\", \"table\": \"%s\", \"part\": \"p%d\"}".formatted(events, index));
    }
    return client.send(
        "POST",
        "/v1/commits",
        body + partStart + "commit\r\n\r\n" + commit + "\r\n--b--",
        "Idempotency-Key",
        dataset,
        "Content-Type",
        "multipart/form-data; boundary=b");
  }

  @Test
  void refusesAMultipartBodyWithoutItsClosingBoundary() {
    sendMultipart("boundary", "").expectError(ErrorCode.INVALID_REQUEST, "multipart");

    assertThat(client.query("SELECT * FROM " + events).expectRows()).isEqualTo("[]");
  }

  @Test
  void replaysARestoreAfterItsTagIsDeleted() {
    client.send("PUT", "/v1/tags/restored", "").expectOk();
    client.append(events, "[{\"id\": 1}]").expectVersion();
    String body =
        """
        {"operations": [{"op": "restore", "table": "%s", "tag": "restored"}]}
        """
            .formatted(events);
    long version = client.commit("restore tag", body).expectVersion();
    assertThat(client.send("DELETE", "/v1/tags/restored", "").getStatus()).isEqualTo(204);

    assertThat(client.commit("restore tag", body).expectVersion()).isEqualTo(version);
  }

  @Test
  void replaysKeysWithFormat1Fingerprints() {
    long tagged = client.send("PUT", "/v1/tags/format1", "").expectVersion();
    String body =
        """
        {%s "operations": [{"op": "restore", "table": "%s", %s}]}
        """;
    String byVersion = body.formatted("", events, "\"version\": " + tagged);
    String byTag = body.formatted("", events, "\"tag\": \"format1\"");
    String rerun = body.formatted("\"compare\": \"operations\",", events, "\"version\": " + tagged);
    client.append(events, "[{\"id\": 1}]").expectVersion();
    long version = client.commit("format1#0", byVersion).expectVersion();
    client.commit("format1", byVersion).expectVersion();

    assertThat(client.commit("format1#0", byTag).expectVersion()).isEqualTo(version);
    assertThat(client.commit("format1#0", rerun).expectVersion()).isEqualTo(version);
    client
        .commit("format1", rerun)
        .expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED, "different request");
  }

  @Test
  void listsDiffsAndRestoresHistory() {
    long first = client.append(events, "[{\"id\": 1}]").expectVersion();
    long dropped = client.commitSql("DROP TABLE " + events).expectVersion();

    JsonNode diff = client.get("/v1/diff?from_version=" + first).expectOk();
    long restored =
        client
            .commit(
                """
                {"base_version": "latest", "message": "undo",
                 "operations": [{"op": "restore", "table": "%s", "version": %d}]}
                """
                    .formatted(events, first))
            .expectVersion();
    JsonNode log = client.get("/v1/log?limit=2").expectOk().path("commits");

    assertThat(diff.at("/tables/0/table").asText()).isEqualTo(events);
    assertThat(diff.at("/tables/0/change").asText()).isEqualTo("dropped");
    assertThat(client.query("SELECT id FROM " + events).expectRows()).isEqualTo("[[1]]");
    assertThat(log.findValues("version")).map(JsonNode::asLong).containsExactly(restored, dropped);
    assertThat(log.at("/0/message").asText()).isEqualTo("undo");
  }

  private ApiResponse sendMultipart(String boundary, String ending) {
    String body =
        """
        --%1$s
        Content-Disposition: form-data; name="a"; filename="a.csv"
        Content-Type: text/csv; charset=utf-8

        ID,Amount
        1,10
        2,
        --%1$s
        Content-Disposition: form-data; name="commit"

        {"operations": [{"op": "append", "table": "%2$s", "part": "a"},
                        {"op": "append", "table": "%2$s", "part": "b"}]}
        --%1$s
        Content-Disposition: form-data; name="b"
        Content-Type: application/x-ndjson

        {"id": 3, "amount": 30}
        """
            .formatted(boundary, events)
            .replace("\n", "\r\n");
    return client.send(
        "POST",
        "/v1/commits",
        body + ending,
        "Idempotency-Key",
        dataset,
        "Content-Type",
        "multipart/form-data; boundary=" + boundary);
  }
}
