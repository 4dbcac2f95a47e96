package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of the dialect that a comparison with a PostgreSQL server cannot show. */
class DialectTest extends EndpointTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          FROM range(7, 8) SELECT range / 2 ==> 3
          FROM (VALUES (1, 2)) ==> 1|2
          SELECT * EXCLUDE (a) REPLACE (b / 2 AS b) FROM (VALUES (1, 7)) t(a, b) ==> 3
          SELECT b / 2 FROM (SELECT * EXCLUDE (a) FROM (VALUES (1, 7)) t(a, b)) ==> 3
          SELECT max(COLUMNS(*)) FROM (VALUES (1, 7)) t(a, b) ==> 1|7
          SELECT half: 7 // 2, half / 2, 2 ** 3, ==> 3|1|8
          SELECT list_transform([1, 2], lambda x: x * 2), [x + 1 FOR x IN [1] IF x > 0] ==> {2,4}|{2}
          SELECT s.a / 2, t.s.a, s['a'] FROM (SELECT {'a': 7} AS s) t ==> 3|7|7
          SELECT MAP {'k': 1}['k'], struct_pack(a := 1).a, list_extract([1, 2], -1) ==> 1|1|2
          SELECT name.upper(), TRY_CAST(name AS INT), name GLOB 'a*' FROM (SELECT 'a' AS name) ==> A|null|t
          SELECT INTERVAL 5 MINUTE, INTERVAL (1 + 1) HOUR, 1::HUGEINT ==> 00:05:00|02:00:00|1
          SELECT a, count(*) FROM (VALUES (1), (1)) t(a) GROUP BY ALL ORDER BY ALL ==> 1|2
          SELECT a FROM (VALUES (1), (2)) t(a) QUALIFY row_number() OVER (ORDER BY a) = 2 ==> 2
          SELECT b FROM (SELECT 5 a) ASOF JOIN (VALUES (1), (4), (6)) t(b) ON a >= b ==> 4
          SELECT * FROM (SELECT 5 a) l ANTI JOIN (SELECT 6 a) r USING (a) ==> 5
          SELECT sum(b) FROM (SELECT 1 a, 2 b UNION ALL BY NAME SELECT 3 b, 4 a) ==> 5
          SELECT x FROM (SELECT 'x' k, 3 v) PIVOT (sum(v) FOR k IN ('x')) ==> 3
          SELECT x FROM (SELECT 'x' k, v / 2.0 AS v FROM (SELECT 3 v)) PIVOT (sum(v) FOR k IN ('x')) ==> 1.5
          SELECT sum(b) FROM (SELECT avg(3) b UNION ALL BY NAME SELECT 4 b) ==> 7
          SELECT median(a / 8.0), arg_max(a / 8.0, a), list_sum(list(a / 8.0)) FROM (SELECT 4 a) ==> 0.5|0.5|0.5
          SELECT {'r': a / 8.0}.r, [x + 1 FOR x IN [r]][1] FROM (SELECT a, a / 8.0 AS r FROM (SELECT 4 a)) ==> 0.5|1.5
          SELECT count(*) FROM range(10) USING SAMPLE 3 ROWS ==> 3
          SELECT arg_max(a, a), median(a), try(1 // 0), 1 IN [1, 2] FROM (SELECT 4 a) ==> 4|4|null|t
          """)
  void keepsDuckDbSyntax(String sql, String expectedRow) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      assertThat(readRows(statement.executeQuery(sql))).containsExactly(expectedRow);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          split_part(code, '-', 2), regexp_replace(code, '[0-9]', '#', 'g') FROM t ==> 12|a-##
          payload->>'level', payload->'gps'->>'lat', payload#>>'{gps,lat}' FROM t ==> 3|52.50|52.50
          to_char(price, 'FM9,990.00'), to_char(speed, 'FM990.0') FROM t ==> 1,234.50|52.1
          round(100 * (avg(price) / 1234 - 1), 6), sum(price / 3), floor(max(price) / 12.5) FROM t ==> 0.040519|411.5|98
          round(avg(speed)::numeric, 1), json_build_object('p', max(price)) FROM t ==> 52.1|{"p" : 1234.50}
          floor(extract(epoch FROM ts) / 86400) * 86400 FROM t ==> 1772323200
          to_char(ts, 'YYYY-MM-DD'), extract(hour FROM ts) FROM t ==> 2026-03-01|6
          count(*), count(ts) FROM generate_series('2026-03-01'::timestamptz, '2026-03-03', '1 day') AS g (day) LEFT JOIN t ON date_trunc('day', ts) = day ==> 3|1
          """)
  void runsCommonFunctionsOnJavaExecutor(String sql, String expectedRow) throws SQLException {
    execute(
        """
        SET TimeZone = 'UTC';
        CREATE TABLE t (code text, payload json, price numeric(9,2), speed float8, ts timestamptz);
        INSERT INTO t VALUES ('a-12', '{"level": 3, "gps": {"lat": 52.50}}', 1234.5, 52.12, '2026-03-01 06:15Z')
        """);

    assertThat(query("SELECT " + sql)).containsExactly(expectedRow);
    assertThat(query("EXPLAIN ANALYZE SELECT " + sql)).endsWith("executor java");
  }

  @Test
  void readsTheLastOfRepeatedJsonKeys() throws SQLException {
    execute("CREATE TABLE t AS SELECT '{\"a\": {\"k\": 1}, \"k\": 2}'::json AS payload");
    execute("INSERT INTO t VALUES ('{\"k\": 1, \"k\": 3.0}')");

    assertThat(query("SELECT payload->>'k' FROM t")).containsExactlyInAnyOrder("2", "3.0");
  }

  @Test
  void reusesTranslationOnlyWithEqualInputs() throws SQLException {
    String sql = "SELECT n / ?, ts::date FROM t";
    String definition =
        "CREATE OR REPLACE TABLE t AS SELECT %s AS n, '2026-07-01 23:00Z'::timestamptz AS ts";
    execute("SET TimeZone = 'UTC'; " + definition.formatted("7"));
    assertRepeatedResult("3|2026-07-01", sql, 2);
    assertRepeatedResult("2|2026-07-01", sql, 3);
    assertRepeatedResult("3.5|2026-07-01", sql, 2.0);

    execute("SET TimeZone = 'Europe/Berlin'");
    assertRepeatedResult("3|2026-07-02", sql, 2);

    execute(definition.formatted("7::float8"));
    assertRepeatedResult("3.5|2026-07-02", sql, 2);

    execute("CREATE SCHEMA shadowing; SET search_path = shadowing, " + dataset);
    assertRepeatedResult("3.5|2026-07-02", sql, 2);
    execute(definition.formatted("9"));
    assertRepeatedResult("4|2026-07-02", sql, 2);
  }

  /** The first execution loads schemas, the second fills the cache, and the third reads it. */
  private void assertRepeatedResult(String expectedRow, String sql, Object parameter)
      throws SQLException {
    for (int i = 0; i < 3; i++) {
      assertThat(query(sql, parameter)).containsExactly(expectedRow);
    }
  }

  @Test
  void translatesCatalogQueries() throws SQLException {
    assertThat(query("SELECT current_user, pg_catalog.length('abc') / 2, 7 / 2"))
        .containsExactly("lockstep|1|3");
  }

  @Test
  void storesViewsWithTheMeaningOfPostgresql() throws SQLException {
    execute(
        "CREATE TABLE t (n int, ts timestamptz); INSERT INTO t VALUES (7, '2026-07-01 23:00Z')");
    execute("SET TimeZone = 'Europe/Berlin'");
    execute("CREATE VIEW v AS SELECT n / 2 AS half, ts::date FROM t");
    execute("SET TimeZone = 'UTC'");

    assertThat(query("SELECT half, half / 2, ts FROM v")).containsExactly("3|1|2026-07-01");
  }

  @Test
  void keepsQuotientOfViewNumeric() throws SQLException {
    execute("CREATE VIEW v AS SELECT 5 / 2.0 AS half");
    assertThat(query("SELECT half::int FROM v")).containsExactly("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          UTC ==> timestamptz '2026-03-01' + interval '1 month -1 second' ==> 2026-03-31 23:59:59+00
          UTC ==> timestamptz '2026-03-01 06:00' - i FROM (SELECT interval '1 month 12 hours' i) s ==> 2026-01-31 18:00:00+00
          UTC ==> min(g) FROM generate_series(timestamptz '2026-03-01 06:00', '2026-01-15', '-1 month -12 hours') g ==> 2026-01-31 18:00:00+00
          Europe/Berlin ==> timestamptz '2026-01-29 02:30' + interval '2 months 1 day' ==> 2026-03-30 03:30:00+02
          Europe/Berlin ==> timestamptz '2026-01-29 02:30' + i FROM (SELECT interval '2 months 1 day' i) s ==> 2026-03-30 03:30:00+02
          """)
  void addsTheMonthsOfAnIntervalFirst(String zone, String sql, String expected)
      throws SQLException {
    execute("SET TimeZone = '" + zone + "'");
    assertThat(query("SELECT " + sql)).containsExactly(expected);
  }

  @Test
  void dividesAnIntervalRepeatedly() throws SQLException {
    execute("CREATE TABLE t AS SELECT timestamp '2026-03-01' AS a, timestamp '2026-03-02' AS b");
    assertThat(query("SELECT to_char(avg(b - a) / 60 / 60 / 2, 'HH24:MI:SS') FROM t"))
        .containsExactly("00:00:12");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH c AS (SELECT 0.0 AS x) SELECT * FROM c",
        "SELECT x FROM (SELECT round(x, 1) AS x FROM t) s",
        "SELECT * FROM (VALUES (0.5)) v (x)",
        "SELECT x::numeric FROM t",
        "TABLE doubled"
      })
  void refusesToRoundAWriteToAComputedColumn(String source) throws SQLException {
    execute("CREATE TABLE t AS SELECT 1.0::numeric(4,1) AS x");
    execute("CREATE VIEW doubled AS SELECT (x * 2)::numeric AS x FROM t");
    execute("CREATE TABLE u AS " + source);

    assertSqlState("22003", () -> execute("UPDATE u SET x = 0.25"));
  }

  @Test
  void keepsADeclaredPrecisionThroughSubqueries() throws SQLException {
    execute("CREATE TABLE t AS SELECT * FROM (SELECT 1::numeric(4,1) AS x) s");
    execute("CREATE TABLE u AS WITH c (y) AS (TABLE t) SELECT s.z FROM (SELECT y AS z FROM c) s");
    execute("UPDATE u SET z = 0.25");

    assertThat(query("TABLE u")).containsExactly("0.3");
  }

  @Test
  void evaluatesSubjectOfCaseOnce() throws SQLException {
    assertThat(
            query(
                "SELECT count(CASE random() < 0.5 WHEN true THEN 1 WHEN false THEN 0 END) FROM range(200)"))
        .containsExactly("200");
  }

  @Test
  void translatesWrites() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, n int, x float, b bytea)");
    execute("INSERT INTO t VALUES (2, 7, 52.520008123, '\\xdeadbeef'), (4, 9, 0, NULL)");
    execute("UPDATE t SET n = n / 2");
    execute("DELETE FROM t WHERE n / 3 = 1 AND id / 3 = 1");

    assertSqlState("22012", () -> execute("UPDATE t SET x = x / 0"));
    assertSqlState("22P02", () -> query("DELETE FROM t WHERE id = ?", "1.6"));
    assertThat(query("SELECT * FROM t")).containsExactly("2|3|52.520008123|\\xdeadbeef");
  }

  @Test
  void translatesAgainAfterSchemaChange() throws SQLException {
    TestNodes.Endpoint other = nodes.startNode();
    try (Connection second = other.connect(TestNodes.ADMIN_TOKEN, "currentSchema=" + dataset)) {
      for (String type : List.of("int", "float8", "int")) {
        execute("CREATE OR REPLACE TABLE t AS SELECT 7::" + type + " AS n");
        for (Connection client : List.of(connection, second)) {
          assertThat(query(client, "SELECT n / 2 FROM t"))
              .containsExactly(type.equals("int") ? "3" : "3.5");
        }
      }
      execute("ALTER TABLE t RENAME n TO m");
      assertThat(query(second, "SELECT m / 2 FROM t")).containsExactly("3");
    }
  }

  @Test
  void replaysWriteWhoseTableIsDropped() throws SQLException {
    execute("CREATE TABLE t (n int)");
    try (Connection client = connect("")) {
      execute(client, "SET lockstep.idempotency_key = 'dropped-table'");
      assertThat(execute(client, "INSERT INTO t VALUES (7 / 2)")).isOne();
      execute("DROP TABLE t");
      assertThat(execute(client, "INSERT INTO t VALUES (7 / 2)")).isZero();
    }
  }

  @Test
  void describesNamesAndTypes() throws SQLException {
    execute("CREATE TABLE t (n int, d date)");
    try (PreparedStatement select =
            connection.prepareStatement(
                "SELECT count(*), count(n), 1.0 / 3, max(d)::text AS Latest FROM t");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
      for (ResultSetMetaData metadata :
          List.of(select.getMetaData(), select.executeQuery().getMetaData())) {
        List<String> columns = new ArrayList<>();
        for (int number = 1; number <= metadata.getColumnCount(); number++) {
          columns.add(metadata.getColumnLabel(number) + " " + metadata.getColumnTypeName(number));
        }
        assertThat(columns)
            .containsExactly("count int8", "count int8", "?column? numeric", "latest varchar");
      }
      assertThat(insert.getParameterMetaData().getParameterTypeName(2)).isEqualTo("date");
    }
  }

  @Test
  void refusesKeywordThatIsAlsoColumn() throws SQLException {
    assertSqlState("42601", () -> execute("CREATE TABLE t (current_role text)"));
    execute("CREATE TABLE t (\"current_role\" text); INSERT INTO t VALUES ('driver')");

    assertSqlState("42702", () -> query("SELECT current_role FROM t"));
    assertSqlState("42702", () -> execute("DELETE FROM t WHERE current_role <> 'driver'"));
    assertThat(query("SELECT \"current_role\", t.current_role FROM t"))
        .containsExactly("driver|driver");
  }

  @Test
  void refusesExcessiveNesting() {
    assertSqlState("54001", () -> execute("SELECT " + "(".repeat(5_000) + "1" + ")".repeat(5_000)));
    assertSqlState(
        "54001", () -> execute("SELECT " + "abs(".repeat(5_000) + "1" + ")".repeat(5_000)));
    assertSqlState("54001", () -> execute("SELECT 1" + " + 1".repeat(5_000)));
    assertSqlState("54001", () -> execute("SELECT pi()" + "::text::float8".repeat(40)));
  }
}
