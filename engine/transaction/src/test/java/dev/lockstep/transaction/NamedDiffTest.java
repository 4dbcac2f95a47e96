package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.RowDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private RowDiff compareRows(long fromVersion, long toVersion) {
    return new VersionComparator(
            warehouse.getEngine(),
            warehouse.getSnapshot(fromVersion),
            warehouse.getSnapshot(toVersion),
            AccessPolicy.ALLOW_ALL)
        .compareRows(TableName.parse(EVENTS), /* limit= */ 10, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE fleet.events", "ALTER TABLE fleet.events RENAME TO old"})
  void comparesTheTablesThatHadTheName(String removal) {
    long fromVersion =
        warehouse.execute(
            "CREATE TABLE fleet.staging CLONE fleet.events",
            "UPDATE fleet.staging SET distance = 5 WHERE id = 9");
    long toVersion = warehouse.execute(removal, "ALTER TABLE fleet.staging RENAME TO events");

    assertThat(compareRows(fromVersion, toVersion))
        .extracting(RowDiff::removedRows, RowDiff::addedRows)
        .containsExactly(List.of(Arrays.asList(9L, null)), List.of(List.of(9L, 5)));
  }

  @Test
  void refusesATableWithOtherColumnsThatTookTheName() {
    long version =
        warehouse.execute("DROP TABLE fleet.events", "ALTER TABLE fleet.vehicles RENAME TO events");

    warehouse.assertRefused(ErrorCode.INVALID_REQUEST, () -> compareRows(initialVersion, version));
  }

  @Test
  void comparesARebuiltTableThatOnceHadAnotherColumn() {
    long fromVersion =
        warehouse.execute(
            "ALTER TABLE fleet.events ADD COLUMN note VARCHAR, DROP COLUMN id",
            "UPDATE fleet.events SET note = 'none' WHERE distance IS NULL");
    long toVersion =
        warehouse.execute(
            "CREATE OR REPLACE TABLE fleet.events AS FROM fleet.events WHERE distance = 100");

    assertThat(compareRows(fromVersion, toVersion))
        .extracting(RowDiff::removedRows, RowDiff::addedRows)
        .containsExactly(List.of(Arrays.asList(null, "none")), List.of());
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
