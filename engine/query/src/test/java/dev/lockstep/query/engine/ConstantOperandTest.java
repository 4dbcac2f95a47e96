package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.QueryResult;
import dev.lockstep.sql.ResultColumn;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conditions whose SQL for DuckDB depends on the values of their constants. */
final class ConstantOperandTest extends EngineTestBase {
  private static final String IDS = "SELECT string_agg(id, ' ' ORDER BY id) FROM f.t WHERE ";

  /** Differs from 1 only in the last of its 28 digits. */
  private static final BigDecimal ALMOST_ONE = new BigDecimal("0." + "9".repeat(28));

  @BeforeEach
  void createTable() {
    warehouse.createTable("f.t", "id INTEGER, n BIGINT");
    warehouse.insert(
        "f.t",
        row(1, Long.MIN_VALUE),
        row(2, 0L),
        row(3, 1L),
        row(4, Long.MAX_VALUE),
        row(5, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n > $1 | 3 4
          n <= $1 | 1 2
          $1 >= n | 1 2
          n = $1 | null
          n <> $1 | 1 2 3 4
          n IS DISTINCT FROM $1 | 1 2 3 4 5
          n BETWEEN 0 AND $1 | 2
          n NOT IN (0, $1) | 1 3 4
          n::DECIMAL(30,2) < $1 | 1 2
          n::DOUBLE < $1 | 1 2
          (SELECT max(n) FROM f.t) > $1 | 1 2 3 4 5
          n > $1 AND n > -0.33333333333333333333333 | 3 4
          """)
  void comparesALongDecimalExactly(String condition, String expectedIds) {
    assertThat(query(IDS + condition, ALMOST_ONE)).isEqualTo(expectedIds);
  }

  /** One floating-point bound makes DuckDB compare all three operands in its type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n BETWEEN 1.00000000000000000001 AND 1e1 | 3
          n NOT BETWEEN 1.00000000000000000001 AND 1e1 | 1 2 4
          n BETWEEN -id::FLOAT AND 0.99999999999999999999 | 2 3
          1.00000000000000000001 BETWEEN 0e0 AND n | 3 4
          n BETWEEN 1.00000000000000000001 AND 9223372036854775807 | 4
          0.9999999999999999999999999999 BETWEEN n AND id | 1 2
          """)
  void keepsTheCommonTypeOfBetween(String condition, String expectedIds) {
    assertThat(query(IDS + "random() < 2 AND " + condition)).isEqualTo(expectedIds);
  }

  @Test
  void keepsTheNameOfAComparisonWithALongDecimal() {
    QueryResult result = execute("SELECT max(n) > %s FROM f.t".formatted(ALMOST_ONE));

    assertThat(result.getColumns())
        .map(ResultColumn::name)
        .containsExactly("(max(n) > %s)".formatted(ALMOST_ONE));
    assertThat(result.readAllRows()).containsExactly(List.of(true));
  }

  @Test
  void keepsTheNameOfAPivotAggregateWithALongDecimal() {
    QueryResult result =
        execute("FROM f.t PIVOT (max(n > %s), count(*) FOR id IN (2))".formatted(ALMOST_ONE));

    assertThat(result.getColumns())
        .map(ResultColumn::name)
        .containsExactly("2_max((n > %s))".formatted(ALMOST_ONE), "2_count_star()");
    assertThat(result.readAllRows()).containsExactly(List.of(false, 1L));
  }

  @Test
  void skipsAFailingBranchBesideATrueOne() {
    String condition = "n >= '%1$s'::BIGINT OR '%1$s' = ''";

    assertThat(query(IDS + condition.formatted(""))).isEqualTo("1 2 3 4 5");
    assertThat(query(IDS + condition.formatted("1"))).isEqualTo("3 4");
    assertFails(ErrorCode.INVALID_SQL, () -> query(IDS + condition.formatted("x")));
  }

  @Test
  void bindsTheNamesOfASkippedBranch() {
    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(IDS + "missing = 1 OR 1 = 1")))
        .hasMessageContaining("missing");
    assertFails(ErrorCode.INVALID_SQL, () -> query(IDS + "id = 1 OR count(*) > 0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NOT (n > 0 OR NULL) | null
          (n > 0 OR NULL) IS NULL | 1 2 5
          n > 0 OR (NULL AND n = 0) | 3 4
          CASE WHEN n = 0 THEN true WHEN 1 = 1 THEN n = 1 ELSE n < 0 END | 2 3
          CASE WHEN 1 = 2 THEN n = 1 END | null
          (n = 0) = FALSE OR 1 = 2 | 1 3 4
          NOT (n <> id - 2) OR (1 = 2 AND n < 0) | 2 3
          CASE WHEN 1 = 1 THEN id ELSE 0 END OR FALSE | 1 2 3 4 5
          """)
  void keepsTheRowsOfAConditionWithConstants(String condition, String expectedIds) {
    // The random function makes DuckDB run the statement.
    assertThat(query(IDS + "random() < 2 AND (%s)".formatted(condition))).isEqualTo(expectedIds);
  }
}
