package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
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
  @ExpectedToFail(
      value = "journal/bugs/correlated-list-drops-null-aggregate.md",
      withExceptions = AssertionError.class)
  void listsTheNullOfAnAggregateWithoutInput() {
    assertBothExecutorsReturn(
        "SELECT len((SELECT list(top) FROM (SELECT max(product) AS top FROM f.allowed WHERE owner = customer))) FROM f.orders WHERE id = 4",
        "1");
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
  @ExpectedToFail(
      value = "journal/bugs/correlation-on-equal-values.md",
      withExceptions = LockstepException.class)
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
  void distinguishesTheSignsOfZero() {
    warehouse.createTable("f.speeds", "id BIGINT, speed DOUBLE");
    warehouse.insert("f.speeds", row(1L, 0.0), row(2L, -0.0));

    for (String test :
        new String[] {"signbit(speed)", "speed::VARCHAR = '-0.0'", "atan2(speed, -1) < 0"}) {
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
  void refusesASubqueryAsTheKeyOfARange() {
    String sql = "SELECT sum(id) OVER (ORDER BY (SELECT id) RANGE 1 PRECEDING) FROM f.orders";

    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(sql)))
        .hasMessageContaining("a subquery is not supported in this position");
  }
}
