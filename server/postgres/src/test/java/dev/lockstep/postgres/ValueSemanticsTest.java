package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Constructs that DuckDB accepts with another meaning than PostgreSQL's. */
class ValueSemanticsTest extends EndpointTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"America/Vancouver", "America/Winnipeg", "Africa/Casablanca"})
  void readsComputesAndPrintsWithTheSameZoneRules(String zone) throws SQLException {
    execute("SET TimeZone = '" + zone + "'");

    assertThat(query("SELECT timestamptz '2027-12-05 23:30'::timestamp"))
        .containsExactly("2027-12-05 23:30:00");
    assertThat(query("SELECT date_trunc('day', timestamptz '2027-12-05 12:00')").getFirst())
        .startsWith("2027-12-05 00:00:00");
    assertThat(query("SHOW TimeZone")).containsExactly(zone);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SYSTEM", "BERNOULLI"})
  void samplesAPercentage(String method) throws SQLException {
    execute("CREATE TABLE t AS SELECT generate_series(1, 10000) AS id");
    String sql = "SELECT count(*) FROM t TABLESAMPLE " + method;

    assertThat(query(sql + " (100)")).containsExactly("10000");
    assertThat(Integer.parseInt(query(sql + " (?)", 50).getFirst())).isBetween(4000, 6000);
    assertThat(query("SELECT count(*) FROM t TABLESAMPLE reservoir(7 ROWS)")).containsExactly("7");
    assertSqlState("22023", () -> query(sql + " (-1)"));
    assertSqlState("0A000", () -> query(sql + " (5) REPEATABLE (1)"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          timestamptz '2026-07-20' + random() * interval '9 days' ==> v BETWEEN '2026-07-20' AND '2026-07-29'
          date_trunc('minute', to_timestamp(random() * 1e9)) ==> extract(second FROM v) = 0
          nullif(floor(random() * 2), 1) ==> v IS DISTINCT FROM 1
          floor(random() * 2) IN (0, 1) ==> v
          (floor(random() * 2), 0) < (1, 1) ==> v
          floor(random() * 2) = ANY (ARRAY[0, 1]) ==> v
          floor(random() * 2) <> ALL (ARRAY[0, 1]) ==> NOT v
          to_char(date '2025-12-31' + floor(random() * 2)::int, 'YY FMMM') ==> v IN ('25 12', '26 1')
          """)
  void evaluatesAVolatileOperandOnce(String expression, String invariant) throws SQLException {
    execute("SET TimeZone = 'Europe/Berlin'");

    assertThat(
            query(
                "SELECT count(*) FROM (SELECT %s AS v FROM generate_series(1, 500)) r WHERE %s"
                    .formatted(expression, invariant)))
        .containsExactly("500");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          n / 2 FROM (SELECT 7 AS n) a JOIN (SELECT 7.0 AS n) b USING (n) ==> 3.5
          array_position(ARRAY[timestamptz '2026-03-01'], date '2026-03-01') ==> 1
          (ARRAY[timestamptz '2026-03-01'] || date '2026-03-02')[2] ==> 2026-03-02 00:00:00+01
          """)
  void convertsToTheCommonType(String sql, String expectedRow) throws SQLException {
    execute("SET TimeZone = 'Europe/Berlin'");

    assertThat(query("SELECT " + sql)).containsExactly(expectedRow);
  }

  @Test
  void extractsTheContextOfAWord() throws SQLException {
    assertThat(query("SELECT substring('a timeout after 30 s' FROM '.{0,100}timeout.{0,100}')"))
        .containsExactly("a timeout after 30 s");
    assertThat(query("SELECT regexp_replace('an ERROR, an ERROR', '(.{0,50})ERROR.{0,50}', '\\1')"))
        .containsExactly("an ERROR, an ");
  }

  @Test
  void printsAnOidAliasAsItsName() throws SQLException {
    execute("CREATE TABLE t (id int)");

    assertThat(query("SELECT 'int8'::regtype, to_regclass('t'), 'a ' || CAST('t' AS regclass)"))
        .containsExactly("bigint|t|a t");
  }

  @Test
  void givesAnUntypedParameterOneTypeBeforeAndAfterItIsDescribed() throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT ? BETWEEN date '2026-03-01' AND timestamp '2026-03-01 02:00'")) {
      statement.setObject(1, "2026-03-01 12:00", Types.OTHER);
      for (int run = 0; run < 8; run++) {
        assertThat(readRows(statement.executeQuery())).containsExactly("t");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (3, 1) < ANY (SELECT 3, NULL::int)",
        "SELECT (3, 1) < (SELECT 3, NULL::int)",
        "SELECT DISTINCT ON (a) a, unnest(ARRAY[1, 2]) FROM (SELECT 1 AS a) t ORDER BY a",
        "SELECT document || '{}' FROM documents",
        "SELECT max(random() * interval '1 day')",
        """
        WITH RECURSIVE r(a) AS (SELECT ARRAY[1.0] UNION SELECT ARRAY[0.25] FROM r) SELECT * FROM r
        """
      })
  void refusesWhatDuckDbWouldComputeDifferently(String sql) throws SQLException {
    execute("CREATE VIEW documents AS SELECT '{\"a\": 1}'::jsonb AS document");

    assertSqlState("0A000", () -> query(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT round(q / 3, 1) FROM (SELECT a / 1 * b AS q FROM t) s",
        "WITH s AS (SELECT a / 1 * b AS q FROM t) SELECT round(q / 3, 1) FROM (TABLE s) u",
        "SELECT round(max(q) / 3, 1) FROM (SELECT a / 1 * b AS q FROM t UNION ALL SELECT 0) s",
        "SELECT round(q / 3, 1) FROM (SELECT DISTINCT a / 1 * b AS q FROM t) s",
        "SELECT round(sum(a / 1 * b) / 3, 1) FROM t",
        "SELECT round((SELECT a / 1 * b FROM t) / 3, 1)"
      })
  void keepsTheScaleOfAQuotientAcrossASubquery(String sql) throws SQLException {
    execute("CREATE TABLE t AS SELECT 1::numeric(5,2) AS a, 1e18::bigint AS b");

    assertThat(query(sql)).containsExactly("333333333333333333.3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT a / 1 * b AS q FROM t GROUP BY 1) s",
        "(SELECT b / 1000.0 AS q FROM t UNION SELECT 1e20) s"
      })
  void refusesAQuotientWhoseDecimalsDependOnAnUnknownScale(String source) throws SQLException {
    execute("CREATE TABLE t AS SELECT 1::numeric(5,2) AS a, 1e18::bigint AS b");

    assertSqlState("0A000", () -> query("SELECT q / 3 FROM " + source));
    assertThat(query("SELECT q / 4000000 FROM " + source)).isNotEmpty();
  }

  @Test
  void copiesTheLengthOfAVarcharThroughAView() throws SQLException {
    execute("CREATE TABLE codes (code varchar(2)); CREATE VIEW code_view AS TABLE codes");
    execute("CREATE TABLE copied AS TABLE code_view");

    assertSqlState("22001", () -> execute("INSERT INTO copied VALUES ('abc')"));
  }

  @Test
  void copiesTheLengthOfAVarcharColumn() throws SQLException {
    execute(
        """
        CREATE TABLE codes (code varchar(2));
        CREATE TABLE copied (a) AS SELECT *, code || '' AS b, 'x'::varchar(3) AS c FROM (TABLE codes) s;
        INSERT INTO copied VALUES ('a   ', 'long text', 'c    ')
        """);

    assertThat(query("TABLE copied")).containsExactly("a |long text|c  ");
    assertSqlState("22001", () -> execute("INSERT INTO copied (a) VALUES ('abc')"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n / 1.0 * 10 FROM v UNION SELECT n / 1.0 * 10 FROM v",
        "SELECT n / 1.0 * 10 FROM v GROUP BY 1",
        "SELECT unnest(ARRAY[n / 1.0 * 10]) FROM v",
        "VALUES (10.00000000000000000000), (10)"
      })
  void refusesOnlyAResultThatDependsOnALostScale(String source) throws SQLException {
    String sql = "WITH v (n) AS (VALUES (1)) SELECT %s FROM (" + source + ") s (q)";

    assertSqlState("0A000", () -> query(sql.formatted("q / 3")));
    assertSqlState("0A000", () -> query(sql.formatted("sqrt(q)")));
    assertThat(query(sql.formatted("q / 4, trim_scale(q) / 3, round(q, 2) / 3")))
        .containsOnly("2.5|3.3333333333333333|3.3333333333333333");
  }

  @Test
  void keepsTheScaleOfAQuotientAcrossDistinct() throws SQLException {
    assertThat(
            query(
                """
                SELECT q / 3, sqrt(q), q / 4, trim_scale(q) / 3, round(q, 2) / 3
                FROM (SELECT DISTINCT n / 1.0 * 10 FROM (VALUES (1), (1)) v (n)) s (q)"""))
        .containsExactly(
            "3.33333333333333333333|3.162277660168379332|2.5|3.3333333333333333|3.3333333333333333");
  }

  @Test
  void dividesAStoredQuotientOnlyAtAChosenScale() throws SQLException {
    String sql = "CREATE TABLE thirds AS SELECT %s AS q FROM (VALUES (1)) v (n)";

    execute(sql.formatted("n / 3.0"));
    assertThat(query("SELECT q = 1 / 3.0 FROM thirds")).containsExactly("t");
    assertSqlState("0A000", () -> query("SELECT q / 7 FROM thirds"));
    execute("DROP TABLE thirds");
    execute(sql.formatted("round(n / 3.0, 4)"));
    assertThat(query("SELECT q / 7 FROM thirds")).containsExactly("0.04761428571428571429");
  }
}
