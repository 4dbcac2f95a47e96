package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DuckDB would round a JSON value that meets a number, or compare the two as text. */
class JsonComparisonTest extends WarehouseTestBase {
  @BeforeEach
  void createTable() {
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.r (id INT PRIMARY KEY, s JSON, raw VARCHAR)",
        "INSERT INTO d.r SELECT id, s, s FROM (VALUES (1, '{\"t\":50.4}'), (2, '{\"t\":100.8}'), (3, '{\"t\":9}')) v(id, s)",
        "CREATE VIEW d.v AS SELECT id, s.t FROM d.r");
  }

  private static void assertRefused(String sql, Runnable statement) {
    assertThatThrownBy(statement::run, "%s", sql)
        .isInstanceOf(LockstepException.class)
        .hasMessageContainingAll("a JSON value", "cast it");
  }

  private void assertQueriesRefused(String format, String lines) {
    Assertions.assertAll(
        lines
            .lines()
            .map(format::formatted)
            .map(sql -> () -> assertRefused(sql, () -> warehouse.query(sql))));
  }

  @Test
  void comparesWithAConstantAsANumber() {
    Assertions.assertAll(
        """
        s.t = 50 => []
        s.t = 9 => [3]
        CASE s.t WHEN 50 THEN true END => []
        coalesce(s.t, 0) > 50 => [1, 2]
        50 <> s.t => [1, 2, 3]
        s.t > 50 => [1, 2]
        s.t > -1 AND id < 2 => [1]
        s.t <= 50.35 => [3]
        s.t = 50.4 => [1]
        (s -> 't') BETWEEN 9 AND 50 => [3]
        (s ->> 't') = 50 => []
        (raw ->> 't') IN (9, 50) => [3]
        json_extract_string(raw, 't') = 9 => [3]
        s.t IS NOT DISTINCT FROM 50 => []
        s.t NOT IN (9, 50, 101) => [1, 2]
        coalesce(s ->> 't', '0') = 50 => []
        id IN (SELECT id FROM d.v WHERE t < 51) => [1, 3]
        id IN (SELECT id FROM (SELECT id, s ->> 't' AS x FROM d.r) WHERE x = 50) => []
        EXISTS (FROM json_each(s) WHERE value > 50) => [1, 2]
        EXISTS (FROM unnest(s ->> '$.*') u(x) WHERE x = 50) => []
        id IN (SELECT id FROM (SELECT id, s ->> '$.*' AS x FROM d.r) WHERE x[1] IN (9, 50)) => [3]
        id IN (SELECT id FROM (SELECT id, {a: s ->> 't'} AS x FROM d.r) WHERE x.a = 50) => []
        (id || '.0') = 1 AND s.t > 0 => [1]
        (id || '.00000000000000001') = 1 AND s.t > 0 => []
        (id || '.0') IN (1, 3) AND (s ->> 't') <> 50 => [1, 3]
        """
            .lines()
            .map(line -> line.split(" => ", 2))
            .map(
                parts ->
                    () ->
                        assertThat(
                                warehouse.query(
                                    "SELECT id FROM d.r WHERE %s ORDER BY id".formatted(parts[0])))
                            .as(parts[0])
                            .hasToString(parts[1])));
  }

  @Test
  void comparesWithAConstantInViewsAndWrites() {
    warehouse.execute(
        "CREATE VIEW d.hot AS SELECT id FROM d.r WHERE s.t > 50",
        "DELETE FROM d.r WHERE s.t = 50",
        "MERGE INTO d.r USING d.v ON r.id = v.id WHEN MATCHED AND v.t = 101 THEN DELETE",
        "UPDATE d.r SET raw = NULL WHERE s.t > 50");

    assertThat(warehouse.query("FROM d.hot ORDER BY id")).containsExactly("1", "2");
    assertThat(warehouse.query("SELECT count(*), count(raw) FROM d.r")).containsExactly("3|1");
  }

  @Test
  void refusesAComparisonWithANumber() {
    assertQueriesRefused(
        "SELECT count(*) FROM d.r WHERE %s",
        """
        s.t > '50'
        s.t = 9007199254740993
        s.t IN (9, 9007199254740993)
        s.t BETWEEN 9 AND id
        s['t'] = id
        s.t BETWEEN '9' AND '50'
        s.t IN (SELECT 50)
        (s.t, 1) IN (SELECT 50, 1)
        50 IN (SELECT t FROM d.v)
        s.t > ANY (SELECT 50)
        s.t > ALL (SELECT t FROM d.v)
        s.t = ANY ([50])
        s.t IN [50]
        len(list_filter(s ->> '$.*', lambda x: x = id)) > 0
        EXISTS (FROM unnest(s ->> '$.*') u(x) WHERE x = id)
        (s.t, 1) = (50, 1)
        [s.t] > [50]
        nullif(s.t, 50) IS NULL
        greatest(s.t, 50)::DOUBLE > 60
        EXISTS (FROM d.v WHERE t = r.id)
        EXISTS (FROM d.v JOIN (SELECT 50 AS t) USING (t))
        """);
  }

  @Test
  void refusesToOrderValuesAsText() {
    assertQueriesRefused(
        "SELECT %s",
        """
        max(s.t)::DOUBLE FROM d.r
        min(s) FROM d.r
        median(t) FROM d.v
        arg_max(id, t) FROM d.v
        max(t) OVER () FROM d.v
        list_sort(list(t)) FROM d.v
        list_max(list(t)) FROM d.v
        id FROM d.r ORDER BY s.t DESC LIMIT 1
        id FROM d.v ORDER BY t
        id FROM d.r ORDER BY from_json(s, '{"t":"JSON"}').t
        id FROM d.r ORDER BY (s::MAP(VARCHAR, JSON))['t']
        rank() OVER (ORDER BY s.t) FROM d.r
        first(id ORDER BY s.t) FROM d.r
        a.id FROM d.v a JOIN d.v b ON a.t < b.t
        """);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/valid-sql-is-refused.md",
      withExceptions = LockstepException.class)
  void ordersNumbersByTheirValues() {
    assertThat(warehouse.query("SELECT id FROM d.r ORDER BY s.t")).containsExactly("3", "1", "2");
  }

  @Test
  void comparesPlainTextWithoutADoubleBesideAColumnOfJsonText() {
    assertThat(
            warehouse.query(
                "SELECT id FROM (SELECT id, '1.0000000000000000' || (id - 1) AS release, s ->> 't' AS t FROM d.r) WHERE release = 1"))
        .containsExactly("1");
  }

  /** Each query has the plain text {@code p} and the JSON text {@code t}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM x",
        "SELECT t, p, id FROM x ORDER BY id DESC LIMIT 5",
        "SELECT DISTINCT t, id, p FROM x",
        "SELECT max(t) AS t, p, max(id) AS id FROM x GROUP BY ROLLUP (p) HAVING grouping(p) = 0",
        "SELECT id, max(p) OVER w AS p, max(t) OVER w AS t FROM x WINDOW w AS (PARTITION BY id)",
        "SELECT id, unnest([t]) AS t, unnest([p]) AS p FROM x",
        "SELECT a.id, a.p, b.t FROM x a FULL JOIN x b ON a.id = b.id",
        "SELECT a.id, b.p, a.t FROM x a, x b WHERE a.id = b.id",
        "SELECT a.id, b.p, b.t FROM x a ASOF JOIN x b ON a.id >= b.id",
        "FROM x a WHERE id IN (SELECT id FROM x) AND EXISTS (FROM x WHERE id = a.id)",
        "SELECT id, (SELECT t FROM x WHERE id = a.id) AS t, (SELECT a.p) AS p FROM x a",
        "SELECT id, p, '7' AS t FROM x WHERE false UNION ALL FROM x"
      })
  void tracesEachColumnOfText(String query) {
    String sql =
        "WITH x AS (SELECT id, id || '.0' AS p, s ->> 't' AS t FROM d.r) SELECT id FROM (%s) WHERE "
            .formatted(query);

    assertThat(warehouse.query(sql + "p = 1 AND t <> 50")).containsExactly("1");
    assertThat(warehouse.query(sql + "p = id")).hasSize(3);
    assertRefused(query, () -> warehouse.query(sql + "t = id"));
  }

  @Test
  void tracesEachSideOfAJoin() {
    String sql =
        "SELECT count(*) FROM d.r JOIN (SELECT id || '.0' AS p, s ->> 't' AS t FROM d.r) x ON ";

    assertThat(warehouse.query(sql + "id = p")).containsExactly("3");
    assertRefused("equality", () -> warehouse.query(sql + "id = t"));
    assertRefused("disjunction", () -> warehouse.query(sql + "id = t OR id = p"));
    assertRefused("residual", () -> warehouse.query(sql + "id = p AND id + length(p) = t"));
  }

  @Test
  void refusesAComparisonInAWrite() {
    Assertions.assertAll(
        """
        DELETE FROM d.r WHERE s.t = id
        UPDATE d.r SET raw = NULL WHERE s.t > id
        INSERT INTO d.r (id) SELECT 10 + id FROM d.v WHERE t = id
        INSERT INTO d.r (id) VALUES (1) ON CONFLICT DO UPDATE SET raw = NULL WHERE r.s.t = r.id
        MERGE INTO d.r USING d.v ON r.id = v.id WHEN MATCHED AND v.t = r.id THEN DELETE
        CREATE TABLE d.c AS SELECT max(t) AS t FROM d.v
        """
            .lines()
            .map(sql -> () -> assertRefused(sql, () -> warehouse.execute(sql))));

    assertThat(warehouse.query("SELECT count(*), count(raw) FROM d.r")).containsExactly("3|3");
  }

  @Test
  void acceptsCastsAndStatementsThatCompareNoNumber() {
    Assertions.assertAll(
        """
        SELECT id FROM d.r WHERE s.t::DOUBLE BETWEEN 50 AND 51
        SELECT id FROM d.r WHERE s.t::INTEGER = 50
        SELECT id FROM d.r WHERE (s ->> 't')::DECIMAL(9, 1) = 50.4
        SELECT id FROM d.r WHERE (s ->> 't') = '50.4'
        SELECT id FROM d.r WHERE coalesce(s.t, 0)::DOUBLE = 50.4
        SELECT length(s ->> 't') FROM d.r WHERE id::VARCHAR = 3
        SELECT id FROM d.r WHERE json_contains(s, '50.4')
        SELECT id FROM (FROM d.r WHERE s.t IS NOT NULL ORDER BY ALL LIMIT 1)
        SELECT id FROM d.r ORDER BY s.t::DOUBLE LIMIT 1 OFFSET 1
        SELECT count(*) FROM (SUMMARIZE d.r) WHERE column_name = 's'
        """
            .lines()
            .map(sql -> () -> assertThat(warehouse.query(sql)).as(sql).containsExactly("1")));
  }

  @Test
  void checksAStatementWithALongList() {
    String ids = IntStream.range(2, 60_000).mapToObj(Integer::toString).collect(joining(","));
    String sql = "SELECT count(s) FROM d.r WHERE id IN (%s)".formatted(ids);

    assertThat(warehouse.query(sql)).containsExactly("2");
    assertRefused("long list", () -> warehouse.query(sql + " AND s.t = id"));
  }

  @Test
  void acceptsAMergeWhoseSourceHasUnusualTypes() {
    warehouse.execute(
        """
        MERGE INTO d.r USING (SELECT 1 AS k, NULL AS a, 'x'::ENUM('x') AS b, {"c d": [1]} AS c, \
        (1, 2) AS e, MAP {1: 2} AS f, [1]::INT[1] AS g, union_value(n := 1) AS h, [] AS i) \
        ON id = k WHEN MATCHED AND c."c d"[1] = 1 AND b = 'x' THEN DELETE""");

    assertThat(warehouse.query("SELECT count(*) FROM d.r")).containsExactly("2");
  }

  @Test
  void acceptsACastInTheConditionOfAWrite() {
    warehouse.execute(
        "UPDATE d.r SET raw = NULL WHERE s.t::DOUBLE > 50",
        "DELETE FROM d.r WHERE (s ->> 't')::DOUBLE > 100");

    assertThat(warehouse.query("SELECT count(*), count(raw) FROM d.r")).containsExactly("2|1");
  }
}
