package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.storage.RequestType;
import dev.lockstep.transaction.history.CommitLog;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.RelationDiff.Kind;
import dev.lockstep.transaction.history.RowDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest extends WarehouseTestBase {
  private static final TableName EVENTS_NAME = TableName.parse(EVENTS);
  private static final TableName VEHICLES_NAME = TableName.parse(VEHICLES);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100})
  void pagesThroughLogOfNameAcrossRenameAndRecreation(int pageSize) {
    long append = warehouse.commit(initialBase, createAppend(EVENTS, "{'id':5}"));
    long upsert = warehouse.commit(initialBase, createUpsert(VEHICLES, "{'id':5}"));
    long renameAway = warehouse.execute("ALTER TABLE fleet.events RENAME TO old");
    long unrelated = warehouse.execute("CREATE SCHEMA other");
    long renameBack = warehouse.execute("ALTER TABLE fleet.old RENAME TO events");
    long replacement =
        warehouse.execute("DROP TABLE fleet.events", "ALTER TABLE fleet.vehicles RENAME TO events");

    assertThat(listVersions(EVENTS_NAME, pageSize, AccessPolicy.ALLOW_ALL))
        .containsExactly(replacement, renameBack, renameAway, append, initialVersion);
    assertThat(listVersions(VEHICLES_NAME, pageSize, AccessPolicy.ALLOW_ALL))
        .containsExactly(replacement, upsert, initialVersion);
    assertThat(listVersions(null, pageSize, AccessPolicy.ALLOW_ALL))
        .hasSize(7)
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(listVersions(null, pageSize, AccessPolicy.ofDatasets("other"::equals)))
        .containsExactly(unrelated);
  }

  @Test
  void logsRenameAndItsReversal() {
    long away = warehouse.execute("ALTER TABLE fleet.events RENAME TO old");
    long back = warehouse.execute("ALTER TABLE fleet.old RENAME TO events");

    assertThat(listVersions(EVENTS_NAME, 10, AccessPolicy.ALLOW_ALL))
        .containsExactly(back, away, initialVersion);
  }

  @Test
  void comparesRowsSchemasAndNames() {
    warehouse.execute(
        "UPDATE fleet.vehicles SET trips = 11 WHERE id = 1",
        "UPDATE fleet.vehicles SET trips = trips WHERE id = 3",
        "DELETE FROM fleet.vehicles WHERE trips = 90",
        "ALTER TABLE fleet.events ADD fuel INT",
        "INSERT INTO fleet.events (id, distance) VALUES (1, 100)",
        "ALTER TABLE fleet.events RENAME TO trips",
        "CREATE TABLE fleet.ids AS SELECT 1 AS id",
        "CREATE VIEW fleet.v AS SELECT 1");
    VersionComparator comparator = compareWithInitialVersion(AccessPolicy.ALLOW_ALL);

    assertThat(comparator.compareRelations(null))
        .containsExactly(
            new RelationDiff(
                TableName.parse("fleet.ids"), Kind.CREATED, false, null, List.of(), 1, 0),
            new RelationDiff(
                TableName.parse("fleet.trips"),
                Kind.CHANGED,
                false,
                EVENTS_NAME,
                List.of("added column fuel INTEGER"),
                1,
                0),
            new RelationDiff(TableName.parse("fleet.v"), Kind.CREATED, true, null, List.of(), 0, 0),
            new RelationDiff(VEHICLES_NAME, Kind.CHANGED, false, null, List.of(), 1, 2));
    RowDiff rows = comparator.compareRows(VEHICLES_NAME, 1, _ -> {});
    assertThat(rows.addedRows()).containsExactly(List.of(1L, "North", 11));
    assertThat(rows.removedRows()).containsExactly(List.of(1L, "North", 10));
    assertThat(rows.truncated()).isTrue();
    assertThat(
            compareWithInitialVersion(AccessPolicy.ofDatasets("other"::equals))
                .compareRelations(null))
        .isEmpty();
  }

  @Test
  void restoresChangedAndDroppedTablesInOneCommitWithoutReadingData() {
    warehouse.execute("ALTER TABLE fleet.vehicles DROP depot", "TRUNCATE fleet.vehicles");
    long dropVersion = warehouse.execute("DROP SCHEMA fleet CASCADE");
    warehouse.getStore().resetCounts();

    long version =
        warehouse.commit(
            BaseVersion.OMITTED,
            new Operation.Restore(List.of(EVENTS_NAME, VEHICLES_NAME), initialVersion));

    assertThat(version).isEqualTo(dropVersion + 1);
    assertThat(warehouse.getStore().getRequestCount(RequestType.GET)).isZero();
    assertThat(readTable(VEHICLES)).containsExactly("1|North|10", "3|South|30", "9|null|90");
    assertThat(compareWithInitialVersion(AccessPolicy.ALLOW_ALL).compareRelations(null)).isEmpty();
    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> warehouse.commit(initialBase, createAppend(EVENTS, "{'id':5}")));
  }

  @Test
  void readsOnlyTheChangedRowsOfSharedFiles() {
    long oldVersion = warehouse.execute("INSERT INTO fleet.vehicles (id) FROM range(10, 10000)");
    long newVersion =
        warehouse.execute(
            "UPDATE fleet.vehicles SET trips = 0 WHERE id IN (1, 9999)",
            "DELETE FROM fleet.vehicles WHERE depot = 'South'");
    Table before = warehouse.getSnapshot(oldVersion).getTable(VEHICLES_NAME);
    Table after = warehouse.getSnapshot(newVersion).getTable(VEHICLES_NAME);

    try (InternalSession session =
        warehouse
            .getEngine()
            .openSession(
                QueryContext.of(warehouse.getSnapshot(newVersion), AccessPolicy.ALLOW_ALL))) {
      assertThat(
              session
                  .query("SELECT c1 FROM " + session.bindChangedRows(before, after))
                  .readAllRows())
          .containsExactlyInAnyOrder(List.of(1L), List.of(3L), List.of(9999L));
      assertThat(
              session
                  .query("SELECT c1 FROM " + session.bindChangedRows(after, before))
                  .readAllRows())
          .containsExactlyInAnyOrder(List.of(1L), List.of(9999L));
    }
  }

  @Test
  void comparesTheRowsOfARenamedTable() {
    warehouse.execute(
        "DELETE FROM fleet.vehicles WHERE id = 3", "ALTER TABLE fleet.vehicles RENAME TO cars");

    RowDiff rows =
        compareWithInitialVersion(AccessPolicy.ALLOW_ALL)
            .compareRows(TableName.parse("fleet.cars"), 10, _ -> {});

    assertThat(rows.addedRows()).isEmpty();
    assertThat(rows.removedRows()).containsExactly(List.of(3L, "South", 30));
  }

  @Test
  void comparesALaterVersionWithAnEarlierOneAcrossAWidening() {
    long version =
        warehouse.execute(
            "ALTER TABLE fleet.vehicles ALTER trips TYPE BIGINT",
            "INSERT INTO fleet.vehicles VALUES (5, 'East', 5000000000)");
    VersionComparator comparator =
        new VersionComparator(
            warehouse.getEngine(),
            warehouse.getSnapshot(version),
            warehouse.getSnapshot(initialVersion),
            AccessPolicy.ALLOW_ALL);

    assertThat(comparator.compareRows(VEHICLES_NAME, 10, _ -> {}).removedRows())
        .containsExactly(List.of(5L, "East", 5_000_000_000L));
  }

  @Test
  void stopsADiffAtACancellation() {
    long version = warehouse.execute("INSERT INTO fleet.vehicles VALUES (5, 'East', 5)");
    Cancellation cancellation = new Cancellation();
    VersionComparator comparator =
        new VersionComparator(
            warehouse.getEngine(),
            warehouse.getSnapshot(initialVersion),
            warehouse.getSnapshot(version),
            AccessPolicy.ALLOW_ALL,
            cancellation);

    assertThatThrownBy(() -> comparator.compareRows(VEHICLES_NAME, 10, _ -> cancellation.cancel()))
        .isInstanceOf(QueryCancelledException.class);
  }

  @Test
  void givesTheBaseVersionToAStatementThatFollowsAWrite() {
    warehouse.commit(
        initialBase,
        Operation.Sql.of("TRUNCATE fleet.events"),
        Operation.Sql.of("INSERT INTO fleet.events VALUES (1, 1)"),
        Operation.Sql.of("UPDATE fleet.events SET id = lockstep_version()"));

    assertThat(readTable(EVENTS)).containsExactly(initialVersion + "|1");
  }

  private VersionComparator compareWithInitialVersion(AccessPolicy policy) {
    return new VersionComparator(
        warehouse.getEngine(),
        warehouse.getSnapshot(initialVersion),
        warehouse.getSnapshot(warehouse.getLatestVersion()),
        policy);
  }

  private List<Long> listVersions(TableName table, int pageSize, AccessPolicy policy) {
    CommitLog log = new CommitLog(warehouse.getResolver());
    List<Long> versions = new ArrayList<>();
    for (long maxVersion = Long.MAX_VALUE; maxVersion > 0; ) {
      CommitLog.Page page = log.listCommits(table, maxVersion, pageSize, policy);
      page.commits().stream().map(CommitInfo::version).forEach(versions::add);
      maxVersion = page.nextMaxVersion().orElse(0);
    }
    return versions;
  }
}
