package dev.lockstep.iceberg.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.iceberg.TestWarehouse;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.json.Json;
import dev.lockstep.storage.InMemoryObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MaterializerTest {
  private final List<Thread> threads = new ArrayList<>();
  private final CompletableFuture<Boolean> mergeResult = new CompletableFuture<>();

  @Test
  void rewritesSmallAppendWhileLargeFilesWaitForHeap(@TempDir Path directory) throws Exception {
    checkSmallRewrite(directory, /* usesSql= */ false, Duration.ofMinutes(1));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-export-waits-for-large-ones.md",
      withExceptions = AssertionError.class)
  void rewritesSmallInsertWhileLargeFilesWaitForHeap(@TempDir Path directory) throws Exception {
    checkSmallRewrite(directory, /* usesSql= */ true, Duration.ofSeconds(5));
  }

  private void checkSmallRewrite(Path directory, boolean usesSql, Duration timeout)
      throws Exception {
    try (TestWarehouse warehouse = new TestWarehouse(directory)) {
      warehouse.commitSql(
          "CREATE SCHEMA d",
          "CREATE TABLE d.small (i BIGINT)",
          "CREATE TABLE d.large AS SELECT i, i || repeat('x', 1000) AS payload FROM range(30000) r(i)");
      if (usesSql) {
        warehouse.commitSql("INSERT INTO d.small SELECT 1");
      } else {
        // Unlike DuckDB, an append records the decoded size, so its rewrite reserves no heap.
        warehouse.appendRow("d.small", Json.createObject().put("i", 1));
      }
      NodeServices services = warehouse.getServices();
      Materializer materializer =
          new Materializer(new InMemoryObjectStore(), services.engine(), services.maintenance());
      try (var lease = services.resolver().openSnapshot(new VersionSelector.Latest())) {
        Snapshot snapshot = lease.getSnapshot();
        Table large = snapshot.getTable(new TableName("d", "large"));
        Table small = snapshot.getTable(new TableName("d", "small"));
        try {
          reserveAllHeap(services, large.listEntries(Filter.all()));
          for (int index = 0; index < Materializer.MAX_CONCURRENT_REWRITES; index++) {
            startBlockedThread(() -> rewriteTable(materializer, snapshot, large));
          }

          assertThat(
                  CompletableFuture.supplyAsync(() -> rewriteTable(materializer, snapshot, small)))
              .succeedsWithin(timeout)
              .isEqualTo(1L);
        } finally {
          mergeResult.complete(true);
          for (Thread thread : threads) {
            thread.join();
          }
        }
      }
    }
  }

  /** Starts merges of {@code inputs} until one must wait. */
  private void reserveAllHeap(NodeServices services, List<FileEntry> inputs)
      throws InterruptedException {
    AtomicInteger startedCount = new AtomicInteger();
    while (startedCount.get() == threads.size()) {
      assertThat(threads).as("merges that got heap").hasSizeLessThan(1000);
      startBlockedThread(
          () ->
              services
                  .maintenance()
                  .runRewrite(
                      inputs,
                      () -> {
                        startedCount.incrementAndGet();
                        return mergeResult.join();
                      }));
    }
  }

  private void startBlockedThread(Runnable task) throws InterruptedException {
    Thread thread = Thread.ofPlatform().start(task);
    threads.add(thread);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      var _ = thread.join(Duration.ofMillis(10));
    }
  }

  /** Returns the row count. */
  @CanIgnoreReturnValue
  private static long rewriteTable(Materializer materializer, Snapshot snapshot, Table table) {
    return materializer
        .writeLiveRows(
            new ExportPrefix(snapshot.getVersion(), table.getId())::getKey,
            snapshot,
            table,
            table.listEntries(Filter.all()))
        .orElseThrow()
        .rowCount();
  }
}
