package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.common.LoadQueue;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decoding a client's staged file counts as a load. */
class StagedLoadQueueTest extends WarehouseTestBase {
  @TempDir Path directory;

  /** With one distinct value, the file has a dictionary, and its footer shows a small size. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_500})
  void queuesFileWithLargeDecodedSizeAndLetsSmallOnePass(int distinctCount) {
    long version = warehouse.execute("CREATE TABLE fleet.notes (body VARCHAR)");
    Table table = warehouse.getSnapshot(version).getTable(TableName.parse("fleet.notes"));
    CommitRequest large = stageAppend(table, "large", /* rowCount= */ 1_500, distinctCount);
    CommitRequest small = stageAppend(table, "small", /* rowCount= */ 100, distinctCount);
    LoadQueue queue = warehouse.getEngine().getMemoryBudget().getLoadQueue();

    CompletableFuture<CommitResult> commit =
        queue.runLoad(
            () -> {},
            () -> {
              // A load of this size runs alone.
              LoadMemory.getCurrent()
                  .reserveBytes(LoadMemory.Purpose.INPUT, Runtime.getRuntime().maxMemory() / 3);
              CompletableFuture<CommitResult> queued = commitAsync(large);
              while (queue.getWaiterCount() == 0 && !queued.isDone()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
              }
              commitAsync(small).join();
              assertThat(queued).isNotDone();
              return queued;
            });
    commit.join();

    assertThat(warehouse.query("SELECT count(*) FROM fleet.notes")).containsExactly("1600");
  }

  private CompletableFuture<CommitResult> commitAsync(CommitRequest request) {
    return CompletableFuture.supplyAsync(
        () -> warehouse.getManager().commit(request), Futures.VIRTUAL_THREADS);
  }

  private CommitRequest stageAppend(Table table, String key, int rowCount, int distinctCount) {
    Attempt attempt =
        ((OpenResult.Opened) warehouse.getCommitService().getCommitter().openClientAttempt(key))
            .attempt();
    Stager stager =
        Stager.createPartial(
            warehouse.getStore(), attempt.getStagingPrefix(), directory, new Random(1));
    List<Object[]> rows =
        IntStream.range(0, rowCount)
            .mapToObj(index -> new Object[] {index % distinctCount + "x".repeat(4_000)})
            .toList();
    List<StagedFile> files =
        stager.stageRows(table.getSchema(), MemoryRows.of(List.of("body"), rows));
    stager.finish(ByteString.EMPTY);
    Operation append =
        new Operation.Append(table.getName(), new RowInput.Staged(table.getId(), files));
    return new CommitRequest(
        key,
        BaseVersion.LATEST,
        "",
        List.of(append),
        List.of(),
        DatasetRights.ALL,
        attempt.getId());
  }
}
