package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DuckDB would cast the default of lag, and the last operand of some unions, to the first type. */
class NarrowingCastTest extends WarehouseTestBase {
  @BeforeEach
  void createTable() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT, amount DECIMAL(10,2), speed DOUBLE, day DATE, seen TIMESTAMP)",
        "INSERT INTO fleet.t VALUES (1, 1.25, 0.5, '2026-01-01', '2026-01-01 10:30')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          lag(amount, 1, -0.005) OVER () => -0.005
          lead(id, 1, amount) OVER () => 1.25
          lag(id, 1, speed) OVER () => 0.5
          lag(id, 1, 1 / 4) OVER () => 0.25
          lag(day, 1, seen) OVER () => 2026-01-01T10:30
          lag(sum(amount), 1, 0.005) OVER () => 0.005
          lag(id, 0, 0.5) OVER () => 1.0
          lag(id, 1, 0.0) OVER () => 0
          lag(amount, 1, 0.5::DOUBLE) OVER () => 0.50
          lag(amount, 1, id) OVER () => 1.00
          lead(day, 1, TIMESTAMP '9999-12-31') OVER () - 1 => 9999-12-30
          lead(day, 1, TIMESTAMP '2026-03-01 00:00:00') OVER () - 1 => 2026-02-28
          lead(day, 1, day + INTERVAL 2 DAY) OVER () - day => 2
          lag(day, 1, day - INTERVAL '1 month') OVER () + 1 => 2025-12-02
          lead(day, 1, day + INTERVAL 25 HOUR) OVER () => 2026-01-02T01:00
          lead(day, 1, seen + INTERVAL 1 DAY) OVER () => 2026-01-02T10:30
          lead(day, 1, TIMESTAMP '2026-03-01 00:00:01') OVER () => 2026-03-01T00:00:01
          lag(id, 1, 0.0) OVER () || ' ' || lag(id, 1, 0.5) OVER () || ' ' || lag(day, 1, '2026-02-02') OVER () => 0 0.5 2026-02-02
          """)
  void keepsTheDefaultOfLag(String expression, String expected) {
    assertThat(
            warehouse.query(
                "SELECT %s FROM fleet.t GROUP BY id, amount, speed, day, seen"
                    .formatted(expression)))
        .containsExactly(expected);
  }

  @Test
  void doesNotRoundADefaultInTheSlotOfACachedPlan() {
    QueryContext context =
        QueryContext.of(
            warehouse.getSnapshot(warehouse.getLatestVersion()), AccessPolicy.ALLOW_ALL);
    for (Number value : List.of(1.0, 1.5, new BigDecimal("1.0"), new BigDecimal("1.5"))) {
      assertThat(
              warehouse
                  .getEngine()
                  .execute(
                      context,
                      "SELECT (lag(id, 1, $1) OVER ())::DOUBLE AS x FROM fleet.t",
                      List.of(value))
                  .readAllRows())
          .containsExactly(List.of(value.doubleValue()));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          u(x) AS (SELECT day FROM fleet.t UNION ALL SELECT seen FROM fleet.t) => [2026-01-01T00:00, 2026-01-01T10:30]
          u(x) AS (SELECT id FROM fleet.t UNION SELECT speed FROM fleet.t) => [0.5, 1.0]
          u(x) AS (SELECT 1 UNION ALL SELECT '1.5') => [1.0, 1.5]
          u(x) AS (SELECT NULL UNION ALL SELECT 1.5) => [1.5, null]
          u(x) AS (SELECT 1 UNION ALL SELECT 2.0) => [1, 2]
          u(x, y) AS (SELECT 9, 9 UNION ALL SELECT 0.5, '10') => [0.5|10, 9.0|9]
          u(x, y) AS (SELECT id, id FROM fleet.t UNION ALL SELECT id, amount AS id FROM fleet.t) => [1|1.00, 1|1.25]
          v(x) AS (SELECT 1 UNION ALL SELECT 0.5), u(x) AS (SELECT 2 UNION ALL FROM v) => [0.5, 1.0, 2.0]
          v(x) AS (SELECT 1 UNION ALL SELECT 0.5), u(x) AS (FROM v UNION SELECT x + 1 FROM u WHERE x < 1) => [0.5, 1.0, 1.5]
          u(x) AS (SELECT day FROM fleet.t UNION ALL SELECT x + INTERVAL 1 DAY FROM u WHERE day(x) < 2) => [2026-01-01, 2026-01-02]
          """)
  void keepsTheLastOperandOfAPlainUnion(String ctes, String expected) {
    String query = "WITH RECURSIVE %s FROM u ORDER BY ALL".formatted(ctes);
    warehouse.execute("CREATE VIEW fleet.stored AS " + query);

    assertThat(warehouse.query(query)).hasToString(expected);
    assertThat(readTable("fleet.stored")).hasToString(expected);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/union-in-recursive-list-is-rounded.md",
      withExceptions = AssertionError.class)
  void keepsTheDecimalsOfATextColumn() {
    assertThat(
            warehouse.query(
                "WITH RECURSIVE u(x) AS (SELECT 1 UNION ALL SELECT amount::VARCHAR FROM fleet.t) SELECT max(x)::DOUBLE FROM u"))
        .containsExactly("1.25");
  }

  @Test
  void refusesToRoundTheElementsOfADefault() {
    assertThatThrownBy(() -> warehouse.query("SELECT lag([id], 1, [amount]) OVER () FROM fleet.t"))
        .hasMessageContaining("cast both to one type");
  }
}
