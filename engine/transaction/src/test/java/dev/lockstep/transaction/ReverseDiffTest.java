package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.VersionComparator;
import org.junit.jupiter.api.Test;

/** Differences from a later version to an earlier one. */
class ReverseDiffTest extends WarehouseTestBase {
  @Test
  void countsRowsThatRegainValueOfDroppedColumn() {
    long version = warehouse.execute("ALTER TABLE fleet.vehicles DROP COLUMN depot");
    VersionComparator comparator =
        new VersionComparator(
            warehouse.getEngine(),
            warehouse.getSnapshot(version),
            warehouse.getSnapshot(initialVersion),
            AccessPolicy.ALLOW_ALL);

    // The third row has a NULL depot.
    assertThat(comparator.compareRelations(TableName.parse(VEHICLES)))
        .extracting(RelationDiff::addedRowCount)
        .containsExactly(2L);
  }
}
