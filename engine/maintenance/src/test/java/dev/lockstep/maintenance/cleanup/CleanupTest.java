package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.retention.Pin;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.ExportChunk;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.data.ImportCopy;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.maintenance.InterceptingStore.Point;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.staging.Stager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CleanupTest {
  private static final List<Object> KEPT_ROW = createRow(1, 1L, "kept");
  private static final List<Object> DELETED_ROW = createRow(2, 2L, "deleted");

  private MaintainedWarehouse warehouse;
  private TableName table;
  private long oldVersion;

  /**
   * Leaves {@code oldVersion}, which has both rows, superseded and sharing no file with the latest.
   */
  @BeforeEach
  void createHistory(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("events", false);
    warehouse.writeRows(table, List.of(KEPT_ROW));
    oldVersion = warehouse.writeRows(table, List.of(DELETED_ROW));
    warehouse.deleteRows(table, "customer = 2");
    warehouse.compactFully();
    // Enough packs for a checkpoint to be due.
    IntStream.range(0, 10).forEach(i -> warehouse.createTable("empty_" + i, false));
  }

  @AfterEach
  void verifyAndStop() {
    try (MaintainedWarehouse closing = warehouse) {
      assertThat(closing.store.hasPendingAction()).isFalse();
      assertThat(closing.verify().problems()).isEmpty();
    }
  }

  @Test
  void keepsVersionForRetentionPeriodAndThenOnlyLiveObjects() {
    warehouse.passTime(RETENTION);
    assertThat(warehouse.context.snapshots().readRetainedVersions().contains(oldVersion)).isTrue();
    assertThat(warehouse.verify().problems()).isEmpty();

    warehouse.passTime(RETENTION.multipliedBy(3));

    assertExpired(oldVersion);
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).containsExactly(getOnlyFile().objectKey());
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table))
        .containsExactly(KEPT_ROW);
    assertThat(warehouse.listKeys(PackId.ROOT)).hasSizeLessThanOrEqualTo(10);
    long idleVersion = warehouse.getLatest().getVersion();
    warehouse.passTime(RETENTION.multipliedBy(3));
    assertThat(warehouse.getLatest().getVersion()).isEqualTo(idleVersion);
  }

  @Test
  void renewedPinHoldsItsVersionAndNoOther() {
    Pin pin = warehouse.context.snapshots().createPin(new VersionSelector.Exact(oldVersion));
    for (int renewal = 0; renewal < 3; renewal++) {
      warehouse.passTime(RETENTION);
      warehouse.context.snapshots().createPin(new VersionSelector.Pinned(pin.getId()));
    }

    assertThat(warehouse.readRowsCold(new VersionSelector.Pinned(pin.getId()), table))
        .containsExactlyInAnyOrder(KEPT_ROW, DELETED_ROW);
    assertExpired(oldVersion + 1);
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThatThrownBy(
            () -> warehouse.context.snapshots().createPin(new VersionSelector.Pinned(pin.getId())))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void pinJustBeforeWatermarkAdvancesWins() {
    warehouse.passTime(RETENTION.plus(RetentionPolicy.DEFAULT.getSlack()));
    warehouse.context.snapshots().createPin(new VersionSelector.Exact(oldVersion));

    warehouse.passTime(RetentionPolicy.DEFAULT.getRotationInterval());

    assertExpired(oldVersion + 1);
    assertOldVersionReadable();
  }

  @Test
  void pinJustAfterWatermarkAdvancesFailsBeforeAnythingIsDeleted() {
    warehouse.passTimeWithoutCleanup(RETENTION.multipliedBy(2));
    warehouse.store.runOnce(Point.BEFORE_DELETE, () -> assertExpired(oldVersion));

    assertExpired(oldVersion);
    assertThat(warehouse.collector.runStep().objectCount()).isPositive();
  }

  @Test
  void tagHoldsItsVersionEvenAfterRetentionRecordIsLost() {
    warehouse.context.retention().createTag("audit", oldVersion);
    warehouse.passTime(RETENTION.multipliedBy(3));
    Entry record = warehouse.context.catalog().read("/retention").orElseThrow();
    warehouse.context.catalog().transact(new Operation.Delete(record.path(), record.revision()));
    assertExpired(oldVersion + 1);
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.readRowsCold(new VersionSelector.Tagged("audit"), table))
        .containsExactlyInAnyOrder(KEPT_ROW, DELETED_ROW);
    warehouse.context.retention().deleteTag("audit");
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).containsExactly(getOnlyFile().objectKey());
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void ignoresWallClockJump(int hours) {
    warehouse.scheduler.setWallClockShift(Duration.ofHours(hours));
    warehouse.sequencerScheduler.setWallClockShift(Duration.ofHours(hours));
    Instant previousTimestamp = warehouse.getLatest().getRootManifest().commit().timestamp();
    long laterVersion = warehouse.writeRows(table, List.of(createRow(3, 3L, "later")));
    assertThat(warehouse.getLatest().getRootManifest().commit().timestamp())
        .isAfterOrEqualTo(previousTimestamp);
    warehouse.writeRows(table, List.of(createRow(4, 4L, "latest")));

    warehouse.passTime(RETENTION);
    assertOldVersionReadable();
    warehouse.passTime(RETENTION.dividedBy(2));
    assertExpired(laterVersion);
  }

  @Test
  void keepsFilesOfOpenIntentForAnyLengthOfTime() {
    Supplier<Outcome> submit =
        warehouse.prepare(
            stager ->
                List.of(warehouse.stageRows(stager, table, List.of(createRow(3, 3L, "staged")))));

    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(submit.get()).isInstanceOf(Outcome.Committed.class);
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(2);
  }

  @Test
  void orphanScanKeepsObjectThatCommitsAfterItWasListed() {
    Supplier<Outcome> submit =
        warehouse.prepare(
            stager ->
                List.of(warehouse.stageRows(stager, table, List.of(createRow(3, 3L, "staged")))));
    warehouse.store.runOnce(
        Point.AFTER_DATA_LIST,
        () -> assertThat(submit.get()).isInstanceOf(Outcome.Committed.class));

    warehouse.orphanScanner.scan(false);

    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(2);
  }

  @Test
  void orphanScanDeletesLateUploadsAndFencedPacksButNoForeignObject() {
    warehouse.orphanScanner.scan(false);
    String lateUpload = StagingPrefix.generate(new Random(1)).getDataPackKey();
    String fencedPack = new PackId(false, 99, 2).getObjectKey();
    List<String> kept = List.of(new PackId(false, 99, 1_000_000).getObjectKey(), "data/notes.txt");
    Stream.concat(Stream.of(lateUpload, fencedPack), kept.stream())
        .forEach(key -> warehouse.objects.putIfAbsent(key, new byte[1]));

    assertThat(warehouse.orphanScanner.scan(true).sampleKeys())
        .containsExactly(lateUpload, fencedPack);
    assertThat(warehouse.listKeys("")).contains(lateUpload, fencedPack);
    warehouse.orphanScanner.scan(false);
    assertThat(warehouse.listKeys("")).containsAll(kept).doesNotContain(lateUpload, fencedPack);
  }

  @Test
  void orphanScanDeletesExportsOfExpiredVersionsOnly() {
    warehouse.context.retention().createTag("audit", oldVersion);
    String expiredExport = new ExportPrefix(oldVersion + 1, 7).getMetadataKey("s3://bucket/");
    List<String> keptKeys =
        List.of(
            new ExportPrefix(oldVersion, 7).getMetadataKey("s3://bucket/"),
            new ExportPrefix(1_000_000, 7).getMetadataKey("s3://bucket/"),
            "exports/notes.txt");
    Stream.concat(Stream.of(expiredExport), keptKeys.stream())
        .forEach(key -> warehouse.objects.putIfAbsent(key, new byte[1]));
    warehouse.orphanScanner.scan(false);
    assertThat(warehouse.listKeys(ExportPrefix.ROOT)).contains(expiredExport);

    warehouse.passTimeWithoutCleanup(RETENTION.multipliedBy(2));
    assertThat(warehouse.orphanScanner.scan(true).sampleKeys()).contains(expiredExport);
    assertThat(warehouse.listKeys(ExportPrefix.ROOT)).contains(expiredExport);
    warehouse.orphanScanner.scan(false);

    assertThat(warehouse.listKeys(ExportPrefix.ROOT)).containsExactlyInAnyOrderElementsOf(keptKeys);
  }

  @Test
  void readErrorStopsOrphanScanBeforeItDeletes() {
    List<String> keys = warehouse.listKeys("");
    warehouse.store.runOnce(
        Point.BEFORE_RANGE_READ,
        () -> {
          throw new LockstepException(ErrorCode.UNAVAILABLE, "injected read error");
        });

    assertThatThrownBy(() -> warehouse.orphanScanner.scan(false)).hasMessage("injected read error");
    assertThat(warehouse.listKeys("")).isEqualTo(keys);
  }

  @Test
  void collectorThatWakesAfterItsSuccessorDeletesNothingLive() {
    warehouse.passTimeWithoutCleanup(RETENTION.multipliedBy(2));
    warehouse.store.runOnce(
        Point.BEFORE_DELETE,
        () -> {
          warehouse.writeRows(table, List.of(createRow(3, 3L, "later")));
          warehouse.compactFully();
          warehouse.passTime(RETENTION.multipliedBy(2));
        });

    new Collector(warehouse.context, warehouse.metrics).runStep();

    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(2);
  }

  @Test
  void deletesAnExportChunkOnceNoVersionHasAllItsEntries() {
    TableName name = warehouse.createTable("exported", /* keyed= */ false);
    for (long id = 0; id < 2; id++) {
      warehouse.writeRows(name, List.of(createRow(id, 1L, "row")));
    }
    Table exported = warehouse.getTable(name);
    List<FileEntry> entries = exported.listEntries(Filter.all());
    ExportChunk chunk =
        new ExportChunk(
            exported.getId(), exported.getSchema().id(), entries.getLast().id(), /* hash= */ -1);
    warehouse.objects.putIfAbsent(
        chunk.getEntryIdsKey(),
        ExportChunk.encodeEntryIds(entries.stream().map(FileEntry::id).toList()));
    warehouse.objects.putIfAbsent(chunk.getKey("rows.parquet"), new byte[1]);
    warehouse.createTable("later", /* keyed= */ false);
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(warehouse.listKeys(ImportCopy.ROOT)).hasSize(2);

    long version = warehouse.getLatest().getVersion();
    warehouse.commit(
        _ ->
            List.of(
                new Change.Compact(
                    TableTarget.of(exported),
                    version,
                    List.of(entries.getFirst().getKey()),
                    List.of())));
    warehouse.orphanScanner.scan(/* dryRun= */ false);
    assertThat(warehouse.listKeys(ImportCopy.ROOT)).hasSize(2);
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(warehouse.listKeys(ImportCopy.ROOT)).isEmpty();
  }

  @Test
  void restoreRevivesDroppedObjectsOrIsRefusedOnceTheyAreReleased() {
    Table old;
    try (SnapshotLease lease =
        warehouse.context.snapshots().openSnapshot(new VersionSelector.Exact(oldVersion))) {
      old = lease.getSnapshot().getTable(table);
    }
    List<FileEntry> entries = old.listEntries(Filter.all());
    TableSchema schema = old.getSchema();
    TableTarget copy = new TableTarget(new TableName("fleet", "copy"), 1_000, 1);
    List<Change> restore =
        List.of(
            new Change.CreateTable(copy.name(), copy.tableId(), schema),
            new Change.RestoreEntries(copy, entries));
    warehouse.commit(_ -> restore);
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), copy.name())).hasSize(2);

    warehouse.commit(_ -> List.of(new Change.DropTable(copy)));
    warehouse.passTime(RETENTION.multipliedBy(2));

    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).containsExactly(getOnlyFile().objectKey());
    assertThat(warehouse.prepare(_ -> restore).get()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void leavesImportedObjectUntouchedWhenItsRowsAreDeleted(@TempDir Path directory)
      throws IOException {
    String key = "s3://lake/import.parquet";
    Path local = importRows(directory, key);
    assertThat(warehouse.verify().problems()).isEmpty();

    warehouse.deleteRows(table, "customer = 5");
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(2));

    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(6);
    assertThat(warehouse.objects.getObject(key)).isEqualTo(Files.readAllBytes(local));
  }

  @Test
  void orphanScanDeletesImportCopyOnceNoRetainedVersionHasItsEntry(@TempDir Path directory)
      throws IOException {
    var _ = importRows(directory, "s3://lake/import.parquet");
    Table events = warehouse.getTable(table);
    long entryId = events.listEntries(Filter.all()).getLast().id();
    String copy = new ImportCopy(events.getId(), events.getSchema().id(), entryId).getObjectKey();
    warehouse.objects.putIfAbsent(copy, new byte[1]);
    warehouse.orphanScanner.scan(false);
    warehouse.writeRows(table, List.of(KEPT_ROW));
    assertThat(listImportCopiesAfterExpiry()).containsExactly(copy);

    warehouse.context.retention().createTag("audit", warehouse.writeRows(table, List.of(KEPT_ROW)));
    warehouse.deleteRows(table, "customer = 5");
    warehouse.compactFully();
    assertThat(listImportCopiesAfterExpiry()).containsExactly(copy);

    warehouse.context.retention().deleteTag("audit");
    assertThat(listImportCopiesAfterExpiry()).isEmpty();
  }

  @Test
  void orphanScanDeletesImportCopyWithDroppedColumn(@TempDir Path directory) throws IOException {
    var _ = importRows(directory, "s3://lake/import.parquet");
    Table events = warehouse.getTable(table);
    long entryId = events.listEntries(Filter.all()).getLast().id();
    TableSchema newSchema =
        events.getSchema().evolve(events.getSchema().columns().subList(0, 2), List.of());
    List<String> copies =
        Stream.of(events.getSchema(), newSchema)
            .map(schema -> new ImportCopy(events.getId(), schema.id(), entryId).getObjectKey())
            .toList();
    copies.forEach(key -> warehouse.objects.putIfAbsent(key, new byte[1]));

    warehouse.commit(_ -> List.of(new Change.AlterTable(TableTarget.of(events), newSchema)));

    assertThat(listImportCopiesAfterExpiry()).containsExactly(copies.getLast());
  }

  private List<String> listImportCopiesAfterExpiry() {
    warehouse.passTime(RETENTION.multipliedBy(2));
    warehouse.orphanScanner.scan(false);
    return warehouse.listKeys(ImportCopy.ROOT);
  }

  @Test
  void verifyReportsMissingAndCorruptObjects() {
    String dataKey = getOnlyFile().objectKey();
    String packKey =
        new PackId(
                false,
                warehouse.getTable(table).getManifestRef().pack().epoch(),
                warehouse.getTable(table).getManifestRef().pack().sequence())
            .getObjectKey();
    for (String key : List.of(dataKey, packKey)) {
      byte[] original = warehouse.objects.getObject(key);
      byte[] corrupt = original.clone();
      corrupt[10] ^= 1;
      warehouse.objects.overwriteObject(key, corrupt);
      assertThat(warehouse.verify().problems())
          .singleElement()
          .asString()
          .contains("checksum mismatch", key);
      warehouse.objects.deleteObjects(List.of(key));
      assertThat(warehouse.verify().problems())
          .singleElement()
          .asString()
          .contains("does not exist", key);
      warehouse.objects.overwriteObject(key, original);
    }
  }

  @Test
  void verifyReportsMissingFileThatOnlyAGroupReferences() {
    while (warehouse.getTable(table).getManifest().groups().isEmpty()) {
      warehouse.writeRows(table, List.of(KEPT_ROW));
    }
    String key =
        warehouse
            .getTable(table)
            .listEntries(Filter.all())
            .getLast()
            .content()
            .findFile()
            .orElseThrow()
            .location()
            .objectKey();
    byte[] original = warehouse.objects.getObject(key);

    warehouse.objects.deleteObjects(List.of(key));

    assertThat(key).startsWith(StagingPrefix.ROOT);
    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key);
    warehouse.objects.overwriteObject(key, original);
  }

  private FileLocation getOnlyFile() {
    return Iterables.getOnlyElement(warehouse.getTable(table).listEntries(Filter.all()))
        .content()
        .findFile()
        .orElseThrow()
        .location();
  }

  private void assertOldVersionReadable() {
    assertThat(warehouse.readRowsCold(new VersionSelector.Exact(oldVersion), table))
        .containsExactlyInAnyOrder(KEPT_ROW, DELETED_ROW);
  }

  private void assertExpired(long version) {
    assertThatThrownBy(
            () -> warehouse.context.snapshots().createPin(new VersionSelector.Exact(version)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  /** Imports ten rows from {@code key}, and returns a local copy of the file. */
  private Path importRows(Path directory, String key) throws IOException {
    Path local = directory.resolve("import.parquet");
    try (InternalSession session =
        warehouse.engine.openSession(
            QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL))) {
      Path output = session.createTemporaryPath();
      session.execute(
          "COPY (SELECT range AS id, range % 2 + 5 AS customer, 'imported' AS payload FROM range(10)) TO '"
              + output
              + "' (FORMAT parquet)");
      Files.copy(output, local);
    }
    warehouse.objects.overwriteObject(key, Files.readAllBytes(local));
    Table events = warehouse.getTable(table);
    DataFile imported =
        new ParquetImporter(
                warehouse.objects,
                new Stager(
                    warehouse.objects, new StagingPrefix("0123456789"), directory, new Random(1)))
            .importFile(key, events.getSchema())
            .getFirst();
    warehouse.commit(
        _ ->
            List.of(
                new Change.WriteRows(
                    TableTarget.of(events), List.of(new EntryContent.Rows(imported)), null)));
    return local;
  }
}
