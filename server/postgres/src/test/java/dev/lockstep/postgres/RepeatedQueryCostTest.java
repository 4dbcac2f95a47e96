package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.QueryMetrics;
import dev.lockstep.server.json.Json;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Once its shape is known, a dashboard query needs DuckDB for no tenant and no value. */
class RepeatedQueryCostTest extends EndpointTestBase {
  private static final int TENANT_COUNT = 4;

  /** {@code @} is the dataset, and {@code ?} gets another integer for each tenant. */
  private static final List<String> QUERIES =
      """
      SELECT vehicle, sum(distance) AS total FROM @.events WHERE vehicle >= ? GROUP BY 1
      SELECT avg(distance) AS mean, sum(fuel) AS fuel FROM @.events WHERE vehicle >= ?
      SELECT date_trunc('hour', ts) AS h, count(*) AS n FROM @.events \
      WHERE ts < now() - INTERVAL '1 hour' AND vehicle >= ? GROUP BY 1 ORDER BY 1
      SELECT v.depot, sum(e.fuel) AS fuel FROM @.events e JOIN @.vehicles v USING (vehicle) \
      WHERE e.vehicle >= ? GROUP BY 1 ORDER BY 2 DESC LIMIT 5
      SELECT vehicle, rank() OVER (ORDER BY distance) AS position FROM @.events WHERE vehicle >= ?
      SELECT count(*) AS n FROM @.vehicles v \
      WHERE EXISTS (SELECT 1 FROM @.events e WHERE e.vehicle = v.vehicle AND e.distance > ?)
      SELECT CASE WHEN count(*) > 5 THEN sum(fuel) ELSE sum(fuel) * 1.1 END AS fuel \
      FROM @.events WHERE vehicle >= ?
      SELECT count(*) AS n FROM @.events WHERE (doc ->> 'speed')::float8 > ?
      SELECT * FROM @.totals WHERE vehicle >= ?
      SELECT vehicle, total FROM @.long_trips WHERE vehicle >= ?
      """
          .lines()
          .toList();

  enum Protocol {
    HTTP_LITERALS,
    HTTP_PARAMETERS,
    POSTGRESQL_SIMPLE,
    POSTGRESQL_EXTENDED
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterAll
  void closeClient() {
    http.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    execute(
        """
        CREATE TABLE events (
          tenant int, vehicle bigint, ts timestamptz, distance bigint, fuel numeric(10,2), doc json);
        CREATE TABLE vehicles (tenant int, vehicle bigint PRIMARY KEY, depot text);
        INSERT INTO events
          SELECT i % 4, i % 40, timestamptz '2020-01-01Z' + i * interval '1 minute', i, i % 7,
            '{"speed": 50.4}'
          FROM generate_series(1, 400) g(i);
        INSERT INTO vehicles SELECT i % 4, i, 'depot ' || i % 3 FROM generate_series(0, 39) g(i);
        CREATE MATERIALIZED VIEW totals AS
          SELECT tenant, vehicle, sum(distance) AS total FROM events GROUP BY 1, 2;
        CREATE VIEW long_trips AS SELECT * FROM totals WHERE total > 100;
        CREATE POLICY own ON events USING (tenant = lockstep_claim('tenant'));
        CREATE POLICY own ON vehicles USING (tenant = lockstep_claim('tenant'))
        """);
  }

  @ParameterizedTest
  @EnumSource
  void makesNoDuckDbRequest(Protocol protocol) throws Exception {
    SoftAssertions assertions = new SoftAssertions();
    for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
      String token = createToken(tenant);
      String mode = protocol == Protocol.POSTGRESQL_SIMPLE ? "simple" : "extended";
      try (Connection session =
          endpoint.connect(token, "currentSchema=%s&preferQueryMode=%s".formatted(dataset, mode))) {
        for (String query : QUERIES) {
          String sql = query.replace("@", dataset);
          QueryMetrics before = readMetrics();
          assertThat(countRows(protocol, token, session, sql, tenant + 1)).as(sql).isPositive();
          QueryMetrics after = readMetrics();
          assertions
              .assertThat(after.javaStatementCount())
              .as(sql)
              .isEqualTo(before.javaStatementCount() + 1);
          if (tenant > 0) {
            assertions
                .assertThat(after.duckDbRequestCount())
                .as(sql)
                .isEqualTo(before.duckDbRequestCount());
          }
        }
      }
    }
    assertions.assertAll();
    assertThat(readMetrics().duckDbRequestCount()).isPositive();
  }

  private QueryMetrics readMetrics() {
    return endpoint.node().getServices().engine().getMetrics();
  }

  private int countRows(Protocol protocol, String token, Connection session, String sql, int value)
      throws Exception {
    String withLiterals = sql.replace("?", Integer.toString(value));
    return switch (protocol) {
      case HTTP_LITERALS -> countHttpRows(token, withLiterals, List.of());
      case HTTP_PARAMETERS -> countHttpRows(token, sql, List.of(value));
      case POSTGRESQL_SIMPLE -> {
        try (Statement statement = session.createStatement()) {
          yield readRows(statement.executeQuery(withLiterals)).size();
        }
      }
      case POSTGRESQL_EXTENDED -> query(session, sql, value).size();
    };
  }

  private int countHttpRows(String token, String sql, List<Integer> parameters) throws Exception {
    return sendRequest(
            token,
            "/v1/query",
            Map.of("statements", List.of(Map.of("sql", sql, "parameters", parameters))))
        .requiredAt("/results/0/rows")
        .size();
  }

  private String createToken(int tenant) throws Exception {
    Map<String, ?> body =
        Map.of(
            "name", "tenant",
            "claims", Map.of("tenant", Integer.toString(tenant)),
            "read", List.of(dataset));
    return sendRequest(TestNodes.ADMIN_TOKEN, "/v1/tokens", body).required("token").asText();
  }

  private JsonNode sendRequest(String token, String path, Map<String, ?> body) throws Exception {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(endpoint.node().getUrl().resolve(path))
                .header("Authorization", "Bearer " + token)
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
    return Json.MAPPER.readTree(response.body());
  }
}
