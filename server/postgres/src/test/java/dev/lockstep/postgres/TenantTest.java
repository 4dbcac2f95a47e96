package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.server.api.HttpApi;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import java.io.StringWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Uses a tenant's token on both ports of a node that forwards all queries. */
class TenantTest extends EndpointTestBase {
  private static final String USING = " USING (tenant = lockstep_claim('tenant'))";
  private static final String TOTALS = "SELECT count(*), min(n), max(n) FROM ";
  private static final String OWN_TOTALS = "2|10|20";
  private static final String DENIED = "42501";
  private static final String NOT_FOUND = "42P01";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private String token;
  private Connection tenant;
  private String firstVersion;

  @BeforeAll
  void startGateway() {
    endpoint = nodes.startNode(Set.of(Duty.INGEST), null, PostgresServer.MAX_SESSIONS);
    TestNodes.waitUntil(
        () -> endpoint.node().getServices().membership().getView().getMembers().size() == 2);
  }

  @AfterAll
  void closeClient() {
    http.close();
  }

  @BeforeEach
  void createTenant() throws Exception {
    execute("CREATE TABLE events (n bigint PRIMARY KEY, tenant int, note text)");
    execute("INSERT INTO events VALUES (10, 7, '1'), (20, 7, '2'), (1, 8, 'secret'), (99, 8, 'x')");
    execute("CREATE TABLE secret AS SELECT * FROM events");
    firstVersion = formatVersionComment();
    execute("CREATE POLICY own ON events" + USING);
    token = createToken(Map.of("claims", Map.of("tenant", "7"), "read", List.of(dataset)));
    tenant = endpoint.connect(token, "currentSchema=" + dataset);
  }

  @AfterEach
  void closeTenant() throws SQLException {
    tenant.close();
  }

  @Test
  void filtersEveryKindOfRead() throws Exception {
    execute("CREATE VIEW all_events AS SELECT * FROM events");
    execute("CREATE MATERIALIZED VIEW totals AS SELECT note, sum(n) AS n FROM events GROUP BY 1");
    for (boolean autoCommit : List.of(true, false)) {
      tenant.setAutoCommit(autoCommit);
      for (String source :
          List.of(
              "events",
              "all_events",
              "totals",
              "events WHERE note::int > 0",
              "events, pg_type WHERE typname = 'int4'")) {
        assertThat(query(tenant, TOTALS + source)).as(source).containsExactly(OWN_TOTALS);
      }
    }
    execute(tenant, "DECLARE c CURSOR FOR SELECT n FROM events ORDER BY n");
    assertThat(query(tenant, "FETCH ALL FROM c")).containsExactly("10", "20");
    assertThat(
            tenant
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY events TO STDOUT", new StringWriter()))
        .isEqualTo(2);
    tenant.commit();
    assertThat(query(TOTALS + "events")).containsExactly("4|1|99");

    JsonNode result =
        Json.MAPPER
            .readTree(sendQuery(token, firstVersion + TOTALS + dataset + ".events").body())
            .at("/results/0");
    assertThat(result.get("rows").toString()).isEqualTo("[[2,10,20]]");
    assertThat(result.get("stats").toString()).isEqualTo("{\"executor\":\"java\"}");
  }

  @Test
  void hidesTablesWithoutAPolicyAndTheirViews() throws Exception {
    execute("CREATE VIEW secret_view AS SELECT * FROM secret");
    for (String name : List.of("secret", "secret_view", "absent")) {
      var _ = query(TOTALS + "secret"); // Caches a translation and a plan.
      assertSqlState(NOT_FOUND, () -> query(tenant, TOTALS + name));
      assertSqlState(NOT_FOUND, () -> query(tenant, "SELECT unknown FROM " + name));
      for (String prefix : List.of("FROM ", "DESCRIBE ", "SUMMARIZE ")) {
        assertThat(sendQuery(token, prefix + dataset + "." + name).statusCode()).isEqualTo(404);
      }
    }
    for (String table :
        List.of(
            "information_schema.tables", "information_schema.columns", "pg_class", "pg_tables")) {
      assertThat(query(tenant, "SELECT * FROM " + table).toString())
          .contains("events")
          .doesNotContain("secret");
    }
  }

  @Test
  void namesNoHiddenTableInTheErrorOfAView() throws Exception {
    execute("CREATE SCHEMA secret_dataset; CREATE TABLE secret_dataset.t (n bigint)");
    execute("CREATE VIEW report AS SELECT * FROM secret");
    execute("CREATE VIEW secret_ratio AS SELECT n::numeric / 3 AS ratio FROM secret");
    execute("CREATE VIEW nested AS SELECT ratio FROM secret_ratio");
    execute("CREATE VIEW foreign_report AS SELECT * FROM secret_dataset.t");

    for (String view : List.of("report", "nested", "foreign_report")) {
      for (String prefix : List.of("FROM ", "DESCRIBE ", "SELECT random() FROM ")) {
        assertThat(sendQuery(token, prefix + dataset + "." + view).body())
            .contains(view)
            .doesNotContain("secret");
      }
      for (String suffix : List.of("", ", pg_type")) {
        assertThatThrownBy(() -> query(tenant, "SELECT * FROM " + view + suffix))
            .hasMessageContaining(view)
            .hasMessageNotContaining("secret");
      }
    }
  }

  @Test
  void appliesTheLatestPolicyToOldVersionsAndOpenTransactions() throws Exception {
    tenant.setAutoCommit(false);
    assertThat(query(tenant, TOTALS + "events")).containsExactly(OWN_TOTALS);
    String version = formatVersionComment();

    execute("DROP POLICY own ON events; CREATE POLICY own ON events USING (n = 10)");
    assertThat(query(tenant, TOTALS + "events")).containsExactly("1|10|10");
    assertThat(query(tenant, TOTALS + "events, pg_type WHERE typname = 'int4'"))
        .containsExactly("1|10|10");

    execute("DROP POLICY own ON events");
    assertSqlState(NOT_FOUND, () -> query(tenant, TOTALS + "events"));
    assertThat(sendQuery(token, version + TOTALS + dataset + ".events").statusCode())
        .isEqualTo(404);
  }

  @Test
  void keepsAPolicyWithItsTableAndNotWithItsName() throws SQLException {
    execute("ALTER TABLE events RENAME TO renamed");
    executeInEngine("CREATE OR REPLACE TABLE renamed AS SELECT * FROM renamed WHERE n > 10");
    execute("DROP TABLE secret");
    for (String name : List.of("events", "secret")) {
      execute(
          "CREATE TABLE %1$s (n int); CREATE POLICY shared ON %1$s USING (true)".formatted(name));
    }

    assertThat(query(tenant, TOTALS + "renamed")).containsExactly("1|20|20");
    assertThat(query(tenant, firstVersion + TOTALS + "events")).containsExactly(OWN_TOTALS);
    assertSqlState(NOT_FOUND, () -> query(tenant, firstVersion + TOTALS + "secret"));
  }

  @Test
  void followsAPolicyColumnThroughReplacementsWhenItsNameWasReused() throws Exception {
    execute("CREATE TABLE trips (tenant int, account int, n int)");
    execute("INSERT INTO trips VALUES (7, 8, 99), (8, 7, 10), (8, 7, 20)");
    long oldVersion = getLatestVersion();
    String oldTotals = formatVersionComment() + TOTALS + "trips";
    execute("ALTER TABLE trips DROP tenant; ALTER TABLE trips RENAME account TO tenant");
    execute("CREATE POLICY own ON trips" + USING);
    long renamedVersion = getLatestVersion();
    assertThat(restoreTrips(oldVersion).body()).contains("drop the policy first");

    executeInEngine("CREATE OR REPLACE TABLE trips AS SELECT n, 0 AS other, tenant FROM trips");
    assertThat(query(tenant, oldTotals)).containsExactly(OWN_TOTALS);
    assertThat(restoreTrips(oldVersion).body()).contains("drop the policy first");

    String clone =
        "CREATE OR REPLACE TABLE %1$s.trips CLONE %1$s.trips AT VERSION %2$d"
            .formatted(dataset, oldVersion);
    assertThat(commitOperation(Map.of("op", "sql", "sql", clone)).body())
        .contains("drop the policy first");

    assertThat(restoreTrips(renamedVersion).statusCode()).isEqualTo(200);
    assertThat(query(tenant, oldTotals)).containsExactly(OWN_TOTALS);
    assertThat(query(tenant, TOTALS + "trips")).containsExactly(OWN_TOTALS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE trips",
        "ALTER TABLE trips RENAME TO renamed",
        "CREATE OR REPLACE TABLE trips (other INT)"
      })
  void refusesToRebindAPolicyColumnAfterTheTableHasLostItsName(String sql) throws Exception {
    long oldVersion = createTripsWithReusedColumnName();
    execute("CREATE POLICY own ON ALL TABLES IN SCHEMA " + dataset + USING);
    long policyVersion = getLatestVersion();
    executeInEngine(sql);

    assertThat(restoreTrips(oldVersion).body()).contains("drop the policy first");
    assertThat(restoreTrips(policyVersion).statusCode()).isEqualTo(200);
    assertThat(query(tenant, TOTALS + "trips")).containsExactly(OWN_TOTALS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65})
  void refusesToRebindAPolicyColumnAfterReplacementsBeforeThePolicy(int replacementCount)
      throws Exception {
    long oldVersion = createTripsWithReusedColumnName();
    for (int index = 0; index < replacementCount; index++) {
      executeInEngine("CREATE OR REPLACE TABLE trips (tenant INT, n INT)");
    }
    execute("CREATE POLICY own ON trips" + USING);

    assertThat(restoreTrips(oldVersion).body()).contains("drop the policy first");
  }

  @Test
  void readsAndRestoresVersionsBeforeAReplacementThatPrecededThePolicy() throws Exception {
    execute("CREATE TABLE trips AS SELECT * FROM events");
    long oldVersion = getLatestVersion();
    String oldTotals = formatVersionComment() + TOTALS + "trips";
    executeInEngine("CREATE OR REPLACE TABLE trips (tenant INT, n INT)");
    execute("CREATE POLICY own ON trips" + USING);

    assertThat(query(tenant, oldTotals)).containsExactly(OWN_TOTALS);
    assertThat(restoreTrips(oldVersion).statusCode()).isEqualTo(200);
    assertThat(query(tenant, TOTALS + "trips")).containsExactly(OWN_TOTALS);
  }

  @Test
  void refusesADatasetPolicyThatFitsNoTable() throws SQLException {
    String sql = "CREATE POLICY own ON ALL TABLES IN SCHEMA %s USING (tennant = 7)";

    assertThatThrownBy(() -> execute(sql.formatted(dataset))).hasMessageContaining("does not fit");
    execute("CREATE SCHEMA " + dataset + "_empty");
    execute(sql.formatted(dataset + "_empty"));
  }

  @Test
  void refusesSchemaChangesBasedOnAVersionBeforeThePolicy() throws Exception {
    execute("CREATE SCHEMA " + dataset + "_other");
    long baseVersion = getLatestVersion();
    String writer = createToken(Map.of("write", List.of("*")));
    for (String scope : List.of("secret", "ALL TABLES IN SCHEMA " + dataset)) {
      execute("CREATE POLICY late ON " + scope + USING);
      for (List<String> statements :
          List.of(
              List.of(
                  "ALTER TABLE @.secret RENAME tenant TO unused",
                  "ALTER TABLE @.secret RENAME n TO tenant"),
              List.of("CREATE OR REPLACE TABLE @.secret (n INT)"),
              List.of(
                  "ALTER TABLE @.secret RENAME TO @_other.t",
                  "ALTER TABLE @_other.t DROP tenant"))) {
        List<Map<String, String>> operations =
            statements.stream()
                .map(sql -> Map.of("op", "sql", "sql", sql.replace("@", dataset)))
                .toList();
        assertThat(
                sendRequest(
                        writer,
                        "POST",
                        "/v1/commits",
                        Map.of("base_version", baseVersion, "operations", operations))
                    .body())
            .contains("CONFLICT", "row policy");
      }
      execute("DROP POLICY late ON " + scope);
    }
  }

  @Test
  void appliesADatasetPolicyToEachTableWithItsColumns() throws SQLException {
    execute("CREATE POLICY own ON ALL TABLES IN SCHEMA " + dataset + USING);
    execute("CREATE TABLE later AS SELECT * FROM events");
    execute("CREATE TABLE models AS SELECT n FROM events");

    assertThat(query(tenant, TOTALS + "later")).containsExactly(OWN_TOTALS);
    assertSqlState(NOT_FOUND, () -> query(tenant, TOTALS + "models"));
    assertThat(
            query(
                "SELECT table_name, policy_name FROM information_schema.policies WHERE table_schema = ?",
                dataset))
        .containsExactlyInAnyOrder("null|own", "events|own");

    execute("DROP SCHEMA %1$s CASCADE; CREATE SCHEMA %1$s".formatted(dataset));
    execute("CREATE TABLE events (n int, tenant int)");
    assertSqlState(NOT_FOUND, () -> query(tenant, TOTALS + "events"));
  }

  @Test
  void refusesOtherStatementsAndEndpoints() throws Exception {
    for (String sql :
        List.of(
            "EXPLAIN SELECT * FROM events",
            "SELECT * FROM information_schema.materialized_views",
            "SELECT * FROM information_schema.policies",
            "INSERT INTO events VALUES (99, 7, '')",
            "COPY events FROM STDIN",
            "DROP POLICY own ON events")) {
      assertSqlState(DENIED, () -> execute(tenant, sql));
    }
    List<String> reachable = new ArrayList<>();
    for (Route route : HttpApi.createRoutes(endpoint.node().getServices())) {
      if (route.requiresToken()
          && sendRequest(token, route.method(), route.template().replaceAll("[{}]", ""), Map.of())
                  .statusCode()
              != 403) {
        reachable.add(route.template());
      }
    }
    assertThat(reachable).containsExactly("/v1/query", "/v1/queries", "/v1/queries/{id}");
  }

  @Test
  void refusesInvalidPolicyChanges() throws Exception {
    Map.of(
            "CREATE POLICY OWN ON events USING (true)", "already exists",
            "CREATE POLICY p ON events USING (n IN (SELECT 1))", "can only compare",
            "CREATE POLICY p ON events USING (n = tenant)", "can only compare",
            "CREATE POLICY p ON events USING (absent = 1)", "does not fit",
            "CREATE POLICY p ON events USING (n = 1.5)", "does not fit",
            "CREATE POLICY p ON events AS RESTRICTIVE USING (true)", "not supported",
            "DROP POLICY p ON events", "does not exist",
            "ALTER TABLE events DROP COLUMN tenant", "drop the policy first",
            "ALTER TABLE events RENAME COLUMN tenant TO other", "drop the policy first")
        .forEach(
            (sql, message) ->
                assertThatThrownBy(() -> execute(sql), sql).hasMessageContaining(message));
    execute("DROP POLICY IF EXISTS p ON events");
    try (Connection writer =
        endpoint.connect(createToken(Map.of("write", List.of("*"))), "currentSchema=" + dataset)) {
      assertSqlState(DENIED, () -> execute(writer, "CREATE POLICY p ON secret USING (true)"));
      assertSqlState(DENIED, () -> execute(writer, "DROP POLICY own ON events"));
    }
  }

  @Test
  void validatesTheFieldsOfAToken() throws Exception {
    Map<String, String> claims = Map.of("tenant", "8");
    for (Map<String, ?> fields :
        List.<Map<String, ?>>of(
            Map.of("name", "t", "claims", Map.of(), "read", List.of(dataset)),
            Map.of("name", "t", "claims", Json.MAPPER.nullNode(), "read", List.of(dataset)),
            Map.of("name", "t", "claims", claims, "admin", true),
            Map.of("name", "t", "claims", claims, "write", List.of(dataset)),
            Map.of("name", "t", "expires_at", "2020-01-01T00:00:00Z"))) {
      assertThat(sendRequest(TestNodes.ADMIN_TOKEN, "POST", "/v1/tokens", fields).statusCode())
          .as(fields.toString())
          .isEqualTo(400);
    }
    String sql = TOTALS + dataset + ".events";
    assertThat(
            sendQuery(
                    createToken(
                        Map.of(
                            "claims",
                            claims,
                            "read",
                            List.of("*"),
                            "expires_at",
                            "2999-01-01T00:00:00Z")),
                    sql)
                .body())
        .contains("[[2,1,99]]");
    assertThat(
            sendQuery(createToken(Map.of("claims", claims, "read", List.of("other"))), sql)
                .statusCode())
        .isEqualTo(403);
  }

  /** Returns a version at which another column had the name {@code tenant}. */
  private long createTripsWithReusedColumnName() throws SQLException {
    execute("CREATE TABLE trips (tenant int, account int, n int)");
    execute("INSERT INTO trips VALUES (7, 8, 99), (8, 7, 10), (8, 7, 20)");
    long version = getLatestVersion();
    execute("ALTER TABLE trips DROP tenant; ALTER TABLE trips RENAME account TO tenant");
    return version;
  }

  private String formatVersionComment() throws SQLException {
    return "/* lockstep version=" + getLatestVersion() + " */ ";
  }

  private long getLatestVersion() throws SQLException {
    return Long.parseLong(query("SELECT lockstep_version()").getFirst());
  }

  private HttpResponse<String> restoreTrips(long version) throws Exception {
    return commitOperation(
        Map.of("op", "restore", "table", dataset + ".trips", "version", version));
  }

  private HttpResponse<String> commitOperation(Map<String, ?> operation) throws Exception {
    return sendRequest(
        TestNodes.ADMIN_TOKEN, "POST", "/v1/commits", Map.of("operations", List.of(operation)));
  }

  private String createToken(Map<String, ?> fields) throws Exception {
    Map<String, Object> body = new HashMap<>(fields);
    body.put("name", "test");
    return Json.MAPPER
        .readTree(sendRequest(TestNodes.ADMIN_TOKEN, "POST", "/v1/tokens", body).body())
        .required("token")
        .asText();
  }

  private HttpResponse<String> sendQuery(String bearer, String sql) throws Exception {
    return sendRequest(bearer, "POST", "/v1/query", Map.of("sql", sql));
  }

  private HttpResponse<String> sendRequest(
      String bearer, String method, String path, Map<String, ?> body) throws Exception {
    return http.send(
        HttpRequest.newBuilder(endpoint.node().getUrl().resolve(path))
            .header("Authorization", "Bearer " + bearer)
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .header("Content-Type", "application/json")
            .method(
                method, HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
