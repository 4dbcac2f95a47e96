package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.maintenance.proto.BackupSchedule;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Locations with many or old backups. */
class BackupPruningTest extends BackupFixture {
  private static final Duration KEEP_DURATION = Duration.ofDays(16);

  @Test
  void verifiesAndPrunesAWeekOfManifestsThatExceedTheHeap() {
    int backupCount = 7 * 24 * 12;
    accessSnapshot =
        ByteString.copyFrom(new byte[(int) (Runtime.getRuntime().maxMemory() / backupCount) + 1]);
    writeRow(0);
    createBackup();
    IndexedBackup first = backups.listBackups(LOCATION).getFirst();
    openRepository()
        .updateIndex(
            index ->
                index.toBuilder()
                    .addAllBackups(
                        LongStream.rangeClosed(2, backupCount)
                            .mapToObj(id -> first.toBuilder().setId(id).build())
                            .toList())
                    .build());

    VerificationReport report = backups.verifyBackups(LOCATION, _ -> {});

    assertThat(report.problems()).isEmpty();
    assertThat(report.fileCount()).isOne();
    assertThat(backups.pruneBackups(LOCATION, KEEP_DURATION)).isEqualTo(new PruneReport(0, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_000})
  void deletesAllUnneededObjectsInRangesOfAnySize(int keysPerRange) {
    createReplacedBackups();
    backups.createBackup(LOCATION + "-fresh", _ -> {});
    BackupRepository repository = openRepository();

    PruneReport report =
        new BackupPruner(warehouse.context, repository, keysPerRange)
            .pruneBackups(backups.listBackups(LOCATION), Duration.ofHours(1));

    assertThat(report.removedBackupCount()).isEqualTo(3);
    assertThat(listKeys(repository.getObjects()))
        .isEqualTo(listKeys(openRepository(LOCATION + "-fresh").getObjects()));
    assertThat(repository.getStore().streamObjects("attachments/")).hasSize(1);
    assertRestoredRowCount(4);
  }

  @Test
  void ignoresDirectoryMarkers() {
    ObjectStore location = openRepository().getStore();
    List.of("objects/", "attachments/", "backup-index/", "damaged/", "damaged/objects/")
        .forEach(key -> location.putIfAbsent(key, new byte[0]));
    createReplacedBackups();

    assertThat(backups.pruneBackups(LOCATION, Duration.ofHours(1)).deletedObjectCount())
        .isPositive();

    assertThat(listProblems()).isEmpty();
  }

  @Test
  void prunesABackupThatAFastClockDated() {
    for (int day : new int[] {365, 0, 1, 20}) {
      createBackupAfter(Duration.ofDays(day));
    }

    var _ = backups.pruneBackups(LOCATION, KEEP_DURATION);

    assertThat(listIds()).containsExactly(4L);
  }

  @Test
  void keepsTheBackupsThatFollowADelayedRequest() {
    for (int day : new int[] {0, 20, 40, 60}) {
      createBackupAfter(Duration.ofDays(day));
    }

    var _ = backups.pruneBackups(LOCATION, KEEP_DURATION, /* maxBackupId= */ 2);

    assertThat(listIds()).containsExactly(2L, 3L, 4L);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void keepsTheBackupsBeforeOneThatASlowClockDated() {
    for (int day : new int[] {0, -365, 1}) {
      createBackupAfter(Duration.ofDays(day));
    }

    var _ = backups.pruneBackups(LOCATION, KEEP_DURATION);

    assertThat(listIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void prunesOnScheduleWhileBackupsFail() {
    createBackupAfter(Duration.ZERO);
    createBackupAfter(Duration.ofDays(1));
    setSchedule(Duration.ofMinutes(5));
    putListener = key -> assertThat(key).as("location is full").doesNotStartWith("attachments/");
    warehouse.scheduler.setWallClockShift(Duration.ofDays(17));

    assertThatThrownBy(backups::runSchedule).hasMessageContaining("location is full");

    assertThat(listIds()).containsExactly(2L);
  }

  @Test
  void prunesOnScheduleBetweenRareBackups() {
    createBackupAfter(Duration.ZERO);
    createBackupAfter(Duration.ofDays(1));
    setSchedule(Duration.ofDays(100));

    for (int hour = 15 * 24; hour <= 17 * 24; hour++) {
      warehouse.scheduler.setWallClockShift(Duration.ofHours(hour));
      backups.runSchedule();
      if (hour < 16 * 24) {
        assertThat(listIds()).containsExactly(1L, 2L);
      }
    }

    assertThat(listIds()).containsExactly(2L);
  }

  @Test
  void keepsTheObjectsOfABackupThatIsRepairedLater() {
    createReplacedBackups();
    String packKey = getHeadPackKey(backups.listBackups(LOCATION).get(2).getManifestKey());

    runWithoutObject(
        "objects/" + packKey,
        () ->
            assertThat(backups.pruneBackups(LOCATION, Duration.ofHours(36)).removedBackupCount())
                .isEqualTo(2));

    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(36));
    assertThat(listIds()).containsExactly(3L, 4L);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void prunesAnUnreadableBackupOnceItHasExpired() {
    createReplacedBackups();
    deleteMetadata(/* backupIndex= */ 2, /* isManifest= */ true);

    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(1));

    assertThat(listIds()).containsExactly(4L);
    assertThat(listProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunesBesideAnUnreadableKeptBackup(boolean isManifestLost) {
    createReplacedBackups();
    List<String> dataKeys = listDataKeys(/* backupIndex= */ 0);
    deleteMetadata(/* backupIndex= */ 2, isManifestLost);

    PruneReport report = backups.pruneBackups(LOCATION, Duration.ofHours(36));

    assertThat(report.deletedObjectCount()).isPositive();
    assertThat(listKeys(openRepository().getObjects())).doesNotContainAnyElementsOf(dataKeys);
    assertThat(listIds()).containsExactly(3L, 4L);
    assertRestoredRowCount(4);
  }

  /** Only the lost manifest has the tag, whose objects the backup before it does not need. */
  @Test
  void keepsTheTaggedObjectsOfAnUnreadableBackup() {
    long taggedVersion = writeRow(0);
    warehouse.context.retention().createTag("old", taggedVersion);
    createBackup();
    writeRow(1);
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(2));
    warehouse.context.retention().deleteTag("old");
    createBackupAfter(Duration.ofDays(1));
    warehouse.context.retention().createTag("again", taggedVersion);
    writeRow(2);
    createBackupAfter(Duration.ofDays(2));
    warehouse.context.retention().deleteTag("again");
    writeRow(3);
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(4));
    createBackupAfter(Duration.ofDays(3));

    runWithoutObject(
        backups.listBackups(LOCATION).get(2).getManifestKey(),
        () ->
            assertThat(backups.pruneBackups(LOCATION, Duration.ofHours(60)).removedBackupCount())
                .isOne());

    assertThat(listProblems()).isEmpty();
  }

  @Test
  void prunesWithALongerPeriodAfterAFullLocationLostExpiredObjects() {
    createReplacedBackups();
    refuseWritesWhile(() -> true);
    assertPruningNeedsQuota();
    refuseWritesWhile(() -> false);

    assertThat(backups.pruneBackups(LOCATION, Duration.ofHours(60)).removedBackupCount()).isOne();

    assertThat(listProblems()).isNotEmpty();
    assertRestoredRowCount(4);
    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(1));
    assertThat(listIds()).containsExactly(4L);
    assertThat(listProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEarlierBackupsWhileTheNewestIsUnreadable(boolean isManifestLost) {
    createReplacedBackups();
    deleteMetadata(/* backupIndex= */ 3, isManifestLost);
    List<String> keys = listKeys(openRepository().getObjects());

    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ofHours(1)))
        .hasMessageContaining("does not exist");

    assertThat(listIds()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(listKeys(openRepository().getObjects())).isEqualTo(keys);
  }

  @Test
  void prunesALocationThatRefusesWritesUntilSpaceIsFree() {
    createReplacedBackups();
    ObjectStore objects = openRepository().getObjects();
    int fullCount = listKeys(objects).size();
    refuseWritesWhile(() -> listKeys(objects).size() >= fullCount - 3);

    PruneReport report = backups.pruneBackups(LOCATION, Duration.ofHours(1));

    assertThat(listIds()).containsExactly(4L);
    int manifestCount = 3;
    assertThat(report.deletedObjectCount())
        .isEqualTo(fullCount - listKeys(objects).size() + manifestCount);
    assertThat(listProblems()).isEmpty();
    assertRestoredRowCount(4);
  }

  @Test
  void prunesAFullLocationWithTheManifestOfAnInterruptedBackup() {
    writeRow(0);
    createBackup();
    writeRow(0);
    Predicate<String> isRefusedPut = createPutMatcher("backup-index/");
    putListener = key -> assertThat(isRefusedPut.test(key)).as("interrupted").isFalse();
    assertThatThrownBy(this::createBackup).hasMessageContaining("interrupted");
    refuseWritesWhile(() -> false);
    String packKey = warehouse.context.heads().readFromCatalog().head().pack().getObjectKey();
    createReplacedBackups();
    assertThat(backups.pruneBackups(LOCATION, KEEP_DURATION).removedBackupCount()).isZero();
    ObjectStore objects = openRepository().getObjects();
    assertThat(objects.findSize(packKey)).isEmpty();
    int fullCount = listKeys(objects).size();
    refuseWritesWhile(() -> listKeys(objects).size() >= fullCount);

    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(1));

    assertThat(listIds()).containsExactly(5L);
    assertThat(listProblems()).isEmpty();
    assertRestoredRowCount(4);
  }

  @Test
  void completesPruningOnceAFullLocationAcceptsWrites() {
    createReplacedBackups();
    refuseWritesWhile(() -> true);
    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ofHours(36)))
        .hasMessageContaining("raise its quota");
    refuseWritesWhile(() -> false);

    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(36));

    assertThat(listIds()).containsExactly(3L, 4L);
    assertThat(listProblems()).isEmpty();
  }

  /** The pruner of a full location cannot make the swap of the paused backup fail. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheObjectsOfAPausedBackupAtAFullLocation(boolean isPackBeingRepaired) {
    runBeforePutAtAFullLocation(
        "backup-index/",
        () -> {
          if (isPackBeingRepaired) {
            String manifestKey =
                listKeys(openRepository().getStore()).stream()
                    .filter(key -> key.endsWith(BackupRepository.MANIFEST_SUFFIX))
                    .toList()
                    .getLast();
            String packKey = getHeadPackKey(manifestKey);
            runWithoutObject(
                "objects/" + packKey,
                () ->
                    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ofHours(1)))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED)
                        .hasMessageContaining(packKey));
          } else {
            assertPruningNeedsQuota();
          }
        });

    createBackup();

    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(1));
    assertThat(listIds()).containsExactly(2L, 3L);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void failsABackupThatPausedBeforeItsManifestAtAFullLocation() {
    runBeforePutAtAFullLocation("attachments/", this::assertPruningNeedsQuota);

    assertThatThrownBy(this::createBackup).hasMessageContaining("expired during the backup");

    var _ = backups.pruneBackups(LOCATION, Duration.ofHours(1));
    assertThat(listIds()).containsExactly(2L);
    assertThat(listProblems()).isEmpty();
  }

  private void assertPruningNeedsQuota() {
    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ofHours(1)))
        .hasMessageContaining("raise its quota");
  }

  /** Runs {@code action} between the delete and the PUT of a repair. */
  private void runWithoutObject(String key, Runnable action) {
    ObjectStore objects = openRepository().getStore();
    byte[] content = objects.getObject(key);
    var _ = objects.deleteObjects(List.of(key));
    action.run();
    refuseWritesWhile(() -> false);
    objects.putIfAbsent(key, content);
  }

  /**
   * Pauses the next backup before its PUT under {@code keyPrefix}, expires the version of its tag,
   * and runs {@code action} while the location refuses writes.
   */
  private void runBeforePutAtAFullLocation(String keyPrefix, Runnable action) {
    long taggedVersion = writeRow(0);
    warehouse.context.retention().createTag("old", taggedVersion);
    createBackup();
    writeRow(1);
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(2));
    warehouse.context.retention().deleteTag("old");
    createBackupAfter(Duration.ofDays(1));
    warehouse.context.retention().createTag("again", taggedVersion);
    writeRow(2);
    Predicate<String> isPausedPut = createPutMatcher(keyPrefix);
    putListener =
        key -> {
          if (isPausedPut.test(key)) {
            refuseWritesWhile(() -> true);
            warehouse.context.retention().deleteTag("again");
            warehouse.passTime(RETENTION.multipliedBy(4));
            action.run();
            refuseWritesWhile(() -> false);
          }
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAndReplacesADamagedSchedule(boolean isDeleted) {
    setSchedule(Duration.ofMinutes(5));
    warehouse.objects.overwriteObject("backup-schedule/0000000000000001", new byte[40]);
    assertThat(warehouse.verify().problems())
        .singleElement()
        .asString()
        .contains("backup schedule");

    if (isDeleted) {
      backups.deleteSchedule();
    } else {
      setSchedule(Duration.ofMinutes(5));
    }
    backups.runSchedule();

    assertThat(warehouse.verify().problems()).isEmpty();
    assertThat(listIds()).hasSize(isDeleted ? 0 : 1);
  }

  private void refuseWritesWhile(BooleanSupplier isFull) {
    putListener =
        _ -> {
          if (isFull.getAsBoolean()) {
            throw new LockstepException(ErrorCode.INTERNAL, "quota exceeded");
          }
        };
  }

  /** Deletes the manifest of a backup, or the pack with the head of its ledger. */
  private void deleteMetadata(int backupIndex, boolean isManifest) {
    BackupRepository repository = openRepository();
    IndexedBackup backup = backups.listBackups(LOCATION).get(backupIndex);
    String packKey = getHeadPackKey(backup.getManifestKey());
    var _ =
        repository
            .getStore()
            .deleteObjects(List.of(isManifest ? backup.getManifestKey() : "objects/" + packKey));
  }

  private List<String> listDataKeys(int backupIndex) {
    BackupRepository repository = openRepository();
    List<String> keys = new ArrayList<>();
    repository
        .readBackup(backups.listBackups(LOCATION).get(backupIndex))
        .visitKeys(
            new NodeFetcher(
                new ConcurrentRangeReader(repository.getObjects()::getRange, warehouse.scheduler)),
            keys::addAll);
    return keys.stream().filter(key -> key.startsWith("data/")).toList();
  }

  private String getHeadPackKey(String manifestKey) {
    return openRepository().readBackup(manifestKey).getPointer().head().pack().getObjectKey();
  }

  /** Creates four backups, a day apart, of which no two share a data file. */
  private void createReplacedBackups() {
    for (int day = 0; day < 4; day++) {
      writeRow(day);
      warehouse.compactFully();
      warehouse.passTime(RETENTION.multipliedBy(2));
      createBackupAfter(Duration.ofDays(day));
    }
  }

  private void createBackupAfter(Duration clockShift) {
    warehouse.scheduler.setWallClockShift(clockShift);
    createBackup();
  }

  private void setSchedule(Duration interval) {
    backups.setSchedule(
        BackupSchedule.newBuilder()
            .setUri(LOCATION)
            .setIntervalMillis(interval.toMillis())
            .setKeepMillis(KEEP_DURATION.toMillis())
            .build());
  }

  private List<Long> listIds() {
    return backups.listBackups(LOCATION).stream().map(IndexedBackup::getId).toList();
  }

  private static List<String> listKeys(ObjectStore store) {
    return store.streamObjects("").map(ObjectSummary::key).toList();
  }
}
