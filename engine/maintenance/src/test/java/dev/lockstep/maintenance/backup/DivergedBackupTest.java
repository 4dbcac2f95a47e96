package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.proto.LocationClaim;
import dev.lockstep.maintenance.verification.MissingObjects;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.StoreLocation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two histories with one warehouse id and one copy id, as after a clone or rollback of disks. */
class DivergedBackupTest extends BackupFixture {
  private static final String REFUSAL = "another history";
  private static final String ARCHIVE = "s3://backups/archive";

  @BeforeEach
  void createFirstBackup() {
    writeRow(0);
    createBackup();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void refusesAHistoryThatLacksTheLastBackup(int rowCount) {
    InMemoryObjectStore copy = copyStore();
    writeRows(3);
    createBackup();
    openStoreCopy(copy);
    writeRows(rowCount);
    warehouse.passTime(RETENTION.multipliedBy(2));

    assertThatThrownBy(this::createBackup).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ZERO))
        .hasMessageContaining(REFUSAL);

    assertThat(listProblems()).isEmpty();
    assertRestoredRowCount(4);
    assertThat(backups.createBackup(LOCATION + "-new", _ -> {}).copiedObjectCount()).isPositive();
  }

  @Test
  void refusesAHistoryThatLacksAnInterruptedBackup() {
    InMemoryObjectStore copy = copyStore();
    writeRows(3);
    putListener = key -> assertThat(key).doesNotEndWith(BackupRepository.MANIFEST_SUFFIX);
    assertThat(catchThrowable(this::createBackup)).isNotNull();
    putListener = _ -> {};
    openStoreCopy(copy);
    writeRows(8);

    assertThatThrownBy(this::createBackup).hasMessageContaining(REFUSAL);
  }

  /** After a move, the catalog refuses the record, so a late node leaves the index unchanged. */
  @Test
  void recordsAClaimInTheCatalogBeforeTheLocationHasIt() {
    List<String> recordedKeys = new CopyOnWriteArrayList<>();
    putListener =
        _ ->
            recordedKeys.add(
                warehouse
                    .context
                    .catalog()
                    .read("/backup-claim")
                    .orElseThrow()
                    .value()
                    .toStringUtf8());

    createBackup();

    assertThat(recordedKeys)
        .isNotEmpty()
        .containsOnly(LocationClaims.formatKey(openRepository(LOCATION).readIndex().getClaim()));
  }

  @Test
  void refusesALowerVersionAtALocationWithoutAClaim() {
    InMemoryObjectStore copy = copyStore();
    writeRows(3);
    createBackup();
    openRepository().updateIndex(index -> index.toBuilder().clearClaim().build());
    openStoreCopy(copy);

    assertThatThrownBy(this::createBackup).hasMessageContaining(REFUSAL);
  }

  @Test
  void keepsTheLocationOpenAfterRefusingACopyThatHasMoved() {
    InMemoryObjectStore original = warehouse.objects;
    InMemoryObjectStore copy = copyStore();
    createBackup();
    var _ = Warehouse.recordMove(copy);
    openStoreCopy(copy);
    assertThatThrownBy(this::createBackup).hasMessageContaining(REFUSAL);
    openStoreCopy(original);
    writeRow(1);

    createBackup();

    assertRestoredRowCount(2);
  }

  @Test
  void continuesTheLocationAfterACatalogRestore() {
    writeRows(2);
    createBackup();
    openStoreCopy(copyStore());
    writeRow(3);
    skipClaims(LOCATION);

    createBackup();

    assertRestoredRowCount(4);
    assertThat(warehouse.objects.streamObjects("backup-claims/")).hasSize(2);
  }

  @Test
  void backsUpAWarehouseWhoseStoreRefusesWrites() {
    writeRow(1);

    createBackupAtAFullStore();

    assertRestoredRowCount(2);
    createBackup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAHistoryThatLacksTheBackupOfAFullStore(boolean hasExpiredVersions) {
    InMemoryObjectStore copy = copyStore();
    writeRows(3);
    createBackupAtAFullStore();
    openStoreCopy(copy);
    writeRows(8);
    if (hasExpiredVersions) {
      warehouse.passTime(RETENTION.multipliedBy(2));
    }

    assertThatThrownBy(this::createBackup).hasMessageContaining(REFUSAL);
    assertThatThrownBy(this::createBackupAtAFullStore).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ZERO))
        .hasMessageContaining(REFUSAL);
    assertRestoredRowCount(4);
  }

  @Test
  void continuesTheLocationAfterTheBackupOfAFullStoreHasExpired() {
    writeRow(1);
    createBackupAtAFullStore();
    createBackupAtAFullStore();
    String packKey = warehouse.context.heads().readFromCatalog().head().pack().getObjectKey();
    writeRows(3);
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(4));
    assertThat(warehouse.objects.findSize(packKey)).isEmpty();

    createBackup();
    openStoreCopy(copyStore());
    createBackup();

    assertRestoredRowCount(4);
  }

  @Test
  void continuesTheLocationIfACatalogRestoreFollowsTheBackupOfAFullStore() {
    writeRow(1);
    createBackupAtAFullStore();
    openStoreCopy(copyStore());
    writeRow(2);

    createBackup();

    assertRestoredRowCount(3);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/cloned-cluster-takes-backup-location.md",
      withExceptions = LockstepException.class)
  void keepsTheLocationForTheOriginalIfTheCopyBacksUpFirst() {
    InMemoryObjectStore original = warehouse.objects;
    openStoreCopy(copyStore());
    writeRows(3);
    var _ = catchThrowable(this::createBackup);
    openStoreCopy(original);

    createBackup();

    assertRestoredRowCount(1);
  }

  @Test
  void backsUpAWarehouseWhoseStoreRefusesDeletes() {
    writeRow(1);
    skipClaims(LOCATION);
    BackupService service =
        createService(
            store ->
                !store.equals(warehouse.context.store())
                    ? store
                    : Reflection.newProxy(
                        ObjectStore.class,
                        (_, method, arguments) -> {
                          if (method.getName().equals("deleteObjects")) {
                            throw new LockstepException(ErrorCode.UNAVAILABLE, "access denied");
                          }
                          return method.invoke(store, arguments);
                        }));

    var _ = service.createBackup(LOCATION, _ -> {});

    assertRestoredRowCount(2);
    assertThat(warehouse.objects.streamObjects("backup-claims/")).hasSize(3);
    createBackup();
    assertThat(warehouse.objects.streamObjects("backup-claims/")).hasSize(3);
  }

  @Test
  void deletesOnlyTheClaimsBeforeTheKeptOnes() {
    createBackup();
    String secondKey = LocationClaims.formatKey(openRepository().readIndex().getClaim());
    String skippedKey = advanceClaim(LOCATION, LocationClaims.KEPT_CLAIM_COUNT - 1);

    createBackup();

    assertThat(warehouse.objects.streamObjects("backup-claims/"))
        .extracting(ObjectSummary::key)
        .containsExactly(
            secondKey,
            skippedKey,
            LocationClaims.formatKey(openRepository().readIndex().getClaim()));
  }

  @Test
  void continuesALocationAfterBackupsToItsCopy() {
    BackupService archiveService = copyLocationToArchive();
    skipClaims(ARCHIVE);

    for (int id = 1; id <= 2; id++) {
      writeRow(id);
      var _ = archiveService.createBackup(ARCHIVE, _ -> {});
      createBackup();
    }

    assertRestoredRowCount(3);
    assertThat(backups.listBackups(ARCHIVE)).hasSize(3);
    assertThat(warehouse.objects.streamObjects("backup-claims/")).hasSize(6);
  }

  @Test
  void continuesALocationAndItsOutdatedCopyUnderTheSameUri() {
    // All in-memory stores report the same URI.
    copyObjects(openRepository().getStore(), openRepository(ARCHIVE).getStore());

    for (int id = 1; id <= 2; id++) {
      createBackup();
      createBackup();
      writeRow(id);
      var _ = backups.createBackup(ARCHIVE, _ -> {});
    }

    assertThat(backups.listBackups(LOCATION)).hasSize(5);
    assertThat(backups.listBackups(ARCHIVE)).hasSize(3);
    assertThat(backups.verifyBackups(ARCHIVE, _ -> {}).problems()).isEmpty();
  }

  @Test
  void continuesACopyOfALocationThatLacksTheLastBackup() {
    BackupService archiveService = copyLocationToArchive();
    createBackup();
    writeRow(1);

    var _ = archiveService.createBackup(ARCHIVE, _ -> {});

    assertThat(backups.listBackups(ARCHIVE)).hasSize(2);
  }

  @Test
  void refusesAMoveToAStoreThatLacksTheLastClaim() {
    InMemoryObjectStore copy = copyStore();
    createBackup();

    assertThatThrownBy(
            () -> MissingObjects.checkStore(warehouse.context.catalog(), copy, warehouse.scheduler))
        .hasMessageContaining("backup-claims/");
    MissingObjects.checkStore(warehouse.context.catalog(), copyStore(), warehouse.scheduler);
  }

  private void createBackupAtAFullStore() {
    BackupService service =
        createService(
            store ->
                !store.equals(warehouse.context.store())
                    ? store
                    : new ForwardingObjectStore(store) {
                      @Override
                      public void putIfAbsent(String key, byte[] content) {
                        throw new LockstepException(ErrorCode.UNAVAILABLE, "the store is full");
                      }
                    });

    var _ = service.createBackup(LOCATION, _ -> {});
  }

  /** Makes the next backup at {@code uri} delete all claims that exist now. */
  private void skipClaims(String uri) {
    var _ = advanceClaim(uri, LocationClaims.KEPT_CLAIM_COUNT);
  }

  /** Stores the claim that {@code backupCount} backups would leave last, and returns its key. */
  private String advanceClaim(String uri, int backupCount) {
    BackupRepository repository = openRepository(uri);
    LocationClaim previous = repository.readIndex().getClaim();
    LocationClaim claim =
        previous.toBuilder().setSequence(previous.getSequence() + backupCount).build();
    String key = LocationClaims.formatKey(claim);
    warehouse.objects.putIfAbsent(key, new byte[0]);
    repository.updateIndex(index -> index.toBuilder().setClaim(claim).build());
    return key;
  }

  /** Returns a service that sees the copy's URI: all in-memory stores report the same one. */
  private BackupService copyLocationToArchive() {
    copyObjects(openRepository().getStore(), openRepository(ARCHIVE).getStore());
    return createService(
        store ->
            store.equals(warehouse.context.store())
                ? store
                : new ForwardingObjectStore(store) {
                  @Override
                  public StoreLocation getLocation() {
                    return StoreLocation.parse(ARCHIVE);
                  }
                });
  }

  private static void copyObjects(ObjectStore source, ObjectStore target) {
    source
        .streamObjects("")
        .forEach(object -> target.putIfAbsent(object.key(), source.getObject(object.key())));
  }

  private void writeRows(int rowCount) {
    LongStream.rangeClosed(1, rowCount).forEach(this::writeRow);
  }

  private InMemoryObjectStore copyStore() {
    InMemoryObjectStore copy = new InMemoryObjectStore();
    copyObjects(warehouse.objects, copy);
    return copy;
  }

  private void openStoreCopy(InMemoryObjectStore store) {
    warehouse.close();
    InMemoryCatalog catalog = new InMemoryCatalog();
    CatalogRestore.restoreCatalog(catalog, store, false, createSleeplessScheduler());
    warehouse = new MaintainedWarehouse(directory, store, catalog);
    backups = createService(UnaryOperator.identity());
  }
}
