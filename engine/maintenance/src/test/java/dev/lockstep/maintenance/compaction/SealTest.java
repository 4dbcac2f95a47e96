package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seal steps, with all sizes at 1/256 of their defaults. A commit is about a 14th of a run. */
class SealTest {
  private static final int MAX_OUTPUT_BYTES = 256 << 10;
  private static final int ROWS_PER_COMMIT = 90;
  private static final long NO_VERSION = -1;

  private final Random random = new Random(1);
  private final List<List<Object>> expectedRows = new ArrayList<>();
  private MaintainedWarehouse warehouse;
  private TableName table;
  private long nextId;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
    warehouse.compactor.setPausedVersion(NO_VERSION);
    table = warehouse.createTable("events", /* keyed= */ false);
  }

  @AfterEach
  void checkRowsAndStopWarehouse() {
    try (MaintainedWarehouse _ = warehouse) {
      assertThat(warehouse.metrics.failureCount.sum()).isZero();
      assertThat(
              warehouse.readRowsCold(new VersionSelector.Latest(), table).stream()
                  .sorted(Comparator.comparing(row -> (Long) row.getFirst())))
          .containsExactlyElementsOf(expectedRows);
    }
  }

  @Test
  void rewritesEachRowOfAStreamOnce() {
    for (int round = 0; round < 20; round++) {
      appendCommits(5);
      warehouse.compactUntilIdle(NO_VERSION, /* maxRoundCount= */ 3);
      assertThat(warehouse.getTable(table).getBacklog()).isLessThan(20);
    }

    assertThat(countSealedFiles()).isGreaterThan(4);
    assertThat(warehouse.metrics.compactionBytesWritten.sum())
        .isLessThan(warehouse.getTable(table).findSummary().orElseThrow().byteCount());
  }

  @Test
  void mergesIncompleteRunOnlyOnceItHasPausedOrAged() {
    appendCommits(5);
    assertThat(warehouse.compact(warehouse.getLatest(), NO_VERSION)).isFalse();

    warehouse.compactUntilIdle(warehouse.getLatest().getVersion() - 4, /* maxRoundCount= */ 3);
    assertThat(warehouse.getTable(table).getBacklog()).isZero();

    appendCommits(5);
    warehouse.compactor.setPausedVersion(warehouse.getLatest().getVersion());
    warehouse.compactUntilIdle(NO_VERSION, /* maxRoundCount= */ 3);
    assertThat(warehouse.getTable(table).getBacklog()).isZero();
  }

  @Test
  void sealsSeveralRunsAtOnceWhileRowsAreDeleted() {
    appendCommits(60);
    Snapshot snapshot = warehouse.getLatest();
    AtomicInteger stepCount = new AtomicInteger();

    // Each step starts the next one before it reads its own inputs.
    new Runnable() {
      @Override
      public void run() {
        deleteCustomer(stepCount.getAndIncrement());
        sealRun(warehouse.compactor, snapshot, _ -> true, this);
      }
    }.run();

    assertThat(stepCount.get() - 1).isGreaterThan(2).isEqualTo(countSealedFiles());
    assertThat(sealRun(warehouse.compactor, snapshot, _ -> true, () -> {}))
        .as("a step that is planned on a version whose runs have been sealed")
        .isFalse();
  }

  @Test
  void dividesRunsAmongNodesThatSeeDifferentVersions(@TempDir Path directory) {
    DatasetCompactor otherCompactor =
        new DatasetCompactor(
            warehouse.context,
            warehouse.engine,
            directory,
            MaintenanceDuties.ALL,
            warehouse.metrics,
            MAX_OUTPUT_BYTES);
    LongPredicate isOfFirstNode = entryId -> new Random(entryId).nextInt(1 << 20) % 2 == 0;
    appendCommits(150);
    Snapshot oldSnapshot = warehouse.getLatest();

    int firstCount = 0;
    while (sealRun(warehouse.compactor, warehouse.getLatest(), isOfFirstNode, () -> {})) {
      firstCount++;
    }
    int secondCount = 0;
    while (sealRun(otherCompactor, oldSnapshot, isOfFirstNode.negate(), () -> {})) {
      secondCount++;
    }

    assertThat(List.of(firstCount, secondCount)).allMatch(count -> count > 0);
    assertThat(countSealedFiles()).as("no step was refused").isEqualTo(firstCount + secondCount);
    assertThat(warehouse.getTable(table).getBacklog()).isLessThan(20);
  }

  @Test
  void takesRunOfAnotherNodeOnlyOnceItIsOverdue() {
    appendCommits(20);
    Snapshot snapshot = warehouse.getLatest();
    Table current = snapshot.getTable(table);
    assertThat(
            warehouse.compactor.sealRun(
                snapshot, current, _ -> false, /* takesOverdueRuns= */ true, () -> {}))
        .isFalse();

    warehouse.compactor.setPausedVersion(snapshot.getVersion());

    assertThat(sealRun(warehouse.compactor, snapshot, _ -> false, () -> {})).isFalse();
    assertThat(
            warehouse.compactor.sealRun(
                snapshot, current, _ -> false, /* takesOverdueRuns= */ true, () -> {}))
        .isTrue();
    assertThat(countSealedFiles()).isOne();
  }

  @Test
  void commitsNothingIfUploadFailsAfterItsWriterHasFinished(@TempDir Path directory) {
    appendCommits(20);
    MaintenanceContext context = warehouse.context;
    ObjectStore failingStore =
        new ForwardingObjectStore(context.store()) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "injected");
          }
        };
    MaintenanceMetrics metrics = new MaintenanceMetrics();
    DatasetCompactor compactor =
        new DatasetCompactor(
            new MaintenanceContext(
                context.catalog(),
                failingStore,
                context.nodes(),
                context.committer(),
                context.heads(),
                context.retention(),
                context.snapshots(),
                context.scheduler()),
            warehouse.engine,
            directory,
            MaintenanceDuties.ALL,
            metrics,
            MAX_OUTPUT_BYTES);

    assertThat(sealRun(compactor, warehouse.getLatest(), _ -> true, () -> {})).isTrue();

    assertThat(metrics.failureCount.sum()).isOne();
    assertThat(countSealedFiles()).isZero();
  }

  @Test
  void skipsRunThatAnotherNodeIsSealing(@TempDir Path directory) {
    DatasetCompactor other =
        new DatasetCompactor(
            warehouse.context,
            warehouse.engine,
            directory,
            MaintenanceDuties.ALL,
            warehouse.metrics,
            MAX_OUTPUT_BYTES);
    appendCommits(50);
    Snapshot snapshot = warehouse.getLatest();
    Table current = snapshot.getTable(table);
    int runCount = warehouse.compactor.countWaitingRuns(current, _ -> true);
    MergeHelper helper =
        task -> {
          assertThat(warehouse.compactor.countWaitingRuns(current, _ -> true))
              .isEqualTo(runCount - 1);
          assertThat(sealRun(warehouse.compactor, snapshot, _ -> true, () -> {})).isTrue();
          return other.sealDelegatedRun(snapshot, current, task.entryId());
        };

    assertThat(warehouse.compactor.delegateRun(snapshot, current, _ -> true, _ -> false)).isFalse();
    assertThat(warehouse.compactor.delegateRun(snapshot, current, _ -> true, helper)).isTrue();

    assertThat(countSealedFiles()).isEqualTo(2);
    assertThat(warehouse.compactor.countWaitingRuns(current, _ -> true)).isEqualTo(runCount - 2);
  }

  private boolean sealRun(
      DatasetCompactor compactor,
      Snapshot snapshot,
      LongPredicate isAssigned,
      Runnable claimListener) {
    return compactor.sealRun(
        snapshot,
        snapshot.getTable(table),
        isAssigned,
        /* takesOverdueRuns= */ false,
        claimListener);
  }

  private void appendCommits(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      List<List<Object>> rows =
          IntStream.range(0, ROWS_PER_COMMIT)
              .mapToObj(
                  _ ->
                      MaintainedWarehouse.createRow(
                          nextId++,
                          random.nextLong(50),
                          CompactionTest.generatePayload(random, 96)))
              .toList();
      expectedRows.addAll(rows);
      warehouse.writeRows(table, rows);
    }
  }

  private void deleteCustomer(long customer) {
    warehouse.deleteRows(table, "customer = " + customer);
    expectedRows.removeIf(row -> row.get(1).equals(customer));
  }

  private int countSealedFiles() {
    return warehouse
        .getTable(table)
        .listEntries(
            _ -> true,
            entry -> !entry.isDelete() && FileWeights.getFile(entry).level() > 0,
            Integer.MAX_VALUE)
        .size();
  }
}
