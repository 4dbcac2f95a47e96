package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.query.Cancellation;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations of a request do not wait for the store one after the other. */
class StagedPrefetchTest extends WarehouseTestBase {
  private static final int OPERATION_COUNT = 300;

  @TempDir Path directory;
  private final AtomicInteger readCount = new AtomicInteger();
  private CountDownLatch concurrentReads = new CountDownLatch(0);
  private long version;
  private TransactionManager manager;

  @BeforeEach
  void createManager() {
    version = warehouse.execute("CREATE TABLE fleet.notes (id BIGINT)");
    manager =
        warehouse.createManager(
            warehouse.getResolver(),
            new ForwardingObjectStore(warehouse.getStore()) {
              @Override
              public byte[] getRange(String key, long offset, int length) {
                readCount.incrementAndGet();
                concurrentReads.countDown();
                assertThat(
                        Uninterruptibles.awaitUninterruptibly(
                            concurrentReads, Duration.ofMinutes(1)))
                    .as("concurrent reads")
                    .isTrue();
                return super.getRange(key, offset, length);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFilesOfManyOperationsConcurrentlyAndOnce(boolean isPreview) {
    Attempt attempt = openAttempt("key");
    List<Operation> operations = stageAppends(attempt, OPERATION_COUNT);
    concurrentReads = new CountDownLatch(100);

    if (isPreview) {
      try (Transaction preview =
          manager.begin(warehouse.getSnapshot(version), DatasetRights.ALL, attempt.getId())) {
        assertThat(preview.applyOperations(operations, new Cancellation()))
            .hasSize(OPERATION_COUNT);
      }
    } else {
      manager.commit(createRequest(attempt, operations));
      assertThat(warehouse.query("SELECT count(DISTINCT id) FROM fleet.notes WHERE id >= 100"))
          .containsExactly("200");
    }

    assertThat(readCount).hasValue(OPERATION_COUNT);
  }

  @Test
  void prefetchesNoFileOfAnotherAttempt() {
    Attempt attempt = openAttempt("key");
    List<Operation> operations = stageAppends(attempt, 1);
    operations.addAll(stageAppends(openAttempt("other"), 10));

    assertThatThrownBy(() -> manager.commit(createRequest(attempt, operations)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);

    assertThat(readCount).hasValue(1);
  }

  private Attempt openAttempt(String key) {
    return ((OpenResult.Opened) warehouse.getCommitService().getCommitter().openClientAttempt(key))
        .attempt();
  }

  private List<Operation> stageAppends(Attempt attempt, int operationCount) {
    Table table = warehouse.getSnapshot(version).getTable(TableName.parse("fleet.notes"));
    Stager stager =
        Stager.createPartial(
            warehouse.getStore(), attempt.getStagingPrefix(), directory, new Random(1));
    List<Operation> operations = new ArrayList<>();
    for (long id = 0; id < operationCount; id++) {
      var rows = MemoryRows.of(List.of("id"), List.<Object[]>of(new Object[] {id}));
      operations.add(
          new Operation.Append(
              table.getName(),
              new RowInput.Staged(table.getId(), stager.stageRows(table.getSchema(), rows))));
    }
    stager.finish(ByteString.EMPTY);
    return operations;
  }

  private static CommitRequest createRequest(Attempt attempt, List<Operation> operations) {
    return new CommitRequest(
        "key", BaseVersion.LATEST, "", operations, List.of(), DatasetRights.ALL, attempt.getId());
  }
}
