package dev.lockstep.maintenance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RestoredImports;
import dev.lockstep.storage.StoreLocation;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups to a location whose copies are missing, damaged or outdated. */
class BackupDamageTest extends BackupFixture {
  private static final String URI = "s3://lake/a.parquet";

  /** The parameter changes one value within the column's bounds, and so not the footer. */
  private static final String IMPORT_QUERY =
      "SELECT CASE WHEN range = 500 THEN %d ELSE range END::BIGINT AS id FROM range(1000)";

  private ObjectStore location;
  private TableName imported;

  @BeforeEach
  void createFirstBackup() throws Exception {
    IntStream.range(0, 10).forEach(this::writeRow);
    imported = warehouse.createTable("imported", /* keyed= */ false);
    importRows(imported, URI, IMPORT_QUERY.formatted(500));
    createBackup();
    location = openRepository().getStore();
  }

  @Test
  void copiesEachLostObjectAgain() {
    assertThat(listCopyKeys())
        .hasSizeGreaterThan(20)
        .allSatisfy(
            key -> {
              var _ = location.deleteObjects(List.of(key));

              assertThat(createBackup().copiedObjectCount()).isOne();

              assertThat(listProblems()).isEmpty();
            });
  }

  @Test
  void replacesEachObjectThatTheVerificationReported() {
    int reportedCount = 0;
    for (String key : listCopyKeys()) {
      byte[] content = location.getObject(key);
      overwriteObject(key, new byte[content.length]);
      if (listProblems().isEmpty()) {
        // No version reads it.
        overwriteObject(key, content);
        continue;
      }
      reportedCount++;

      assertThat(createBackup().copiedObjectCount()).as(key).isOne();

      assertThat(location.getObject(key)).as(key).isEqualTo(content);
      assertThat(location.streamObjects("damaged/")).isEmpty();
    }
    assertThat(reportedCount).isGreaterThan(10);
  }

  @Test
  void failsIfAnImportedFileAndItsCopyAreLost() {
    var _ = location.deleteObjects(List.of(readNewestImport().getCopyKey()));
    warehouse.objects.overwriteObject(URI, new byte[1]);

    assertThatThrownBy(this::createBackup).hasMessageContaining(URI);

    assertThat(backups.listBackups(LOCATION)).hasSize(1);
  }

  @Test
  void continuesAfterADamagedManifest() {
    String key = backups.listBackups(LOCATION).getLast().getManifestKey();
    overwriteObject(key, new byte[1]);

    createBackup();

    assertThat(listProblems()).singleElement().asString().contains(key);
    assertRestoredImport();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesACorrectedFileWithTheSameFooter(boolean lacksHashes) throws Exception {
    ImportedFile first = readNewestImport();
    if (lacksHashes) {
      removeContentHashes();
    }
    importCorrectedFile();

    createBackup();

    assertThat(ImportedFiles.getFooter(readNewestImport()))
        .isEqualTo(ImportedFiles.getFooter(first));
    assertRestoredImport();
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void reusesAnIntactCopyWhoseRecordHasNoHash() {
    removeContentHashes();
    assertThat(listProblems()).isEmpty();

    assertThat(createBackup().copiedObjectCount()).isZero();

    assertThat(listProblems()).isEmpty();
  }

  @Test
  void copiesALostFileAgainWhoseRecordHasNoHash() {
    removeContentHashes();
    var _ = location.deleteObjects(List.of(moveImportCopy()));

    createBackup();

    assertThat(listProblems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replacesADamagedCopyWhoseRecordHasNoHash(int laterBackupCount) {
    String key = moveImportCopy();
    removeContentHashes();
    byte[] content = location.getObject(key);
    content[100] ^= 1;
    overwriteObject(key, content);
    IntStream.range(0, laterBackupCount).forEach(_ -> createBackup());
    assertThat(listProblems()).singleElement().asString().contains("checksum mismatch");

    createBackup();

    assertThat(listProblems()).isEmpty();
    assertThat(location.getObject(key)).isEqualTo(warehouse.objects.getObject(URI));
    assertThat(location.streamObjects("damaged/")).isEmpty();
  }

  /** Release 0.3.0 reused the copy of the earlier content for a corrected file. */
  @Test
  void keepsACopyWithoutAHashThatOneOfItsBackupsMatches() throws Exception {
    removeContentHashes();
    String key = readNewestImport().getCopyKey();
    byte[] content = location.getObject(key);
    importCorrectedFile();
    long version = createBackup().version();
    editNewestImports(file -> file.clearContentHash().setCopyKey(key));
    assertThat(listProblems()).singleElement().asString().startsWith("version " + version);

    createBackup();

    assertThat(location.getObject(key)).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAndBacksUpBothContentsWithOneFooter(boolean lacksHashes) throws Exception {
    warehouse.context.retention().createTag("first", warehouse.getLatest().getVersion());
    TableName first = imported;
    if (lacksHashes) {
      removeContentHashes();
    }
    importCorrectedFile();
    createBackup();
    InMemoryObjectStore target = new InMemoryObjectStore();

    try (MaintainedWarehouse restored = restoreBackup(null, target)) {
      assertThat(restored.readRowsCold(new VersionSelector.Tagged("first"), first))
          .extracting(List::getFirst)
          .contains(500L);
      assertThat(restored.readRows(imported)).extracting(List::getFirst).doesNotContain(500L);
      InMemoryObjectStore nextLocation = new InMemoryObjectStore();
      BackupService service =
          new BackupService(
              restored.context,
              new BackupLocations(List.of(StoreLocation.parse(LOCATION)), _ -> nextLocation),
              () -> accessSnapshot,
              Optional::empty,
              List::of,
              directory,
              FileTaskPool.NONE);
      service.createBackup(LOCATION, _ -> {});
      assertThat(service.verifyBackups(LOCATION, _ -> {}).problems()).isEmpty();
    }
  }

  private void importCorrectedFile() throws Exception {
    warehouse.commit(
        _ -> List.of(new Change.DropTable(TableTarget.of(warehouse.getTable(imported)))));
    imported = warehouse.createTable("corrected", /* keyed= */ false);
    importRows(imported, URI, IMPORT_QUERY.formatted(499));
  }

  /** Release 0.3.0 derived the key from the footer alone, so a new copy has another key. */
  private String moveImportCopy() {
    String key = readNewestImport().getCopyKey();
    String movedKey = key + ".parquet";
    location.putIfAbsent(movedKey, location.getObject(key));
    var _ = location.deleteObjects(List.of(key));
    editNewestImports(file -> file.setCopyKey(movedKey));
    return movedKey;
  }

  private void assertRestoredImport() {
    InMemoryObjectStore target = new InMemoryObjectStore();
    restoreBackup(null, target).close();
    assertThat(new RestoredImports(target).getObject(URI))
        .isEqualTo(warehouse.objects.getObject(URI));
  }

  /** Makes the newest manifest one of release 0.3.0. */
  private void removeContentHashes() {
    editNewestImports(ImportedFile.Builder::clearContentHash);
  }

  private void editNewestImports(Consumer<ImportedFile.Builder> edit) {
    IndexedBackup newest = backups.listBackups(LOCATION).getLast();
    BackupManifest.Builder manifest = openRepository().readBackup(newest).manifest().toBuilder();
    manifest.getImportsBuilderList().forEach(edit);
    overwriteObject(newest.getManifestKey(), PackTrailer.encode(manifest.build().toByteString()));
  }

  private ImportedFile readNewestImport() {
    IndexedBackup newest = backups.listBackups(LOCATION).getLast();
    return Iterables.getOnlyElement(
        openRepository().readBackup(newest).manifest().getImportsList());
  }

  private List<String> listCopyKeys() {
    return location
        .streamObjects("")
        .map(ObjectSummary::key)
        .filter(key -> key.startsWith("objects/") || key.endsWith(".parquet"))
        .toList();
  }

  private void overwriteObject(String key, byte[] content) {
    var _ = location.deleteObjects(List.of(key));
    location.putIfAbsent(key, content);
  }
}
