package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node continues after recovery has discarded its attempt, as after a pause. */
class DiscardedAttemptTest extends WarehouseTestBase {
  private static final Operation LARGE_INSERT =
      Operation.Sql.of(
          "INSERT INTO fleet.events SELECT (hash(range) >> 1)::BIGINT, 1 FROM range(1000000)");
  private static final Operation READ_OF_INSERTED_ROWS =
      Operation.Sql.of(
          "CREATE TABLE fleet.ids AS SELECT count(DISTINCT id) AS n FROM fleet.events");

  @Test
  void reportsReplayIfAnotherAttemptHasCommitted() {
    CommitRequest request =
        createRequest(Operation.Sql.of("INSERT INTO fleet.events VALUES (7, 7)"));
    List<CommitResult> results = new ArrayList<>();
    AtomicBoolean hasPaused = new AtomicBoolean();
    ObjectStore store =
        new ForwardingObjectStore(warehouse.getStore()) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            if (!hasPaused.getAndSet(true)) {
              discardOpenAttempt();
              results.add(warehouse.getManager().commit(request));
            }
            return super.getRange(key, offset, length);
          }
        };

    try (SnapshotResolver resolver =
        warehouse.startResolver(TestWarehouse.createNodeCache(store))) {
      CommitResult result = warehouse.createManager(resolver, store).commit(request);
      results.add(result);
    }

    assertThat(results).extracting(CommitResult::replayed).containsExactly(false, true);
  }

  @Test
  void transactionReportsRetryableErrorAfterCleanupOfItsFiles() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(LARGE_INSERT);
      discardOpenAttempt();
      deleteOrphans();

      assertThatThrownBy(() -> transaction.apply(READ_OF_INSERTED_ROWS))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void commitRequestReportsRetryableErrorAfterCleanupOfItsFiles() {
    AtomicBoolean hasPaused = new AtomicBoolean();
    ObjectStore store =
        new ForwardingObjectStore(warehouse.getStore()) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            if (!hasPaused.get() && hasStagedFile() && !hasPaused.getAndSet(true)) {
              discardOpenAttempt();
              deleteOrphans();
            }
            return super.getRange(key, offset, length);
          }
        };
    // The first read of this table's metadata follows the staging of the large insert.
    CommitRequest request =
        createRequest(
            LARGE_INSERT,
            Operation.Sql.of("UPDATE fleet.vehicles SET trips = 1"),
            READ_OF_INSERTED_ROWS);

    try (SnapshotResolver resolver =
        warehouse.startResolver(TestWarehouse.createNodeCache(store))) {
      assertThatThrownBy(() -> warehouse.createManager(resolver, store).commit(request))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
          .hasMessageContaining("operations[2]");
    }
  }

  @Test
  void reportsLostFileOfOpenAttemptAsCorruption() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(LARGE_INSERT);
      var _ = warehouse.getStore().deleteObjects(listStagedKeys());

      assertThatThrownBy(() -> transaction.apply(READ_OF_INSERTED_ROWS))
          .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
    }
  }

  private boolean hasStagedFile() {
    return !listStagedKeys().isEmpty();
  }

  private List<String> listStagedKeys() {
    Intent intent = Iterables.getOnlyElement(warehouse.getCommitService().listIntents());
    return warehouse
        .getStore()
        .listObjects(intent.stagingPrefix().getPrefix(), null)
        .objects()
        .stream()
        .map(ObjectSummary::key)
        .toList();
  }

  private static CommitRequest createRequest(Operation... operations) {
    return TestWarehouse.createRequest(
        BaseVersion.OMITTED, List.of(), DatasetRights.ALL, operations);
  }

  private void discardOpenAttempt() {
    Intent intent = Iterables.getOnlyElement(warehouse.getCommitService().listIntents());
    warehouse.getCommitService().getCommitter().abandonAttempt(intent.key(), intent.getAttemptId());
  }

  private void deleteOrphans() {
    var _ =
        new OrphanScanner(warehouse.createMaintenanceContext(), new MaintenanceMetrics())
            .scan(/* dryRun= */ false);
  }
}
