package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaLoadTest {
  @Test
  void loadsOtherDatasetsAfterRepeatedMisses(@TempDir Path directory) throws InterruptedException {
    try (TestWarehouse warehouse = new TestWarehouse(directory)) {
      SchemaCache cache = new SchemaCache();
      SchemaLoader loader =
          new SchemaLoader(warehouse.getResolver(), SystemScheduler.INSTANCE, cache);
      loader.loadSchemas();
      long version =
          warehouse.execute("CREATE SCHEMA late", "CREATE TABLE late.events (id BIGINT)");
      TableName name = new TableName("late", "events");

      for (int missCount = 0;
          missCount < 3000 && cache.findTable(name, version).isEmpty();
          missCount++) {
        loader.recordMiss();
        Thread.sleep(10);
      }

      assertThat(cache.findTable(name, version)).isPresent();
    }
  }

  @Test
  void firstCommitOfReturningNodeReadsNoMetadata(@TempDir Path directory) {
    try (TestWarehouse warehouse = new TestWarehouse(directory)) {
      warehouse.execute("CREATE SCHEMA fleet", "CREATE TABLE fleet.events (id BIGINT)");
      AtomicInteger readCount = new AtomicInteger();
      NodeCache emptyCache =
          new NodeCache(
              (key, offset, length) -> {
                readCount.incrementAndGet();
                return warehouse.getStore().getRange(key, offset, length);
              },
              1 << 20);
      try (SnapshotResolver resolver = warehouse.startResolver(emptyCache)) {
        TransactionManager returning = warehouse.createManager(resolver, warehouse.getStore());
        returning.loadSchemas();
        assertThat(readCount.getAndSet(0)).isPositive();
        Operation append = createAppend("fleet.events", "{'id': 1}");
        BaseVersion base = new BaseVersion.Numbered(warehouse.commit(BaseVersion.OMITTED, append));

        var _ = returning.commit(createRequest(base, List.of(), DatasetRights.ALL, append));

        assertThat(readCount).hasValue(0);
        assertThat(warehouse.query("SELECT count(*) FROM fleet.events")).containsExactly("2");
      }
    }
  }
}
