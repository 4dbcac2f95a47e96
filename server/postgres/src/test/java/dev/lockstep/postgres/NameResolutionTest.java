package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Aliases that collide with columns and tables. The expected rows are those of PostgreSQL 15. */
class NameResolutionTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (n int, k int); INSERT INTO t VALUES (9, 1), (10, 2), (25, 3)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT n / 20 AS "N", count(*) FROM t GROUP BY "N" ORDER BY "N" ==> 0|2 1|1
          SELECT n / 20 AS "N", count(*) FROM t GROUP BY ROLLUP (("N", k / 9)) ORDER BY 1 ==> 0|2 1|1 null|3
          SELECT (SELECT count(*) FROM t, (SELECT x / 2 AS k FROM (VALUES (2), (3)) v(x) GROUP BY k) g) FROM t ==> 3 3 3
          SELECT n::text AS "N" FROM t ORDER BY n ==> 9 10 25
          SELECT n::text AS "N", n FROM t ORDER BY ("N") ==> 10|10 25|25 9|9
          SELECT n, -n AS "N" FROM t UNION SELECT 1, -1 ORDER BY "N" LIMIT 1 ==> 25|-25
          SELECT DISTINCT ON (n) n / 20 AS "N" FROM t ORDER BY n ==> 0 0 1
          SELECT n::text AS n FROM t ORDER BY n::int ==> 9 10 25
          SELECT n::text AS n FROM t ORDER BY +n ==> 9 10 25
          SELECT n::text AS n FROM t ORDER BY n ==> 10 25 9
          SELECT count(*) FROM (SELECT DISTINCT ON (n::int) n / 20 AS n FROM t) s ==> 3
          SELECT n / 5 AS n FROM t GROUP BY n / 5 HAVING n / 5 >= 2 ORDER BY 1 ==> 2 5
          SELECT n / 4.0 AS n FROM t GROUP BY 1 HAVING n / 4.0 > 3 ==> 6.25
          SELECT n / 5, sum(n) AS "N" FROM t GROUP BY 1 HAVING n / 5 = 2 AND sum(n) > 0 ==> 2|10
          SELECT n / 5 AS n FROM t FULL JOIN (SELECT 40 n) u USING (n) GROUP BY 1 HAVING n / 5 > 5 ==> 8
          SELECT k / 2, sum(n) AS n FROM t GROUP BY 1 HAVING sum(n) > 0 ORDER BY n DESC ==> 1|35 0|9
          WITH "T" AS (SELECT * FROM t LIMIT 1) SELECT count(*), (SELECT count(*) FROM "T") FROM t ==> 3|1
          SELECT count(*) FILTER (WHERE u.* IS NULL) FROM t LEFT JOIN (VALUES (NULL, 1)) u(a, b) ON b = k ==> 2
          SELECT u.* IS NOT NULL FROM t LEFT JOIN (VALUES (1, 0), (2, NULL)) u(a, b) ON a = k ORDER BY k ==> t f f
          SELECT (t).*, CASE WHEN t.* IS NULL THEN 0 ELSE 1 END FROM t WHERE k = 1 ==> 9|1|1
          SELECT x FROM (SELECT 1 k) u FULL JOIN t USING (k), LATERAL (SELECT 0 AS k, k AS x) y ORDER BY 1 ==> 1 2 3
          SELECT (SELECT 0 AS k WHERE k = 2) FROM (SELECT 1 k) u RIGHT JOIN t USING (k) ORDER BY n ==> null 0 null
          SELECT (SELECT k::text) FROM (SELECT 1 k) u RIGHT JOIN t USING (k) GROUP BY k ORDER BY 1 ==> 1 2 3
          SELECT (SELECT k::text) FROM (VALUES (2), (7)) v(x) LEFT JOIN (t JOIN t u USING (k)) ON x = k GROUP BY k ORDER BY 1 ==> 2 null
          SELECT y.n FROM t, LATERAL (SELECT n + 1 AS n) y ORDER BY 1 ==> 10 11 26
          SELECT (r).n, b, j->>'k' FROM t, LATERAL (VALUES (t, t.* IS NULL, to_json(t.*))) v(r, b, j) WHERE k = 1 ==> 9|f|1
          SELECT (SELECT (t.n + 1)::text WHERE k > 1), (SELECT t.k::text WHERE k < 10) FROM t WHERE k = 2 ==> 11|2
          SELECT -n AS n, (SELECT 8 + n) FROM t GROUP BY n ORDER BY 2 ==> -9|17 -10|18 -25|33
          """)
  void resolvesNamesAsPostgresDoes(String sql, String expectedRows) throws SQLException {
    assertThat(String.join(" ", query(sql))).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(t).* IS NULL", "to_json(ROW(t.*, 1))", "to_json((t.*, 1))"})
  void refusesToExpandAWholeRowWithinAValue(String value) {
    assertSqlState("0A000", () -> query("SELECT " + value + " FROM t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM t, LATERAL (VALUES (t)) v(r) WHERE r IS NOT NULL",
        "SELECT 1 FROM (VALUES (ROW(1, NULL))) v(r) WHERE r IS NOT NULL",
        "SELECT r IS NULL FROM (VALUES (ROW(NULL, NULL))) v(r)",
        "SELECT r::text FROM t, LATERAL (VALUES (coalesce(t.*))) v(r)",
        "SELECT r FROM t, LATERAL (VALUES (t)) v(r)",
        "SELECT v.* FROM t, LATERAL (VALUES (t)) v",
        "VALUES (ROW(1, 2))",
        "SELECT v.* FROM t, unnest(ARRAY[t], ARRAY[1]) v",
        "SELECT v.* FROM t, unnest(ARRAY[t]) v"
      })
  void refusesToTreatARowOfValuesOrUnnestAsAScalar(String sql) {
    assertSqlState("0A000", () -> query(sql));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(t.*, 1)", "(1, t.*)", "(t.*)", "((t.*), 1)", "(t), (t.*)"})
  void refusesToExpandAWholeRowInValues(String rows) {
    assertSqlState("0A000", () -> query("SELECT v.* FROM t, LATERAL (VALUES " + rows + ") v"));
  }

  @Test
  void readsAGroupedColumnOfUsingWithTwoTypesInASubquery() throws SQLException {
    assertThat(
            query("SELECT (SELECT k + 1) FROM t JOIN (SELECT 2::bigint k) u USING (k) GROUP BY k"))
        .containsExactly("3");
  }

  @Test
  void namesAnOutputLikeTheGroupedColumnOfUsingThatItsSubqueryReads() throws SQLException {
    assertThat(query("SELECT (SELECT k) FROM t JOIN (SELECT 2 k) u USING (k) GROUP BY k"))
        .containsExactly("2");
  }

  @Test
  void readsARolledUpColumnOfUsingWithTwoTypesInASubquery() throws SQLException {
    assertThat(
            query(
                "SELECT (SELECT k + 1) FROM t JOIN (SELECT 2::bigint k) u USING (k) GROUP BY ROLLUP (k)"))
        .containsExactlyInAnyOrder("3", "null");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/subquery-of-grouped-using-column-is-refused.md",
      withExceptions = SQLException.class)
  void readsARolledUpColumnOfUsingThatNamesTheOutputOfASubquery() throws SQLException {
    assertThat(query("SELECT (SELECT k) FROM t JOIN (SELECT 2 k) u USING (k) GROUP BY ROLLUP (k)"))
        .containsExactlyInAnyOrder("2", "null");
  }

  @Test
  void readsAnOuterColumnOfUsingInALateralSubqueryOfAView() throws SQLException {
    execute(
        "CREATE VIEW merged AS SELECT x FROM (SELECT 1 k) u FULL JOIN t USING (k), LATERAL (SELECT k AS x) y");

    assertThat(query("TABLE merged")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM t \"T\" WHERE EXISTS (SELECT 1 FROM t WHERE t.k = \"T\".k + 1)",
        "SELECT (SELECT n FROM (SELECT 1 AS \"N\") s) FROM t"
      })
  void refusesANameThatAnInnerOneHidesByLetterCase(String sql) {
    assertSqlState("42702", () -> query(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT label FROM (SELECT * FROM t JOIN labels ON t.k = labels.k) j",
        "SELECT label FROM (t JOIN labels ON t.k = labels.k) j",
        "SELECT label FROM (FROM t JOIN labels ON t.k = labels.k) j",
        "SELECT label FROM (SELECT * EXCLUDE (n) FROM t JOIN labels ON t.k = labels.k) j",
        "WITH j AS (SELECT * FROM t JOIN labels ON t.k = labels.k) SELECT label FROM j"
      })
  void keepsTheColumnsOfAViewOverRepeatedNamesAfterAddColumn(String sql) throws SQLException {
    execute("CREATE TABLE labels (k int, label text); INSERT INTO labels VALUES (2, 'two')");
    execute("CREATE VIEW labeled AS " + sql);

    execute("ALTER TABLE t ADD COLUMN added int");

    assertThat(query("TABLE labeled")).containsExactly("two");
  }

  @Test
  void neverShiftsTheColumnAliasesOfAViewAfterDropColumn() throws SQLException {
    execute("CREATE TABLE wide (a int, b int, c int, d int); INSERT INTO wide VALUES (1, 2, 3, 4)");
    execute("CREATE VIEW second AS SELECT y, c FROM wide w(x, y)");
    execute("CREATE VIEW first AS SELECT x FROM wide w(x, y, z, last)");
    assertThat(query("TABLE first")).containsExactly("1");

    execute("DROP VIEW first; ALTER TABLE wide DROP COLUMN d");
    assertThat(query("TABLE second")).containsExactly("2|3");

    execute("CREATE VIEW only_y AS SELECT y FROM wide w(x, y); ALTER TABLE wide DROP COLUMN a");
    assertThat(query("TABLE only_y")).containsExactly("2");

    assertSqlState("2BP01", () -> execute("ALTER TABLE wide DROP COLUMN b"));
    executeInEngine("ALTER TABLE wide DROP COLUMN b");
    assertSqlState("42703", () -> query("TABLE only_y"));
  }

  @Test
  void keepsAViewOfAnAliasedJoinAfterAnUnusedColumnIsDropped() throws SQLException {
    execute("CREATE VIEW joined AS SELECT k FROM (t JOIN (VALUES (2)) v(x) ON k = x) j");

    execute("ALTER TABLE t DROP COLUMN n");

    assertThat(query("TABLE joined")).containsExactly("2");
  }

  @Test
  void keepsAMatchedRowWhoseColumnsAreAllNull() throws SQLException {
    assertThat(
            query(
                "SELECT *, row_to_json(b) FROM t LEFT JOIN (SELECT NULL::int AS v) b ON k = 2 ORDER BY k"))
        .containsExactly("9|1|null|null", "10|2|null|{\"v\":null}", "25|3|null|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN (SELECT 2 AS k) b USING (k)", "CROSS JOIN (SELECT 2 AS v) b"})
  void refusesTheRowOfAnAliasedJoinInAnOuterJoin(String join) {
    String from = " FROM (VALUES (10), (11)) v(x) LEFT JOIN (t " + join + ") j ON x = n";

    assertSqlState("0A000", () -> query("SELECT count(j)" + from));
  }

  @Test
  void selectsTheRowOfAnOuterJoinThatIsGroupedByItsColumns() throws SQLException {
    execute("CREATE TABLE keyed (k int PRIMARY KEY, v int); INSERT INTO keyed VALUES (1, NULL)");

    assertThat(
            query(
                "SELECT to_json(b), count(*) FROM t LEFT JOIN keyed b ON b.k = t.k GROUP BY b.k, b.v ORDER BY 2"))
        .containsExactly("{\"k\":1,\"v\":null}|1", "null|2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "%1$s.t"})
  void resolvesTheDatasetOfATableWithAMatchMarker(String table) throws SQLException {
    String sql =
        "SELECT count(t), max(%1$s.t.n) FROM (VALUES (2), (4)) v(k) LEFT JOIN "
            + table
            + " USING (k)";

    assertThat(query(sql.formatted(dataset))).containsExactly("1|10");
  }

  @Test
  void readsTheOuterTableBesideASubqueryWithItsNameAndAScale() throws SQLException {
    String sql =
        "SELECT (SELECT %1$s.t.n + round(q / 2) FROM (SELECT 0 AS n, x / 1.0 AS q FROM (VALUES (2)) v(x)) t) FROM %1$s.t ORDER BY k"
            .formatted(dataset);

    assertThat(query(sql)).containsExactly("10", "11", "26");
  }

  /** Both relations named t get a match marker, so the engine finds the dataset of neither. */
  @ParameterizedTest
  @ValueSource(strings = {"(SELECT 0 AS n) t", "%1$s_other.t", "%1$s.t AS t"})
  void neverReadsAnInnerRelationForTheDatasetOfAnOuterTable(String inner) throws SQLException {
    execute(
        "CREATE SCHEMA %1$s_other; CREATE TABLE %1$s_other.t AS SELECT 0 AS n".formatted(dataset));
    String sql =
        "SELECT (SELECT %1$s.t.n FROM (SELECT 1) v LEFT JOIN "
            + inner
            + " ON true WHERE t IS NOT NULL LIMIT 1) FROM %1$s.t";

    assertSqlState("42000", () -> query(sql.formatted(dataset)));
  }

  @Test
  void refusesTheRowOfATableWithColumnAliases() {
    assertSqlState("0A000", () -> query("SELECT row_to_json(r) FROM t r(x)"));
  }

  @Test
  void acceptsTheRowOfAnotherRelationWithTheSameAlias() throws SQLException {
    assertThat(
            query(
                "SELECT (SELECT count(x) FROM t r(x)), (SELECT to_json(r) FROM (SELECT 1 AS z) r)"))
        .containsExactly("3|{\"z\":1}");
  }

  @Test
  void sortsAParenthesizedQueryByItsInputColumn() throws SQLException {
    assertThat(query("(SELECT -n AS n FROM t) ORDER BY n::int"))
        .containsExactly("-9", "-10", "-25");
  }
}
