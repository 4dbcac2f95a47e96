package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

/** Views that the rewrite of a comparison with a long decimal repeats. */
class RepeatedViewTest extends WarehouseTestBase {
  private static final String COMPARISON =
      "SELECT ((SELECT max(n) FROM %s) > 0.12345678901234567890123)::INT AS n";

  @Test
  void countsEachCopyOfAViewTowardsTheRelationLimit() {
    // Each level has four copies of the one below: 166 relations become 665, and then 2,660.
    warehouse.execute(
        "CREATE VIEW fleet.one AS SELECT 1 AS n",
        "CREATE VIEW fleet.ten AS FROM fleet.one" + " UNION ALL FROM fleet.one".repeat(9),
        "CREATE VIEW fleet.many AS FROM fleet.ten" + " UNION ALL FROM fleet.ten".repeat(14),
        "CREATE VIEW fleet.compared AS " + COMPARISON.formatted("fleet.many"));

    assertThat(warehouse.query(COMPARISON.formatted("fleet.ten"))).containsExactly("1");
    warehouse.assertRefused(
        ErrorCode.LIMIT_EXCEEDED,
        () ->
            warehouse.execute(
                "CREATE VIEW fleet.outermost AS " + COMPARISON.formatted("fleet.compared")));
  }
}
