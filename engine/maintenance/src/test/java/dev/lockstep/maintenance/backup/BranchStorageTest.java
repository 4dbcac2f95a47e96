package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchId;
import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.storage.InMemoryObjectStore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Cleanup, verification, backups and restores of a branch whose base no other version resembles.
 */
final class BranchStorageTest extends BackupFixture {
  private BranchId branch;
  private Change write;

  @BeforeEach
  void createBranch() {
    writeRow(1);
    branch =
        new BranchId(
            "fix", commitChange(new BranchChange.CreateBranch("fix", Branch.MAX_LIFETIME)));
    warehouse.commit(
        stager -> {
          write = warehouse.stageRows(stager, table, List.of(createRow(2, 1L, "row")));
          return List.of(
              new Change.EditBranches(
                  new BranchChange.WriteBranch(
                      branch, branch.baseVersion(), List.of(), ChangeSet.of(write))));
        });
    warehouse.deleteRows(table, "id = 1");
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(3));
  }

  private long commitChange(BranchChange change) {
    return warehouse.commit(_ -> List.of(new Change.EditBranches(change)));
  }

  /** Reads the branch through empty caches, before and after cleanup has run for hours. */
  private void assertBranchIsReadable(MaintainedWarehouse opened) {
    for (int pass = 0; pass < 2; pass++) {
      Snapshot latest = opened.getLatest();
      Branch stored = Branch.findBranch(latest, "fix").orElseThrow();
      try (SnapshotLease base =
              opened
                  .context
                  .snapshots()
                  .openSnapshot(new VersionSelector.Exact(stored.id().baseVersion()));
          QueryEngine engine = opened.createColdEngine()) {
        Snapshot contents =
            ProvisionalSnapshots.apply(
                base.getSnapshot(),
                stored.readCommits(latest.getReader()).getFirst().changeSet().changes());
        assertThat(
                engine
                    .execute(
                        QueryContext.of(contents, AccessPolicy.ALLOW_ALL),
                        "SELECT id FROM fleet.events ORDER BY id",
                        List.of())
                    .readAllRows())
            .containsExactly(List.of(1L), List.of(2L));
      }
      assertThat(opened.readRows(table)).isEmpty();
      assertThat(opened.verify().problems()).isEmpty();
      opened.passTime(RETENTION.multipliedBy(3));
    }
  }

  @Test
  void keepsOnlyTheBaseAndTheFilesOfABranchUntilItIsDropped() {
    assertThat(
            warehouse.context.retention().readRetainedVersions().contains(branch.baseVersion() + 1))
        .isFalse();
    assertBranchIsReadable(warehouse);
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).hasSize(2);

    commitChange(new BranchChange.DropBranch(branch));
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).isEmpty();
    assertThat(warehouse.context.retention().readRetainedVersions().contains(branch.baseVersion()))
        .isFalse();
  }

  @Test
  void handsAPublishedFileToItsTable() {
    long writeVersion = branch.baseVersion() + 1;
    BranchChange publish =
        new BranchChange.PublishBranch(
            branch, writeVersion, Map.of(write.listFiles().getFirst().objectKey(), writeVersion));
    warehouse.commit(_ -> List.of(new Change.EditBranches(publish), write));
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(1);
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).hasSize(1);

    warehouse.commit(_ -> List.of(new Change.DropTable(TableTarget.of(warehouse.getTable(table)))));
    warehouse.passTime(RETENTION.multipliedBy(3));
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).isEmpty();
  }

  @Test
  void reportsALostFileOfABranch() {
    String key = write.listFiles().getFirst().objectKey();
    var _ = warehouse.objects.deleteObjects(List.of(key));

    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key);
  }

  @Test
  void restoresABranchFromABackup() {
    createBackup();
    assertThat(listProblems()).isEmpty();

    try (MaintainedWarehouse restored = restoreBackup(null, new InMemoryObjectStore())) {
      assertBranchIsReadable(restored);
    }
  }

  @Test
  void keepsABranchThroughACatalogRestore() {
    InMemoryObjectStore objects = warehouse.objects;
    InMemoryCatalog catalog = new InMemoryCatalog();
    warehouse.close();
    CatalogRestore.restoreCatalog(catalog, objects, false, createSleeplessScheduler());
    warehouse = new MaintainedWarehouse(directory, objects, catalog);

    assertBranchIsReadable(warehouse);
  }
}
