package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.Quota;
import dev.lockstep.server.auth.TokenStore;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How quotas admit the queries that use system relations or functions. */
class SystemQueryQuotaTest extends EndpointTestBase {
  private static final Principal ADMIN = new Principal("admin", Grants.ADMIN);
  private static final String LARGE_QUERY = "SELECT range, version() FROM range(1000000)";
  private static final short NONE = 0;
  private static final byte[] BIND = encodeMessage('B', "", "", NONE, NONE, NONE);
  private static final byte[] SYNC = encodeMessage('S');

  /** The timeout expires while the engine session opens in only a few of the iterations. */
  @Test
  void releasesTheQuotaOfQueriesThatTimeOutEarly() throws Exception {
    byte[] query = encodeMessage('Q', "SELECT version(), random()");
    try (RawClient client = new RawClient(endpoint).logIn(dataset, createToken(null, 1L))) {
      client.send(encodeMessage('Q', "SET statement_timeout = 1"));
      assertThat(client.readUntil('Z')).contains("C:SET");
      for (int index = 0; index < 1000; index++) {
        client.send(query);
        assertThat(client.readUntil('Z')).doesNotContain("E:53000");
      }
      client.send(encodeMessage('Q', "SET statement_timeout = 0"));
      assertThat(client.readUntil('Z')).contains("C:SET");

      client.send(query);

      assertThat(client.readUntil('Z')).containsExactly("T", "D", "C:SELECT 1", "Z:I");
    }
  }

  @Test
  void describesAQueryBesideASuspendedPortal() throws Exception {
    try (RawClient client = new RawClient(endpoint).logIn(dataset, createToken(null, 1L))) {
      client.send(encodeMessage('Q', "BEGIN"));
      client.readUntil('Z');
      client.send(encodeMessage('P', "", LARGE_QUERY, NONE), BIND, encodeMessage('E', "", 1), SYNC);
      assertThat(client.readUntil('Z')).containsExactly("1", "2", "D", "s", "Z:T");

      client.send(
          encodeMessage('P', "", "SELECT version()", NONE),
          encodeMessage('D', 'S', ""),
          BIND,
          encodeMessage('E', "", 0),
          SYNC);

      assertThat(client.readUntil('Z'))
          .containsExactly("1", "t", "T", "2", "D", "C:SELECT 1", "Z:T");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_cancel_backend", "pg_terminate_backend"})
  void listsAndCancelsTheQueryThatFillsTheQuota(String function) throws SQLException {
    String token = createToken(null, 1L);
    try (Connection busy = endpoint.connect(token, "");
        Connection canceller = endpoint.connect(token, "")) {
      String processId = query(busy, "SELECT pg_backend_pid()").getFirst();
      suspendQuery(busy, LARGE_QUERY);
      assertSqlState("53000", () -> execute(canceller, "SELECT version(), random()"));

      assertThat(query(canceller, "SELECT pid FROM pg_stat_activity")).contains(processId);
      assertThat(query(canceller, "SELECT " + function + "(" + processId + ")"))
          .containsExactly("t");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT range, pg_cancel_backend(0) FROM range(1000000)",
        "SELECT pg_cancel_backend((SELECT count(*) FROM range(1000000))::int)",
        "SELECT pg_cancel_backend(length(repeat('a', 1000000)))",
        "SELECT count(*) FROM pg_stat_activity, range(1000000)",
        "SELECT count(*) FROM pg_stat_activity AS a, pg_stat_activity AS b",
        "SELECT pid FROM pg_stat_activity WHERE query LIKE '%_%_%_%x'",
        "SELECT pid FROM pg_stat_activity WHERE query LIKE query",
        "SELECT pid FROM pg_stat_activity WHERE pid > 0 UNION SELECT range FROM range(1000000)"
      })
  void refusesAnActivityQueryThatCanDoOtherWork(String sql) throws SQLException {
    String token = createToken(null, 1L);
    try (Connection busy = endpoint.connect(token, "");
        Connection other = endpoint.connect(token, "");
        Connection debtor = endpoint.connect(createToken(0.001, null), "")) {
      suspendQuery(busy, LARGE_QUERY);
      execute(debtor, "SELECT sum(hash(range)), version() FROM range(30000000)");

      assertSqlState("53000", () -> execute(other, sql));
      assertSqlState("53000", () -> execute(debtor, sql));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM pg_catalog.pg_stat_activity ORDER BY query_start DESC LIMIT 10;",
        "SELECT count(*) AS statement_count FROM pg_stat_activity WHERE state != 'idle'",
        "SELECT pid, now() - query_start AS age, query FROM pg_stat_activity",
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity"
            + " WHERE query ILIKE '%no_such_table%' AND pid <> pg_backend_pid()",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
            + " WHERE query_start <= now() - interval '1 hour' OR pid IN (0, -1)"
      })
  void admitsAnActivityQueryWithBoundedWork(String sql) throws SQLException {
    String token = createToken(null, 1L);
    try (Connection busy = endpoint.connect(token, "");
        Connection other = endpoint.connect(token, "");
        Statement statement = other.createStatement()) {
      suspendQuery(busy, LARGE_QUERY);

      assertThat(statement.execute(sql)).isTrue();
    }
  }

  @Test
  void describesAQueryAboveTheQuotaWithoutRunningIt() throws SQLException {
    String token = createToken(null, 1L);
    try (Connection busy = endpoint.connect(token, "");
        Connection other = endpoint.connect(token, "");
        PreparedStatement failing =
            other.prepareStatement("SELECT sum(('x' || range)::int), version() FROM range(9)")) {
      suspendQuery(busy, LARGE_QUERY);

      assertThat(failing.getMetaData().getColumnCount()).isEqualTo(2);
    }
  }

  @Test
  void commitsAfterACatalogQueryWhileTheQuotaIsFull() throws SQLException {
    execute("CREATE TABLE t (id BIGINT)");
    String token = createToken(null, 1L);
    try (Connection busy = endpoint.connect(token, "");
        Connection writer = endpoint.connect(token, "currentSchema=" + dataset)) {
      execute(writer, "BEGIN");
      execute(
          writer,
          "SELECT count(*) FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid WHERE nspname = '%s'"
              .formatted(dataset));
      execute(writer, "INSERT INTO t VALUES (1)");
      execute("CREATE SCHEMA unrelated; CREATE TABLE unrelated.t (id BIGINT)");
      suspendQuery(busy, LARGE_QUERY);

      execute(writer, "COMMIT");
    }
    assertThat(query("SELECT id FROM t")).containsExactly("1");
  }

  @Test
  void runsACancelFunctionForATenantWithCpuDebt() throws SQLException {
    try (Connection session = endpoint.connect(createToken(0.001, null), "")) {
      execute(session, "SELECT sum(hash(range)), version() FROM range(30000000)");

      assertSqlState("53000", () -> execute(session, "SELECT version(), random()"));

      assertThat(query(session, "SELECT pg_cancel_backend(0)")).containsExactly("f");
      assertThat(
              query(
                  session,
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ?",
                  0))
          .isEmpty();
    }
  }

  /** Leaves {@code sql} running after its first row, until {@code session} closes. */
  private static void suspendQuery(Connection session, String sql) throws SQLException {
    session.setAutoCommit(false);
    Statement statement = session.createStatement();
    statement.setFetchSize(1);
    assertThat(statement.executeQuery(sql).next()).isTrue();
  }

  private String createToken(@Nullable Double cores, @Nullable Long concurrentStatements) {
    TokenStore tokens = endpoint.node().getServices().tokens();
    TokenStore.IssuedToken token =
        tokens.createToken(ADMIN, "test", new Grants(false, Set.of(dataset), Set.of(dataset)));
    tokens
        .getQuotas()
        .setQuota(ADMIN, new Quota("token:" + token.info().id(), cores, concurrentStatements));
    return token.token();
  }
}
