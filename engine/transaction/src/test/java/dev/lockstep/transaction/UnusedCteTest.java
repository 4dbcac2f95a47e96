package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.LockstepException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DuckDB does not bind a CTE that the statement never references. */
class UnusedCteTest extends WarehouseTestBase {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/unused-cte-is-bound.md",
      withExceptions = LockstepException.class)
  void ignoresAnInvalidViewInAnUnusedCte() {
    warehouse.execute("CREATE SCHEMA a", "CREATE TABLE a.t (id INT)", "CREATE TABLE a.u (d INT)");
    warehouse.execute("CREATE VIEW a.v AS SELECT d FROM a.t, a.u");
    warehouse.execute("ALTER TABLE a.t ADD COLUMN d INT");

    assertThat(warehouse.query("WITH unused AS (FROM a.v) SELECT 1")).containsExactly("1");
  }
}
