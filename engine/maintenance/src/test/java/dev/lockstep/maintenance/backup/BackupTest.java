package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RestoredImports;
import dev.lockstep.storage.StoreLocation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a warehouse that is compacted and cleaned up meanwhile. */
class BackupTest extends BackupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasTheServerCopyUnlessItRefuses(boolean isRefused) {
    writeRow(1);
    AtomicInteger copyCount = new AtomicInteger();
    Function<StoreLocation, ObjectStore> factory =
        location ->
            new ForwardingObjectStore(openStore(location)) {
              @Override
              public boolean tryCopyObject(String sourceKey, String key) {
                copyCount.incrementAndGet();
                if (!isRefused) {
                  putIfAbsent(key, warehouse.objects.getObject(sourceKey));
                }
                return !isRefused;
              }
            };
    BackupLocations locations =
        new BackupLocations(
            List.of(StoreLocation.parse(LOCATION)), factory, /* sharesServer= */ true);

    BackupProgress progress =
        new BackupService(
                warehouse.context,
                locations,
                () -> accessSnapshot,
                Optional::empty,
                List::of,
                directory,
                FileTaskPool.NONE)
            .createBackup(LOCATION, _ -> {});

    assertThat(progress.copiedObjectCount()).isPositive().isEqualTo(copyCount.get());
    assertRestoredRowCount(1);
  }

  private static final String REPLACED_URI = "s3://lake/latest.parquet";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restoresEveryRemainingBackupOfARandomHistory(long seed) {
    Random random = new Random(seed);
    Map<Long, List<Object>> model = new TreeMap<>();
    NavigableMap<Long, List<List<Object>>> rowsByVersion = new TreeMap<>();
    Map<Long, Map<String, Long>> tagsByBackup = new HashMap<>();
    long deletedObjectCount = 0;
    for (int step = 0; step < 120; step++) {
      List<Object> row = createRow(random.nextInt(20), 1L, "step " + step);
      model.put((Long) row.getFirst(), row);
      if (random.nextBoolean()) {
        warehouse.writeRows(table, List.of(row));
      } else {
        warehouse.writeAttachedRows(table, List.of(row));
      }
      rowsByVersion.put(warehouse.getLatest().getVersion(), List.copyOf(model.values()));
      switch (random.nextInt(8)) {
        case 0 -> warehouse.compactFully();
        case 1, 2 -> warehouse.passTime(RETENTION.dividedBy(2));
        case 3 -> moveTag("tag" + random.nextInt(2), rowsByVersion.keySet(), random);
        case 4, 5, 6 ->
            tagsByBackup.put(createBackup().version(), warehouse.context.retention().listTags());
        default -> deletedObjectCount += pruneToNewest(6).deletedObjectCount();
      }
    }

    assertThat(deletedObjectCount).isPositive();
    assertThat(backups.verifyBackups(LOCATION, _ -> {}).problems()).isEmpty();
    assertThat(backups.listBackups(LOCATION)).hasSizeBetween(1, tagsByBackup.size() - 1);
    for (var backup : backups.listBackups(LOCATION)) {
      try (MaintainedWarehouse restored =
          restoreBackup(backup.getVersion(), new InMemoryObjectStore())) {
        assertThat(restored.verify().problems()).isEmpty();
        restored.compactFully();
        restored.passTime(RETENTION.multipliedBy(2));
        assertThat(restored.verify().problems()).isEmpty();
        assertThat(restored.readRows(table))
            .containsExactlyInAnyOrderElementsOf(
                rowsByVersion.floorEntry(backup.getVersion()).getValue());
        Map<String, Long> tags = restored.context.retention().listTags();
        assertThat(tags).isEqualTo(tagsByBackup.get(backup.getVersion()));
        tags.forEach(
            (name, version) ->
                assertThat(restored.readRowsCold(new VersionSelector.Tagged(name), table))
                    .containsExactlyInAnyOrderElementsOf(rowsByVersion.get(version)));
      }
    }
  }

  @Test
  void copiesOnlyNewObjects() {
    IntStream.range(0, 30).forEach(this::writeRow);
    assertThat(createBackup().copiedObjectCount()).isGreaterThanOrEqualTo(60);
    assertThat(createBackup().copiedObjectCount()).isZero();

    writeRow(30);

    assertThat(createBackup().copiedObjectCount()).isEqualTo(2);
  }

  @Test
  void keepsEarlierBackupsWhenOneIsInterruptedAtAnyPut() {
    writeRow(0);
    createBackup();
    writeRow(1);
    // Each attempt resumes after the objects of the previous one.
    for (String failingKey : List.of("objects/metadata/", "attachments/", "backup-index/")) {
      Predicate<String> isFailingPut = createPutMatcher(failingKey);
      putListener = key -> failIf(isFailingPut.test(key));
      assertThatThrownBy(this::createBackup).hasMessage("injected failure");
      putListener = _ -> {};
      assertRestoredRowCount(1);
    }

    createBackup();

    assertRestoredRowCount(2);
  }

  @Test
  void refusesABackupThatPausedWhileItsBaseWasPruned() {
    writeRow(0);
    createBackup();
    writeRow(1);
    Predicate<String> isIndexPut = createPutMatcher("backup-index/");
    putListener =
        key -> {
          if (isIndexPut.test(key)) {
            putListener = _ -> {};
            writeRow(2);
            createBackup();
            warehouse.passTime(RETENTION);
            assertThat(backups.pruneBackups(LOCATION, Duration.ZERO).removedBackupCount()).isOne();
          }
        };

    assertThatThrownBy(this::createBackup).hasMessageContaining("was pruned meanwhile");

    assertThat(backups.listBackups(LOCATION)).hasSize(1);
    assertRestoredRowCount(3);
  }

  @Test
  void keepsTheHighestVersionWhenAnEarlierBackupFinishesLast() {
    writeRow(0);
    createBackup();
    writeRow(1);
    Predicate<String> isIndexPut = createPutMatcher("backup-index/");
    putListener =
        key -> {
          if (isIndexPut.test(key)) {
            putListener = _ -> {};
            writeRow(2);
            createBackup();
          }
        };
    createBackup();
    warehouse.passTime(RETENTION);

    PruneReport report = backups.pruneBackups(LOCATION, Duration.ZERO);

    assertRestoredRowCount(3);
    assertThat(report.removedBackupCount()).isOne();
  }

  @Test
  void reportsEachMissingObject() {
    writeRow(0);
    warehouse.compactFully();
    createBackup();
    ObjectStore objects = openRepository().getObjects();

    assertThat(objects.streamObjects("").map(ObjectSummary::key))
        .isNotEmpty()
        .allSatisfy(
            key -> {
              byte[] content = objects.getObject(key);
              var _ = objects.deleteObjects(List.of(key));
              assertThat(backups.verifyBackups(LOCATION, _ -> {}).problems())
                  .anyMatch(problem -> problem.contains(key));
              objects.putIfAbsent(key, content);
            });
  }

  @Test
  void resumesAnInterruptedRestoreAndReusesNoVersion() {
    writeRow(0);
    long version = createBackup().version();
    long lostVersion = writeRow(1);
    InMemoryObjectStore target = new InMemoryObjectStore();
    for (String failingKey : List.of("data/", "retained/", "warehouse-id")) {
      putListener = key -> failIf(key.startsWith(failingKey));
      assertThatThrownBy(() -> restoreBackup(version, target)).hasMessage("injected failure");
      assertThatThrownBy(
              () -> Warehouse.openWarehouse(new InMemoryCatalog(), target, warehouse.scheduler))
          .hasMessageContaining("already holds data");
    }
    putListener = _ -> {};

    try (MaintainedWarehouse restored = restoreBackup(version, target)) {
      assertThat(restored.writeRows(table, List.of(createRow(2, 1L, "new"))))
          .isGreaterThan(1L << 32);
      assertThat(restored.readRows(table)).hasSize(2);
      assertThat(restored.readRowsCold(new VersionSelector.Exact(version), table)).hasSize(1);
      assertThatThrownBy(() -> restored.context.snapshots().pinHistory(lostVersion))
          .hasMessageContaining("older than the retained history");
    }
    assertThatThrownBy(() -> restoreBackup(version, target)).hasMessageContaining("is not empty");
  }

  @Test
  void restoresAnEarlierBackupOfTheSameVersionByItsId() {
    warehouse.context.retention().createTag("audit", writeRow(0));
    createBackup();
    warehouse.context.retention().deleteTag("audit");
    createBackup();
    InMemoryCatalog catalog = new InMemoryCatalog();
    InMemoryObjectStore target = new InMemoryObjectStore();

    long firstId = backups.listBackups(LOCATION).getFirst().getId();
    runRestore(new BackupRestore.Selector(firstId, null), catalog, target, store -> store);

    try (MaintainedWarehouse restored = new MaintainedWarehouse(directory, target, catalog)) {
      assertThat(restored.context.retention().listTags()).containsOnlyKeys("audit");
    }
  }

  @Test
  void selectsTheLastBackupOfAVersionWhateverItsTags() {
    long version = writeRow(0);
    BackupRestore.Selector selector = new BackupRestore.Selector(null, version);
    createBackup();
    warehouse.context.retention().createTag("audit", version);
    createBackup();
    createBackup();
    assertThat(getRestoredId(selector)).isEqualTo(3);

    warehouse.context.retention().deleteTag("audit");
    createBackup();
    assertThat(getRestoredId(selector)).isEqualTo(4);
    assertThat(getRestoredId(NEWEST)).isEqualTo(4);

    warehouse.context.retention().createTag("other", version);
    createBackup();
    assertThat(getRestoredId(selector)).isEqualTo(5);
  }

  private long getRestoredId(BackupRestore.Selector selector) {
    return runRestore(selector, new InMemoryCatalog(), new InMemoryObjectStore(), store -> store)
        .backupId();
  }

  @Test
  void restoresTheLastImportedContentOfAUri() throws Exception {
    String uri = "s3://lake/daily.parquet";
    for (int day = 0; day < 6; day++) {
      importRow(warehouse.createTable("day" + day, /* keyed= */ false), uri, day);
      createBackup();

      InMemoryObjectStore target = new InMemoryObjectStore();
      restoreBackup(null, target).close();

      assertThat(new RestoredImports(target).getObject(uri))
          .isEqualTo(warehouse.objects.getObject(uri));
    }
  }

  @Test
  void verifiesTheEndpointsOfALocationFirst() {
    BackupService service =
        createService(
            store ->
                new ForwardingObjectStore(store) {
                  @Override
                  public void verifyEndpoints() {
                    throw new LockstepException(ErrorCode.INVALID_REQUEST, "two stores");
                  }
                });

    assertThatThrownBy(() -> service.createBackup(LOCATION, _ -> {})).hasMessage("two stores");

    assertThat(openRepository().getStore().streamObjects("")).isEmpty();
  }

  @Test
  void refusesTheStoreThatTheWarehouseHasLeft() {
    createBackup();
    String moveKey = Warehouse.recordMove(warehouse.objects);
    createBackup();

    var _ = warehouse.objects.deleteObjects(List.of(moveKey));

    assertThatThrownBy(this::createBackup).hasMessageContaining("has moved from this store");
    assertThatThrownBy(() -> backups.pruneBackups(LOCATION, Duration.ZERO))
        .hasMessageContaining("has moved from this store");
    assertThat(backups.listBackups(LOCATION)).hasSize(2);
  }

  @Test
  void restoresATagWhoseImportedFileWasReplaced() throws Exception {
    backUpTagAndReplaceItsImport();
    assertThat(listProblems()).isEmpty();
    InMemoryObjectStore target = new InMemoryObjectStore();

    try (MaintainedWarehouse restored = restoreBackup(null, target)) {
      target.overwriteObject(REPLACED_URI, new RestoredImports(target).getObject(REPLACED_URI));
      TableName january = new TableName("fleet", "january");
      assertThat(restored.readRowsCold(new VersionSelector.Tagged("january"), january))
          .extracting(List::getFirst)
          .containsExactly(1L);
      assertThat(restored.readRows(new TableName("fleet", "february")))
          .extracting(List::getFirst)
          .containsExactly(2L);
      assertThat(restored.verify().problems()).isEmpty();
    }
  }

  @Test
  void refusesUnsafeLocations() {
    openStore(StoreLocation.parse("s3://backups/used"))
        .putIfAbsent("objects/report.csv", new byte[1]);
    createBackup();

    assertThatThrownBy(() -> backups.createBackup("s3://backups-2/a", _ -> {}))
        .hasMessageContaining("backup-prefixes");
    assertThatThrownBy(() -> backups.createBackup("s3://memory/lockstep/a", _ -> {}))
        .hasMessageContaining("overlaps");
    assertThatThrownBy(() -> backups.createBackup("s3://backups/used", _ -> {}))
        .hasMessageContaining("no backup");
    assertThatThrownBy(
            () ->
                BackupRepository.open(StoreLocation.parse(LOCATION), this::openStore)
                    .bindWarehouse("other"))
        .hasMessageContaining("holds the backups of warehouse");
    assertThatThrownBy(
            () ->
                Warehouse.openWarehouse(
                    new InMemoryCatalog(),
                    openStore(StoreLocation.parse(LOCATION)),
                    warehouse.scheduler))
        .hasMessageContaining("holds backups");
  }

  private void backUpTagAndReplaceItsImport() throws Exception {
    TableName january = warehouse.createTable("january", /* keyed= */ false);
    importRow(january, REPLACED_URI, 1);
    warehouse.context.retention().createTag("january", warehouse.getLatest().getVersion());
    createBackup();
    warehouse.commit(
        _ -> List.of(new Change.DropTable(TableTarget.of(warehouse.getTable(january)))));
    importRow(warehouse.createTable("february", /* keyed= */ false), REPLACED_URI, 2);
    createBackup();
  }

  private PruneReport pruneToNewest(int backupCount) {
    long nowMillis = warehouse.scheduler.getWallTime().toEpochMilli();
    long ageMillis =
        backups.listBackups(LOCATION).reversed().stream()
            .limit(backupCount)
            .mapToLong(backup -> nowMillis - backup.getCreatedAtMillis())
            .max()
            .orElse(0);
    return backups.pruneBackups(LOCATION, Duration.ofMillis(ageMillis));
  }

  private void moveTag(String name, Set<Long> versions, Random random) {
    Retention retention = warehouse.context.retention();
    if (retention.listTags().containsKey(name)) {
      retention.deleteTag(name);
    }
    List<Long> retained =
        versions.stream().filter(retention.readRetainedVersions()::contains).toList();
    retention.createTag(name, retained.get(random.nextInt(retained.size())));
  }

  private static void failIf(boolean fails) {
    if (fails) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
    }
  }
}
