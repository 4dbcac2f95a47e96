package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.verification.VerificationCursor;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.RestoredImports;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Verifications and backups whose batches another node runs, from the last to the first. */
final class SharedTasksTest extends BackupFixture {
  private static final int FILE_COUNT = 400;

  private final Map<FileTask.Kind, Integer> finishedCounts = new EnumMap<>(FileTask.Kind.class);
  private boolean reversesTasks = true;
  private TableName imported;

  @BeforeEach
  void createFilesAndPool() throws Exception {
    imported = warehouse.createTable("imported", /* keyed= */ false);
    importRow(imported, formatUri(0), 1);
    byte[] content = warehouse.objects.getObject(formatUri(0));
    Table target = warehouse.getTable(imported);
    warehouse.commit(
        stager -> {
          List<Change> changes = new ArrayList<>();
          for (int index = 1; index < FILE_COUNT; index++) {
            warehouse.objects.overwriteObject(formatUri(index), content);
            EntryContent rows =
                new EntryContent.Rows(
                    new ParquetImporter(warehouse.objects, stager)
                        .importFile(formatUri(index), target.getSchema())
                        .getFirst());
            changes.add(new Change.WriteRows(TableTarget.of(target), List.of(rows), null));
            changes.add(
                warehouse.stageRows(
                    stager.withoutPacking(),
                    table,
                    List.of(MaintainedWarehouse.createRow(index, 1L, "row"))));
          }
          return changes;
        });
    BackupService helper = createService(store -> store);
    pool =
        (tasks, resultListener, _) -> {
          for (FileTask task : reversesTasks ? tasks.reversed() : tasks) {
            FileTaskResult result =
                task.getBackupUri().isEmpty()
                    ? Verifier.runTask(warehouse.context, task)
                    : helper.runTask(task);
            finishedCounts.merge(task.getKind(), result.getFinishedIndexesCount(), Integer::sum);
            resultListener.accept(task, result);
          }
        };
  }

  private static String formatUri(int index) {
    return "s3://lake/%03d.parquet".formatted(index);
  }

  private VerificationReport verifyFrom(VerificationCursor cursor) {
    return Verifier.verifyWarehouse(warehouse.context, pool, cursor, _ -> {});
  }

  /** Returns the report at which a client would have lost its connection. */
  private VerificationReport interruptVerification(VerificationCursor cursor, int minFileCount) {
    AtomicReference<VerificationReport> last = new AtomicReference<>();
    assertThatThrownBy(
            () ->
                Verifier.verifyWarehouse(
                    warehouse.context,
                    pool,
                    cursor,
                    report -> {
                      last.set(report);
                      if (report.fileCount() >= minFileCount) {
                        throw new CancellationException();
                      }
                    }))
        .isInstanceOf(CancellationException.class);
    return requireNonNull(last.get());
  }

  @Test
  void copiesAndVerifiesOnOtherNodes() {
    BackupProgress progress = createBackup();

    assertThat(finishedCounts.get(FileTask.Kind.COPY_IMPORTS)).isEqualTo(FILE_COUNT);
    assertThat(finishedCounts.get(FileTask.Kind.COPY_OBJECTS))
        .isGreaterThanOrEqualTo(FILE_COUNT - 1);
    assertThat(progress.copiedObjectCount())
        .isEqualTo(finishedCounts.values().stream().mapToLong(count -> count).sum());
    assertThat(listProblems()).isEmpty();
    assertThat(finishedCounts.get(FileTask.Kind.VERIFY_OBJECTS))
        .isGreaterThanOrEqualTo(FILE_COUNT - 1);
    InMemoryObjectStore target = new InMemoryObjectStore();
    try (MaintainedWarehouse restored = restoreBackup(null, target)) {
      assertThat(restored.readRows(table)).hasSize(FILE_COUNT - 1);
    }
    assertThat(IntStream.range(0, FILE_COUNT))
        .allSatisfy(
            index ->
                assertThat(new RestoredImports(target).getObject(formatUri(index)))
                    .isEqualTo(warehouse.objects.getObject(formatUri(index))));
  }

  @Test
  void reportsWhatAnotherNodeCouldNotFinish() {
    warehouse.objects.overwriteObject(formatUri(7), new byte[100]);

    VerificationReport report = verifyFrom(VerificationCursor.START);

    assertThat(report.problems()).singleElement().asString().contains(formatUri(7));
    assertThat(finishedCounts.get(FileTask.Kind.VERIFY_OBJECTS))
        .isGreaterThanOrEqualTo(2 * FILE_COUNT - 2);
    assertThatThrownBy(this::createBackup).hasMessageContaining(formatUri(7));
    assertThat(backups.listBackups(LOCATION)).isEmpty();
  }

  @Test
  void resumesWithExactlyTheFilesThatItHasNotChecked() {
    reversesTasks = false;
    long fileCount = verifyFrom(VerificationCursor.START).fileCount();
    VerificationReport first = interruptVerification(VerificationCursor.START, 200);
    VerificationReport second =
        interruptVerification(VerificationCursor.parse(first.cursor()), 200);
    writeRow(FILE_COUNT);

    VerificationReport last = verifyFrom(VerificationCursor.parse(second.cursor()));

    assertThat(first.fileCount() + second.fileCount() + last.fileCount()).isEqualTo(fileCount + 1);
  }

  @Test
  void resumesBeforeAProblemAndBeforeAnUnfinishedBatch() {
    assertThat(
            verifyFrom(
                VerificationCursor.parse(
                    interruptVerification(VerificationCursor.START, 200).cursor())))
        .isEqualTo(verifyFrom(VerificationCursor.START));

    reversesTasks = false;
    warehouse.objects.overwriteObject(formatUri(7), new byte[100]);
    VerificationReport interrupted =
        interruptVerification(VerificationCursor.START, 2 * FILE_COUNT - 100);

    assertThat(interrupted.problemCount()).isOne();
    assertThat(verifyFrom(VerificationCursor.parse(interrupted.cursor())).problemCount()).isOne();
  }
}
