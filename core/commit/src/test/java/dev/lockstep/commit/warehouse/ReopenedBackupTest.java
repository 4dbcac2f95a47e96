package dev.lockstep.commit.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup that a restore has opened, and that is then updated from its original. */
class ReopenedBackupTest {
  private final ObjectStore original = new InMemoryObjectStore();
  private final ObjectStore backup = new InMemoryObjectStore();
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private RootPointer copiedRoot;
  private RootPointer backupRoot;

  @BeforeEach
  void openBackup() {
    Warehouse.openWarehouse(catalog, original, SystemScheduler.INSTANCE);
    copiedRoot = writePacks(original, RootEntry.readLatest(catalog).pointer(), 1, 1);
    copyObjects();
    backupRoot = restoreBackup();
  }

  @Test
  void refusesCopyThatKeptObjectsOfEarlierRestore() {
    writePacks(original, copiedRoot, 2, 5);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesAMoveToCopyThatKeptObjectsOfEarlierRestore() {
    Warehouse.checkCurrentStore(catalog, original);

    assertThatThrownBy(() -> Warehouse.checkCurrentStore(catalog, backup))
        .hasMessageContaining("two histories");
  }

  @Test
  void restoresCopyThatDeletedObjectsOfEarlierRestore() {
    writePacks(original, copiedRoot, 2, 5);
    backup
        .streamObjects("")
        .toList()
        .forEach(object -> backup.deleteObjects(List.of(object.key())));
    copyObjects();

    assertThat(restoreBackup().version()).isEqualTo(6);
  }

  @Test
  void refusesCopyWhoseEarlierRestoreCommittedMoreThanOriginal() {
    writePacks(original, copiedRoot, 2, 5);
    writePacks(backup, backupRoot, backupRoot.head().pack().epoch() + 1, 10);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesCopyWhoseOriginalCommittedOneBatch() {
    writePacks(original, copiedRoot, 2, 1);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesCopyThatAReleaseWithoutRestoreMarkersOpened() {
    backup.deleteObjects(backup.streamObjects("restores/").map(ObjectSummary::key).toList());
    writePacks(original, copiedRoot, 2, 5);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void restoresAgainAfterTheReplacedCatalogStoredUnpublishedPacks() {
    HeadEditor sameEpoch = openEditor(original, writePacks(original, copiedRoot, 1, 1), 1);
    sameEpoch.apply(ChangeSet.of(new Change.CreateDataset("late")), "late", Instant.EPOCH);
    sameEpoch.setPublishedVersion(copiedRoot.version());
    sameEpoch.seal().encodeObjects().forEach(backup::putIfAbsent);
    writePacks(backup, backupRoot, backupRoot.head().pack().epoch() + 1, 1);
    assertThat(restoreBackup().version()).isEqualTo(2);

    HeadEditor nextEpoch = openEditor(backup, copiedRoot, 2);
    nextEpoch.setPublishedVersion(copiedRoot.version());
    nextEpoch.seal().encodeObjects().forEach(backup::putIfAbsent);
    assertThat(restoreBackup().version()).isEqualTo(2);
  }

  private void copyObjects() {
    original
        .streamObjects("")
        .forEach(
            object -> {
              backup.deleteObjects(List.of(object.key()));
              backup.putIfAbsent(object.key(), original.getObject(object.key()));
            });
  }

  private RootPointer restoreBackup() {
    return CatalogRestore.restoreCatalog(new InMemoryCatalog(), backup, false, () -> {}).root();
  }

  private static HeadEditor openEditor(ObjectStore store, RootPointer root, long epoch) {
    return HeadEditor.open(new NodeCache(store::getRange, 1 << 20), root, epoch);
  }

  private static RootPointer writePacks(
      ObjectStore store, RootPointer base, long epoch, int packCount) {
    RootPointer root = base;
    for (int index = 0; index < packCount; index++) {
      HeadEditor editor = openEditor(store, root, epoch);
      String dataset = "d" + root.version();
      editor.apply(ChangeSet.of(new Change.CreateDataset(dataset)), dataset, Instant.EPOCH);
      editor.setPublishedVersion(root.version());
      SealedPack pack = editor.seal();
      pack.encodeObjects().forEach(store::putIfAbsent);
      root = pack.getPointer();
    }
    return root;
  }
}
