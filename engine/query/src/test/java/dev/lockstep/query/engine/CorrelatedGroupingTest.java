package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM (VALUES (2)) c(id), LATERAL (%s GROUP BY GROUPING SETS ((), ()))",
        "SELECT (SELECT count(*) FROM (%s GROUP BY GROUPING SETS (ROLLUP (status), ROLLUP (customer)))) FROM (VALUES (2)) c(id)"
      })
  void refusesARepeatedTotalRow(String format) {
    String sql = format.formatted("SELECT count(*) FROM f.orders WHERE customer = c.id");

    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(sql)))
        .hasMessageContaining("empty grouping set");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-nested-correlation-beside-aggregate.md",
      withExceptions = LockstepException.class)
  void selectsASubqueryBesideTheTotal() {
    assertThat(
            query(
                "FROM (VALUES (2)) c(id), LATERAL (SELECT (SELECT count(*) FROM f.orders WHERE"
                    + " customer < c.id), count(*) FROM f.orders WHERE customer = c.id)"))
        .isEqualTo("2,2,0");
  }

  @Test
  void repeatsTheTotalRowWithoutACorrelation() {
    String totals =
        "SELECT count(*) AS n FROM f.orders WHERE customer = 2 GROUP BY GROUPING SETS ((), ())";

    assertThat(query(totals)).isEqualTo("0;0");
    assertThat(query("SELECT n FROM (VALUES (2)) c(id), (%s)".formatted(totals))).isEqualTo("0;0");
    assertThat(
            query(
                "WITH w AS (%s) SELECT (SELECT count(*) FROM w WHERE n < c.id) FROM (VALUES (2)) c(id)"
                    .formatted(totals)))
        .isEqualTo("2");
  }
}
