package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.json.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryApiTest extends SingleNodeTest {
  private ApiResponse countEvents(String selector) {
    return client.postQuery(
        "{\"sql\": \"SELECT count(*) FROM %s\", %s}".formatted(events, selector));
  }

  @Test
  void showsPendingWritesOnlyUnderTheKeyOfTheirOpenAttempt() {
    String attempt =
        client
            .send("POST", "/v1/intents", "{}", "Idempotency-Key", "owner")
            .expectOk()
            .path("attempt")
            .asText();
    String query =
        """
    {"sql": "SELECT count(*) FROM %1$s", "pending": {"attempt": "%2$s", "operations": [
      {"op": "append", "table": "%1$s", "rows": [{"id": 1}]}]}}
    """
            .formatted(events, attempt);

    assertThat(
            client
                .send("POST", "/v1/query", query, "Idempotency-Key", "owner")
                .expectOk()
                .at("/results/0/rows"))
        .hasToString("[[1]]");
    client
        .send("POST", "/v1/query", query, "Idempotency-Key", "other")
        .expectError(ErrorCode.ATTEMPT_DISCARDED);
  }

  @Test
  void refusesADecimalColumnWithoutAScale() {
    client
        .commitSql("ALTER TABLE %s ADD COLUMN rate NUMERIC".formatted(events))
        .expectError(ErrorCode.INVALID_SQL, "precision");
  }

  @Test
  void selectsTheSameVersionForATimestampAfterLaterCommits() {
    String selector = "\"timestamp\": \"%s\"".formatted(Instant.now().plusSeconds(1));
    long version = countEvents(selector).expectVersion();
    client.append(events, "[{\"id\": 1}]").expectOk();

    assertThat(countEvents(selector).expectVersion()).isEqualTo(version);
    countEvents("\"timestamp\": \"2999-01-01T00:00:00Z\"")
        .expectError(ErrorCode.VERSION_NOT_FOUND, "future");
  }

  @Test
  void answersAPageWithColumnsRowsAndStats() {
    client.append(events, "[{\"id\": 1, \"amount\": 5}]").expectOk();
    long version = client.append(events, "[{\"id\": 100, \"amount\": 7}]").expectVersion();

    JsonNode page =
        client
            .postQuery(
                """
                {"statements": [
                  {"sql": "SELECT sum(amount) AS total FROM %1$s WHERE id = $1", "parameters": [100]},
                  {"sql": "SELECT count(*) FROM %1$s"}]}
                """
                    .formatted(events))
            .expectOk();

    assertThat(page.path("version").asLong()).isEqualTo(version);
    assertThat(page.at("/results/0/columns/0/name").asText()).isEqualTo("total");
    assertThat(page.at("/results/0/rows")).hasToString("[[7]]");
    assertThat(page.at("/results/0/stats/file_count").asInt()).isEqualTo(1);
    assertThat(page.at("/results/0/stats/pruned_file_count").asInt()).isEqualTo(1);
    assertThat(page.at("/results/0/stats/timing_ms/execute").isNumber()).isTrue();
    assertThat(page.at("/results/1/rows")).hasToString("[[2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          9223372036854775807::HUGEINT * 4              | 36893488147419103228
          1.50::DECIMAL(18,2)                           | "1.50"
          0.00000001::DECIMAL(18,8)                     | "0.00000001"
          'nan'::DOUBLE                                 | "NaN"
          '-inf'::FLOAT                                 | "-Infinity"
          0.1::FLOAT                                    | 0.1
          DATE '2027-01-07'                             | "2027-01-07"
          TIMESTAMP '2027-01-07 12:00:00'               | "2027-01-07T12:00:00"
          TIMESTAMPTZ '2027-01-07 12:00:00.5+02'        | "2027-01-07T10:00:00.500Z"
          'ab'::BLOB                                    | "YWI="
          [1, NULL]                                     | [1,null]
          {'a': true}                                   | {"a":true}
          """)
  void encodesValuesExactly(String expression, String expectedJson) {
    assertThat(client.query("SELECT " + expression).getText())
        .contains("\"rows\":[[" + expectedJson + "]]");
  }

  @Test
  void keepsEveryDigitOfAParameter() {
    assertThat(
            client
                .postQuery(
                    """
                    {"sql": "SELECT $1::VARCHAR, $2::VARCHAR, $3::DOUBLE, $4 IS NULL",
                     "parameters": [12345678901234567890123, 1234567890123456.789, 0.1, null]}
                    """)
                .expectRows())
        .isEqualTo("[[\"12345678901234567890123\",\"1234567890123456.789\",0.1,true]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'type': 'DATE'}",
        "{'type': 'DATE', 'value': '2027-02-30'}",
        "{'type': 'DECIMAL', 'value': '1,5'}",
        "{'type': 'DECIMAL', 'value': '1E+999999999'}",
        "{'type': 'TIMESTAMPTZ', 'value': '+999999999-12-31T23:00-18:00'}",
        "{'type': 'BLOB', 'value': '*'}",
        "{'type': 'MONEY', 'value': '1'}"
      })
  void refusesMalformedTypedParameter(String parameter) {
    client
        .postQuery(
            "{\"sql\": \"SELECT $1\", \"parameters\": [%s]}"
                .formatted(parameter.replace('\'', '"')))
        .expectError(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void readsTheVersionThatEachSelectorNames() {
    long first = client.append(events, "[{\"id\": 1}]").expectVersion();
    String pin = client.send("POST", "/v1/pins", "").expectOk().path("pin").asText();
    client.send("PUT", "/v1/tags/" + dataset, "{}").expectOk();
    long second = client.append(events, "[{\"id\": 2}]").expectVersion();

    assertThat(countEvents("\"version\": " + first).expectRows()).isEqualTo("[[1]]");
    assertThat(countEvents("\"pin\": \"%s\"".formatted(pin)).expectRows()).isEqualTo("[[1]]");
    assertThat(countEvents("\"tag\": \"%s\"".formatted(dataset)).expectRows()).isEqualTo("[[1]]");
    assertThat(countEvents("\"min_version\": " + second).expectRows()).isEqualTo("[[2]]");
    assertThat(countEvents("\"timestamp\": \"%s\"".formatted(Instant.now())).expectRows())
        .isEqualTo("[[2]]");
    assertThat(client.send("PUT", "/v1/pins/" + pin, "").expectVersion()).isEqualTo(first);
  }

  @Test
  void refusesUnknownVersionsAndAmbiguousSelectors() {
    countEvents("\"version\": 999999").expectError(ErrorCode.VERSION_NOT_FOUND, "999999");
    countEvents("\"min_version\": 999999").expectError(ErrorCode.VERSION_NOT_FOUND, "999999");
    countEvents("\"tag\": \"missing\"").expectError(ErrorCode.VERSION_NOT_FOUND, "missing");
    countEvents("\"version\": 1, \"tag\": \"a\"")
        .expectError(ErrorCode.INVALID_REQUEST, "selector");
    countEvents("\"verison\": 1").expectError(ErrorCode.INVALID_REQUEST, "/verison");
    countEvents("\"version\": -1").expectError(ErrorCode.INVALID_REQUEST, "/version");
    countEvents("\"timestamp\": \"noon\"").expectError(ErrorCode.INVALID_REQUEST, "/timestamp");
  }

  @Test
  void failsThePageIfAnyStatementFails() {
    client
        .postQuery(
            "{\"statements\": [{\"sql\": \"SELECT 1\"}, {\"sql\": \"SELECT * FROM no.table1\"}]}")
        .expectError(ErrorCode.TABLE_NOT_FOUND, "table1");
    client.query("SELECT missing FROM " + events).expectError(ErrorCode.INVALID_SQL, "missing");
    client.query("DELETE FROM " + events).expectError(ErrorCode.INVALID_SQL);
  }

  @Test
  void refusesAJsonResultAboveTheLimit() {
    client
        .query("SELECT repeat('x', 1000) FROM range(100000)")
        .expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_JSON_RESULT_BYTES");
  }

  @Test
  void streamsArrowWithAnEndMarker() {
    long version = client.append(events, "[{\"id\": 1}]").expectVersion();

    ApiResponse response = queryArrow("SELECT * FROM " + events);

    assertThat(response.getHeader("Content-Type")).isEqualTo("application/vnd.apache.arrow.stream");
    assertThat(response.getHeader("Lockstep-Version")).isEqualTo(Long.toString(version));
    assertThat(response.response().body()).endsWith(-1, -1, -1, -1, 0, 0, 0, 0);
    queryArrow("SELECT * FROM no.table1").expectError(ErrorCode.TABLE_NOT_FOUND);
  }

  /** Row counts that give one large write, large writes followed by a small one, and many. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 66_000, 2_000_000})
  void streamsLargeArrowResultInOrder(int rowCount) throws IOException {
    byte[] body = queryArrow("FROM range(%d)".formatted(rowCount)).response().body();

    LongStream.Builder values = LongStream.builder();
    try (BufferAllocator allocator = new RootAllocator();
        ArrowReader reader = new ArrowStreamReader(new ByteArrayInputStream(body), allocator)) {
      while (reader.loadNextBatch()) {
        BigIntVector vector = (BigIntVector) reader.getVectorSchemaRoot().getVector(0);
        IntStream.range(0, vector.getValueCount()).forEach(index -> values.add(vector.get(index)));
      }
    }
    assertThat(values.build().toArray()).isEqualTo(LongStream.range(0, rowCount).toArray());
    assertThat(body).endsWith(-1, -1, -1, -1, 0, 0, 0, 0);
  }

  @Test
  void breaksTheConnectionWhenAnArrowStreamFailsMidway() {
    assertThatThrownBy(
            () ->
                queryArrow(
                    "SELECT CAST(CASE WHEN i < 20000000 THEN '1' ELSE 'x' END AS TINYINT)"
                        + " FROM range(20000001) t(i)"))
        .isInstanceOf(UncheckedIOException.class);
  }

  private static ApiResponse queryArrow(String sql) {
    return client.send(
        "POST",
        "/v1/query",
        Json.createObject().put("sql", sql).toString(),
        "Accept",
        "application/vnd.apache.arrow.stream");
  }
}
