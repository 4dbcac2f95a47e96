package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaLoadTest {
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
