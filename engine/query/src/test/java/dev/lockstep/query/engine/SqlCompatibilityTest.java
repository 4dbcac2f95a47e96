package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.child.Jdbc;
import dev.lockstep.duckdb.child.RowReader;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.sql.ResultColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Compares names, types and rows with plain DuckDB on the same data. */
class SqlCompatibilityTest extends EngineTestBase {
  private static final String STATEMENTS =
      """
      SELECT * FROM f.t ORDER BY ALL
      FROM f.t ORDER BY a;
      select A, f.T.b, t.s from F.t order by 1 -- comment with 'quote
      SELECT /* 5 */ a + 1, 'x''y', 2.50, 1e3, -3, - 9223372036854775808, 1_000, .5, e'a\\tb', true, 'é' FROM f.t ORDER BY 1
      SELECT (SELECT max(a) FROM f.t WHERE s <> 'a"b'), (SELECT count(*) FROM f.u)
      SELECT t FROM f.t ORDER BY a
      SELECT to_json(x) FROM (SELECT (SELECT max(a) FROM f.t)) x
      SELECT t.*, u.c FROM f.t JOIN f.u USING (a) ORDER BY a
      SELECT count(*) FROM f.t NATURAL JOIN f.u
      SELECT x, y FROM f.t AS z(x, y) WHERE x = 2
      SELECT b FROM f.t AS z(b, a) WHERE b = 2
      SELECT #2 FROM f.t ORDER BY 1
      SELECT s.upper() FROM f.t ORDER BY 1
      SELECT min(COLUMNS('a|b')) FROM f.t
      SELECT * EXCLUDE (s) REPLACE (b + 1 AS b) FROM f.t ORDER BY a
      SELECT a FROM f.t WHERE EXISTS (SELECT 1 FROM g.t WHERE g.t.a = f.t.a + 10) ORDER BY 1
      SELECT t.a, u.c FROM f.t LEFT JOIN f.u ON t.a = u.a WHERE u.c IS NULL ORDER BY 1
      SELECT t.a, u.c FROM f.t LEFT JOIN f.u ON t.a = u.a AND t.a = 1 AND u.a < 2 ORDER BY 1
      SELECT t.a, u.c FROM f.t RIGHT JOIN f.u ON t.a = u.a AND u.a = 1 WHERE t.a IS NULL ORDER BY 2
      SELECT * FROM f.t FULL JOIN f.u USING (a) WHERE a > 2 ORDER BY a
      SELECT a FROM f.t ANTI JOIN f.u ON t.a = u.a AND t.a = 1 ORDER BY 1
      SELECT a FROM f.t SEMI JOIN f.u ON t.a = u.a AND u.a = 3
      SELECT t.a, u.a FROM f.t ASOF JOIN f.u ON t.a >= u.a WHERE u.a = 1 ORDER BY 1
      SELECT x.a, y.a FROM f.t x, f.t y WHERE x.a = 1 AND y.a = 3
      SELECT a FROM f.t WHERE a = 1 UNION ALL SELECT a FROM f.t WHERE a = 3 ORDER BY 1
      SELECT * FROM (SELECT a FROM f.t ORDER BY a LIMIT 2) WHERE a > 1
      SELECT * FROM (SELECT a, row_number() OVER (ORDER BY a) n FROM f.t) WHERE a = 3
      SELECT * FROM (SELECT a, count(*) FROM f.t GROUP BY ROLLUP (a)) WHERE a IS NULL
      SELECT * FROM (SELECT b AS a, a AS b FROM f.t) WHERE a = 10
      SELECT * FROM (SELECT a + 1 AS a FROM f.t) WHERE a = 2
      SELECT * FROM (SELECT DISTINCT ON (s IS NULL) a FROM f.t ORDER BY a) WHERE a = 2
      WITH x AS (SELECT * FROM f.t) SELECT (SELECT count(*) FROM x), a FROM x WHERE a = 1
      WITH x(b, a) AS (SELECT a, b FROM f.t) SELECT * FROM x WHERE a = 20
      WITH t AS (SELECT a FROM f.t), u AS (WITH t AS (SELECT a + 1 AS a FROM t) FROM t) FROM u ORDER BY 1
      WITH RECURSIVE r(n) AS (SELECT min(a) FROM f.t UNION ALL SELECT n + 1 FROM r WHERE n < 4) FROM r ORDER BY 1
      WITH x AS MATERIALIZED (FROM f.t) SELECT a FROM x WHERE a BETWEEN 2 AND 3 ORDER BY a DESC NULLS FIRST LIMIT 1 OFFSET 1
      SELECT a FROM f.t WHERE NOT a = 1 AND a NOT IN (3) AND a NOT BETWEEN 7 AND 8 ORDER BY 1
      SELECT a FROM f.t WHERE a = 1 OR b > 20 ORDER BY 1
      SELECT a FROM f.t WHERE s = 'X' COLLATE nocase
      SELECT a, lag(b IGNORE NULLS) OVER w, sum(b) FILTER (a > 1) OVER (ORDER BY a ROWS 1 PRECEDING EXCLUDE TIES) FROM f.t WINDOW w AS (ORDER BY a) QUALIFY a > 1 ORDER BY 1
      SELECT s, sum(b), grouping(s) FROM f.t GROUP BY CUBE (s) HAVING sum(b) > 10 ORDER BY ALL
      SELECT a % 2, count(DISTINCT s), string_agg(s, ',' ORDER BY a), percentile_cont(0.5) WITHIN GROUP (ORDER BY b) FROM f.t GROUP BY ALL ORDER BY 1
      FROM (PIVOT f.t ON s IN ('x', 'y') USING sum(b) GROUP BY a) ORDER BY a
      FROM (UNPIVOT f.t ON a, b) ORDER BY ALL
      SELECT a, n FROM f.t, LATERAL (SELECT t.* , a * 2 AS n) z(p, q, r) ORDER BY 1
      SELECT a, v, i FROM f.t, unnest([a, b]) WITH ORDINALITY x(v, i) ORDER BY ALL
      SELECT * FROM range(3) CROSS JOIN (VALUES (1, 'a'), (2, 'b')) v(x, y) ORDER BY ALL
      SELECT [x + a FOR x IN [1, 2]], {'k': s}, MAP {'m': a}, list_transform([1], lambda v: v + b), s[1:1] FROM f.t ORDER BY a
      SELECT a::DECIMAL(10, 2), TRY_CAST(s AS INT), CASE a WHEN 1 THEN 'one' END, s LIKE 'x%' ESCAPE '!', s ILIKE 'Y', s SIMILAR TO 'x', coalesce(s, '-') FROM f.t ORDER BY a
      SELECT DATE '2027-01-07' + INTERVAL 5 MINUTE, extract(year FROM DATE '2027-01-07'), TIMESTAMP '2027-01-07 01:00' AT TIME ZONE 'Asia/Tokyo', INTERVAL '1 day', '{"a":1}'::JSON ->> 'a'
      SELECT a FROM f.t WHERE a > ALL (SELECT a FROM f.u WHERE a < 2) AND (a, b) IN (SELECT a, b FROM f.t) ORDER BY 1
      (SELECT a FROM f.t INTERSECT SELECT a FROM f.u) EXCEPT ALL SELECT 3
      SELECT a FROM f.t UNION BY NAME SELECT c FROM f.u ORDER BY ALL
      SELECT count(*) FROM f.t TABLESAMPLE 100 PERCENT
      SELECT count(*) FROM (SELECT * FROM f.t USING SAMPLE 2 ROWS)
      SELECT count(*) FROM (FROM f.t LIMIT 50%)
      SELECT count(*) FROM f.t POSITIONAL JOIN f.u
      SELECT column_name, column_type FROM (DESCRIBE SELECT a, s FROM f.t)
      SELECT column_name, min, max FROM (SUMMARIZE f.t)
      SELECT "we""ird.name" FROM "a.b"."c d" WHERE "we""ird.name" = 7
      VALUES (1), (2)
      SELECT j.* FROM (f.t JOIN f.u USING (a)) AS j ORDER BY 1
      SELECT j FROM (f.t JOIN f.u USING (a)) AS j ORDER BY 1
      SELECT y FROM (f.t JOIN f.u USING (a)) AS j(x, y) ORDER BY 1
      SELECT b FROM (f.t JOIN f.u USING (a)) AS j(b, a) WHERE a = 10
      SELECT t['b'] FROM f.t ORDER BY 1
      SELECT (t).b FROM f.t ORDER BY 1
      SELECT unnest(t) FROM f.t ORDER BY 1
      SELECT count(t.*) FROM f.t
      SELECT t.* LIKE 's%' FROM f.t ORDER BY 1
      SELECT a FROM f.t WHERE COLUMNS(*) IS NOT NULL ORDER BY 1
      SELECT a FROM f.t ORDER BY COLUMNS('b') DESC
      SELECT a FROM f.t ORDER BY * DESC
      SELECT DISTINCT ON (COLUMNS('s')) a FROM f.t ORDER BY a
      SELECT x: a FROM z: f.t WHERE x = 2
      SELECT b AS a FROM f.t WHERE a = 2
      SELECT a + 1 AS c FROM f.t WHERE c = 2
      SELECT (SELECT t.* EXCLUDE (a, s)) FROM f.t ORDER BY 1
      SELECT (SELECT count(*) FROM f.u WHERE b = 10) FROM f.t ORDER BY 1
      SELECT (SELECT count(*) FROM f.u WHERE t.a = 1) FROM f.t ORDER BY 1
      SELECT a FROM f.t WHERE a = 1.5 OR a = 2.0 OR a = '3' ORDER BY 1
      SELECT a FROM f.t WHERE a < 1.5
      SELECT a FROM f.t WHERE s IS DISTINCT FROM 'x' ORDER BY 1
      SELECT * FROM (SELECT * RENAME (a AS b, b AS a) FROM f.t) WHERE a = 10
      SELECT * FROM (SELECT * REPLACE (b AS a) FROM f.t) WHERE a = 10
      SELECT * FROM (SELECT a FROM f.t UNION ALL SELECT b FROM f.t) WHERE a = 10
      SELECT * FROM (SELECT b AS a, * FROM f.t) WHERE a = 10
      SELECT * FROM (SELECT * FROM f.t QUALIFY row_number() OVER (ORDER BY a) = 1) WHERE a = 2
      SELECT * FROM (SELECT a, sum(b) OVER () FROM f.t) WHERE a = 2
      SELECT * FROM f.t POSITIONAL JOIN f.u WHERE t.a = 2
      SELECT * FROM f.t RIGHT JOIN f.u USING (a) WHERE a = 5
      SELECT a FROM f.t FULL JOIN f.u USING (a) WHERE b IS NULL ORDER BY 1
      SELECT * FROM (f.t LEFT JOIN f.u USING (a)) j WHERE c IS NULL ORDER BY 1
      SELECT * FROM (f.t u JOIN f.u z ON u.a < z.a) t WHERE t.a_1 = 3 ORDER BY 1
      SELECT * FROM f.t NATURAL FULL JOIN f.u WHERE a = 5
      SELECT * FROM f.t PIVOT (sum(b) FOR a IN (1 AS b, 2 AS a)) WHERE a = 20
      SELECT * FROM f.t UNPIVOT (b FOR n IN (a, b)) WHERE b = 2
      TABLE f.u ORDER BY a
      SELECT struct_pack(*COLUMNS(*)) AS packed FROM f.t ORDER BY a
      SELECT list_transform([1], lambda t: t + a) FROM f.t ORDER BY a
      SELECT a FROM f.t WHERE s LIKE 'x%' AND NOT (b IS NULL) ORDER BY 1
      SELECT a FROM f.t WHERE a IN (1, NULL) OR a NOT IN (2, NULL) ORDER BY 1
      """;

  @Test
  void matchesPlainDuckDb() throws SQLException {
    warehouse.createTable("f.t", "a INTEGER, b BIGINT, s VARCHAR");
    List.<Object[]>of(row(1, 10L, "x"), row(2, 20L, "y"), row(3, 30L, "x"), row(4, null, null))
        .forEach(row -> warehouse.insert("f.t", row));
    warehouse.createTable("f.u", "a INTEGER, c VARCHAR");
    List.<Object[]>of(row(1, "one"), row(3, "three"), row(5, "five"))
        .forEach(row -> warehouse.insert("f.u", row));
    warehouse.createTable("g.t", "a INTEGER");
    warehouse.insert("g.t", row(12));
    warehouse.createTable("\"a.b\".c d", "we\"ird.name INTEGER");
    warehouse.insert("\"a.b\".c d", row(7));
    try (Connection plain = DriverManager.getConnection("jdbc:duckdb:")) {
      Jdbc.execute(
          plain,
          """
          CREATE SCHEMA f; CREATE SCHEMA g; CREATE SCHEMA "a.b";
          CREATE TABLE f.t (a INTEGER, b BIGINT, s VARCHAR);
          INSERT INTO f.t VALUES (1, 10, 'x'), (2, 20, 'y'), (3, 30, 'x'), (4, NULL, NULL);
          CREATE TABLE f.u AS FROM (VALUES (1, 'one'), (3, 'three'), (5, 'five')) v(a, c);
          CREATE TABLE g.t AS SELECT 12 AS a;
          CREATE TABLE "a.b"."c d" AS SELECT 7 AS "we""ird.name"
          """);
      assertAll(STATEMENTS.lines().map(sql -> () -> compare(plain, sql)));
    }
  }

  private void compare(Connection plain, String sql) throws SQLException {
    RowBatch expected = new RowReader(plain, sql, Long.MAX_VALUE).readAllRows();
    QueryResult result = assertDoesNotThrow(() -> execute(sql), sql);
    assertThat(result.getColumns()).as(sql).isEqualTo(expected.columns());
    assertThat(result.readAllRows()).as(sql).isEqualTo(expected.rows());
  }

  @Test
  void reusesATemplateWithOtherLiterals() {
    warehouse.createTable("f.t", "a INTEGER, s VARCHAR");
    warehouse.insert("f.t", row(1, "it's"));
    warehouse.insert("f.t", row(-2, "') OR true --"));

    assertThat(query("SELECT a, 'x' FROM f.t WHERE s = 'it''s' AND a > -5 ORDER BY 1"))
        .isEqualTo("1,x");
    assertThat(query("SELECT a, 'y' FROM f.t WHERE s = ''') OR true --' AND a > -3 ORDER BY 2"))
        .isEqualTo("-2,y");
    assertThat(query("SELECT a, 'z' FROM f.t WHERE s = ''') OR true --' AND a > -2 ORDER BY 1"))
        .isEmpty();
    assertThat(query("SELECT #1 FROM f.t WHERE a = 1")).isEqualTo("1");
    assertThat(query("SELECT #2 FROM f.t WHERE a = 1")).isEqualTo("it's");
  }

  @Test
  void passesParametersAsValues() {
    List<Object> values =
        Arrays.asList(
            true,
            (short) -1,
            2,
            Long.MIN_VALUE,
            0.1f,
            -0.0,
            Double.NaN,
            new BigDecimal("-0.050"),
            BigInteger.TWO.pow(100),
            "'; DROP\0 \"x",
            UUID.randomUUID(),
            LocalDate.of(-43, 3, 15),
            LocalDateTime.of(2027, 3, 14, 2, 30),
            Instant.parse("2020-11-01T06:30:00.000001Z"),
            LocalTime.NOON,
            List.of(1L, 2L),
            null);
    for (Object value : values) {
      assertThat(execute("SELECT $1", value).readAllRows().getFirst()).containsExactly(value);
    }
    assertThat(query("SELECT ?, ?", new byte[] {0, -1}, new byte[0])).isEqualTo("00ff,");
    assertThat(execute("SELECT $1 + 1", 1).getColumns().getFirst().name()).isEqualTo("($1 + 1)");
    assertFails(ErrorCode.INVALID_SQL, () -> execute("SELECT $2", 1));
    assertFails(ErrorCode.INVALID_SQL, () -> execute("SELECT $name", 1));
  }

  @Test
  void evaluatesSessionFunctionsInUtc() {
    assertThat(
            query(
                createContext().toBuilder().setDefaultDataset("f").build(),
                "SELECT now(), current_date, localtimestamp, current_schema(), current_database()"))
        .isEqualTo("2027-01-07T12:00:00Z,2027-01-07,2027-01-07T12:00,f,lockstep");
    assertThat(query("SELECT TIMESTAMPTZ '2027-01-07 01:00:00+02'::VARCHAR"))
        .isEqualTo("2027-01-06 23:00:00+00");
  }

  @Test
  void describesWithoutReadingFiles() {
    warehouse.createTable("f.t", "a INTEGER, ts TIMESTAMPTZ");
    warehouse.insert("f.t", row(1, NOW));

    StatementDescription description =
        engine.describe(
            createContext(), "SELECT sum(a) AS total, max(ts) FROM f.t WHERE ts > $1 LIMIT $2");

    assertThat(description.columns())
        .containsExactly(
            new ResultColumn("total", "HUGEINT"), new ResultColumn("max(ts)", "TIMESTAMPTZ"));
    assertThat(description.parameterTypes()).containsExactly("TIMESTAMPTZ", "BIGINT");
    assertThat(description.tables()).containsExactly(new TableName("f", "t"));
    assertThat(engine.describe(createContext(), "SELECT $1 AS v").columns())
        .containsExactly(new ResultColumn("v", "VARCHAR"));
    assertThat(engine.describe(createContext(), "SELECT a + $1 AS v FROM f.t").columns())
        .containsExactly(new ResultColumn("v", "INTEGER"));
    assertThat(warehouse.store.getRequestCount()).isZero();
  }
}
