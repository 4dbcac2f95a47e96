package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReadPinTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsWhileThePutOfItsPinHangsAndSendsItOnce(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> storeResponse = new CompletableFuture<>();
    CountDownLatch putStarted = new CountDownLatch(1);
    AtomicInteger putCount = new AtomicInteger();
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      long oldVersion = warehouse.getLatest().getVersion();
      warehouse.createTable("events", /* keyed= */ false);
      warehouse.passTime(RETENTION.dividedBy(2));
      long recentVersion = warehouse.getLatest().getVersion();
      ObjectStore hangingStore =
          new ForwardingObjectStore(warehouse.objects) {
            @Override
            public void putIfAbsent(String key, byte[] content) {
              putCount.incrementAndGet();
              putStarted.countDown();
              storeResponse.join();
            }
          };
      Retention retention =
          Retention.open(
              warehouse.context.catalog(),
              hangingStore,
              warehouse.context.heads(),
              null,
              warehouse.scheduler);

      try (SnapshotResolver resolver = warehouse.startResolver(retention)) {
        for (long version : new long[] {recentVersion, oldVersion, oldVersion}) {
          resolver.openSnapshot(new VersionSelector.Exact(version)).close();
        }
      }

      putStarted.await();
      assertThat(putCount).hasValue(1);
    } finally {
      storeResponse.complete(null);
    }
  }
}
