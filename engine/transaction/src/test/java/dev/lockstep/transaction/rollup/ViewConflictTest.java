package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.Attempt;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.TestWarehouse;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.WarehouseTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The DDL of materialized views beside other commits. */
class ViewConflictTest extends WarehouseTestBase {
  private static final String QUERY =
      "SELECT id, sum(distance) AS total FROM fleet.events GROUP BY id";
  private static final String DROP_VIEW = "DROP MATERIALIZED VIEW fleet.totals";

  private BaseVersion base;

  @BeforeEach
  void createView() {
    base = BaseVersion.of(warehouse.execute("CREATE MATERIALIZED VIEW fleet.totals AS " + QUERY));
  }

  @Test
  void refusesARestoreThatWouldTransferADroppedView() {
    warehouse.execute(DROP_VIEW);

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () ->
            warehouse.commit(
                base, new Operation.Restore(List.of(TableName.parse(EVENTS)), initialVersion)));
  }

  @Test
  void refusesToDropAViewThatHasBecomeMaterialized() {
    BaseVersion plainBase =
        BaseVersion.of(warehouse.execute(DROP_VIEW, "CREATE VIEW fleet.totals AS " + QUERY));
    warehouse.execute(
        "DROP VIEW fleet.totals", "CREATE MATERIALIZED VIEW fleet.totals AS " + QUERY);

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () -> warehouse.commit(plainBase, Operation.Sql.of("DROP VIEW fleet.totals")));
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP_VIEW, "CREATE MATERIALIZED VIEW fleet.other AS " + QUERY})
  void commitsATransactionThatQueriedTheTable(String ddl) {
    try (Transaction transaction = warehouse.begin()) {
      var result =
          warehouse.getEngine().execute(transaction.getQueryContext(), "FROM " + EVENTS, List.of());
      assertThat(result.readAllRows()).hasSize(3);
      transaction.recordScans(result.getScans());
      transaction.apply(TestWarehouse.createAppend(EVENTS, "{'id':2}"));
      warehouse.execute(ddl);

      transaction.commit("");
    }

    assertThat(readTable(EVENTS)).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE fleet.events",
        "CREATE OR REPLACE TABLE fleet.events (name VARCHAR)",
        "CREATE OR REPLACE TABLE fleet.events CLONE fleet.events",
        "ALTER TABLE fleet.events RENAME TO trips",
        "ALTER TABLE fleet.events DROP COLUMN distance"
      })
  void removesTheRollupOfAViewThatIsGone(String ddl) {
    MaintenanceContext context = warehouse.createMaintenanceContext();
    try (Attempt attempt = context.committer().openMaintenanceAttempt()) {
      context.submit(attempt, ChangeSet.of(new Change.DropView(TableName.parse("fleet.totals"))));
    }
    assertThat(listRollups()).hasSize(1);

    warehouse.execute(ddl);

    assertThat(listRollups()).isEmpty();
  }

  private List<Rollup> listRollups() {
    Snapshot latest = warehouse.getSnapshot(warehouse.getLatestVersion());
    return latest.listTables(latest.findDataset("fleet").orElseThrow()).stream()
        .flatMap(table -> table.getSchema().rollups().stream())
        .toList();
  }
}
