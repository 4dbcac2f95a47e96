package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.QueryResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** See journal/bugs/nested-joins-never-end.md. */
final class NestedJoinTest extends EngineTestBase {
  /** With one estimate for each pair of inputs, it needs 4^20 of them. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersAChainOfJoins() {
    warehouse.createTable("f.orders", "region INTEGER, amount BIGINT");
    warehouse.createTable("f.rates", "region INTEGER, fee BIGINT");
    warehouse.insert("f.orders", row(1, 10L), row(1, 20L), row(2, 30L));
    warehouse.insert("f.rates", row(1, 1L), row(2, 2L));
    StringBuilder sql = new StringBuilder("WITH step0 AS (FROM f.orders)");
    for (int step = 1; step <= 20; step++) {
      sql.append(
          """
          , step%d AS (SELECT p.region, p.amount + a.fee + b.fee + c.fee AS amount FROM step%d p
            JOIN f.rates a ON a.region = p.region JOIN f.rates b ON b.region = p.region
            JOIN f.rates c ON c.region = p.region)
          """
              .formatted(step, step - 1));
    }

    QueryResult result = execute(sql + "SELECT sum(amount) FROM step20");

    assertThat(format(result.readAllRows())).isEqualTo("300");
    assertThat(result.getStats().fallbackReason()).isNull();
  }
}
