package dev.lockstep.maintenance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.verification.MissingObjects;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RestoredImports;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The imported files that the new store of a moved warehouse must have. */
class MissingImportsTest extends BackupFixture {
  private static final String URI = "s3://lake/daily.parquet";

  private TableName imported;

  @BeforeEach
  void importFile() throws Exception {
    imported = warehouse.createTable("imported", /* keyed= */ false);
    importRow(imported, URI, 1);
  }

  @Test
  void requiresAnImportUntilItsLastVersionExpires() {
    Catalog catalog = warehouse.context.catalog();
    warehouse.deleteRows(imported, "true");
    warehouse.compactFully();
    checkStore(catalog, warehouse.objects);

    assertThatThrownBy(() -> checkStore(catalog, copyPrefix())).hasMessageContaining(URI);

    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(2));
    assertThatCode(() -> checkStore(catalog, copyPrefix())).doesNotThrowAnyException();
  }

  @Test
  void requiresOnlyTheCopyOfAnImportAfterARestore() {
    createBackup();
    Catalog catalog = new InMemoryCatalog();
    ObjectStore target = new InMemoryObjectStore();
    runRestore(NEWEST, catalog, target, store -> store);
    checkStore(catalog, target);

    assertThat(target.deleteObjects(List.of(RestoredImports.formatKey(URI)))).isEmpty();

    assertThatThrownBy(() -> checkStore(catalog, target)).hasMessageContaining(URI);
  }

  private ObjectStore copyPrefix() {
    ObjectStore copy = new InMemoryObjectStore();
    warehouse.listKeys("").forEach(key -> copy.putIfAbsent(key, warehouse.objects.getObject(key)));
    return copy;
  }

  private void checkStore(Catalog catalog, ObjectStore store) {
    MissingObjects.checkStore(catalog, store, warehouse.scheduler);
  }
}
