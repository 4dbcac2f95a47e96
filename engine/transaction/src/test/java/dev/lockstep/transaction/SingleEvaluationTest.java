package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The clock and volatile expressions have one value, however many queries a write takes. */
class SingleEvaluationTest extends WarehouseTestBase {
  @Test
  void givesAllStatementsOfACommitOneClockValue() {
    warehouse.execute(
        "CREATE TABLE fleet.seen (id INT, ts TIMESTAMPTZ)",
        "INSERT INTO fleet.seen VALUES (1, '2000-01-01')");

    warehouse.execute(
        "INSERT INTO fleet.seen VALUES (2, now())", "DELETE FROM fleet.seen WHERE ts < now()");

    assertThat(warehouse.query("SELECT id FROM fleet.seen")).containsExactly("2");
  }
}
