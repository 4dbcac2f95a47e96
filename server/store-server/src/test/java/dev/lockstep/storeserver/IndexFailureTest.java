package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.TestData.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexFailureTest {
  private static final int WRITER_COUNT = 32;

  /** The largest content that the index holds. */
  private static final byte[] CONTENT = createContent(16 << 10, 1);

  /** Together, the writers fill two memtables. */
  private static final int OBJECTS_PER_WRITER = 128;

  @Test
  void terminatesAfterWriteErrorOfIndex(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore store = cluster.openStore("s3://bucket/prefix")) {
      cluster.stopMember(0);
      StoreServer server = cluster.startMember(0);
      var termination =
          CompletableFuture.runAsync(server::awaitTermination, Futures.VIRTUAL_THREADS);

      // RocksDB cannot create the log of its next memtable.
      deleteDirectory(cluster.getDataDirectory(0).resolve("index"));
      assertThatThrownBy(() -> putObjects(store)).isInstanceOf(LockstepException.class);

      assertThat(termination)
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableOfType(ExecutionException.class)
          .withMessageContaining("disk error");
    }
  }

  private static void putObjects(ObjectStore store) {
    var _ =
        Futures.mapConcurrently(
            IntStream.range(0, WRITER_COUNT).boxed().toList(),
            writerIndex -> {
              for (int index = 0; index < OBJECTS_PER_WRITER; index++) {
                store.putIfAbsent(writerIndex + "/" + index, CONTENT);
              }
              return true;
            },
            Futures.VIRTUAL_THREADS);
  }
}
