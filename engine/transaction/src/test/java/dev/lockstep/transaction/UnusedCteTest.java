package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

/** DuckDB does not bind a CTE that the statement never references. */
class UnusedCteTest extends WarehouseTestBase {
  @Test
  void ignoresAnInvalidViewInAnUnusedCte() {
    warehouse.execute("CREATE SCHEMA a", "CREATE TABLE a.t (id INT)", "CREATE TABLE a.u (d INT)");
    warehouse.execute("CREATE VIEW a.v AS SELECT d FROM a.t, a.u");
    warehouse.execute("ALTER TABLE a.t ADD COLUMN d INT");

    assertThat(warehouse.query("WITH unused AS (FROM a.v) SELECT 1")).containsExactly("1");
  }

  @Test
  void ignoresAViewOfAMissingTableOnlyInAnUnusedCte() {
    warehouse.execute("CREATE TABLE fleet.t (id INT)", "CREATE VIEW fleet.v AS FROM fleet.t");
    warehouse.execute("ALTER TABLE fleet.t RENAME TO u");
    String with = "WITH p AS (FROM fleet.v) ";

    assertThat(warehouse.query(with + "SELECT count(*) FROM fleet.events")).containsExactly("3");
    warehouse.assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> warehouse.query(with + "FROM p"));
  }

  @Test
  void ignoresAMissingTableOnlyIfNoUsedCteReadsIt() {
    String with = "WITH p AS (FROM fleet.missing, other), q AS (FROM p) ";

    assertThat(warehouse.query(with + "SELECT count(*) FROM fleet.events")).containsExactly("3");
    warehouse.assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> warehouse.query(with + "FROM q"));
  }
}
