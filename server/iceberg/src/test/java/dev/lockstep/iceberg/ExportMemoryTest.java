package dev.lockstep.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.iceberg.export.TableExporter;
import dev.lockstep.server.NodeServices;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExportMemoryTest {
  @Test
  void rewritesFileOfUnknownSizeWhileNoMergeDoes(@TempDir Path directory) throws Exception {
    try (TestWarehouse warehouse = new TestWarehouse(directory)) {
      // DuckDB records no decoded size, so a rewrite of its file must expect the longest values.
      warehouse.commitSql(
          "CREATE SCHEMA d",
          "CREATE TABLE d.t AS SELECT i, i || repeat('x', 1000) AS payload FROM range(30000) r(i)");
      warehouse.commitSql("DELETE FROM d.t WHERE i = 0");

      assertThat(startMergeDuringExport(warehouse)).containsExactly("export", "merge");
    }
  }

  /** Returns the order in which the rewrites finish. */
  private static List<String> startMergeDuringExport(TestWarehouse warehouse)
      throws InterruptedException {
    NodeServices services = warehouse.getServices();
    List<String> finishOrder = new CopyOnWriteArrayList<>();
    try (var lease = services.resolver().openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      Table table = snapshot.getTable(new TableName("d", "t"));
      List<FileEntry> inputs =
          table.listEntries(Filter.all()).stream().filter(entry -> !entry.isDelete()).toList();
      Thread merge =
          new Thread(
              () -> services.maintenance().runRewrite(inputs, () -> finishOrder.add("merge")));
      ObjectStore store =
          new ForwardingObjectStore(warehouse.store) {
            @Override
            public void putFileIfAbsent(String key, Path file) {
              merge.start();
              while (merge.isAlive() && merge.getState() != Thread.State.WAITING) {
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
              }
              super.putFileIfAbsent(key, file);
              finishOrder.add("export");
            }
          };
      var _ =
          new TableExporter(store, services.engine(), services.maintenance())
              .exportTable(snapshot, table, /* padsColumns= */ false);
      merge.join();
    }
    return finishOrder;
  }
}
