package dev.lockstep.storeserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store of one member that restarts before its volume is mounted. */
class UnmountedDiskTest {
  private static final String LOCATION = "s3://bucket";

  @TempDir private Path directory;

  @Test
  void refusesEarlierClientUntilItsDiskReturns() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1);
        ObjectStore store =
            S3ObjectStore.open(
                S3Config.forEndpoints(LOCATION, cluster.getUrls(), TestCluster.CREDENTIALS),
                Duration.ofSeconds(1))) {
      store.putIfAbsent("before", new byte[] {1});
      Path volume = directory.resolve("volume");
      cluster.stopMember(0);
      Files.move(cluster.getDataDirectory(0), volume);
      cluster.startMember(0);

      assertThatThrownBy(() -> store.putIfAbsent("during", new byte[1]))
          .hasMessageContaining("data directory");
      assertThatThrownBy(() -> store.getObject("before")).hasMessageContaining("data directory");
      try (ObjectStore newClient = cluster.openStore(LOCATION)) {
        assertThat(newClient.streamObjects("")).isEmpty();
      }

      cluster.stopMember(0);
      Files.move(cluster.getDataDirectory(0), directory.resolve("mount-point"));
      Files.move(volume, cluster.getDataDirectory(0));
      cluster.startMember(0);

      store.putIfAbsent("after", new byte[1]);
      assertThat(store.getObject("before")).containsExactly(1);
    }
  }
}
