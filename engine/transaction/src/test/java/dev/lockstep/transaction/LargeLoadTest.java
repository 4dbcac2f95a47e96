package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads of {@link #ROW_COUNT} rows of 1 MiB. */
class LargeLoadTest extends WarehouseTestBase {
  private static final int ROW_COUNT = 6;
  private static final String TEXT = "a".repeat(1 << 20);

  @BeforeEach
  void createTable() {
    warehouse.execute("CREATE TABLE fleet.notes (body VARCHAR)");
  }

  @Test
  void boundsTheLargeLoadsThatStageAtOnceAndLetsSmallOnesPass() {
    int loadCount = ThrottledSource.PERMIT_COUNT + 1;
    Semaphore starts = new Semaphore(0);
    Semaphore lastRows = new Semaphore(0);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    List<CompletableFuture<CommitResult>> loads = new ArrayList<>();
    IntConsumer listener =
        rowIndex -> {
          if (rowIndex == 0) {
            starts.release();
          } else if (rowIndex == ROW_COUNT - 1) {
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
      starts.acquireUninterruptibly(loadCount);
      lastRows.acquireUninterruptibly(ThrottledSource.PERMIT_COUNT);
      warehouse.commit(BaseVersion.LATEST, TestWarehouse.createAppend(EVENTS, "{'id':2}"));
      assertThat(Uninterruptibles.tryAcquireUninterruptibly(lastRows, Duration.ofSeconds(1)))
          .isFalse();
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
  @ExpectedToFail(
      value = "journal/bug-memory-outside-budget.md",
      withExceptions = AssertionError.class)
  void reservesTheRowsThatItHolds() {
    AtomicLong usedBytes = new AtomicLong();

    loadRows(
        new Cancellation(),
        _ -> usedBytes.set(warehouse.getEngine().getMemoryBudget().getUsedBytes()));

    assertThat(usedBytes).hasValueGreaterThan(TEXT.length());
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
