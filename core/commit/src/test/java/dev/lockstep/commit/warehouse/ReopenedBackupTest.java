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
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup that a restore has opened, and that is then updated from its original. */
class ReopenedBackupTest {
  private final ObjectStore original = new InMemoryObjectStore();
  private final ObjectStore backup = new InMemoryObjectStore();
  private RootPointer backupRoot;

  @BeforeEach
  void openBackupAndContinueOriginal() {
    InMemoryCatalog catalog = new InMemoryCatalog();
    Warehouse.openWarehouse(catalog, original, SystemScheduler.INSTANCE);
    RootPointer root = writePacks(original, RootEntry.readLatest(catalog).pointer(), 1, 1);
    copyObjects();
    backupRoot = restoreBackup();
    writePacks(original, root, 2, 5);
  }

  @Test
  void refusesCopyThatKeptObjectsOfEarlierRestore() {
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void restoresCopyThatDeletedObjectsOfEarlierRestore() {
    backup
        .streamObjects("")
        .toList()
        .forEach(object -> backup.deleteObjects(List.of(object.key())));
    copyObjects();

    assertThat(restoreBackup().version()).isEqualTo(6);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-busy-drill-hides-backup.md",
      withExceptions = AssertionError.class)
  void refusesCopyWhoseEarlierRestoreCommittedMoreThanOriginal() {
    writePacks(backup, backupRoot, backupRoot.head().pack().epoch() + 1, 10);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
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

  private static RootPointer writePacks(
      ObjectStore store, RootPointer base, long epoch, int packCount) {
    RootPointer root = base;
    for (int index = 0; index < packCount; index++) {
      HeadEditor editor = HeadEditor.open(new NodeCache(store::getRange, 1 << 20), root, epoch);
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
