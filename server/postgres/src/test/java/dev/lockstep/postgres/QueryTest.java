package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.server.NodeServices;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PGInterval;

class QueryTest extends EndpointTestBase {
  private static final String ENDLESS_SQL = "SELECT sum(hash(i)) FROM range(1000000000000) t(i)";

  /** With prepareThreshold=-1, pgjdbc describes each statement and uses the binary formats. */
  @ParameterizedTest
  @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1", "preferQueryMode=simple"})
  void roundTripsEveryColumnType(String options) throws SQLException {
    execute(
        """
        CREATE TABLE t (a BOOLEAN, b SMALLINT, c INTEGER, d BIGINT, e REAL, f DOUBLE, g DECIMAL(38,6),
          h VARCHAR, i UUID, j DATE, k TIMESTAMP, l TIMESTAMPTZ, m BLOB)""");
    List<Object> values =
        List.of(
            true,
            (short) -7,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            1.5e-7f,
            -1.25e300,
            new BigDecimal("-12345678901234567890123456789000.000100"),
            "it's \\ \"é😀\"",
            new UUID(-2, 3),
            LocalDate.of(1969, 7, 20),
            LocalDateTime.parse("1999-12-31T23:59:59.000010"),
            OffsetDateTime.parse("2026-03-29T01:30:00.5Z"));
    byte[] bytes = {0, -1, '\\', 'x'};

    try (Connection client = connect(options);
        PreparedStatement insert =
            client.prepareStatement("INSERT INTO t VALUES (?" + ", ?".repeat(values.size()) + ")");
        PreparedStatement select = client.prepareStatement("SELECT * FROM t ORDER BY a")) {
      for (int index = 0; index < values.size(); index++) {
        insert.setObject(index + 1, values.get(index));
      }
      insert.setBytes(values.size() + 1, bytes);
      assertThat(insert.executeUpdate()).isOne();
      execute("INSERT INTO t (a) VALUES (NULL)");

      ResultSet result = select.executeQuery();
      assertThat(result.next()).isTrue();
      for (int index = 0; index < values.size(); index++) {
        assertThat(result.getObject(index + 1, values.get(index).getClass()))
            .isEqualTo(values.get(index));
      }
      assertThat(result.getBytes("m")).isEqualTo(bytes);
      assertThat(result.getMetaData().getScale(7)).isEqualTo(6);
      assertThat(readRows(result)).containsExactly("null" + "|null".repeat(values.size()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
  void returnsTypesThatOnlyResultsHave(String options) throws SQLException {
    try (Connection client = connect(options);
        PreparedStatement select =
            client.prepareStatement(
                """
            SELECT sum(9223372036854775807), ['a,b', NULL, '', 'NULL'], {'x': [1]}, TIME '01:02:03.25',
              INTERVAL '-14 months 3 days 5 seconds', 'infinity'::TIMESTAMPTZ, DATE '0044-03-15 BC'
            FROM range(2)""")) {
      ResultSet result = select.executeQuery();

      assertThat(result.next()).isTrue();
      assertThat(result.getBigDecimal(1)).isEqualTo("18446744073709551614");
      assertThat((Object[]) result.getArray(2).getArray()).containsExactly("a,b", null, "", "NULL");
      assertThat(result.getString(3)).isEqualTo("{\"x\":[1]}");
      assertThat(result.getObject(4, LocalTime.class)).isEqualTo("01:02:03.25");
      assertThat(result.getObject(5)).isEqualTo(new PGInterval(-1, -2, 3, 0, 0, 5));
      assertThat(result.getObject(6, OffsetDateTime.class)).isEqualTo(OffsetDateTime.MAX);
      assertThat(result.getObject(7, LocalDate.class)).isEqualTo(LocalDate.of(-43, 3, 15));
    }
  }

  @Test
  void formatsFloatsLikePostgres() throws SQLException {
    assertThat(query("SELECT unnest([1, 1e10, 1e15, 0.0001, 0.00001, 'NaN', '-inf']::DOUBLE[])"))
        .containsExactly("1", "10000000000", "1e+15", "0.0001", "1e-05", "NaN", "-Infinity");
  }

  @ParameterizedTest
  @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
  void bindsArraysIntervalsAndNulls(String options) throws SQLException {
    try (Connection client = connect(options)) {
      assertThat(
              query(
                  client,
                  "SELECT i FROM range(9) t(i) WHERE i = ANY(?) ORDER BY i LIMIT ?",
                  new long[] {7, 3, 5},
                  2))
          .containsExactly("3", "5");
      assertThat(query(client, "SELECT unnest(?)", (Object) new String[] {"a\"\\", null, " b,"}))
          .containsExactly("a\"\\", "null", " b,");
      assertThat(
              query(
                  client, "SELECT (TIMESTAMP '2026-01-02' - ?)::VARCHAR", new PGInterval("1 day")))
          .containsExactly("2026-01-01 00:00:00");
      assertThat(query(client, "SELECT ?", (Object) null)).containsExactly("null");
    }
  }

  @Test
  void prunesFilesByATimestampParameter() throws SQLException {
    execute("CREATE TABLE t (ts TIMESTAMPTZ)");
    execute("INSERT INTO t VALUES ('2026-01-01')");
    execute("INSERT INTO t VALUES ('2026-06-01')");

    List<String> plan =
        query("EXPLAIN SELECT * FROM t WHERE ts > ?", OffsetDateTime.parse("2026-03-01T00:00Z"));

    assertThat(String.join("\n", plan)).contains("file_count=1 pruned_file_count=1");
  }

  @Test
  void describesAStatementWithoutRunningIt() throws SQLException {
    execute("CREATE TABLE t (id BIGINT, name VARCHAR)");

    try (PreparedStatement select =
        connection.prepareStatement("SELECT name, error('ran') IS NULL FROM t WHERE id = ?")) {
      assertThat(select.getParameterMetaData().getParameterType(1)).isEqualTo(Types.BIGINT);
      assertThat(select.getMetaData().getColumnType(1)).isEqualTo(Types.VARCHAR);
    }
  }

  @Test
  void makesTheDriverPrepareAgainAfterAColumnIsWidened() throws SQLException {
    execute("CREATE TABLE t (id INTEGER); INSERT INTO t VALUES (1)");
    try (Connection client = connect("prepareThreshold=1");
        PreparedStatement select = client.prepareStatement("SELECT * FROM t")) {
      readRows(select.executeQuery());
      readRows(select.executeQuery());

      execute("ALTER TABLE t ALTER id TYPE BIGINT; UPDATE t SET id = 5000000000");

      assertThat(readRows(select.executeQuery())).containsExactly("5000000000");
    }
  }

  @Test
  void makesTheDriverPrepareAgainAfterColumnsAreReordered() throws SQLException {
    execute("CREATE TABLE t AS SELECT 1 AS trips, 500 AS distance");
    try (Connection client = connect("prepareThreshold=1");
        PreparedStatement select = client.prepareStatement("SELECT * FROM t")) {
      for (int i = 0; i < 3; i++) {
        readRows(select.executeQuery());
      }

      execute("CREATE OR REPLACE TABLE t AS SELECT distance, trips FROM t");

      ResultSet result = select.executeQuery();
      assertThat(result.next()).isTrue();
      assertThat(result.getInt("trips")).isOne();
    }
  }

  @Test
  void interleavesTwoPortalsAndAWrite() throws SQLException {
    execute("CREATE TABLE t AS SELECT i FROM range(50000) r(i)");
    connection.setAutoCommit(false);
    try (Statement first = connection.createStatement();
        Statement second = connection.createStatement()) {
      first.setFetchSize(1000);
      second.setFetchSize(777);
      ResultSet ascending = first.executeQuery("SELECT i FROM t ORDER BY i");
      ResultSet descending = second.executeQuery("SELECT i FROM t ORDER BY i DESC");
      execute("DELETE FROM t");

      for (int index = 0; index < 50_000; index++) {
        assertThat(ascending.next() && descending.next()).isTrue();
        assertThat(List.of(ascending.getInt(1), descending.getInt(1)))
            .containsExactly(index, 49_999 - index);
      }
      assertThat(ascending.next()).isFalse();
    }
  }

  @Test
  void reportsRowCounts() throws SQLException {
    assertThat(execute("CREATE TABLE t AS SELECT i FROM range(5) r(i)")).isEqualTo(5);
    assertThat(execute("INSERT INTO t VALUES (8), (9)")).isEqualTo(2);
    assertThat(execute("UPDATE t SET i = i + 1 WHERE i < 3")).isEqualTo(3);
    assertThat(execute("DELETE FROM t WHERE i > 2")).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      42601 | SELECT 1 +
      42601 | VACUUM
      42P01 | SELECT * FROM missing
      42703 | SELECT missing FROM t
      42883 | SELECT missing(1)
      22P02 | SELECT 'a'::INTEGER
      22003 | SELECT 2147483647 + id::INTEGER FROM t
      22003 | SELECT 12345.678::numeric(5,2)
      22003 | SELECT (-10000 * id / 3.0)::numeric(5,2) FROM t
      22003 | SELECT v::int FROM (VALUES ('12345678901')) s(v)
      22P02 | SELECT v::int FROM (VALUES ('1x')) s(v)
      22P02 | SELECT v::numeric(5,2) FROM (VALUES ('1x')) s(v)
      23505 | INSERT INTO t VALUES (1)
      23502 | INSERT INTO t VALUES (NULL)
      42P07 | CREATE TABLE t (id BIGINT)
      25P01 | SAVEPOINT a
      0A000 | COPY t TO '/tmp/t.csv'
      42704 | SET lockstep.vesion = 1
      22023 | SET TIME ZONE 'Europe/Atlantis'
      22023 | SET DateStyle = 'ISO, DMY'
      55P02 | SET lockstep.committed_version = 1
      """)
  void reportsSqlStatesAndStaysUsable(String expectedState, String sql) throws SQLException {
    execute("CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t VALUES (1)");

    assertSqlState(expectedState, () -> execute(sql));

    assertThat(query("SELECT * FROM t")).containsExactly("1");
  }

  @Test
  void reportsAnErrorAfterTheFirstRows() {
    assertSqlState(
        "22P02",
        () ->
            execute(
                "SELECT (CASE WHEN i < 2000000 THEN '1' ELSE 'x' END)::INT FROM range(2000001) t(i)"));
  }

  @Test
  void enforcesTheStatementTimeout() throws SQLException {
    execute("SET statement_timeout = '50ms'");

    assertSqlState("57014", () -> execute(ENDLESS_SQL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s", "CREATE TABLE t AS SELECT (%s) > 0 AS a"})
  void cancelsAStatement(String template) throws Exception {
    assertCancelled(connection, template.formatted(ENDLESS_SQL));
  }

  @Test
  void cancelsAQueryThatAnotherNodeRuns() throws Exception {
    execute("CREATE TABLE t AS SELECT 1 AS a");
    TestNodes.Endpoint gateway = nodes.startNode(Set.of(Duty.INGEST), null, 10);
    NodeServices services = gateway.node().getServices();
    TestNodes.waitUntil(() -> !services.membership().getView().getOwners(dataset).isEmpty());

    try (Connection client = gateway.connect()) {
      assertThat(query(client, "SELECT * FROM " + dataset + ".t")).containsExactly("1");
      assertThat(services.metrics().formatText()).contains("lockstep_forwarded_queries_total 1.0");
      assertCancelled(client, ENDLESS_SQL + ", " + dataset + ".t");
    }
    TestNodes.waitUntil(
        () -> endpoint.node().getServices().admission().getActiveRequestCount() == 0);
  }

  private static void assertCancelled(Connection client, String sql) throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> statement =
          executor.submit(() -> assertSqlState("57014", () -> execute(client, sql)));
      // A cancel request has no effect until the statement runs.
      while (!statement.isDone()) {
        Thread.sleep(200);
        client.unwrap(PGConnection.class).cancelQuery();
      }
      statement.get();
    }
    execute(client, "ROLLBACK");
    assertThat(query(client, "SELECT 1")).containsExactly("1");
  }
}
