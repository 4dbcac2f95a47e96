package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A correlated subquery has a result of its own for each outer row. */
final class CorrelatedSubqueryTest extends EngineTestBase {
  private static final String GUARDED_PRODUCT =
      "CASE WHEN product > 99 THEN error('too large') ELSE product END";
  private static final String TERMS =
      "(SELECT id, if(id = 1, INTERVAL 1 MONTH, INTERVAL 30 DAYS) AS term FROM f.orders WHERE id < 3) t";

  @BeforeEach
  void createTables() {
    warehouse.createTable("f.orders", "id BIGINT, customer BIGINT, item BIGINT");
    warehouse.insert(
        "f.orders",
        row(1L, 1L, 5L),
        row(2L, 1L, 6L),
        row(3L, 2L, 6L),
        row(4L, 3L, 6L),
        row(5L, 3L, null),
        row(6L, 1L, null));
    warehouse.createTable("f.allowed", "owner BIGINT, product BIGINT");
    warehouse.insert("f.allowed", row(1L, 5L), row(2L, null), row(2L, 9L));
  }

  /** The Java executor does not support recursion. */
  private void assertBothExecutorsReturn(String sql, String expected) {
    engine = openEngine(UnaryOperator.identity());
    assertThat(query(sql)).isEqualTo(expected);
    assertThat(
            query(
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION FROM r) SELECT s.* FROM (%s) s, r ORDER BY ALL"
                    .formatted(sql)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "item IN | 1,true;2,false;3,null;4,false;5,false;6,null",
        "item NOT IN | 1,false;2,true;3,null;4,true;5,true;6,null",
        "item = ALL | 1,true;2,false;3,false;4,true;5,true;6,null",
        "item > ALL | 1,false;2,true;3,false;4,true;5,true;6,null",
        "max(item) NOT IN | 1,false;2,true;3,null;4,true;5,true;6,null",
        "('5') NOT IN | 1,false;2,false;3,null;4,true;5,true;6,false"
      })
  void keepsTheNullsOfAVolatileSubqueryToItsRow(String comparison, String expected) {
    for (String value : new String[] {GUARDED_PRODUCT, "if(random() < 2, product, 0)"}) {
      assertBothExecutorsReturn(
          "SELECT id, %s (SELECT %s FROM f.allowed WHERE owner = customer) FROM f.orders GROUP BY id, customer, item ORDER BY id"
              .formatted(comparison, value),
          expected);
    }
  }

  @Test
  void rewritesASubqueryThatOrderByRepeats() {
    assertBothExecutorsReturn(
        "SELECT id, %1$s FROM f.orders WHERE id < 3 ORDER BY %1$s DESC"
            .formatted(
                "item IN (SELECT product FROM f.allowed WHERE owner = customer AND random() < 2)"),
        "1,true;2,false");
    assertBothExecutorsReturn(
        "SELECT id, %1$s FROM %2$s ORDER BY %1$s"
            .formatted(
                "EXISTS (FROM f.allowed WHERE DATE '2026-02-01' + term > DATE '2026-03-02')",
                TERMS),
        "1,false;2,true");
  }

  @Test
  void comparesWithTheNullOfAnAggregateWithoutInput() {
    assertBothExecutorsReturn(
        "SELECT id, item NOT IN (SELECT max(product) FROM f.allowed WHERE owner = customer AND random() < 2) FROM f.orders WHERE id < 5 ORDER BY id",
        "1,false;2,true;3,true;4,null");
  }

  @Test
  void listsTheNullOfAnAggregateWithoutInput() {
    assertBothExecutorsReturn(
        "SELECT len((SELECT list(top) FROM (SELECT max(product) AS top FROM f.allowed WHERE owner = customer))) FROM f.orders WHERE id = 4",
        "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "geomean(product)",
        "geometric_mean(product)",
        "wavg(product, owner)",
        "json_group_array(product)",
        "variant_group_array(product)"
      })
  void listsTheNullOfAnAggregateMacroWithoutInput(String call) {
    assertBothExecutorsReturn(
        "SELECT len((SELECT list(top) FROM (SELECT %s AS top FROM f.allowed WHERE owner = customer))) FROM f.orders WHERE id = 4"
            .formatted(call),
        "1");
  }

  @Test
  void rewritesASubqueryBesideARecursionWithAKey() {
    assertThat(
            query(
                """
                WITH RECURSIVE r(k, n) USING KEY (k) AS (SELECT 1, 1 UNION ALL FROM r WHERE false)
                SELECT id, item NOT IN (SELECT product FROM f.allowed WHERE owner = customer AND random() < 2)
                FROM f.orders, r WHERE id < 5 ORDER BY id"""))
        .isEqualTo("1,false;2,true;3,null;4,true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", LATERAL (SELECT (SELECT sum(k) FROM (SELECT max(product) %s), (VALUES (3), (4)) v(k)) AS n)",
        ", LATERAL (SELECT (SELECT sum(7) FROM (SELECT min(product) FILTER (product > 0) %s)) AS n)",
        "LEFT JOIN LATERAL (SELECT sum(k) AS n FROM (SELECT max(product) %s), (VALUES (7)) v(k)) ON true"
      })
  void joinsTheRowOfAnAggregateWithoutInput(String join) {
    assertBothExecutorsReturn(
        "SELECT id, n FROM f.orders %s WHERE id IN (1, 4) ORDER BY id"
            .formatted(join.formatted("FROM f.allowed WHERE owner = customer")),
        "1,7;4,7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT k FROM (SELECT max(product) %s), (VALUES (7)) v(k) | 7
          SELECT sum(k) FROM (SELECT ALL avg(product) %s GROUP BY ALL), (VALUES (7)) v(k) | 7
          SELECT sum(7) FROM (SELECT max(product) %s GROUP BY ROLLUP (product)) | 7
          SELECT sum(7) FROM (SELECT "max(product)" FROM (SELECT max(product) FILTER (true), max(product) %s)) | 7
          SELECT max(product) %s UNION ALL SELECT 1 ORDER BY max(product) NULLS FIRST LIMIT 1 | null
          WITH c AS MATERIALIZED (SELECT max(product) %s) SELECT count(*) FROM c | 1
          SELECT row_number() OVER () %s HAVING max(product) IS NULL | 1
          SELECT id IN (max(product), id) %s | true
          """)
  void keepsTheRowOfAnAggregateWithoutInput(String subquery, String expected) {
    assertBothExecutorsReturn(
        "SELECT (%s) AS n FROM f.orders WHERE id = 4"
            .formatted(subquery.formatted("FROM f.allowed WHERE owner = customer")),
        expected);
  }

  @Test
  void findsTheVolatileCallOfAView() {
    warehouse.createView(
        "f.checked", "SELECT owner, " + GUARDED_PRODUCT + " AS product FROM f.allowed");
    warehouse.createView(
        "f.rejected",
        "SELECT id FROM f.orders WHERE item NOT IN (SELECT product FROM f.checked WHERE owner = customer)");

    assertBothExecutorsReturn("SELECT id FROM f.rejected ORDER BY id", "2;4;5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT count(*) = 1 FROM f.allowed WHERE owner = 1 AND %2$s) FROM %1$s",
        "SELECT id, EXISTS (FROM f.allowed WHERE %2$s) FROM %1$s",
        "SELECT id, 5 IN (SELECT product FROM f.allowed WHERE %2$s) FROM %1$s",
        "SELECT id, (SELECT (SELECT %2$s)) FROM %1$s",
        "SELECT id, is_late FROM %1$s, LATERAL (SELECT %2$s AS is_late FROM f.allowed WHERE owner = 1)",
        "SELECT id, count(*) = 1 FROM %1$s, generate_series(DATE '2026-02-01', DATE '2026-03-02', term) GROUP BY id"
      })
  void distinguishesAMonthFromThirtyDays(String format) {
    assertBothExecutorsReturn(
        format.formatted(TERMS, "DATE '2026-02-01' + term > DATE '2026-03-02'") + " ORDER BY id",
        "1,false;2,true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT term FROM f.allowed WHERE owner = 1) AS copy FROM %s",
        "SELECT id, (SELECT term FROM f.allowed ORDER BY owner LIMIT 1) AS copy FROM %s",
        "SELECT id, (SELECT (SELECT term)) AS copy FROM %s",
        "SELECT id, copy FROM %s, LATERAL (SELECT owner, term AS copy FROM f.allowed WHERE owner = 1)",
        "SELECT id, copy FROM %s LEFT JOIN LATERAL (SELECT term AS copy UNION SELECT term) ON true"
      })
  void returnsTheIntervalOfTheOuterRow(String format) {
    assertBothExecutorsReturn(
        "SELECT id, copy::VARCHAR FROM (%s) ORDER BY id".formatted(format.formatted(TERMS)),
        "1,1 month;2,30 days");
  }

  /** DuckDB refuses the alias and the window key of a subquery that runs for each outer row. */
  @ParameterizedTest
  @ValueSource(strings = {"id::DOUBLE", "to_days(id::INTEGER)"})
  void leavesASubqueryThatComparesAnOuterValue(String value) {
    warehouse.createView(
        "f.keys", "SELECT id, %s AS x FROM f.orders WHERE id < 4".formatted(value));
    String count = "(SELECT count(*) FROM f.keys b WHERE b.x < a.x)";

    assertBothExecutorsReturn(
        "SELECT id / 2, %s AS n FROM f.keys a WHERE n > 0 ORDER BY id".formatted(count),
        "1.0,1;1.5,2");
    assertBothExecutorsReturn(
        "SELECT id / 2, rank() OVER (ORDER BY %s) FROM f.keys a ORDER BY id".formatted(count),
        "0.5,1;1.0,2;1.5,3");
    assertBothExecutorsReturn(
        "SELECT id / 2, EXISTS (FROM f.keys b WHERE b.x > a.x) AS e FROM f.keys a WHERE NOT e",
        "1.5,false");
  }

  @Test
  void filtersByTheAliasOfASubqueryThatComputesWithAnOuterInterval() {
    assertBothExecutorsReturn(
        "SELECT id, (SELECT DATE '2026-02-01' + term > DATE '2026-03-02') AS is_late FROM %s WHERE is_late"
            .formatted(TERMS),
        "2,true");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/correlation-on-equal-values.md",
      withExceptions = AssertionError.class)
  void usesASubqueryThatReadsTheSignOfAnOuterZero() {
    createSpeeds();

    Map.of(
            "SELECT id, %s AS s FROM f.speeds WHERE s AND s IS NOT NULL",
            "2,true",
            "SELECT id, %s AS s FROM f.speeds QUALIFY s AND rank() OVER () = 1",
            "2,true",
            "SELECT id, %s AS s FROM f.speeds GROUP BY id, speed HAVING s",
            "2,true",
            "SELECT id, %s AS speed FROM f.speeds WHERE speed = 0 ORDER BY id",
            "1,false;2,true",
            "SELECT id, rank() OVER (ORDER BY %s DESC) FROM f.speeds ORDER BY id",
            "1,2;2,1",
            "SELECT * FROM f.speeds QUALIFY count(*) OVER (PARTITION BY id > 0 ORDER BY %s) = 1",
            "1,0.0")
        .forEach(
            (format, expected) ->
                assertBothExecutorsReturn(
                    format.formatted("(SELECT signbit(speed) FROM f.allowed WHERE owner = 1)"),
                    expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id, %s AS s FROM %s WHERE s AND s IS NOT NULL | 2,true
          SELECT id, %s AS s FROM %s QUALIFY s AND rank() OVER () = 1 | 2,true
          SELECT id, %s AS s FROM %s GROUP BY id, term HAVING s | 2,true
          SELECT id, %s AS term FROM %s WHERE term = INTERVAL 30 DAY ORDER BY id | 1,false;2,true
          SELECT id, rank() OVER (ORDER BY %s DESC) FROM %s ORDER BY id | 1,2;2,1
          SELECT id FROM %2$s QUALIFY count(*) OVER (PARTITION BY id > 0 ORDER BY %1$s) = 1 | 1
          """)
  void usesASubqueryThatComputesWithAnOuterInterval(String format, String expected) {
    assertBothExecutorsReturn(
        format.formatted(
            "(SELECT DATE '2026-02-01' + term > DATE '2026-03-02' FROM f.allowed WHERE owner = 1)",
            "(VALUES (1, INTERVAL 1 MONTH), (2, INTERVAL 30 DAY)) v(id, term)"),
        expected);
  }

  private void createSpeeds() {
    warehouse.createTable("f.speeds", "id BIGINT, speed DOUBLE");
    warehouse.insert("f.speeds", row(1L, 0.0), row(2L, -0.0));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/correlation-on-equal-values.md",
      withExceptions = AssertionError.class)
  void distinguishesTheSignsOfZero() {
    createSpeeds();

    for (String test :
        new String[] {
          "signbit(speed)",
          "speed::VARCHAR = '-0.0'",
          "atan2(speed, -1) < 0",
          "max(owner / speed) < 0",
          "pow(speed * owner, -1) < 0",
          "list_transform([1], lambda n: signbit(speed))[1]",
          "(SELECT signbit(s) FROM (SELECT speed AS s, 1 AS k) WHERE k = owner)"
        }) {
      assertBothExecutorsReturn(
          "SELECT id, (SELECT %s FROM f.allowed WHERE owner = 1) FROM f.speeds ORDER BY id"
              .formatted(test),
          "1,false;2,true");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/correlation-on-equal-values.md",
      withExceptions = AssertionError.class)
  void returnsANegativeZeroOfTheOuterRow() {
    assertBothExecutorsReturn(
        "SELECT id, (SELECT speed FROM f.allowed WHERE owner = 1) FROM (VALUES (1, 0.0::DOUBLE), (2, '-0.0'::DOUBLE)) v(id, speed) ORDER BY id",
        "1,0.0;2,-0.0");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/correlation-on-equal-values.md",
      withExceptions = AssertionError.class)
  void joinsANegativeZeroOfTheOuterRow() {
    createSpeeds();

    for (String sql :
        new String[] {
          "SELECT id, (SELECT speed FROM (SELECT owner - 1e0 AS y FROM f.allowed) WHERE y = speed) FROM f.speeds",
          "SELECT id, s FROM f.speeds, LATERAL (SELECT speed * owner AS s FROM f.allowed WHERE owner = 1)",
          "SELECT id, s FROM f.speeds, unnest([speed, 1]) t(s) WHERE s = 0",
          "SELECT id, s FROM f.speeds LEFT JOIN LATERAL (SELECT unnest([speed]) AS s) ON true"
        }) {
      assertBothExecutorsReturn(sql + " ORDER BY id", "1,0.0;2,-0.0");
    }
  }

  /** Such a subquery runs once for each distinct value. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id / 2, (SELECT max(b.speed) FROM f.speeds b WHERE b.speed <= a.speed * 2) FROM f.speeds a",
        "SELECT (SELECT sum(b.speed * a.speed) / 3 FROM f.speeds b) FROM f.speeds a",
        "SELECT (SELECT a.speed - avg(b.speed) FROM f.speeds b WHERE b.id = a.id) FROM f.speeds a",
        "SELECT (SELECT sum(b.id) / a.speed FROM f.speeds b WHERE b.id = a.id) FROM f.speeds a",
        "SELECT (SELECT max(b.speed) FROM f.speeds b WHERE b.speed = a.speed) FROM f.speeds a",
        "SELECT id FROM f.speeds a WHERE EXISTS (FROM f.speeds b WHERE b.id / a.speed > 900)",
        "SELECT (SELECT max(b.speed) / nullif(a.speed, 0) FROM f.speeds b) FROM f.speeds a",
        "SELECT (SELECT min(sqrt(pow(b.speed - a.speed, 2) + abs(a.speed))) FROM f.speeds b) FROM f.speeds a",
        "SELECT (SELECT arg_min(b.id::VARCHAR, b.speed - a.speed) FROM f.speeds b) FROM f.speeds a",
        "SELECT * FROM f.speeds a WHERE speed >= (SELECT max(b.speed - a.speed) FROM f.speeds b)",
        "SELECT * FROM f.speeds a, LATERAL (SELECT count(*), max(b.speed) FROM f.speeds b WHERE b.speed < a.speed)",
        "SELECT id, speed::VARCHAR FROM f.speeds a WHERE EXISTS (FROM f.speeds b WHERE b.speed = a.speed)"
      })
  void leavesASubqueryOfAnOuterFloat(String sql) {
    createSpeeds();
    engine = openEngine(UnaryOperator.identity());

    assertThat(query("EXPLAIN " + sql)).contains("executor").doesNotContain("outer interval");
  }

  @Test
  void refusesASubqueryAsTheKeyOfARange() {
    String sql = "SELECT sum(id) OVER (ORDER BY (SELECT id) RANGE 1 PRECEDING) FROM f.orders";

    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(sql)))
        .hasMessageContaining("a subquery is not supported in this position");
  }
}
