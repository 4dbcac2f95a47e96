package dev.lockstep.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.iceberg.export.TableExporter;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedWarehouseTest {
  @Test
  void doesNotReuseAnExportThatNamesTheOriginalsLocation(@TempDir Path directory) throws Exception {
    try (TestWarehouse warehouse = new TestWarehouse(directory)) {
      warehouse.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t AS SELECT 1 AS id");
      String original = warehouse.store.getLocation().toString();
      ObjectStore copy =
          new ForwardingObjectStore(warehouse.store) {
            @Override
            public StoreLocation getLocation() {
              return StoreLocation.parse("s3://backup/copy");
            }
          };

      assertThat(exportTable(warehouse, warehouse.store)).contains(original);
      assertThat(exportTable(warehouse, copy))
          .contains("s3://backup/copy")
          .doesNotContain(original);
    }
  }

  private static String exportTable(TestWarehouse warehouse, ObjectStore store) {
    try (var lease =
        warehouse.getServices().resolver().openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      return new TableExporter(
              store, warehouse.getServices().engine(), warehouse.getServices().maintenance())
          .exportTable(
              snapshot, snapshot.getTable(new TableName("d", "t")), /* padsColumns= */ false)
          .metadataJson();
    }
  }
}
