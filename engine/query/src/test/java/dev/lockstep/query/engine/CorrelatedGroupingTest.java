package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The total row of ROLLUP in a correlated subquery, for an outer row that matches no row. */
final class CorrelatedGroupingTest extends EngineTestBase {
  private static final String TOTAL_QUERY =
      """
      SELECT %s
      FROM (VALUES (2)) c(id), LATERAL (
        SELECT grouping(status) AS is_total, count(*) AS order_count
        FROM f.orders WHERE customer = c.id GROUP BY ROLLUP (status))
      """;

  @BeforeEach
  void createOrders() {
    warehouse.createTable("f.orders", "customer BIGINT, status VARCHAR");
    warehouse.insert("f.orders", row(1L, "open"), row(1L, "paid"));
  }

  @Test
  void countsZeroRows() {
    assertThat(query(TOTAL_QUERY.formatted("order_count"))).isEqualTo("0");
  }

  @Test
  void marksTheTotalRow() {
    assertThat(query(TOTAL_QUERY.formatted("is_total"))).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-correlated-repeated-total.md",
      withExceptions = AssertionError.class)
  void repeatsTheTotalRow() {
    assertThat(
            query(
                "SELECT n FROM (VALUES (2)) c(id), LATERAL (SELECT count(*) AS n FROM f.orders"
                    + " WHERE customer = c.id GROUP BY GROUPING SETS ((), ()))"))
        .isEqualTo("0;0");
  }
}
