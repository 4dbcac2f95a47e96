package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.QueryResult;
import dev.lockstep.sql.ResultColumn;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/approximate-quantiles.md. */
final class ApproximateQuantilesTest extends EngineTestBase {
  @BeforeEach
  void createTable() {
    warehouse.createTable("f.t", "g INTEGER, x INTEGER");
    warehouse.insert(
        "f.t",
        IntStream.range(0, 20).mapToObj(i -> row(i % 2, -22 + i % 4)).toArray(Object[][]::new));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT approx_quantile(x, 0.99) FROM f.t | -19
          SELECT approx_quantile(x::DECIMAL(5, 1), [0.01, 0.99]) FROM f.t | [-22.0, -19.0]
          SELECT approx_quantile(DISTINCT x::DOUBLE, 0.99) FILTER (g = 0) FROM f.t | -20.0
          SELECT t.x.approx_quantile(0.99), approx_quantile(pos := 0.99, x := x) FROM f.t | -19,-19
          SELECT approx_quantile(DATE '1960-01-23' + x, 0.99) FROM f.t | 1960-01-04
          SELECT DISTINCT approx_quantile(x, 0.99) OVER (PARTITION BY g) FROM f.t ORDER BY 1 | -20;-19
          SELECT g FROM f.t GROUP BY ALL HAVING approx_quantile(x, 0.99) = -20 | 0
          SELECT g, approx_quantile(x, 0.99) FROM f.t GROUP BY ALL ORDER BY approx_quantile(x, 0.99) | 0,-20;1,-19
          SELECT approx_quantile(COLUMNS(*), 0.99) FROM f.t | 1,-19
          SELECT approx_quantile(x, 0.99), reservoir_quantile(x) FROM f.t WHERE g = 2 | null,null
          PIVOT f.t ON g IN (0, 1) USING approx_quantile(x, 0.99), reservoir_quantile(x, 1) | -20,-20,-19,-19
          SELECT reservoir_quantile(x), reservoir_quantile(x, [0, 1], 100) FROM f.t | -21,[-22, -19]
          SELECT reservoir_quantile(DISTINCT nullif(x, -22), 0.5) FROM f.t | -20
          SELECT DISTINCT reservoir_quantile(x, 1) OVER (PARTITION BY g) FROM f.t ORDER BY 1 | -20;-19
          SELECT (SELECT reservoir_quantile(x, 1) FROM f.t WHERE g = k) FROM range(3) r(k) ORDER BY k | -20;-19;null
          """)
  void returnsAQuantileOfNegativeValues(String sql, String expected) {
    assertThat(query(sql)).isEqualTo(expected);
  }

  @Test
  void acceptsParameters() {
    assertThat(
            query("SELECT approx_quantile(x, $1::FLOAT), reservoir_quantile(x, $1) FROM f.t", 1.0))
        .isEqualTo("-19,-19");
  }

  @Test
  void keepsTheNamesOfColumns() {
    assertColumnNames("SELECT approx_quantile(x, 0.5) FROM f.t", "approx_quantile(x, 0.5)");
    assertColumnNames(
        "PIVOT f.t ON g IN (0) USING approx_quantile(x, 0.5), reservoir_quantile(x)",
        "0_approx_quantile(x, 0.5)",
        "0_reservoir_quantile(x)");
  }

  /** Each operand of the union has its own sample. */
  @Test
  void weighsTheSamplesOfUnequalInputs() {
    assertThat(
            query(
                """
                SELECT reservoir_quantile(n, 0.8) FROM (
                  SELECT 1 AS n FROM range(9000) UNION ALL SELECT 0 FROM range(500000)
                  UNION ALL SELECT 1 FROM range(9000))
                """))
        .isEqualTo("0");
  }

  private void assertColumnNames(String sql, String... expectedNames) {
    try (QueryResult result = execute(sql)) {
      assertThat(result.getColumns()).map(ResultColumn::name).containsExactly(expectedNames);
    }
  }
}
