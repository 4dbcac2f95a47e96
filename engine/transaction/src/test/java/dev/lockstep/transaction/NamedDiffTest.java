package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Differences of one table that the caller names. */
class NamedDiffTest extends WarehouseTestBase {
  private List<RelationDiff> compareRelation(String name, long version) {
    return new VersionComparator(
            warehouse.getEngine(),
            warehouse.getSnapshot(initialVersion),
            warehouse.getSnapshot(version),
            AccessPolicy.ALLOW_ALL)
        .compareRelations(TableName.parse(name));
  }

  @Test
  void refusesUnknownOrRenamedTable() {
    long version = warehouse.execute("ALTER TABLE fleet.vehicles RENAME TO cars");

    for (String name : List.of("fleet.missing", "missing.vehicles", VEHICLES)) {
      warehouse.assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> compareRelation(name, version));
    }
  }

  @Test
  void acceptsUnchangedOrDroppedTable() {
    long version = warehouse.execute("DROP TABLE fleet.vehicles");

    assertThat(compareRelation(EVENTS, version)).isEmpty();
    assertThat(compareRelation(VEHICLES, version))
        .extracting(RelationDiff::kind)
        .containsExactly(RelationDiff.Kind.DROPPED);
  }
}
