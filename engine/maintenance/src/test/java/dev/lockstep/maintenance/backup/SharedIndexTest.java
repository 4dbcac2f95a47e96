package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.storage.InMemoryObjectStore;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cleanup and backups around a clone that shares the file index of an older version. */
final class SharedIndexTest extends BackupFixture {
  /** More than one step of adoption takes. */
  private static final int FILE_COUNT = 700;

  private static final TableName CLONE = new TableName("fleet", "clone");

  private long nextTableId = 1_000;

  @Test
  void clonesWithoutListingTheEntries() {
    loadFiles();
    List<Change> changes = createClone(CLONE, table, warehouse.getLatest());
    warehouse.commit(_ -> changes);

    assertThat(ChangeSet.of(changes.toArray(Change[]::new)).toBytes().size()).isLessThan(2_000);
    assertThat(warehouse.getTable(CLONE).getManifest().index())
        .isEqualTo(warehouse.getTable(table).getManifest().index());
    assertThat(warehouse.getTable(CLONE).getBacklog())
        .isEqualTo(warehouse.getTable(table).getBacklog());
    assertThat(warehouse.readRows(CLONE)).hasSize(FILE_COUNT);
  }

  @Test
  void keepsTheDeletesOfACloneAndItsSourceApart() {
    TableName source = warehouse.createTable("source", /* keyed= */ false);
    // No file's bounds decide a delete, so scans cache which rows it removes.
    List<List<Object>> rows =
        LongStream.range(0, 3).mapToObj(id -> createRow(id, 1L, "row")).toList();
    warehouse.commit(
        stager ->
            Stream.generate(() -> warehouse.stageRows(stager, source, rows))
                .limit(FILE_COUNT)
                .toList());
    List<Change> changes = createClone(CLONE, source, warehouse.getLatest());
    warehouse.commit(_ -> changes);

    warehouse.deleteRows(CLONE, "id = 1");
    assertThat(warehouse.readRows(CLONE)).hasSize(2 * FILE_COUNT);
    warehouse.deleteRows(source, "id = 2");
    assertThat(warehouse.readRows(source)).hasSize(2 * FILE_COUNT);
  }

  @Test
  void keepsTheObjectsOfADroppedSourceAndThenDeletesAll() {
    cloneDroppedTable();
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.metrics.adoptionCount.sum()).isEqualTo(2);
    assertThat(listHolds()).isEmpty();
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), CLONE)).hasSize(FILE_COUNT);
    assertThat(warehouse.verify().problems()).isEmpty();

    dropTable(CLONE);
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsATaggedVersionWhoseEntriesWereNeverAdopted(boolean isDropped) {
    long version = cloneDroppedTable();
    warehouse.context.retention().createTag("cloned", version);
    if (isDropped) {
      dropTable(CLONE);
    } else {
      warehouse.compactUntilIdle(Long.MAX_VALUE - 1, /* maxRoundCount= */ 10);
    }
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.readRowsCold(new VersionSelector.Exact(version), CLONE))
        .hasSize(FILE_COUNT);
    assertThat(warehouse.verify().problems()).isEmpty();

    warehouse.context.retention().deleteTag("cloned");
    warehouse.passTime(RETENTION.multipliedBy(3));
    assertThat(listHolds()).isEmpty();
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).hasSize(isDropped ? 0 : 1);
  }

  @Test
  void keepsTheSourceOfACloneOfAClone() {
    cloneDroppedTable();
    Snapshot cloned = warehouse.getLatest();
    dropTable(CLONE);
    warehouse.collector.runStep();
    TableName second = new TableName("fleet", "second");
    long version = warehouse.commit(_ -> createClone(second, CLONE, cloned));
    warehouse.context.retention().createTag("second", version);
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.readRowsCold(new VersionSelector.Exact(version), second))
        .hasSize(FILE_COUNT);
  }

  @Test
  void refusesASourceThatHasExpired() {
    loadFiles();
    List<Change> changes = createClone(CLONE, table, warehouse.getLatest());
    dropTable(table);
    warehouse.passTime(RETENTION.multipliedBy(2));

    assertThat(warehouse.prepare(_ -> changes).get()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void backsUpACloneBeforeItsAdoption() {
    cloneDroppedTable();
    createBackup();

    assertThat(listProblems()).isEmpty();
    try (MaintainedWarehouse restored = restoreBackup(null, new InMemoryObjectStore())) {
      assertThat(restored.readRows(CLONE)).hasSize(FILE_COUNT);
      restored.passTime(RETENTION.multipliedBy(2));
      assertThat(restored.readRowsCold(new VersionSelector.Latest(), CLONE)).hasSize(FILE_COUNT);
      assertThat(restored.verify().problems()).isEmpty();
    }
  }

  /** By then, the ledger has dropped the source's files and the packs of its index. */
  private long cloneDroppedTable() {
    loadFiles();
    Snapshot source = warehouse.getLatest();
    dropTable(table);
    for (int count = 0; count < 10; count++) {
      warehouse.createTable("other" + count, /* keyed= */ false);
    }
    warehouse.passTime(RETENTION.dividedBy(2));
    NodeRef index = requireNonNull(source.getTable(table).getManifest().index());
    assertThat(warehouse.context.heads().readLatest().head().oldestPack())
        .isGreaterThan(index.oldestPack());
    return warehouse.commit(_ -> createClone(CLONE, table, source));
  }

  private void loadFiles() {
    for (List<Long> ids : Lists.partition(LongStream.range(0, FILE_COUNT).boxed().toList(), 100)) {
      warehouse.commit(
          stager ->
              ids.stream()
                  .map(id -> warehouse.stageRows(stager, table, List.of(createRow(id, 1L, "row"))))
                  .toList());
    }
  }

  private List<Change> createClone(TableName name, TableName sourceName, Snapshot snapshot) {
    Table source = snapshot.getTable(sourceName);
    TableTarget target = new TableTarget(name, nextTableId++, source.getSchema().id());
    return List.of(
        new Change.CreateTable(name, target.tableId(), source.getSchema()),
        Change.RestoreEntries.shareIndex(target, source, snapshot.getVersion()));
  }

  private void dropTable(TableName name) {
    warehouse.commit(_ -> List.of(new Change.DropTable(TableTarget.of(warehouse.getTable(name)))));
  }

  private List<SourceHold> listHolds() {
    NodeReader nodes = warehouse.context.nodes();
    return Head.read(nodes, warehouse.context.heads().readLatest()).listSourceHolds(nodes);
  }
}
