package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RestoredImports;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills or pauses a backup, a pruning and a restore before each of their store requests. */
class BackupFaultTest extends BackupFixture {
  private static final String IMPORT_URI = "s3://lake/a.parquet";

  private long nextValue;
  private InMemoryObjectStore target;
  private InMemoryCatalog catalog;

  @BeforeEach
  void createFirstBackup() throws Exception {
    warehouse.context.retention().createTag("first", writeRow(0));
    importRow(warehouse.createTable("imported", /* keyed= */ false), IMPORT_URI, 7);
    writeRow(1);
    createBackup();
  }

  @Test
  void completesARestoreThatWasKilled() {
    runAtEachRequest(
        RequestFault::createKill,
        fault -> {
          Throwable failure = restoreIntoEmptyTarget(fault);
          if (fault.isTriggered()) {
            assertThat(failure).hasMessage("injected failure");
            runRestore(NEWEST, catalog, target, identity());
          }
          assertTargetRows(catalog, 2);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLaterCommitsWhenAPausedRestoreResumes(boolean emptiesTarget) {
    Runnable secondRestore =
        () -> {
          if (emptiesTarget) {
            var _ = target.deleteObjects(target.streamObjects("").map(ObjectSummary::key).toList());
          }
          runRestore(NEWEST, catalog, target, identity());
          try (MaintainedWarehouse restored = new MaintainedWarehouse(directory, target, catalog)) {
            restored.writeRows(table, List.of(createRow(2, 1L, "later")));
            restored.context.retention().createTag("later", restored.getLatest().getVersion());
            restored.compactFully();
            restored.passTime(RETENTION.multipliedBy(2));
          }
        };
    runAtEachRequest(
        index -> RequestFault.createPause(index, secondRestore),
        fault -> {
          Throwable failure = restoreIntoEmptyTarget(fault);
          if (fault.isTriggered()) {
            assertThat(failure).isInstanceOf(LockstepException.class);
            InMemoryCatalog lastCatalog = new InMemoryCatalog();
            CatalogRestore.restoreCatalog(lastCatalog, target, false, createSleeplessScheduler());
            assertTargetRows(lastCatalog, 3);
          }
        });
  }

  @Test
  void continuesTheClaimedBackupAfterAnotherWasAdded() {
    putListener = key -> assertThat(key).isNotEqualTo("warehouse-id");
    assertThat(restoreIntoEmptyTarget(RequestFault.createKill(Integer.MAX_VALUE))).isNotNull();
    putListener = _ -> {};
    long version = writeRow(2);
    createBackup();

    assertThatThrownBy(
            () ->
                runRestore(new BackupRestore.Selector(null, version), catalog, target, identity()))
        .hasMessageContaining("holds the restore of the backup with id=1");
    runRestore(NEWEST, catalog, target, identity());

    assertTargetRows(catalog, 2);
  }

  @Test
  void repeatsACompleteRestoreOfAnEarlierBackupOnlyIfItIsSelected() {
    assertThat(restoreIntoEmptyTarget(RequestFault.createKill(Integer.MAX_VALUE))).isNull();
    catalog = new InMemoryCatalog();
    writeRow(2);
    createBackup();

    assertThatThrownBy(() -> runRestore(NEWEST, catalog, target, identity()))
        .hasMessageContaining("holds the restore of the backup with id=1");
    runRestore(new BackupRestore.Selector(1L, null), catalog, target, identity());

    assertTargetRows(catalog, 2);
  }

  @Test
  void restoresIntoAPrefixWithTheProbeOfAKilledRun() {
    target = new InMemoryObjectStore();
    catalog = new InMemoryCatalog();
    target.putIfAbsent("probes/left", new byte[1]);

    runRestore(NEWEST, catalog, target, identity());

    assertTargetRows(catalog, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryListedBackupWholeWhenABackupStops(boolean isKilled) {
    runLocationFaults(isKilled, service -> service.createBackup(LOCATION, _ -> {}));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryListedBackupWholeWhenAPruningStops(boolean isKilled) {
    runLocationFaults(isKilled, service -> service.pruneBackups(LOCATION, Duration.ZERO));
  }

  /** During a pause, all objects are replaced, backed up and pruned. */
  private void runLocationFaults(boolean isKilled, Consumer<BackupService> operation) {
    runAtEachRequest(
        index ->
            isKilled
                ? RequestFault.createKill(index)
                : RequestFault.createPause(index, this::replaceBackups),
        fault -> {
          replaceObjects();
          createBackup();
          updateRow();

          Throwable failure =
              catchThrowable(() -> operation.accept(createService(fault::wrapStore)));

          if (failure != null) {
            assertThat(fault.isTriggered()).isTrue();
            assertThat(failure).isInstanceOf(LockstepException.class);
          }
          assertThat(listProblems()).isEmpty();
          assertRestoredRowCount(2);
          operation.accept(backups);
          replaceBackups();
          assertThat(listProblems()).isEmpty();
          assertThat(backups.listBackups(LOCATION)).hasSize(1);
        });
  }

  private void replaceBackups() {
    replaceObjects();
    createBackup();
    warehouse.passTime(RETENTION.multipliedBy(2));
    var _ = backups.pruneBackups(LOCATION, Duration.ZERO);
  }

  private void replaceObjects() {
    updateRow();
    warehouse.compactFully();
    warehouse.passTime(RETENTION.multipliedBy(2));
  }

  private void updateRow() {
    warehouse.writeRows(table, List.of(createRow(1, nextValue++, "updated")));
  }

  /** Ends with the first run that has too few requests to reach its fault. */
  private static void runAtEachRequest(
      IntFunction<RequestFault> faultFactory, Consumer<RequestFault> scenario) {
    int requestIndex = 0;
    RequestFault fault;
    do {
      fault = faultFactory.apply(requestIndex++);
      scenario.accept(fault);
    } while (fault.isTriggered());
    assertThat(requestIndex).isGreaterThan(10);
  }

  private Throwable restoreIntoEmptyTarget(RequestFault fault) {
    target = new InMemoryObjectStore();
    catalog = new InMemoryCatalog();
    return catchThrowable(() -> runRestore(NEWEST, catalog, target, fault::wrapStore));
  }

  private void assertTargetRows(InMemoryCatalog targetCatalog, int expectedCount) {
    assertThat(new RestoredImports(target).getObject(IMPORT_URI))
        .isEqualTo(warehouse.objects.getObject(IMPORT_URI));
    target.overwriteObject(IMPORT_URI, warehouse.objects.getObject(IMPORT_URI));
    try (MaintainedWarehouse restored = new MaintainedWarehouse(directory, target, targetCatalog)) {
      assertThat(restored.readRows(table)).hasSize(expectedCount);
      assertThat(restored.readRowsCold(new VersionSelector.Tagged("first"), table)).hasSize(1);
      assertThat(restored.verify().problems()).isEmpty();
    }
  }
}
