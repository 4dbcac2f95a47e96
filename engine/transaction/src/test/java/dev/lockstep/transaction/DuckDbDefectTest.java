package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements that DuckDB gets wrong are right or refused, in a query and in a write. */
class DuckDbDefectTest extends WarehouseTestBase {
  @BeforeEach
  void createTable() {
    warehouse.execute(
        """
        CREATE TABLE fleet.t AS SELECT i::INT AS id, TIMESTAMP '2024-01-01' AS started,
          started + to_days(nullif(id, 3)) AS ended FROM range(1, 5) AS numbers(i)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          216 | SELECT epoch(least(ended - started, INTERVAL '72 hours')) / 3600 AS v FROM fleet.t
          252 | SELECT epoch(greatest(ended - started, '52 hours')) / 3600 AS v FROM fleet.t
          24 | SELECT epoch(least(INTERVAL '1 day', INTERVAL '40 hours')) / 3600 AS v
          10 | SELECT id AS v FROM fleet.t WHERE started + INTERVAL 30 HOUR > TIMESTAMP '2024-01-01' + least(INTERVAL '1 day', INTERVAL '40 hours')
          9 | SELECT least(id, 3) AS v, least(t.ended - started, INTERVAL '72 hours') FROM fleet.t GROUP BY id, least(ended - started, INTERVAL '72 hours')
          48 | SELECT epoch(least(min(ended - started) * 2, INTERVAL '72 hours', NULL)) / 3600 AS v FROM fleet.t
          1 | SELECT (length(typeof(d.least(INTERVAL '72 hours'))) = 8 AND d.least(INTERVAL '72 hours') = d)::INT AS v FROM (SELECT ended - started AS d FROM fleet.t WHERE id = 1)
          2 | SELECT id % 2 AS x, count(*) AS v FROM fleet.t GROUP BY 1, x HAVING x = 1
          201 | SELECT id % 2 AS x, x + 100 AS v FROM fleet.t GROUP BY id % 2, 1, x
          4 | SELECT id % 2 AS id, 1 AS v FROM fleet.t GROUP BY 1, id
          2 | SELECT id % 2 AS v FROM fleet.t GROUP BY GROUPING SETS ((v), (v))
          2 | SELECT id % 2 AS v FROM fleet.t GROUP BY GROUPING SETS ((1), (1, started), ())
          10 | SELECT id AS v, id AS w FROM fleet.t GROUP BY GROUPING SETS ((1), (w)) HAVING count(*) = 1
          210 | SELECT 42 AS v, id FROM fleet.t GROUP BY ROLLUP (1, 2)
          8 | SELECT count(id) AS v FROM fleet.t GROUP BY GROUPING SETS ((), ())
          12 | SELECT count(DISTINCT id) AS v FROM fleet.t GROUP BY GROUPING SETS ((), (), (id))
          28 | SELECT (SELECT unnest([coalesce(sum(u.id), 7)]) FROM fleet.t u WHERE u.id = t.id + 9) AS v FROM fleet.t
          6 | SELECT count(*) AS v FROM fleet.t a, LATERAL (FROM (SELECT a.id AS m) b, LATERAL (WITH c AS (FROM fleet.t) SELECT u.id FROM c u WHERE u.id % 2 = a.id % 2 AND u.id <= b.m))
          6 | SELECT (SELECT sum((WITH c AS (FROM fleet.t) SELECT count(*) FROM c u WHERE u.id % 2 = a.id % 2 AND u.id <= b.m)) FROM (SELECT a.id AS m) b) AS v FROM fleet.t a
          6 | SELECT (SELECT count(*) FROM fleet.t b WHERE b.id <= a.id AND EXISTS (WITH c AS (FROM fleet.t) SELECT u.id, u.id FROM c u WHERE u.id % 2 = a.id % 2 AND u.id = b.id)) AS v FROM fleet.t a
          6 | SELECT (SELECT count(*) FROM fleet.t b WHERE b.id <= a.id AND b.id IN (WITH c AS (FROM fleet.t) SELECT id FROM c u WHERE u.id % 2 = a.id % 2)) AS v FROM fleet.t a
          16 | SELECT (SELECT (WITH c AS (FROM fleet.t) SELECT id FROM c WHERE id >= a.id ORDER BY id DESC LIMIT 1)) AS v FROM fleet.t a
          3 | SELECT q.id AS v FROM fleet.t p ASOF LEFT JOIN fleet.t q ON [p.id % 1] = [q.id % 1] AND p.id % 2 = q.id % 2 AND p.id > q.id
          4 | SELECT epoch((SELECT least(min(u.ended - u.started), INTERVAL 1 SECOND) FROM fleet.t u WHERE u.id = t.id + 9)) AS v FROM fleet.t
          20 | SELECT least(id, 7) + greatest(2.5, 1) AS v FROM fleet.t
          3 | WITH c AS (SELECT 1 AS v) (WITH c AS (SELECT 2 AS v) FROM c) UNION ALL FROM c
          2 | WITH c AS (SELECT 1 AS v) FROM (WITH c AS (SELECT 2 AS v) FROM c)
          2 | SELECT DISTINCT ON (id % 1) (WITH c AS (SELECT 2) FROM c) AS v FROM fleet.t
          """)
  void computesExactTotal(long expected, String query) {
    String total = "SELECT sum(v)::BIGINT AS total FROM (" + query + ")";

    warehouse.execute("CREATE TABLE fleet.result AS " + total);

    assertThat(readTable("fleet.result"))
        .isEqualTo(warehouse.query("SELECT " + expected))
        .isEqualTo(warehouse.query(total));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          two spellings | SELECT id % 2 AS v FROM fleet.t GROUP BY GROUPING SETS ((1), (v))
          two spellings | SELECT id % 2 AS v FROM fleet.t GROUP BY GROUPING SETS ((id % 2, ended), (v))
          two spellings | SELECT id FROM fleet.t GROUP BY GROUPING SETS ((t.id), (id))
          DISTINCT aggregate | SELECT count(DISTINCT id) AS v FROM fleet.t GROUP BY GROUPING SETS ((), ())
          first equality | SELECT q.id FROM fleet.t p ASOF JOIN fleet.t q ON p.id % 2 = q.id % 2 AND [p.id % 1] = [q.id % 1] AND p.id > q.id
          ASOF RIGHT | SELECT q.id FROM fleet.t p ASOF RIGHT JOIN fleet.t q USING (id, started)
          ASOF FULL | SELECT q.id FROM fleet.t p ASOF FULL JOIN fleet.t q ON p.id > q.id
          ASOF FULL | SELECT q.id FROM fleet.t p ASOF FULL JOIN fleet.t q ON p.id = q.id AND p.started >= q.started
          two WITH clauses | WITH c AS (SELECT 1 AS v) (WITH c AS (SELECT 2 AS v) FROM c)
          two WITH clauses | FROM (WITH c AS (SELECT 1 AS v) ((WITH c AS (SELECT 2 AS v) FROM c)) LIMIT 1)
          """)
  void refusesStatement(String message, String query) {
    warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.query(query)).contains(message);
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL, () -> warehouse.execute("CREATE TABLE fleet.result AS " + query))
        .contains(message);
  }

  @Test
  void runsALateralSubqueryWithACteAndAnOuterList() {
    String sql =
        """
        SELECT count(*) FROM (VALUES ([1, 2]), ([3])) o(ids), LATERAL (
          WITH c AS (SELECT id FROM fleet.t)
          SELECT id FROM fleet.t WHERE id IN (FROM c) AND list_contains(o.ids, id))""";

    assertThat(warehouse.query(sql)).containsExactly("3");
  }

  @Test
  @ExpectedToFail("journal/bugs/median-of-large-decimals-is-inexact.md")
  void computesExactMedianOfLargeDecimals() {
    warehouse.execute(
        "CREATE TABLE fleet.amounts (amount DECIMAL(18,2))",
        "INSERT INTO fleet.amounts VALUES (90071992547409.97), (90071992547409.93)");

    warehouse.execute("CREATE TABLE fleet.result AS SELECT median(amount) AS v FROM fleet.amounts");

    assertThat(readTable("fleet.result"))
        .isEqualTo(warehouse.query("SELECT 90071992547409.95"))
        .isEqualTo(warehouse.query("SELECT median(amount) FROM fleet.amounts"));
  }
}
