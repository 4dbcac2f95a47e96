package dev.lockstep.maintenance.cleanup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.maintenance.compaction.RetainedImportScanner;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file that was imported in format version 1, which recorded no block checksums. */
class OldImportTest {
  private static final String URI = "s3://lake/import.parquet";

  private static final VersionSelector LATEST = new VersionSelector.Latest();

  private MaintainedWarehouse warehouse;
  private TableName table;
  private byte[] content;

  @BeforeEach
  void importFile(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("import.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT i AS id, i AS customer, if(i = 0, 'marker', repeat(md5(i::VARCHAR), 40)) AS payload FROM range(20000) r(i)) TO '%s' (FORMAT parquet, COMPRESSION uncompressed)"
              .formatted(file));
    }
    content = Files.readAllBytes(file);
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("events", false);
    warehouse.objects.overwriteObject(URI, content.clone());
    importWithoutChecksums(warehouse, warehouse.getTable(table), directory);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void detectsDamageAfterMaintenanceWithoutCopyingTheFile() {
    warehouse.compactFully();
    assertThat(warehouse.readRowsCold(LATEST, table)).hasSize(20_000);
    assertThat(warehouse.metrics.compactionBytesWritten.sum()).isZero();
    assertThat(warehouse.verify().problems()).isEmpty();

    flipBit(new String(content, ISO_8859_1).indexOf("marker"));

    assertThatThrownBy(() -> warehouse.readRowsCold(LATEST, table))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
    assertThat(warehouse.verify().problems()).isNotEmpty();
  }

  @Test
  void keepsAPendingDeleteInEffect() {
    warehouse.deleteRows(table, "id = 7");

    warehouse.compactUntilIdle(/* agedVersion= */ 0, /* maxRoundCount= */ 5);

    assertThat(warehouse.readRowsCold(LATEST, table)).hasSize(19_999);
    assertThat(warehouse.getTable(table).findSummary().orElseThrow().layout().mayLackChecksums())
        .isFalse();
  }

  @Test
  void givesNoChecksumsToAFileWhoseFooterHasChanged() {
    // The node's cache now has the intact file.
    assertThat(warehouse.readRows(table)).hasSize(20_000);
    flipBit(content.length - 20);

    warehouse.compact(warehouse.getLatest(), /* agedVersion= */ 0);

    assertThat(warehouse.metrics.failureCount.sum()).isOne();
    assertThat(warehouse.verify().problems()).isNotEmpty();
  }

  @Test
  void detectsDamageInAVersionFromBeforeMaintenance() {
    VersionSelector earlier = new VersionSelector.Exact(warehouse.getLatest().getVersion());
    warehouse.compactFully();

    flipBit(new String(content, ISO_8859_1).indexOf("marker"));

    assertThatThrownBy(() -> warehouse.readRowsCold(earlier, table))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
  }

  @Test
  void detectsDamageInAVersionFromBeforeTheFileWasRewritten() {
    VersionSelector earlier = new VersionSelector.Exact(warehouse.getLatest().getVersion());
    warehouse.deleteRows(table, "id = 7");
    warehouse.compactFully();
    assertThat(warehouse.readRowsCold(earlier, table)).hasSize(20_000);
    assertThat(warehouse.verify().problems()).isEmpty();

    flipBit(new String(content, ISO_8859_1).indexOf("marker"));

    assertThatThrownBy(() -> warehouse.readRowsCold(earlier, table))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
    assertThat(warehouse.verify().problems()).isNotEmpty();
  }

  @Test
  void detectsDamageInAFileThatOnlyATaggedVersionReferences(@TempDir Path directory) {
    warehouse.context.retention().createTag("before", warehouse.getLatest().getVersion());
    dropTable();

    new RetainedImportScanner(warehouse.context, directory).scanVersions();

    VersionSelector tag = new VersionSelector.Tagged("before");
    assertThat(warehouse.readRowsCold(tag, table)).hasSize(20_000);
    flipBit(new String(content, ISO_8859_1).indexOf("marker"));
    assertThatThrownBy(() -> warehouse.readRowsCold(tag, table))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
  }

  @Test
  void storesChecksumsForTheOldestRetainedVersionAndLetsItExpire(@TempDir Path directory) {
    long version = warehouse.getLatest().getVersion();
    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(2));
    dropTable();
    RetainedImportScanner scanner = new RetainedImportScanner(warehouse.context, directory);
    warehouse.objects.overwriteObject(URI, new byte[content.length]);
    scanner.scanVersions();
    assertThat(warehouse.listKeys("import-checksums/")).isEmpty();
    warehouse.objects.overwriteObject(URI, content);

    for (int step = 0; step < 8; step++) {
      scanner.scanVersions();
      warehouse.passTime(scanner.getInterval());
    }

    assertThat(warehouse.listKeys("import-checksums/")).hasSize(1);
    assertThat(warehouse.context.retention().readRetainedVersions().contains(version)).isFalse();
  }

  @Test
  void verifiesTheBodyOfItsBackupCopy(@TempDir Path directory) {
    String uri = "s3://backups/fleet";
    InMemoryObjectStore location = new InMemoryObjectStore();
    BackupService backups =
        new BackupService(
            warehouse.context,
            new BackupLocations(List.of(StoreLocation.parse(uri)), _ -> location),
            () -> ByteString.EMPTY,
            Optional::empty,
            List::of,
            directory,
            FileTaskPool.NONE);
    backups.createBackup(uri, _ -> {});
    warehouse.context.retention().createTag("before", warehouse.getLatest().getVersion());
    dropTable();
    new RetainedImportScanner(warehouse.context, directory).scanVersions();
    backups.createBackup(uri, _ -> {});
    assertThat(backups.verifyBackups(uri, _ -> {}).problems()).isEmpty();

    content[new String(content, ISO_8859_1).indexOf("marker")] ^= 1;
    location
        .streamObjects("attachments/")
        .filter(object -> object.key().endsWith(".parquet"))
        .forEach(object -> location.overwriteObject(object.key(), content));

    assertThat(backups.verifyBackups(uri, _ -> {}).problems())
        .singleElement()
        .asString()
        .contains("checksum mismatch");
  }

  private void dropTable() {
    warehouse.commit(_ -> List.of(new Change.DropTable(TableTarget.of(warehouse.getTable(table)))));
  }

  /** This store, unlike the bundled one, does not compare the object with its ETag. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-import-changed-before-maintenance.md",
      withExceptions = AssertionError.class)
  void detectsChangeFromBeforeMaintenance() {
    flipBit(new String(content, ISO_8859_1).indexOf("marker"));
    warehouse.compact(warehouse.getLatest(), /* agedVersion= */ 0);

    assertThatThrownBy(() -> warehouse.readRowsCold(LATEST, table))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
  }

  private void flipBit(int offset) {
    content[offset] ^= 1;
    warehouse.objects.overwriteObject(URI, content);
  }

  private static void importWithoutChecksums(
      MaintainedWarehouse warehouse, Table table, Path directory) {
    Stager stager =
        new Stager(warehouse.objects, new StagingPrefix("0123456789"), directory, new Random(1));
    DataFile imported =
        new ParquetImporter(warehouse.objects, stager)
            .importFile(URI, table.getSchema())
            .getFirst();
    FileLocation location = imported.location();
    FileLocation.Tail tail =
        new FileLocation.Tail(location.tail().length(), location.tail().checksum());
    EntryContent rows =
        new EntryContent.Rows(
            imported.withLocation(new FileLocation(URI, 0, location.length(), 0, tail)));
    warehouse.commit(
        _ -> List.of(new Change.WriteRows(TableTarget.of(table), List.of(rows), null)));
  }
}
