package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows with more than 65,536 partitions in one of DuckDB's hash groups. */
class ManyPartitionsTest extends WarehouseTestBase {
  private static final String WHOLE_PARTITION =
      "(PARTITION BY code ORDER BY kind RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)";

  /** These bits of the hash choose among 16 groups, so 70,000 keys act like 1.1 million. */
  @BeforeEach
  void createTable() {
    warehouse.execute(
        "CREATE TABLE fleet.amounts AS SELECT range AS code, 'same' AS kind, range::DOUBLE AS amount"
            + " FROM range(1120000) WHERE (hash(range) >> 44) & 15 = 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(amount) OVER " + WHOLE_PARTITION,
        "(string_agg(amount ORDER BY code % 7) OVER (PARTITION BY code))::DOUBLE",
        "(SELECT first(x ORDER BY y) OVER () FROM (SELECT code AS x, code % 2 AS y))"
      })
  void aggregatesTheRowsOfEachPartition(String total) {
    assertThat(
            warehouse.query(
                "SELECT count(*) FROM (SELECT amount, %s AS total FROM fleet.amounts) WHERE amount IS DISTINCT FROM total"
                    .formatted(total)))
        .containsExactly("0");
  }

  @Test
  void storesTheAggregatesOfAView() {
    warehouse.execute(
        "CREATE VIEW fleet.v AS SELECT amount, avg(amount) OVER w AS total FROM fleet.amounts WINDOW w AS "
            + WHOLE_PARTITION,
        "CREATE TABLE fleet.totals AS FROM fleet.v");

    assertThat(
            warehouse.query("SELECT bool_and(amount IS NOT DISTINCT FROM total) FROM fleet.totals"))
        .containsExactly("true");
  }

  /** Without its optimizer, DuckDB computes each frame by itself, and shares no such defect. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[sum(x) OVER w, median(x) OVER w, count(DISTINCT x) OVER w] FROM t WINDOW w AS (PARTITION BY k)",
        "[avg(x) OVER w, rank() OVER w, lag(x) OVER w] FROM t WINDOW w AS (PARTITION BY k ORDER BY x)",
        "list(x ORDER BY x DESC) FROM t GROUP BY k"
      })
  void equalsUnoptimizedDuckDbOnAMillionKeys(String select) throws SQLException {
    String sql =
        "WITH t AS (SELECT range % 1100000 AS k, range::DOUBLE AS x FROM range(1200000))"
            + " SELECT count(*), sum(hash(k, result) >> 32)::BIGINT FROM (SELECT k, %s) q(k, result)"
                .formatted(select);
    try (Connection reference = PlainDuckDb.connect();
        Statement statement = reference.createStatement()) {
      statement.execute("PRAGMA disable_optimizer");

      assertThat(warehouse.query(sql)).isEqualTo(PlainDuckDb.query(reference, sql));
    }
  }
}
