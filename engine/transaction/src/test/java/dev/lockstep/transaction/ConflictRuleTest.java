package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Edge cases of the manual's table of conflicts. */
class ConflictRuleTest extends WarehouseTestBase {
  @Test
  void refusesToDropADatasetWhoseViewWasReplaced() {
    long base = warehouse.execute("CREATE VIEW fleet.v AS SELECT 1 AS a");
    warehouse.execute("CREATE OR REPLACE VIEW fleet.v AS SELECT 2 AS a");

    assertConflict(base, "DROP SCHEMA fleet CASCADE");
  }

  @Test
  void refusesToRenameATableThatLostAColumn() {
    warehouse.execute(
        "ALTER TABLE fleet.vehicles DROP COLUMN depot", "ALTER TABLE fleet.events ADD fuel INT");

    assertConflict(initialVersion, "ALTER TABLE fleet.vehicles RENAME TO renamed");
    warehouse.commit(initialBase, Operation.Sql.of("ALTER TABLE fleet.events RENAME TO trips"));
  }

  @Test
  void commitsAConditionOnAFullyQualifiedColumnBesideAnUnrelatedRow() {
    warehouse.execute("INSERT INTO fleet.vehicles VALUES (5, NULL, 0)");
    String update = "UPDATE fleet.vehicles SET trips = 0 WHERE abs(fleet.vehicles.id) = ";

    warehouse.commit(initialBase, Operation.Sql.of(update + 1));

    assertThat(warehouse.query("SELECT trips FROM fleet.vehicles WHERE id = 1"))
        .containsExactly("0");
    assertConflict(initialVersion, update + 5);
  }

  @Test
  void coversAllRowsOfASubqueryThatReadsTheClock() {
    long base =
        warehouse.execute(
            "CREATE TABLE fleet.leases AS SELECT 1 AS id, TIMESTAMPTZ '2020-01-01' AS expires_at");
    warehouse.execute("DELETE FROM fleet.leases");
    DeclaredRead read =
        new DeclaredRead.Rows(
            TableName.parse(VEHICLES),
            "id IN (SELECT id FROM fleet.leases WHERE expires_at > now())");

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () ->
            warehouse.commit(
                BaseVersion.of(base),
                List.of(read),
                TestWarehouse.createAppend(EVENTS, "{'id':5}")));
  }

  @Test
  void doesNotDeleteALaterNegativeZeroThatTheConditionRejects() {
    long base = warehouse.execute("CREATE TABLE fleet.t AS SELECT 0.0::DOUBLE AS x");
    warehouse.execute("INSERT INTO fleet.t VALUES ('-0.0'::DOUBLE)");

    assertConflict(base, "DELETE FROM fleet.t WHERE NOT signbit(x)");
  }

  @Test
  void doesNotTakeASecondMatchOfNegativeZeroForZero() {
    warehouse.execute(
        "CREATE TABLE fleet.t (x DOUBLE)", "INSERT INTO fleet.t VALUES (0.0), ('-0.0'::DOUBLE)");

    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () -> warehouse.execute("UPDATE fleet.t SET x = r.i FROM range(2) r(i) WHERE signbit(x)"));
  }

  private void assertConflict(long base, String sql) {
    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> warehouse.commit(BaseVersion.of(base), Operation.Sql.of(sql)));
  }
}
