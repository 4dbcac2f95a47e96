package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/threshold-of-unfilled-limit.md. */
class DerivedThresholdTest extends WarehouseTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "5 | LIMIT 9 | ''",
        "1, 5 | LIMIT 9 | 1",
        "1, 5, NULL | LIMIT 2 | 0 1",
        "1, 5, NULL | LIMIT 1 | 1",
        "1, 5, NULL | NULLS FIRST LIMIT 9 | 0 1",
        "1, 5, NULL | NULLS FIRST LIMIT 1 | 0"
      })
  void keepsTheMatchesOfAnAntiJoinBelowALimit(String keys, String limit, String expectedKeys) {
    warehouse.execute(
        "CREATE TABLE fleet.a AS SELECT unnest([" + keys + "]) AS k, DATE '2024-01-01' AS d",
        "CREATE TABLE fleet.b AS SELECT 5 AS k");
    // The cast makes the statement fall back to DuckDB.
    String sql =
        """
        WITH c AS (SELECT k, d FROM fleet.a)
        SELECT coalesce(k, 0)
        FROM (SELECT k FROM c ANTI JOIN fleet.b USING (k) ORDER BY k %s)
        LEFT JOIN (FROM c WHERE d = TRY_CAST('1.5'::DECIMAL(38,6)::VARCHAR AS DATE)) USING (k)
        ORDER BY 1
        """
            .formatted(limit);

    assertThat(String.join(" ", warehouse.query(sql))).isEqualTo(expectedKeys);
  }
}
