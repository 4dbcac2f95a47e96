package dev.lockstep.commit.sequencer.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StoreProbeTest {
  /** A node parses each data pack that it stores, to push its files. */
  @Test
  @Timeout(60)
  void writesStagedObjectThatIsNoDataPack() {
    CompletableFuture<String> writtenKey = new CompletableFuture<>();
    ObjectStore store =
        new ForwardingObjectStore(new InMemoryObjectStore()) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            writtenKey.complete(key);
          }
        };

    var _ = new StoreProbe(store, SystemScheduler.INSTANCE).isStoreResponsive();

    String key = writtenKey.join();
    assertThat(StagingPrefix.findOwner(key).orElseThrow().getDataPackKey()).isNotEqualTo(key);
  }
}
