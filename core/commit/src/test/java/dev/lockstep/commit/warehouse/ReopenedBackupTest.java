package dev.lockstep.commit.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that a restore has opened, and that is then updated from its original. */
class ReopenedBackupTest {
  private static final String CLAIM_KEY = PackId.ROOT + "restoring";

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAMoveToCopyOverABackupRestore(boolean hasClaim) {
    forkBackup(hasClaim);
    copyObjects();

    assertThatThrownBy(() -> Warehouse.checkCurrentStore(catalog, backup))
        .hasMessageContaining("two histories");
  }

  @Test
  void refusesCopyOverABackupRestoreOfTheLatestVersion() {
    forkBackup(/* hasClaim= */ true);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void refusesCopyOverABackupRestoreWithoutAClaim(int forkPackCount) {
    RootPointer forkRoot = forkBackup(/* hasClaim= */ false);
    writePacks(backup, forkRoot, forkRoot.head().pack().epoch() + 1, forkPackCount);
    writePacks(original, copiedRoot, 2, 5);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void refusesCopyWithoutVersionMarkersOverABackupRestoreWithoutAClaim(int forkPackCount) {
    RootPointer forkRoot = forkBackup(/* hasClaim= */ false);
    writePacks(backup, forkRoot, forkRoot.head().pack().epoch() + 1, forkPackCount);
    writePacks(original, copiedRoot, 2, 5);
    deleteVersionMarkers(original);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesCopyOfAnIdleWarehouseOverABackupRestoreWithoutAClaim() {
    RootPointer forkRoot = forkBackup(/* hasClaim= */ false);
    writePacks(backup, forkRoot, forkRoot.head().pack().epoch() + 1, 3);
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesCopyOverABackupRestoreWhoseCleanupHasPassedTheOriginal() {
    RootPointer forkRoot = forkBackup(/* hasClaim= */ false);
    writePacks(backup, forkRoot, forkRoot.head().pack().epoch() + 1, 10);
    long lastSequence = writePacks(original, copiedRoot, 2, 2).getSequence();
    backup.deleteObjects(
        backup
            .streamObjects(PackId.ROOT)
            .map(ObjectSummary::key)
            .filter(key -> PackId.parse(key).orElseThrow().sequence() <= lastSequence)
            .toList());
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesCopyOverABackupRestoreThatKeptItsWarehouseId() {
    RootPointer forkRoot = forkBackup(/* hasClaim= */ true);
    writePacks(original, copiedRoot, 2, 5);
    original.deleteObjects(List.of(Warehouse.MARKER_KEY));
    copyObjects();

    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
    assertThat(
            CatalogRestore.restoreCatalog(new InMemoryCatalog(), backup, true, _ -> {})
                .root()
                .version())
        .isEqualTo(forkRoot.version());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresABackupRestoreBesideALatePackOfItsOriginal(boolean hasMarker) {
    RootPointer forkRoot = forkBackup(/* hasClaim= */ true);
    RootPointer lateRoot = writePacks(original, copiedRoot, 1, 5);
    PackId pack = lateRoot.head().pack();
    backup.putIfAbsent(pack.getObjectKey(), original.getObject(pack.getObjectKey()));
    if (hasMarker) {
      new VersionMarker(pack, lateRoot.version(), lateRoot.version() - 1).writeMarker(backup);
    }

    assertThat(restoreBackup().version()).isEqualTo(forkRoot.version());
  }

  @ParameterizedTest
  @ValueSource(longs = {-1_000, 0, 1_000})
  void refusesCopyOfABackupRestoreOverASecondOne(long delayMillis) {
    Catalog liveCatalog = copyForkOverSecondFork(delayMillis);

    assertThatThrownBy(() -> Warehouse.checkCurrentStore(liveCatalog, backup))
        .hasMessageContaining("two histories");
    assertThatThrownBy(this::restoreBackup).hasMessageContaining("two histories");
  }

  @Test
  void refusesAMoveOverASecondBackupRestoreWithoutAMarker() {
    Catalog liveCatalog = copyForkOverSecondFork(/* delayMillis= */ 1_000);
    backup.deleteObjects(backup.streamObjects("restores/").map(ObjectSummary::key).toList());

    assertThatThrownBy(() -> Warehouse.checkCurrentStore(liveCatalog, backup))
        .hasMessageContaining("two histories");
  }

  @Test
  void ignoresAnUnreadableClaim() {
    backup.putIfAbsent(CLAIM_KEY, new byte[1]);

    assertThat(restoreBackup().version()).isEqualTo(backupRoot.version());
  }

  /** Replaces the copy with a backup restore. Those of release 0.3.0 left no claim. */
  private RootPointer forkBackup(boolean hasClaim) {
    Catalog forkCatalog = forkInto(backup, Instant.EPOCH);
    if (!hasClaim) {
      backup.deleteObjects(List.of(CLAIM_KEY));
      backup.deleteObjects(backup.streamObjects("restores/").map(ObjectSummary::key).toList());
    }
    return RootEntry.readLatest(forkCatalog).pointer();
  }

  private Catalog forkInto(ObjectStore target, Instant time) {
    target.deleteObjects(target.streamObjects("").map(ObjectSummary::key).toList());
    WarehouseFork fork =
        WarehouseFork.claimStore(
            target, "backup", copiedRoot, (1L << 32) + time.toEpochMilli(), time);
    original
        .streamObjects(PackId.ROOT)
        .forEach(object -> target.putIfAbsent(object.key(), original.getObject(object.key())));
    Catalog forkCatalog = new InMemoryCatalog();
    fork.publishWarehouse(forkCatalog, copiedRoot);
    return forkCatalog;
  }

  /** Returns the catalog of the copied fork, which lacks the later epochs of its store. */
  private Catalog copyForkOverSecondFork(long delayMillis) {
    Instant time = Instant.ofEpochSecond(10);
    ObjectStore live = new InMemoryObjectStore();
    Catalog liveCatalog = forkInto(live, time);
    RootPointer root = RootEntry.readLatest(liveCatalog).pointer();
    long epoch = root.head().pack().epoch();
    writePacks(live, writePacks(live, root, epoch + 1, 3), epoch + 2, 3);
    Warehouse.checkCurrentStore(liveCatalog, live);
    forkInto(backup, time.plusMillis(delayMillis));
    copyObjects(live);
    return liveCatalog;
  }

  private static void deleteVersionMarkers(ObjectStore store) {
    List<String> keys = store.streamObjects("versions/").map(ObjectSummary::key).toList();
    assertThat(keys).isNotEmpty();
    store.deleteObjects(keys);
  }

  private void copyObjects() {
    copyObjects(original);
  }

  private void copyObjects(ObjectStore source) {
    source
        .streamObjects("")
        .forEach(
            object -> {
              backup.deleteObjects(List.of(object.key()));
              backup.putIfAbsent(object.key(), source.getObject(object.key()));
            });
  }

  private RootPointer restoreBackup() {
    return CatalogRestore.restoreCatalog(new InMemoryCatalog(), backup, false, _ -> {}).root();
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
      new VersionMarker(pack.getPackId(), pack.getPointer().version(), root.version())
          .writeMarker(store);
      root = pack.getPointer();
    }
    return root;
  }
}
