package dev.lockstep.maintenance.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.VersionMarker;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.storage.InMemoryObjectStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublicationRecorderTest {
  @Test
  void makesARestoreRefuseTheLossOfAnIdleWarehousesLastPack(@TempDir Path directory) {
    InMemoryObjectStore store;
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      store = warehouse.objects;
      warehouse.createTable("last", /* keyed= */ false);
      String packKey = warehouse.context.heads().readFromCatalog().head().pack().getObjectKey();
      int markerCount = warehouse.listKeys(VersionMarker.ROOT).size();
      PublicationRecorder recorder = new PublicationRecorder(warehouse.context);

      for (int step = 0; step < 3; step++) {
        recorder.runStep();
      }

      assertThat(warehouse.listKeys(VersionMarker.ROOT)).hasSize(markerCount + 1);
      var _ = store.deleteObjects(List.of(packKey));
    }

    assertThatThrownBy(
            () ->
                CatalogRestore.restoreCatalog(
                    new InMemoryCatalog(), store, false, SystemScheduler.INSTANCE))
        .hasMessageContaining("may have been acknowledged");
  }
}
