package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Loads of {@link #ROW_COUNT} rows of 1 MiB. */
class LargeLoadTest extends WarehouseTestBase {
  private static final int ROW_COUNT = 6;
  private static final String TEXT = "a".repeat(1 << 20);

  @BeforeEach
  void createTable() {
    warehouse.execute("CREATE TABLE fleet.notes (body VARCHAR)");
  }

  @Test
  void boundsTheLargeLoadsThatStageAtOnceAndLetsSmallOnesPass() throws InterruptedException {
    MemoryBudget budget = warehouse.getEngine().getMemoryBudget();
    int loadCount = 12;
    Semaphore lastRows = new Semaphore(0);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    List<CompletableFuture<CommitResult>> loads = new ArrayList<>();
    IntConsumer listener =
        rowIndex -> {
          if (rowIndex == ROW_COUNT - 1) {
            lastRows.release();
            resumption.join();
          }
        };
    for (int index = 0; index < loadCount; index++) {
      loads.add(
          CompletableFuture.supplyAsync(
              () -> loadRows(new Cancellation(), listener), Futures.VIRTUAL_THREADS));
    }

    try {
      while (lastRows.availablePermits() + budget.getLoadQueue().getWaiterCount() < loadCount
          && loads.stream().noneMatch(CompletableFuture::isDone)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
      int runningCount = lastRows.availablePermits();
      warehouse.commit(BaseVersion.LATEST, TestWarehouse.createAppend(EVENTS, "{'id':2}"));

      assertThat(runningCount).isBetween(1, Runtime.getRuntime().availableProcessors() + 1);
      assertThat(runningCount).isLessThan(loadCount);
      assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 4);
      assertThat(lastRows.tryAcquire(runningCount + 1, 1, TimeUnit.SECONDS)).isFalse();
    } finally {
      resumption.complete(null);
      loads.forEach(CompletableFuture::join);
    }
    assertThat(warehouse.query("SELECT count(*) FROM fleet.notes"))
        .containsExactly("" + loadCount * ROW_COUNT);
  }

  @Test
  void stopsReadingAtACancellation() {
    Cancellation cancellation = new Cancellation();
    AtomicInteger readCount = new AtomicInteger();

    assertThatThrownBy(
            () ->
                loadRows(
                    cancellation,
                    _ -> {
                      readCount.incrementAndGet();
                      cancellation.cancel();
                    }))
        .isInstanceOf(QueryCancelledException.class);

    assertThat(readCount).hasValue(1);
  }

  @Test
  void reservesTheRowsThatItHolds() {
    AtomicLong usedBytes = new AtomicLong();

    loadRows(
        new Cancellation(),
        _ -> usedBytes.set(warehouse.getEngine().getMemoryBudget().getUsedBytes()));

    assertThat(usedBytes).hasValueGreaterThan(TEXT.length());
    assertThat(warehouse.getEngine().getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void endsAFileOfAWideSparseTableBeforeItsFooterFillsTheHeap() {
    warehouse.execute(
        IntStream.range(0, 2_000)
            .mapToObj(index -> "c" + index + " INTEGER")
            .collect(Collectors.joining(", ", "CREATE TABLE fleet.sparse (", ")")));
    TableName name = TableName.parse("fleet.sparse");
    RowSource rows = MemoryRows.of(Collections.nCopies(12_000, Map.of("c0", 1)));

    warehouse.commit(BaseVersion.LATEST, new Operation.Append(name, RowInput.of(rows)));

    try (var lease = warehouse.getResolver().openSnapshot(new VersionSelector.Latest())) {
      assertThat(lease.getSnapshot().getTable(name).listEntries(Filter.all())).hasSize(2);
    }
    assertThat(warehouse.query("SELECT sum(c0) FROM fleet.sparse")).containsExactly("12000");
  }

  /** {@code listener} gets the index of each row before the row is returned. */
  private CommitResult loadRows(Cancellation cancellation, IntConsumer listener) {
    RowSource source =
        new RowSource() {
          @Override
          public RowReader openReader(TableSchema schema) {
            return new RowReader() {
              private int rowIndex;

              @Override
              public Object[] readRow() {
                if (rowIndex == ROW_COUNT) {
                  return null;
                }
                listener.accept(rowIndex++);
                return new Object[] {TEXT};
              }

              @Override
              public String describePosition() {
                return "row " + rowIndex;
              }

              @Override
              public void close() {}
            };
          }

          @Override
          public void updateFingerprint(Hasher hasher) {}
        };
    Operation append = new Operation.Append(TableName.parse("fleet.notes"), RowInput.of(source));
    return warehouse
        .getManager()
        .commit(
            TestWarehouse.createRequest(BaseVersion.LATEST, List.of(), DatasetRights.ALL, append),
            ClientConnection.ALWAYS_OPEN,
            cancellation);
  }
}
